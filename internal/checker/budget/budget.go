// Package budget limits the work that peers can make a host do.
package budget

import (
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
)

// Budget is a refilling limit. Each peer has its own, so none starves another. Its methods run on the loop.
type Budget struct {
	loop     eventloop.Loop
	refusals prometheus.Counter
	rate     rate.Limit
	burst    int
	limiters map[wire.Peer]*rate.Limiter
}

// Factory returns a budget that gains unitsPerSecond and saves up to burst units.
type Factory func(unitsPerSecond float64, burst int) *Budget

// NewFactory returns a factory whose budgets count each refused request in refusals.
func NewFactory(loop eventloop.Loop, refusals prometheus.Counter) Factory {
	return func(unitsPerSecond float64, burst int) *Budget {
		return &Budget{loop, refusals, rate.Limit(unitsPerSecond), burst, map[wire.Peer]*rate.Limiter{}}
	}
}

// Allow spends one of peer's units, and reports whether there was one.
func (b *Budget) Allow(peer wire.Peer) bool { return b.AllowN(peer, 1) }

// AllowN spends count of peer's units if it has that many, and reports whether it had.
func (b *Budget) AllowN(peer wire.Peer, count int) bool {
	if b.limiters[peer] == nil {
		b.limiters[peer] = rate.NewLimiter(b.rate, b.burst)
	}
	isAllowed := b.limiters[peer].AllowN(b.loop.Now(), count)
	if !isAllowed {
		b.refusals.Inc()
	}
	return isAllowed
}
