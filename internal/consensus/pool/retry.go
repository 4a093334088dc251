package pool

import "time"

// The broadcast time is Overlay.GetMaxRetryDelay divided by broadcastsPerRetryDelay, and at most maxBroadcastTime.
const (
	broadcastsPerRetryDelay = 8
	maxBroadcastTime        = 375 * time.Millisecond
)

// GetBroadcastTime returns the time to allow until most hosts have verified a host's broadcast. It is 125 ms with up
// to 250 leaves, and maxBroadcastTime from 750 on (journal/list-cost.md).
func (m *Messenger) GetBroadcastTime() time.Duration {
	return min(m.topology.Overlay.GetMaxRetryDelay()/broadcastsPerRetryDelay, maxBroadcastTime)
}

// DrawRetryDelay returns the delay before the next transmission of a request that has been unanswered for age. That is a
// random value from a quarter to a half of age, at most Overlay.GetMaxRetryDelay, and at least minDelay. So the retries
// of a slow exchange grow with the logarithm of its duration, and a loss prolongs it by at most a half.
func (m *Messenger) DrawRetryDelay(age, minDelay time.Duration) time.Duration {
	limit := min(age/2, m.topology.Overlay.GetMaxRetryDelay())
	if limit <= minDelay {
		return minDelay
	}
	return max(limit-time.Duration(m.topology.Random.Int64N(int64(limit/2)+1)), minDelay)
}
