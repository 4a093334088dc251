package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// requestTimeout bounds a request that does not wait on the server.
	requestTimeout    = 10 * time.Second
	maxReportedErrors = 3
)

var (
	// ErrNoEndpoint is returned when no configured endpoint can have the role that a request needs.
	ErrNoEndpoint = errors.New("no endpoint of the required role is configured")
	// errDenied is wrapped if every endpoint refused a request for a reason that is neither load nor a stall.
	errDenied = errors.New("refused")
	errFailed = errors.New("failed")
)

func isTransient(err error) bool {
	failure, ok := errors.AsType[*ResponseError](err)
	return !ok || failure.StatusCode/100 != 4 || failure.StatusCode == http.StatusTooManyRequests || failure.StatusCode == http.StatusRequestTimeout
}

// hedgeRequests returns the first success of request. It starts the next endpoint after each failure, and when the
// nth of the running requests has taken n times hedgeDelay. No call of request outlives it. The error joins the first few failures.
func hedgeRequests[T any](ctx context.Context, c *Client, endpoints []*Endpoint, hedgeDelay, timeout time.Duration,
	request func(context.Context, *Endpoint) (T, error)) (zero T, _ error) {
	type attempt struct {
		value    T
		endpoint *Endpoint
		err      error
	}
	if len(endpoints) == 0 {
		return zero, ErrNoEndpoint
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
			startedCount++
			hedge = time.After(hedgeDelay * time.Duration(startedCount-len(errs)))
			requests.Go(func() {
				requestContext, cancel := context.WithTimeout(hedgeContext, timeout)
				defer cancel()
				value, err := request(requestContext, endpoint)
				attempts <- attempt{value, endpoint, err}
			})
		}
		select {
		case <-hedge:
			c.endpoints.recordFailure(endpoints[startedCount-1])
		case <-ctx.Done():
			return zero, errors.Join(append(errs[:min(len(errs), maxReportedErrors)], ctx.Err())...)
		case finished := <-attempts:
			if finished.err == nil {
				return finished.value, nil
			}
			c.endpoints.recordFailure(finished.endpoint)
			errs = append(errs, finished.err)
		}
	}
	kind := errDenied
	if slices.ContainsFunc(errs, isTransient) {
		kind = errFailed
	}
	return zero, fmt.Errorf("all %d endpoints %w: %w", len(endpoints), kind, errors.Join(errs[:min(len(errs), maxReportedErrors)]...))
}

// requestVerified is hedgeRequests for a request that verifies certificates, with the delay of timer. It saves the
// client's progress. request may return an inferior value together with an error. If no endpoint succeeds,
// requestVerified returns the inferior value with the highest getScore, together with the error.
func requestVerified[T any](ctx context.Context, c *Client, endpoints []*Endpoint, timer *HedgeTimer, getScore func(*T) uint64,
	request func(context.Context, *Endpoint) (*T, error)) (*T, error) {
	if c.alarm.Err() != nil {
		return nil, context.Cause(c.alarm)
	}
	var mutex sync.Mutex
	var inferior *T
	value, err := hedgeRequests(ctx, c, endpoints, timer.GetDelay(), requestTimeout, func(ctx context.Context, endpoint *Endpoint) (*T, error) {
		startTime := time.Now()
		value, err := request(ctx, endpoint)
		if value != nil {
			timer.Observe(time.Since(startTime))
		}
		mutex.Lock()
		defer mutex.Unlock()
		if value != nil && err != nil && (inferior == nil || getScore(value) > getScore(inferior)) {
			inferior = value
		}
		return value, err
	})
	if err := c.recorder.saveProgress(); err != nil {
		return nil, err
	}
	return cmp.Or(value, inferior), err
}
