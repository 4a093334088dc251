package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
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

// watchEndpoint learns the endpoint's role, and monitors a producer until ctx ends.
func (r *runner) watchEndpoint(ctx context.Context, endpoint *client.Endpoint) {
	for ; ctx.Err() == nil; timing.Sleep(ctx, discoveryInterval) {
		status, err := r.getStatus(ctx, endpoint, readTimeout)
		if err != nil {
			_ = r.nodes.swapError(err)
			continue
		}
		discovered := &node{endpoint: endpoint, role: status.Role}
		r.nodes.mutex.Lock()
		r.nodes.byRole[status.Role] = append(r.nodes.byRole[status.Role], discovered)
		r.nodes.mutex.Unlock()
		if status.Role != api.RoleChecker {
			r.monitorProducer(ctx, discovered)
		}
		return
	}
}

func (r *runner) getStatus(ctx context.Context, endpoint *client.Endpoint, timeout time.Duration) (*api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status, err := endpoint.GetStatus(ctx)
	if err == nil && status.ChainID != r.Chain.ID {
		return nil, fmt.Errorf("%s serves chain %s, the genesis is %s", endpoint.URL, status.ChainID, r.Chain.ID)
	}
	return status, err
}

// monitorProducer finds a producer that is dead, paused, cut off or not ready, and verifies each new final block.
func (r *runner) monitorProducer(ctx context.Context, producer *node) {
	// The producer is behind if it has not reached targetNumber, which was verified at targetTime.
	var targetNumber uint64
	var targetTime time.Time
	for ; ctx.Err() == nil; timing.Sleep(ctx, min(statusInterval, r.answerTimer.GetDelay()/2)) {
		pollTime, latestNumber := time.Now(), r.verifier.GetLatestCertificate().Header.Number
		// An overdue poll continues, so that the delay adapts when every answer is slow.
		overdue := time.AfterFunc(r.answerTimer.GetDelay(), func() { r.nodes.markFaulty(producer, fmt.Errorf("%s does not answer", producer.endpoint.URL)) })
		status, err := r.getStatus(ctx, producer.endpoint, responseMargin)
		if overdue.Stop(); err == nil {
			r.answerTimer.Observe(time.Since(pollTime))
		}
		if err == nil && status.FinalNumber > r.verifier.GetLatestCertificate().Header.Number {
			err = r.verifyLatestCertificate(ctx, producer.endpoint)
		}
		if err == nil && status.FinalNumber >= targetNumber {
			targetNumber, targetTime = latestNumber, pollTime
		}
		switch {
		case err != nil:
		case !status.Ready:
			err = fmt.Errorf("%s is not ready: %.200q", producer.endpoint.URL, status.Detail)
		case pollTime.Sub(targetTime) > maxLagFactor*r.answerTimer.GetDelay():
			err = fmt.Errorf("%s is at number %d, behind number %d", producer.endpoint.URL, status.FinalNumber, targetNumber)
		}
		if err != nil {
			r.nodes.markFaulty(producer, err)
		} else {
			producer.setHealthy(true)
		}
	}
}

// markFaulty makes the producer's requests fail over. With no healthy producer they continue, because the cause is then
// more likely the generator's overload, which resends would worsen.
func (s *nodeSet) markFaulty(producer *node, cause error) {
	producer.setHealthy(false)
	if _ = s.swapError(cause); len(s.listHealthyProducers()) > 0 {
		producer.abortRequests()
	}
}

func (r *runner) verifyLatestCertificate(ctx context.Context, endpoint *client.Endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, responseMargin)
	defer cancel()
	answer, err := endpoint.GetLatestCertificate(ctx)
	if err == nil {
		_, err = r.verifier.VerifyCertificate(answer.Certificate)
	}
	r.recorder.recordWrongAnswer(err)
	return err
}
