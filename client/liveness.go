package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// ErrHalted is wrapped when no endpoint has proved a new block for Config.HaltTimeout on the monotonic clock:
// the network has halted, or the endpoints hide newer blocks.
var ErrHalted = errors.New("no recent block is final")

// ErrOldTimestamp is wrapped by the error that accompanies a proved state of an old block. Payments do not depend on the local clock.
var ErrOldTimestamp = errors.New("the block may be old: every endpoint lags, or this machine's clock is ahead")

func (c *Client) getHaltTimeout() time.Duration {
	return cmp.Or(c.config.HaltTimeout, 5*time.Second+5*c.chain.GetMaxBlockInterval())
}

// CheckTimestamp fails if header is over half of Config.HaltTimeout old on the local clock.
// Progress does not prove that the endpoints are current.
func (c *Client) CheckTimestamp(header *protocol.Header) error {
	if age := time.Duration(getAgeMS(header.TimestampMS)) * time.Millisecond; age > c.getHaltTimeout()/2 {
		return fmt.Errorf("%w: number %d has a timestamp of %s ago", ErrOldTimestamp, header.Number, age.Round(100*time.Millisecond))
	}
	return nil
}

func getAgeMS(timestampMS uint64) int64 { return time.Now().UnixMilli() - int64(timestampMS) }

// clockOffsetLifetime bounds how long a measured offset hides that an endpoint with newer blocks has returned.
const clockOffsetLifetime = time.Minute

// clockOffset is the age of a block that had just appeared. Its cause is a wrong clock, or endpoints that all lag.
type clockOffset struct {
	ageMS      int64
	expiryTime time.Time
}

func (c *Client) isTimely(ageMS int64) bool {
	return ageMS >= -(c.chain.GetLatestEpoch().BlockInterval()+time.Second).Milliseconds() && ageMS <= c.getHaltTimeout().Milliseconds()/2
}

// agreesWithClock reports whether a block timestamp is recent on the uncorrected local clock.
func (c *Client) agreesWithClock(timestampMS uint64) bool { return c.isTimely(getAgeMS(timestampMS)) }

// isRecent reports whether a block timestamp agrees with the local clock, or with the newest blocks that any endpoint
// has just shown. A disagreement proves nothing, because either clock may be wrong: waitForProgress decides then.
func (c *Client) isRecent(timestampMS uint64) bool {
	offset := c.clockOffset.Load()
	return c.agreesWithClock(timestampMS) || offset != nil && time.Now().Before(offset.expiryTime) && c.isTimely(getAgeMS(timestampMS)-offset.ageMS)
}

// waitForProgress reports whether a block becomes final before the client has known the latest one for HaltTimeout.
// No endpoint has a newer block whatever its timestamp says, so it gives the clock offset.
func (c *Client) waitForProgress(ctx context.Context) bool {
	// Without this refresh, an endpoint could present a sequence of old blocks as progress.
	_, _ = c.RefreshLatestCertificate(ctx)
	number, polls := c.getLatestNumber(), backoff{c.chain.GetLatestEpoch().BlockInterval() / 2, c.getHaltTimeout() / 10}
	for ctx.Err() == nil && c.alarm.Err() == nil && c.verifier.getTimeSinceAdvance() < c.getHaltTimeout() {
		polls.sleep(ctx, nil)
		if latest, err := c.RefreshLatestCertificate(ctx); err == nil && latest.Header.Number > number {
			c.clockOffset.Store(&clockOffset{getAgeMS(latest.Header.TimestampMS), time.Now().Add(clockOffsetLifetime)})
			return true
		}
	}
	return false
}
