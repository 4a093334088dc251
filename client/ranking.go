package client

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// anyRole selects every endpoint. It is also the role of an endpoint that has not stated one.
	anyRole api.Role = ""
	// penaltyPeriod is how long a failure or an overdue answer keeps an endpoint behind the others.
	penaltyPeriod = 10 * time.Second
	// maxAttemptCount bounds the endpoints that one call tries, unless its result depends on every endpoint.
	maxAttemptCount      = 64
	discoveryConcurrency = 64
	// minDiscoveryInterval separates the end of a discovery of the roles from the next.
	minDiscoveryInterval = 2 * time.Second
	// rediscoveryTimeout is the longest that a call waits for a repeated discovery.
	rediscoveryTimeout = time.Second
)

// endpointSet orders one client's endpoints. The order affects only speed.
type endpointSet struct {
	// endpoints, isPreferred, discovery and roles, which holds each endpoint's api.Role, are shared with forks.
	endpoints   []*Endpoint
	isPreferred []bool
	roles       []atomic.Value
	discovery   *roleDiscovery
	httpClient  *http.Client
	// seed fixes a random order, which spreads clients over the endpoints and lets each reuse its connection.
	seed maphash.Seed
	// failureTimes maps an Endpoint.base to the time of its latest failure.
	failureTimes sync.Map
	// suggestedFee is the unverified hint of the producer that answered last.
	suggestedFee atomic.Uint64
}

// roleDiscovery is the state of discoverRoles.
type roleDiscovery struct {
	// chainID is zero for a set that needs no roles.
	chainID protocol.Hash
	// isRunning is set during a discovery and for minDiscoveryInterval after it.
	isRunning atomic.Bool
}

func newEndpointSet(urls, preferredURLs []string, httpClient *http.Client) (*endpointSet, error) {
	set := &endpointSet{isPreferred: make([]bool, len(urls)), roles: make([]atomic.Value, len(urls)), discovery: &roleDiscovery{}}
	for _, url := range urls {
		if err := CheckEndpointURL(url); err != nil {
			return nil, err
		}
		set.endpoints = append(set.endpoints, NewEndpoint(url, nil))
	}
	for position, url := range preferredURLs {
		preferred := NewEndpoint(url, nil)
		index := slices.IndexFunc(set.endpoints, func(endpoint *Endpoint) bool { return endpoint.URL == preferred.URL })
		if index < 0 {
			return nil, fmt.Errorf("preferred endpoint %d of %d is not one of the endpoints", position+1, len(preferredURLs))
		}
		set.isPreferred[index] = true
	}
	return set.fork(httpClient), nil
}

func (s *endpointSet) fork(httpClient *http.Client) *endpointSet {
	return &endpointSet{endpoints: s.endpoints, isPreferred: s.isPreferred, roles: s.roles, discovery: s.discovery, httpClient: cmp.Or(httpClient, defaultHTTPClient), seed: maphash.MakeSeed()}
}

func (s *endpointSet) recordFailure(endpoint *Endpoint) {
	s.failureTimes.Store(endpoint.base, time.Now())
}

// discoverRoles asks each endpoint that has not stated its role, unless a discovery isRunning. It returns extraDelay after
// the first producer's answer, or after maxDelay, and the remaining requests finish in the background.
func (s *endpointSet) discoverRoles(ctx context.Context, extraDelay, maxDelay time.Duration) {
	if s.discovery.chainID == (protocol.Hash{}) || s.discovery.isRunning.Swap(true) {
		return
	}
	waitContext, endWait := context.WithTimeout(ctx, maxDelay)
	go func() {
		defer endWait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		var group errgroup.Group
		group.SetLimit(discoveryConcurrency)
		for index := range s.endpoints {
			if s.roles[index].Load() != nil {
				continue
			}
			group.Go(func() error {
				status, err := s.bindEndpoint(index).GetStatus(ctx)
				if err != nil || status.ChainID != s.discovery.chainID {
					s.recordFailure(s.endpoints[index])
				} else if status.Role == api.RoleChecker {
					s.roles[index].Store(api.RoleChecker)
				} else {
					s.roles[index].Store(api.RoleProducer) // A gateway serves every route of a producer.
					time.AfterFunc(extraDelay, endWait)
				}
				return nil
			})
		}
		_ = group.Wait()
		time.AfterFunc(minDiscoveryInterval, func() { s.discovery.isRunning.Store(false) })
	}()
	<-waitContext.Done()
}

