package client

import (
	"context"
	"errors"
	"time"
)

// ErrHalted is wrapped when no endpoint has proved a new block for Config.HaltTimeout on the monotonic clock:
// the network has halted, or the endpoints hide newer blocks.
var ErrHalted = errors.New("no recent block is final")

func getAgeMS(timestampMS uint64) int64 { return time.Now().UnixMilli() - int64(timestampMS) }

// isRecent reports whether a block timestamp agrees with the local clock. A disagreement in either direction
// proves nothing, because either clock may be wrong: waitForProgress decides then.
func (c *Client) isRecent(timestampMS uint64) bool {
	ageMS := getAgeMS(timestampMS) - c.clockOffsetMS.Load()
	return ageMS >= -(c.chain.BlockInterval()+time.Second).Milliseconds() && ageMS <= c.config.HaltTimeout.Milliseconds()/2
}

// waitForProgress reports whether a block becomes final before the client has known the latest one for HaltTimeout.
// That block is new whatever its timestamp says, so it gives the offset between the two clocks.
func (c *Client) waitForProgress(ctx context.Context) bool {
	// Without this refresh, an endpoint could present a sequence of old blocks as progress.
	_, _ = c.RefreshLatestCertificate(ctx)
	number, polls := c.getLatestNumber(), backoff{c.chain.BlockInterval() / 2, c.config.HaltTimeout / 10}
	for ctx.Err() == nil && c.alarm.Err() == nil && c.verifier.getTimeSinceAdvance() < c.config.HaltTimeout {
		polls.sleep(ctx, nil)
		if latest, err := c.RefreshLatestCertificate(ctx); err == nil && latest.Header.Number > number {
			c.clockOffsetMS.Store(getAgeMS(latest.Header.TimestampMS))
			return true
		}
	}
	return false
}
