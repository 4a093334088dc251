package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

// maxHeldCount producers may hold the same transfers, so that one that is partitioned or censors delays nothing.
const maxHeldCount = 2

// openRequests lists a delivery's recent submissions, so that it never polls by resubmitting. It is safe for concurrent use.
type openRequests struct {
	// changes is signalled when isAllowed may give a new answer.
	changes chan struct{}

	mutex    sync.Mutex
	requests []*openRequest
	// watchTime is the end of the inclusion delay. Before it no poll tells a stall from a hung producer, so a held request suffices only until it is due.
	watchTime time.Time
	// isPassedBy is set once verified blocks show that the held requests will not give a receipt.
	isPassedBy bool
	// wasOverloaded is set while the latest answer is the refusal overloaded.
	wasOverloaded bool
}

type openRequest struct {
	producer *Endpoint
	// dueTime is when a working producer has answered, unless finality stalls. Once hasEnded is set, it is the time of Retry-After.
	dueTime time.Time
	// isHeld is set from the producer's acknowledgement to its answer.
	isHeld, hasEnded bool
}

// update runs edit with the mutex.
func (o *openRequests) update(edit func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	edit()
	sendSignal(o.changes)
}

func (o *openRequests) addRequest(producer *Endpoint, dueTime time.Time) *openRequest {
	request := &openRequest{producer: producer, dueTime: dueTime}
	o.update(func() {
		o.requests = append(slices.DeleteFunc(o.requests, func(other *openRequest) bool { return other.hasEnded && time.Now().After(other.dueTime) }), request)
	})
	return request
}

// endRequest keeps the Retry-After of err, which the backoff does not see if the request was overdue.
func (o *openRequests) endRequest(request *openRequest, err error) {
	o.update(func() {
		request.hasEnded, request.isHeld, request.dueTime = true, false, time.Now().Add(min(getRetryAfter(err), api.MaxRetryDelay))
		o.wasOverloaded = GetErrorCode(err) == api.CodeOverloaded
	})
}

// isAllowed reports whether another request to producer can help.
func (o *openRequests) isAllowed(producer *Endpoint) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	heldCount, now := 0, time.Now()
	for _, request := range o.requests {
		isSufficient := request.isHeld && !o.isPassedBy && (now.Before(request.dueTime) || now.After(o.watchTime))
		if isSufficient {
			heldCount++
		}
		if request.producer.base == producer.base && (isSufficient || now.Before(request.dueTime)) {
			return false
		}
	}
	return heldCount < maxHeldCount
}

// getProducerState reports whether a producer holds a request, and whether one has refused the last one as overloaded.
func (o *openRequests) getProducerState() (isHolding, isOverloaded bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.ContainsFunc(o.requests, func(request *openRequest) bool { return request.isHeld }), o.wasOverloaded
}

// waitForChange returns when isAllowed may give a new answer, and at the latest after maxRetryDelay.
func (o *openRequests) waitForChange(ctx context.Context) {
	delay := maxRetryDelay
	o.mutex.Lock()
	for _, request := range o.requests {
		if remaining := time.Until(request.dueTime); remaining > 0 {
			delay = min(delay, remaining)
		}
	}
	o.mutex.Unlock()
	select {
	case <-o.changes:
	case <-time.After(delay):
	case <-ctx.Done():
	}
}
