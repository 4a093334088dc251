package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// anyRole selects every endpoint. It is also the role of an endpoint that has not stated one.
	anyRole api.Role = ""
	// requestTimeout bounds a request that does not wait on the server.
	requestTimeout = 10 * time.Second
	// penaltyPeriod is how long a failure keeps an endpoint behind the others.
	penaltyPeriod = time.Minute
	// maxAttemptCount bounds the endpoints that one call tries.
	maxAttemptCount      = 64
	discoveryConcurrency = 64
	maxReportedErrors    = 3
)

// ErrNoEndpoint is returned when no configured endpoint can have the role that a request needs.
var ErrNoEndpoint = errors.New("no endpoint of the required role is configured")

// rankedEndpoint is an endpoint with the hints that order it. Hints affect only speed.
type rankedEndpoint struct {
	*Endpoint
	mutex       sync.Mutex
	role        api.Role
	failureTime time.Time
}

func (e *rankedEndpoint) setRole(role api.Role) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.role = role
}

func (e *rankedEndpoint) recordFailure() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.failureTime = time.Now()
}

type endpointSet struct{ endpoints []*rankedEndpoint }

func newEndpointSet(urls []string, httpClient *http.Client) (*endpointSet, error) {
	set := &endpointSet{}
	for _, url := range urls {
		if err := CheckEndpointURL(url); err != nil {
			return nil, err
		}
		set.endpoints = append(set.endpoints, &rankedEndpoint{Endpoint: NewEndpoint(url, httpClient)})
	}
	return set, nil
}

// discoverRoles asks every endpoint for its role. After maxDelay it returns, and the requests finish in the background.
func (s *endpointSet) discoverRoles(ctx context.Context, chainID protocol.Hash, maxDelay time.Duration) {
	requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	go func() {
		defer cancel()
		var group errgroup.Group
		group.SetLimit(discoveryConcurrency)
		for _, endpoint := range s.endpoints {
			group.Go(func() error {
				if status, err := endpoint.GetStatus(requestContext); err != nil || status.ChainID != chainID {
					endpoint.recordFailure()
				} else {
					endpoint.setRole(status.Role)
				}
				return nil
			})
		}
		_ = group.Wait()
	}()
	select {
	case <-requestContext.Done():
	case <-time.After(maxDelay):
	case <-ctx.Done():
	}
}

// listEndpoints returns the endpoints that may have role: first those that have stated it, each group in random
// order, with recent failures last and the most recent at the very end.
func (s *endpointSet) listEndpoints(role api.Role) []*rankedEndpoint {
	type candidate struct {
		endpoint    *rankedEndpoint
		group       int
		failureTime time.Time
	}
	var candidates []candidate
	for _, index := range rand.Perm(len(s.endpoints)) {
		endpoint := s.endpoints[index]
		endpoint.mutex.Lock()
		statedRole, next := endpoint.role, candidate{endpoint: endpoint, failureTime: endpoint.failureTime}
		endpoint.mutex.Unlock()
		if time.Since(next.failureTime) > penaltyPeriod {
			next.failureTime = time.Time{}
		}
		if role != anyRole && statedRole == anyRole {
			next.group = 1
		}
		if role == anyRole || statedRole == anyRole || statedRole == role {
			candidates = append(candidates, next)
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Or(a.group-b.group, a.failureTime.Compare(b.failureTime)) })
	endpoints := make([]*rankedEndpoint, min(len(candidates), maxAttemptCount))
	for index := range endpoints {
		endpoints[index] = candidates[index].endpoint
	}
	return endpoints
}

// hedgeRequests returns the first success of request, with its endpoint. It starts the next endpoint after each
// failure and each hedgeDelay. No call of request outlives it. The error joins the first few failures.
func hedgeRequests[T any](ctx context.Context, endpoints []*rankedEndpoint, hedgeDelay, timeout time.Duration,
	request func(context.Context, *Endpoint) (T, error)) (zero T, _ *rankedEndpoint, _ error) {
	type attempt struct {
		value    T
		endpoint *rankedEndpoint
		err      error
	}
	if len(endpoints) == 0 {
		return zero, nil, ErrNoEndpoint
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	hedgeContext, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts := make(chan attempt, len(endpoints))
	var errs []error
	for startedCount := 0; len(errs) < len(endpoints); {
		var hedge <-chan time.Time
		if startedCount < len(endpoints) {
			endpoint := endpoints[startedCount]
			startedCount, hedge = startedCount+1, time.After(hedgeDelay)
			requests.Go(func() {
				requestContext, cancel := context.WithTimeout(hedgeContext, timeout)
				defer cancel()
				value, err := request(requestContext, endpoint.Endpoint)
				attempts <- attempt{value, endpoint, err}
			})
		}
		select {
		case <-hedge:
			endpoints[startedCount-1].recordFailure()
		case <-ctx.Done():
			return zero, nil, errors.Join(append(errs[:min(len(errs), maxReportedErrors)], ctx.Err())...)
		case finished := <-attempts:
			if finished.err == nil {
				return finished.value, finished.endpoint, nil
			}
			finished.endpoint.recordFailure()
			errs = append(errs, finished.err)
		}
	}
	return zero, nil, fmt.Errorf("all %d endpoints failed: %w", len(endpoints), errors.Join(errs[:min(len(errs), maxReportedErrors)]...))
}

// requestVerified is hedgeRequests for a request that verifies certificates. It saves the client's progress.
func requestVerified[T any](ctx context.Context, c *Client, endpoints []*rankedEndpoint, request func(context.Context, *Endpoint) (T, error)) (zero T, _ *rankedEndpoint, _ error) {
	if c.alarm.Err() != nil {
		return zero, nil, context.Cause(c.alarm)
	}
	value, endpoint, err := hedgeRequests(ctx, endpoints, c.config.HedgeDelay, requestTimeout, request)
	if err = cmp.Or(c.saveProgress(), err); err != nil {
		return zero, nil, err
	}
	return value, endpoint, nil
}
