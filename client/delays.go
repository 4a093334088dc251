package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// initialHedgeDelay applies until an answer time is measured. minHedgeDelay exceeds a busy node's scheduling delays.
	initialHedgeDelay = 300 * time.Millisecond
	minHedgeDelay     = 50 * time.Millisecond
	// minRetryDelay and maxRetryDelay bound the mean of a backoff step. The latter also bounds the wait for a Retry-After
	// before another endpoint is asked.
	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = 4 * time.Second
)

// HedgeTimer derives from measured answer times how long a request may stay unanswered before it also goes to
// another endpoint. It smooths the mean and the deviation as RFC 6298 does. It is safe for concurrent use.
type HedgeTimer struct {
	getMinimum             func() time.Duration
	mutex                  sync.Mutex
	delay, mean, deviation time.Duration
}

// NewHedgeTimer returns a timer whose delay is initial until the first observation, and never below minimum.
func NewHedgeTimer(initial, minimum time.Duration) *HedgeTimer {
	return &HedgeTimer{getMinimum: func() time.Duration { return minimum }, delay: initial}
}

// NewHedgeTimers returns a wallet's timers for small answers and for receipts. minimum is Config.HedgeDelay, and may be 0.
func NewHedgeTimers(chain *protocol.Chain, minimum time.Duration) (answer, receipt *HedgeTimer) {
	return newHedgeTimers(func() time.Duration { return chain.GetLatestEpoch().BlockInterval() }, minimum)
}

// newHedgeTimers returns timers whose least delays follow getInterval.
func newHedgeTimers(getInterval func() time.Duration, minimum time.Duration) (answer, receipt *HedgeTimer) {
	getMinimum := func() time.Duration {
		return cmp.Or(minimum, min(max(getInterval()/8, minHedgeDelay), initialHedgeDelay))
	}
	getReceiptMinimum := func() time.Duration { return max(getInterval()*3/2, getMinimum()) }
	return &HedgeTimer{getMinimum: getMinimum, delay: initialHedgeDelay}, &HedgeTimer{getMinimum: getReceiptMinimum, delay: getInterval()*3/2 + initialHedgeDelay}
}

// Observe records the duration of a successful request.
func (t *HedgeTimer) Observe(duration time.Duration) {
	// One request that spans a stall must not disable hedging for the following ones.
	duration = min(duration, 2*t.GetDelay())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.mean == 0 {
		t.mean, t.deviation = duration, duration/2
	}
	t.deviation += ((duration - t.mean).Abs() - t.deviation) / 4
	t.mean += (duration - t.mean) / 8
	t.delay = t.mean + max(3*t.deviation, t.mean/4)
}

// GetDelay returns the time after which a request is overdue.
func (t *HedgeTimer) GetDelay() time.Duration {
	minimum := t.getMinimum()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(t.delay, minimum)
}

// backoff doubles step up to limit. Its jitter keeps clients that failed together from retrying together.
type backoff struct{ step, limit time.Duration }

// sleep waits 0.5 to 1.5 steps, and at least the Retry-After of err, which may be nil.
func (b *backoff) sleep(ctx context.Context, err error) {
	step := min(b.step, b.limit)
	b.step = 2 * step
	timing.Sleep(ctx, max(step/2, min(getRetryAfter(err), b.limit))+rand.N(step+1))
}

// getRetryAfter returns the delay that a server's refusal in err asks for, or 0.
func getRetryAfter(err error) time.Duration {
	failure, ok := errors.AsType[*ResponseError](err)
	switch {
	case !ok:
		return 0
	case failure.Body.RetryAfterMS > 0:
		return failure.Body.GetRetryDelay()
	}
	return failure.RetryAfter
}
