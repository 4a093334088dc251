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

	"github.com/sitarapay/bucketchain/api"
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

// hedgeRequests returns the first success of request. It starts the next endpoint after each failure, and when the nth of
// the running requests has taken n times hedgeDelay, but only for a probe while a large answer is arriving. That time is also
// exempt from timeout, within attemptSet.limitExtensions. No call of request outlives it. The error joins the first few failures.
func hedgeRequests[T any](ctx context.Context, c *Client, endpoints []*Endpoint, hedgeDelay, timeout time.Duration,
	request func(context.Context, *Endpoint) (T, error)) (zero T, _ error) {
	type result struct {
		*attempt
		value T
		err   error
	}
	if len(endpoints) == 0 {
		return zero, ErrNoEndpoint
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	hedgeContext, cancel := context.WithCancel(ctx)
	defer cancel()
	set := &attemptSet{waiting: slices.Clip(endpoints), startTime: time.Now(), probeTime: time.Now().Add(firstProbeDelay)}
	set.isPinned = len(endpoints) == 1 && len(c.endpoints.listEndpoints(api.RoleProducer)) > 1
	results := make(chan result)
	var hedgeTime time.Time
	// latest is the attempt that is overdue at hedgeTime, or nil.
	var latest *attempt
	startAttempt := func() {
		if latest = nil; len(set.waiting) == 0 {
			return
		}
		requestContext, meter, cancel := withDownloadTimeout(hedgeContext, timeout)
		started := &attempt{endpoint: set.waiting[0], meter: meter, cancel: cancel, startTime: time.Now()}
		set.waiting, set.running, latest = set.waiting[1:], append(set.running, started), started
		set.limitExtensions()
		hedgeTime = time.Now().Add(hedgeDelay * time.Duration(len(set.running)))
		requests.Go(func() {
			value, err := request(requestContext, started.endpoint)
			cancel()
			select {
			case results <- result{started, value, err}:
			case <-hedgeContext.Done():
			}
		})
	}
	var errs []error
	for len(errs) < len(endpoints) {
		var hedge <-chan time.Time
		if latest != nil || len(set.waiting) > 0 {
			delay := max(time.Until(hedgeTime), time.Until(set.getProgressEnd()))
			if delay <= 0 {
				if slices.Contains(set.running, latest) {
					c.endpoints.recordFailure(latest.endpoint)
				}
				startAttempt()
				continue
			}
			hedge = time.After(delay)
		}
		select {
		case <-hedge:
		case <-time.After(time.Until(set.probeTime)):
			if set.advanceProbe() {
				startAttempt()
			}
		case <-ctx.Done():
			return zero, errors.Join(append(errs[:min(len(errs), maxReportedErrors)], getContextError(ctx))...)
		case finished := <-results:
			index := slices.Index(set.running, finished.attempt)
			if finished.err == nil {
				for _, overtaken := range set.running[:max(index, 0)] {
					if overtaken.meter.getProgress().size > 0 { // a silent one was overdue
						c.endpoints.recordFailure(overtaken.endpoint)
					}
				}
				return finished.value, nil
			}
			if index >= 0 { // a probe has cancelled any other
				c.endpoints.recordFailure(finished.endpoint)
				set.removeFailedAttempt(index, finished.err)
				errs, hedgeTime, latest = append(errs, finished.err), time.Time{}, nil
				if index > 0 && set.isProbing { // the next endpoint continues the probe
					startAttempt()
				}
			}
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
