package bench

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
)

const (
	// statusInterval is the longest time between two status polls of a producer.
	statusInterval = 100 * time.Millisecond
	// maxLagFactor is the count of failover delays for which a producer may stay behind the latest verified block.
	maxLagFactor = 4
	// discoveryInterval is the period at which an endpoint of unknown role is tried.
	discoveryInterval = 500 * time.Millisecond
)

// node is an endpoint whose role is known.
type node struct {
	endpoint *client.Endpoint
	role     api.Role

	mutex     sync.Mutex
	isHealthy bool
	// retryTime is the end of the last Retry-After of a 503 response.
	retryTime time.Time
	// requestScope is cancelled when the producer is found faulty, which makes its open requests fail over.
	requestScope   context.Context
	cancelRequests context.CancelFunc
}

// deriveContext returns the context of one request, which also ends when the producer is found faulty.
func (n *node) deriveContext(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.requestScope == nil {
		n.requestScope, n.cancelRequests = context.WithCancel(context.Background())
	}
	stop := context.AfterFunc(n.requestScope, cancel)
	return ctx, func() { stop(); cancel() }
}

func (n *node) setHealthy(isHealthy bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isHealthy = isHealthy
}

func (n *node) isAvailable() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.isHealthy && !time.Now().Before(n.retryTime)
}

func (n *node) abortRequests() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.requestScope != nil {
		n.cancelRequests()
		n.requestScope = nil
	}
}

// deferRequests keeps new requests away from the producer for delay.
func (n *node) deferRequests(delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.retryTime = time.Now().Add(delay)
}

// nodeSet holds the nodes that have answered so far. It is safe for concurrent use.
type nodeSet struct {
	mutex     sync.Mutex
	byRole    map[api.Role][]*node
	lastError error
	rotation  atomic.Uint64
}

func (s *nodeSet) listNodes(role api.Role) []*node {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byRole[role]
}

// listTargets returns the producers, or the gateways in their place if no producer's API is known.
func (s *nodeSet) listTargets() []*node {
	if producers := s.listNodes(api.RoleProducer); len(producers) > 0 {
		return producers
	}
	return s.listNodes(api.RoleGateway)
}

// listProducers returns the matching targets, starting with a different one at each call.
// isMatch runs with the producer's mutex held.
func (s *nodeSet) listProducers(isMatch func(*node) bool) []*node {
	var matches []*node
	for _, producer := range s.listTargets() {
		producer.mutex.Lock()
		if isMatch(producer) {
			matches = append(matches, producer)
		}
		producer.mutex.Unlock()
	}
	if len(matches) == 0 {
		return nil
	}
	start := s.rotation.Add(1) % uint64(len(matches))
	return slices.Concat(matches[start:], matches[:start])
}

func (s *nodeSet) listHealthyProducers() []*node {
	return s.listProducers(func(producer *node) bool { return producer.isHealthy })
}

// selectProducer returns the next producer for a submission, other than previous if possible. It returns an
// unhealthy one only if no healthy one is available, and nil if every producer has asked for a delay.
func (s *nodeSet) selectProducer(previous *node) *node {
	now := time.Now()
	candidates := s.listProducers(func(producer *node) bool { return producer.isHealthy && !now.Before(producer.retryTime) })
	if len(candidates) == 0 && len(s.listHealthyProducers()) == 0 {
		candidates = s.listProducers(func(producer *node) bool { return !now.Before(producer.retryTime) })
	}
	switch {
	case len(candidates) == 0:
		return nil
	case len(candidates) > 1 && candidates[0] == previous:
		return candidates[1]
	}
	return candidates[0]
}

func (s *nodeSet) swapError(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.lastError
	s.lastError = err
	return previous
}

// markFaulty makes the producer's requests fail over. With no healthy producer they continue, because the cause is then
// more likely the generator's overload, which resends would worsen.
func (s *nodeSet) markFaulty(producer *node, cause error) {
	producer.setHealthy(false)
	if _ = s.swapError(cause); len(s.listHealthyProducers()) > 0 {
		producer.abortRequests()
	}
}
