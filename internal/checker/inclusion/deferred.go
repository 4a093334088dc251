package inclusion

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// deferralTimeout is how long a request waits for the certificate or list that it depends on.
	deferralTimeout = 2 * time.Second
	// fetchDelay precedes the fetch of that dependency, which is usually on its way.
	fetchDelay = 30 * time.Millisecond
	// A host may have deferredPerHost waiting requests, and its share of deferredPerPool by stake.
	deferredPerHost = 2
	deferredPerPool = 64
)

// deferredRequest is a host's request for a signature.
type deferredRequest struct {
	sender            wire.Peer
	isReady           func() bool
	fetchDependencies func()
	handle            func()
	expiry            time.Duration
}

// deferredQueue holds the requests that are not ready, in order of arrival.
type deferredQueue struct {
	*environment.Environment
	requests []deferredRequest
	counts   map[wire.Peer]int
}

// add handles request now or when it is ready, unless its sender has too many waiting.
func (q *deferredQueue) add(request deferredRequest) {
	epoch := q.GetCurrentEpoch()
	if request.isReady() {
		request.handle()
	} else if q.counts[request.sender] < deferredPerHost+deferredPerPool*epoch.GetStake(request.sender)/int(epoch.CheckerCount) {
		q.counts[request.sender]++
		request.expiry = q.Loop.Elapsed() + deferralTimeout
		q.requests = append(q.requests, request)
		q.Loop.After(fetchDelay, request.fetchDependencies)
	}
}

// replay handles the requests that have become ready, and drops the expired ones.
func (q *deferredQueue) replay() {
	var ready []deferredRequest
	q.requests = slices.DeleteFunc(q.requests, func(request deferredRequest) bool {
		if request.isReady() {
			ready = append(ready, request)
		} else if q.Loop.Elapsed() < request.expiry {
			return false
		}
		decrementCount(q.counts, request.sender)
		return true
	})
	for _, request := range ready {
		request.handle()
	}
}
