package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/producer/instance"
)

// maxPropagationDelay bounds how much earlier than its observed start a block's timestamp may be, and still be
// trusted for pacing. It covers a one-way delay, which would otherwise be added to every interval. So does half of the
// interval: beyond that, ordering takes longer than the interval anyway.
const maxPropagationDelay = 100 * time.Millisecond

// getDueDelay returns the time until the block of next is due. startTime is when the leader started to build the
// parent, or zero if this producer did not see that. The result never exceeds interval, whatever the clocks do.
func getDueDelay(next *instance.Instance, startTime time.Time, interval time.Duration) time.Duration {
	if next.Void != nil {
		return 0
	}
	timestamp := time.UnixMilli(int64(next.Parent.TimestampMS))
	if lag := startTime.Sub(timestamp); startTime.IsZero() || lag >= 0 && lag <= min(maxPropagationDelay, interval/2)+time.Millisecond {
		startTime = timestamp
	}
	return min(max(startTime.Add(interval).Sub(next.Loop.Now()), 0), interval)
}
