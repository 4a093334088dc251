package survey

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// A requester's delay doubles from minBackoff to maxBackoff, and starts again once it has been over for maxBackoff.
const (
	minBackoff = 8 * time.Second
	maxBackoff = 64 * time.Second
)

// stallExemptionCount is the count of numbers from a stall on in which no delay applies. Finality may need the requester
// during the stall, and a host that trusts its record collects late answers for 5 more heads.
const stallExemptionCount = 7

// backoffTable delays the hosts that a round has served. A host needs one such round for each start.
type backoffTable map[wire.Peer]backoff

type backoff struct{ delay, endTime time.Duration }

func (t backoffTable) isDelayed(requester wire.Peer, now time.Duration) bool {
	return now < t[requester].endTime
}

// recordRound ignores a requester that is delayed already, since another host started that round.
func (t backoffTable) recordRound(requester wire.Peer, now time.Duration) {
	if t.isDelayed(requester, now) {
		return
	}
	delay := minBackoff
	if previous := t[requester]; now < previous.endTime+maxBackoff {
		delay = min(max(2*previous.delay, minBackoff), maxBackoff)
	}
	t[requester] = backoff{delay, now + delay}
}
