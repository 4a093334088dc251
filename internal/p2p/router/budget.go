package router

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// These are the bytes per second that a node forwards from one link: for one origin, and for all.
	hostForwardRate     = 4 << 20
	producerForwardRate = 16 << 20
	linkForwardRate     = 48 << 20
	// forwardBurstSize fits one list proposal for each of 1,000 mesh hosts. A link's is twice that.
	forwardBurstSize = 32 << 20
	// The bursts grow by that for every nodesPerBurst nodes, because a pinned host sends a list's four broadcasts to a quarter of the leaves.
	nodesPerBurst  = 8192
	maxBudgetCount = 16384

	anyOrigin wire.Peer = -1
)

// flow names the envelopes of one origin on one link, so a dishonest uplink cannot use that origin's other budgets.
type flow struct{ sender, origin wire.Peer }

// flowLimiters holds a rate limiter for each recent flow.
type flowLimiters struct {
	cache *lru.Cache[flow, *rate.Limiter]
}

func newFlowLimiters() flowLimiters {
	return flowLimiters{verification.NewCache[flow, *rate.Limiter](maxBudgetCount)}
}

func (l flowLimiters) getLimiter(source flow, limit rate.Limit, burst int) *rate.Limiter {
	limiter, exists := l.cache.Get(source)
	if !exists {
		limiter = rate.NewLimiter(limit, burst)
		l.cache.Add(source, limiter)
	}
	return limiter
}

// chargeForwarding reports whether size more bytes of source may be forwarded.
func (r *receiver) chargeForwarding(source flow, size int, now time.Time) bool {
	originRate := rate.Limit(hostForwardRate)
	if r.options.Directory.IsProducer(source.origin) {
		originRate = producerForwardRate
	}
	burstSize := forwardBurstSize * (1 + r.options.Directory.CountMembers()/nodesPerBurst)
	return r.forwardedBytes.getLimiter(source, originRate, burstSize).AllowN(now, size) &&
		r.forwardedBytes.getLimiter(flow{source.sender, anyOrigin}, linkForwardRate, 2*burstSize).AllowN(now, size)
}
