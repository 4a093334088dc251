package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	maxRequestCount = 128
	// maxRequestsPerNode stays below what makes a small node refuse requests.
	maxRequestsPerNode = 4
	statusTimeout      = 4 * time.Second
	requestTimeout     = 30 * time.Second
	retryInterval      = 100 * time.Millisecond
	// sampledHostCount hosts are asked for the records that every node should have.
	sampledHostCount = 64
	// hostRequestBudget bounds the requests to all hosts for certificates, and those for uncontested votes.
	hostRequestBudget = 20_000
	// maxPageCount ends the pages of a node that keeps returning a cursor.
	maxPageCount = 4096
)

var errNodeLost = errors.New("the node stopped answering")

type node struct {
	*client.Endpoint
	// status is the node's claim at the start of the audit.
	status *api.Status
	slots  chan struct{}
	// isLost is set by the first request that gets no answer, so that a paused node costs one timeout.
	isLost atomic.Bool
}

// discoverNodes finds the nodes that answer for this chain.
func (a *auditor) discoverNodes(ctx context.Context) error {
	nodes, errs := make([]*node, len(a.Endpoints)), make([]error, len(a.Endpoints))
	parallel.Run(8*maxRequestCount, len(nodes), func(index int) {
		statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		nodes[index] = &node{Endpoint: client.NewEndpoint(a.Endpoints[index], nil), slots: make(chan struct{}, maxRequestsPerNode)}
		nodes[index].status, errs[index] = nodes[index].GetStatus(statusContext)
	})
	var hosts []*node
	for index, node := range nodes {
		switch {
		case errs[index] != nil:
			a.report.UnreachableEndpoints = append(a.report.UnreachableEndpoints, node.URL)
		case node.status.ChainID != a.Chain.ID:
			errs[index] = fmt.Errorf("%s serves chain %s, expected %s", node.URL, node.status.ChainID, a.Chain.ID)
			a.report.UnreachableEndpoints = append(a.report.UnreachableEndpoints, node.URL)
		case node.status.Role == api.RoleProducer || node.status.Role == api.RoleGateway:
			a.nodes = append(a.nodes, node)
		default:
			hosts = append(hosts, node)
		}
	}
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	a.producerCount, a.nodes = len(a.nodes), slices.Concat(a.nodes, hosts)
	a.report.ReachableNodeCount = len(a.nodes)
	if a.producerCount == 0 {
		return errors.Join(fmt.Errorf("%w: none of the %d endpoints is a reachable producer", ErrUnavailable, len(a.Endpoints)), cmp.Or(errs...))
	}
	return nil
}

// splitSample returns the producers with a random sample of hosts, and the other hosts.
func (a *auditor) splitSample() (sample, others []*node) {
	count := min(len(a.nodes), a.producerCount+sampledHostCount)
	return a.nodes[:count], a.nodes[count:]
}

// splitByBudget returns the nodes to ask about one of count numbers or heights, and the other hosts.
// They are the producers and a window of hosts that moves with index, so every host is asked about some.
func (a *auditor) splitByBudget(index, count int) (sample, others []*node) {
	hosts := a.nodes[a.producerCount:]
	width := min(len(hosts), max(1, hostRequestBudget/count))
	start := index * width % max(1, len(hosts))
	rotated := slices.Concat(hosts[start:], hosts[:start])
	return slices.Concat(a.nodes[:a.producerCount], rotated[:width]), rotated[width:]
}

// retry calls attempt until it reports true, or RetryTimeout elapses.
func (a *auditor) retry(ctx context.Context, attempt func() bool) {
	for deadline := time.Now().Add(a.RetryTimeout); !attempt() && time.Now().Before(deadline); {
		timing.Sleep(ctx, retryInterval)
		if ctx.Err() != nil {
			return
		}
	}
}

// request makes one call to a node, and repeats it while the node is overloaded.
func request[T any](ctx context.Context, a *auditor, node *node, call func(context.Context) (*T, error)) (value *T, err error) {
	node.slots <- struct{}{}
	a.requestSlots <- struct{}{}
	defer func() { <-a.requestSlots; <-node.slots }()
	if node.isLost.Load() {
		return nil, fmt.Errorf("%s: %w", node.URL, errNodeLost)
	}
	a.retry(ctx, func() bool {
		callContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if value, err = call(callContext); err == nil && lacksContent(value) {
			value, err = nil, fmt.Errorf("%s: %w: the answer lacks its required fields", node.URL, client.ErrBadResponse)
		}
		return client.GetErrorCode(err) != api.CodeOverloaded
	})
	_, isAnswered := errors.AsType[*client.ResponseError](err)
	isLost := err != nil && !isAnswered && !errors.Is(err, client.ErrBadResponse) || client.GetErrorCode(err) == api.CodeOverloaded
	if isLost && !node.isLost.Swap(true) {
		a.report.update(func() { a.report.UnreachableEndpoints = append(a.report.UnreachableEndpoints, node.URL) })
	}
	return value, err
}

// lacksContent reports whether answer was decoded from some other JSON object, such as a proxy's error page.
func lacksContent(answer any) bool {
	switch answer := answer.(type) {
	case *api.Certificate:
		return answer.Certificate == nil
	case *api.Votes:
		return answer.Blocks == nil
	case *api.FraudProofPage:
		return answer.FraudProofs == nil
	case *api.EvidencePage:
		return answer.Evidence == nil
	case *api.InclusionListPage:
		return answer.InclusionLists == nil
	}
	return false
}

// visitPages passes each page of each node to visit, which returns the next cursor and runs concurrently for
// different nodes. It returns the count of nodes that served their last page.
func visitPages[T any](ctx context.Context, a *auditor, nodes []*node,
	list func(*client.Endpoint, context.Context, string) (*T, error), visit func(*node, *T) string,
) int {
	var completeCount atomic.Int64
	parallel.Run(maxRequestCount/4, len(nodes), func(index int) {
		cursor := ""
		for range maxPageCount {
			page, err := request(ctx, a, nodes[index], func(ctx context.Context) (*T, error) { return list(nodes[index].Endpoint, ctx, cursor) })
			if err != nil {
				return
			}
			if cursor = visit(nodes[index], page); cursor == "" {
				completeCount.Add(1)
				return
			}
		}
	})
	return int(completeCount.Load())
}
