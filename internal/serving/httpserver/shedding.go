package httpserver

import (
	"container/list"
	"context"
	"io"
	"net"
	"net/http"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

const (
	// runnablePerCore goroutines that wait for one core are about 3 ms of request work.
	runnablePerCore = 32
	// maxQueueDelay lets an arrival outlast the answers to a block's waiters, which take up to half of a block interval.
	maxQueueDelay = 750 * time.Millisecond
	// A queue that has not drained for overloadInterval absorbs no burst, so overloadedQueueDelay replaces maxQueueDelay.
	overloadInterval     = 1500 * time.Millisecond
	overloadedQueueDelay = 50 * time.Millisecond
	queuePollInterval    = time.Millisecond
	// maxStartInterval lets some requests start even if other work keeps the scheduler busy.
	maxStartInterval = 20 * time.Millisecond
	// refusalsPerPoll keeps refusals from delaying the starts. Arrivals refuse the rest.
	refusalsPerPoll = 64
	queueRetryDelay = 2 * time.Second
)

var errQueueDelay = api.NewError(api.CodeOverloaded, "requests arrive faster than this node can answer them").WithCause(api.CauseQueue, queueRetryDelay)

// arrivalQueue starts new work only while few goroutines wait for a core, so the answers to waiters and the node's
// blocks go first. It refuses by the time in the queue, before any parsing (journal/load-shedding.md).
// It is safe for concurrent use, and runs a goroutine only while it is not empty.
type arrivalQueue struct {
	// countFreeSlots returns how many more goroutines may become runnable. It is called with the mutex.
	countFreeSlots func() int

	mutex sync.Mutex
	// arrivals holds *arrival values, oldest first.
	arrivals list.List
	// credit is the unused part of the last countFreeSlots.
	credit int
	// backlogTime is when pollArrivals started, and zero while it does not run.
	backlogTime time.Time
}

type arrival struct {
	time time.Time
	// resolve is called once, and must not block.
	resolve func(isStarted bool)
}

func newArrivalQueue() *arrivalQueue {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	limit := runnablePerCore * runtime.GOMAXPROCS(0)
	return &arrivalQueue{countFreeSlots: func() int {
		metrics.Read(samples)
		return limit - int(samples[0].Value.Uint64())
	}}
}

// tryStart reports whether one request may start now, ahead of no queued one.
func (q *arrivalQueue) tryStart() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.backlogTime.IsZero() && q.takeCredit()
}

// takeCredit needs the mutex.
func (q *arrivalQueue) takeCredit() bool {
	if q.credit <= 0 {
		q.credit = q.countFreeSlots()
	}
	q.credit--
	return q.credit >= 0
}

// push queues a request for which tryStart has failed. The caller refuses up to two expired ones, so a flood slows its own acceptance.
func (q *arrivalQueue) push(resolve func(isStarted bool)) {
	now := time.Now()
	q.mutex.Lock()
	if q.backlogTime.IsZero() {
		q.backlogTime = now
		go q.pollArrivals()
	}
	expired := q.removeExpired(now, 2)
	q.arrivals.PushBack(&arrival{now, resolve})
	q.mutex.Unlock()
	resolveArrivals(expired, false)
}

// removeExpired needs the mutex.
func (q *arrivalQueue) removeExpired(now time.Time, maxCount int) (expired []*arrival) {
	maxDelay := maxQueueDelay
	if now.Sub(q.backlogTime) > overloadInterval {
		maxDelay = overloadedQueueDelay
	}
	for len(expired) < maxCount && q.arrivals.Len() > 0 && now.Sub(q.arrivals.Front().Value.(*arrival).time) > maxDelay {
		expired = append(expired, q.arrivals.Remove(q.arrivals.Front()).(*arrival))
	}
	return expired
}

// pollArrivals returns once the queue is empty with slots to spare.
func (q *arrivalQueue) pollArrivals() {
	for lastStartTime, isDrained := time.Now(), false; !isDrained; {
		time.Sleep(queuePollInterval)
		var started []*arrival
		now := time.Now()
		q.mutex.Lock()
		expired := q.removeExpired(now, refusalsPerPoll)
		if q.credit = q.countFreeSlots(); now.Sub(lastStartTime) > maxStartInterval {
			q.credit = max(q.credit, 1)
		}
		for ; q.credit > 0 && q.arrivals.Len() > 0; q.credit-- {
			started, lastStartTime = append(started, q.arrivals.Remove(q.arrivals.Front()).(*arrival)), now
		}
		if isDrained = q.credit > 0; isDrained {
			q.backlogTime = time.Time{}
		}
		q.mutex.Unlock()
		resolveArrivals(started, true)
		resolveArrivals(expired, false)
	}
}

func resolveArrivals(arrivals []*arrival, isStarted bool) {
	for _, entry := range arrivals {
		entry.resolve(isStarted)
	}
}

// waitForStart reports whether the calling request may start.
func (q *arrivalQueue) waitForStart() bool {
	if q.tryStart() {
		return true
	}
	result := make(chan bool, 1)
	q.push(func(isStarted bool) { result <- isStarted })
	return <-result
}

// connectionKey is the context key of a request's *connectionState.
type connectionKey struct{}

type connectionState struct {
	connection net.Conn
	// isReused is set once the connection has carried a request.
	isReused atomic.Bool
}

func addConnectionState(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, &connectionState{connection: connection})
}

// delayTransfers lets a transfer wait in the arrival queue and the stall queue. A request that they refuse gets a body that
// fails with the reason, so that its route answers it, with the usual headers and metrics, and parses nothing.
func (s *Server) delayTransfers(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := s.waitForTurn(request)
		if s.paceBody(writer, request); err != nil {
			// net/http closes a connection with a large unread body, and the client may then miss the refusal.
			_, _ = io.CopyN(io.Discard, request.Body, maxSubmitBodySize)
			request.Body = refusedBody{err}
		}
		routes.ServeHTTP(writer, request)
	})
}

type refusedBody struct{ refusal error }

func (b refusedBody) Read([]byte) (int, error) { return 0, b.refusal }

func (refusedBody) Close() error { return nil }

// waitForTurn queues a transfer only on a reused connection, such as a proxy's. A first request has passed the queue with its connection.
func (s *Server) waitForTurn(request *http.Request) error {
	state, _ := request.Context().Value(connectionKey{}).(*connectionState)
	isReused, isSubmission := state != nil && state.isReused.Swap(true), request.URL.Path == "/v1/transactions"
	switch {
	case state != nil && request.URL.Path == "/metrics":
		s.idle.exemptScraper(state.connection)
	case request.Method != http.MethodPost || !isSubmission && request.URL.Path != "/v1/inclusion-lists":
		return nil
	case isReused && !s.arrivals.waitForStart():
		return errQueueDelay
	case isSubmission && s.producer != nil:
		return s.waitForResumption(request)
	}
	return nil
}
