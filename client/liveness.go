package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// ErrHalted is wrapped when no endpoint has proved a new block for Config.HaltTimeout on the monotonic clock:
// the network has halted, or the endpoints hide newer blocks.
var ErrHalted = errors.New("no recent block is final")

// ErrOldTimestamp is wrapped by the error that accompanies a proved state of an old block. Payments do not depend on the local clock.
var ErrOldTimestamp = errors.New("the block may be old: every endpoint lags, or this machine's clock is ahead")

// chainClock derives timeouts from the block interval and the measured answer times, and judges whether a block is recent.
type chainClock struct {
	view *chainView
	// offset is nil until waitForProgress has seen a new block.
	offset atomic.Pointer[clockOffset]
}

func (k *chainClock) getHaltTimeout() time.Duration {
	return cmp.Or(k.view.config.HaltTimeout, 5*time.Second+5*k.view.chain.GetHeadInterval(k.view.verifier.GetLatestCertificate().Header.Number))
}

// CheckTimestamp fails if header is over half of Config.HaltTimeout old on the local clock.
// Progress does not prove that the endpoints are current.
func (c *Client) CheckTimestamp(header *protocol.Header) error {
	if age := time.Duration(getAgeMS(header.TimestampMS)) * time.Millisecond; age > c.clock.getHaltTimeout()/2 {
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

func (k *chainClock) isTimely(ageMS int64) bool {
	return ageMS >= -(k.view.getBlockInterval()+time.Second).Milliseconds() && ageMS <= k.getHaltTimeout().Milliseconds()/2
}

// agreesWithClock reports whether a block timestamp is recent on the uncorrected local clock.
func (k *chainClock) agreesWithClock(timestampMS uint64) bool {
	return k.isTimely(getAgeMS(timestampMS))
}

// isRecent reports whether a block timestamp agrees with the local clock, or with the newest blocks that any endpoint
// has just shown. A disagreement proves nothing, because either clock may be wrong: waitForProgress decides then.
func (k *chainClock) isRecent(timestampMS uint64) bool {
	offset := k.offset.Load()
	return k.agreesWithClock(timestampMS) || offset != nil && time.Now().Before(offset.expiryTime) && k.isTimely(getAgeMS(timestampMS)-offset.ageMS)
}

// waitForProgress reports whether a block becomes final before the client has known the latest one for HaltTimeout.
// No endpoint has a newer block whatever its timestamp says, so it gives the clock offset.
func (c *Client) waitForProgress(ctx context.Context) bool {
	// Without this refresh, an endpoint could present a sequence of old blocks as progress.
	_, _ = c.RefreshLatestCertificate(ctx)
	number, polls := c.getLatestNumber(), backoff{c.getBlockInterval() / 2, c.clock.getHaltTimeout() / 10}
	for ctx.Err() == nil && c.alarm.Err() == nil && c.verifier.getTimeSinceAdvance() < c.clock.getHaltTimeout() {
		polls.sleep(ctx, nil)
		if latest, err := c.RefreshLatestCertificate(ctx); err == nil && latest.Header.Number > number {
			c.clock.offset.Store(&clockOffset{getAgeMS(latest.Header.TimestampMS), time.Now().Add(clockOffsetLifetime)})
			return true
		}
	}
	return false
}

// isCurrent reports whether the account's block is recent on the clocks of both the client and the endpoint.
func (k *chainClock) isCurrent(account *Account) bool {
	return !account.isStale && k.isRecent(account.Certificate.Header.TimestampMS)
}

// getInclusionDelay is no shorter with short blocks: lists can slow those by more than their interval, and would then cause more lists.
func (k *chainClock) getInclusionDelay() time.Duration {
	return max(k.getReceiptDelay(), time.Second+finalityAllowance)
}

// getReceiptDelay returns the time within which a healthy chain gives a receipt.
func (k *chainClock) getReceiptDelay() time.Duration {
	return max(k.view.getBlockInterval()+finalityAllowance, min(k.view.receiptTimer.GetDelay(), maxRetryDelay))
}

// getListTimeout returns how long one host may take for a list before the next is asked. The first keeps trying.
func (k *chainClock) getListTimeout() time.Duration {
	return time.Second + max(k.view.getBlockInterval(), time.Second)
}

// getWaitTimeout returns how long one node may hold a request for a receipt while blocks become final.
func (k *chainClock) getWaitTimeout() time.Duration {
	return min(2*k.view.receiptTimer.GetDelay()+2*time.Second, maxServerWait)
}