// countRole reports whether endpoint has stated role, and how many endpoints have.
func (s *endpointSet) countRole(role api.Role, endpoint *Endpoint) (hasRole bool, count int) {
	for index, other := range s.endpoints {
		if s.roles[index].Load() == role {
			hasRole, count = hasRole || other.base == endpoint.base, count+1
		}
	}
	return hasRole, count
}

func (s *endpointSet) bindEndpoint(index int) *Endpoint {
	bound := *s.endpoints[index]
	bound.httpClient, bound.suggestedFee = s.httpClient, &s.suggestedFee
	return &bound
}

// listEndpoints returns the endpoints that may have role: first those that have stated it, each group in the
// client's order after its preferred ones, with recent failures last and the most recent at the very end.
func (s *endpointSet) listEndpoints(role api.Role) []*Endpoint {
	return s.sortEndpoints(role, s.getRank, maxAttemptCount)
}

// listAllEndpoints is listEndpoints without the limit of maxAttemptCount, for data that only one endpoint may have.
func (s *endpointSet) listAllEndpoints(role api.Role) []*Endpoint {
	return s.sortEndpoints(role, s.getRank, len(s.endpoints))
}

// sampleEndpoints is listEndpoints in a new random order, for requests whose repetition must reach other nodes.
func (s *endpointSet) sampleEndpoints(role api.Role) []*Endpoint {
	return s.sortEndpoints(role, func(int) uint64 { return rand.Uint64() }, maxAttemptCount)
}

// getRank returns an endpoint's sort key in the client's order. The highest bit is clear for a preferred one.
func (s *endpointSet) getRank(index int) uint64 {
	rank := maphash.Comparable(s.seed, index) >> 1
	if !s.isPreferred[index] {
		rank |= 1 << 63
	}
	return rank
}

// sortEndpoints first repeats the discovery if one call cannot try every candidate, and none is known to serve role.
// That follows a start without a network.
func (s *endpointSet) sortEndpoints(role api.Role, getRank func(index int) uint64, maxCount int) []*Endpoint {
	endpoints, needsDiscovery := s.selectEndpoints(role, getRank, maxCount)
	if needsDiscovery {
		s.discoverRoles(context.Background(), 0, rediscoveryTimeout)
		endpoints, _ = s.selectEndpoints(role, getRank, maxCount)
	}
	return endpoints
}

func (s *endpointSet) selectEndpoints(role api.Role, getRank func(index int) uint64, maxCount int) (_ []*Endpoint, needsDiscovery bool) {
	type candidate struct {
		index, group int
		failureTime  time.Time
		rank         uint64
	}
	var candidates []candidate
	for index, endpoint := range s.endpoints {
		statedRole, _ := s.roles[index].Load().(api.Role)
		if role != anyRole && statedRole != anyRole && statedRole != role {
			continue
		}
		next := candidate{index: index, rank: getRank(index)}
		if failureTime, exists := s.failureTimes.Load(endpoint.base); exists && time.Since(failureTime.(time.Time)) < penaltyPeriod {
			next.failureTime = failureTime.(time.Time)
		}
		if statedRole == anyRole {
			next.group = 1
		}
		candidates = append(candidates, next)
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(a.group-b.group, a.failureTime.Compare(b.failureTime), cmp.Compare(a.rank, b.rank))
	})
	endpoints := make([]*Endpoint, min(len(candidates), maxCount))
	for index := range endpoints {
		endpoints[index] = s.bindEndpoint(candidates[index].index)
	}
	return endpoints, role != anyRole && len(candidates) > maxAttemptCount && candidates[0].group > 0
}

// preferEndpoint returns first, followed by the others of endpoints.
func preferEndpoint(first *Endpoint, endpoints []*Endpoint) []*Endpoint {
	return append([]*Endpoint{first}, slices.DeleteFunc(slices.Clone(endpoints), func(other *Endpoint) bool { return other.base == first.base })...)
}
