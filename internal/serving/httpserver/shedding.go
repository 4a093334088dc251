package httpserver

import (
	"container/list"
	"context"
	"io"
	"math"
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
	// An overload lasts until overloadTimeout has passed without a refusal.
	overloadTimeout      = time.Second
	queuePollInterval    = time.Millisecond
	defaultStartInterval = 20 * time.Millisecond
	// A refusal's retry delay is the time for which the node has been refusing, within these bounds. So the retries of a
	// lasting overload add little to it.
	minQueueRetryDelay, maxQueueRetryDelay = 2 * time.Second, api.MaxRetryDelay
)

// queueRefusals holds a refusal for each whole second from minQueueRetryDelay to maxQueueRetryDelay.
var queueRefusals = func() (refusals []*api.Error) {
	for delay := minQueueRetryDelay; delay <= maxQueueRetryDelay; delay += time.Second {
		refusals = append(refusals, api.NewError(api.CodeOverloaded, "requests arrive faster than this node can answer them").WithCause(api.CauseQueue, delay))
	}
	return refusals
}()

// arrivalQueue starts new work only while few goroutines wait for a core, so the answers to waiters and the node's
// blocks go first. It refuses by the time in the queue, before any parsing (journal/load-shedding.md).
// It is safe for concurrent use, and runs a goroutine only while it is not empty.
type arrivalQueue struct {
	// countFreeSlots returns how many more goroutines may become runnable. It is called with the mutex.
	countFreeSlots func() int
	// maxStartInterval lets some requests start even if other work keeps the scheduler busy.
	maxStartInterval time.Duration

	mutex sync.Mutex
	// arrivals holds *arrival values, oldest first.
	arrivals list.List
	// credit is the unused part of the last countFreeSlots.
	credit    int
	isPolling bool
	// startCount is the count of starts in the maxQueueDelay before countTime, with exponential weights.
	startCount float64
	countTime  time.Time
	// firstRefusalTime and lastRefusalTime span the latest overload.
	firstRefusalTime, lastRefusalTime time.Time
}

type arrival struct {
	time time.Time
	// resolve is called once, with nil or an element of queueRefusals, and must not block.
	resolve func(refusal *api.Error)
}

func newArrivalQueue() *arrivalQueue {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	limit := runnablePerCore * runtime.GOMAXPROCS(0)
	return &arrivalQueue{maxStartInterval: defaultStartInterval, countFreeSlots: func() int {
		metrics.Read(samples)
		return limit - int(samples[0].Value.Uint64())
	}}
}

// tryStart reports whether one request may start now, ahead of no queued one.
func (q *arrivalQueue) tryStart() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isPolling || !q.takeCredit() {
		return false
	}
	q.addStarts(1, time.Now())
	return true
}

// takeCredit needs the mutex.
func (q *arrivalQueue) takeCredit() bool {
	if q.credit <= 0 {
		q.credit = q.countFreeSlots()
	}
	q.credit--
	return q.credit >= 0
}

// push queues a request for which tryStart has failed, and reports whether that displaces an older one.
func (q *arrivalQueue) push(resolve func(refusal *api.Error)) (isOverfull bool) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isPolling {
		q.isPolling = true
		go q.pollArrivals()
	}
	q.arrivals.PushBack(&arrival{now, resolve})
	return q.isOverfull(now)
}

// isOverloaded needs the mutex.
func (q *arrivalQueue) isOverloaded(now time.Time) bool {
	return now.Sub(q.lastRefusalTime) < overloadTimeout
}

// isOverfull reports whether an overload's rate of starts cannot serve the queue within maxQueueDelay. It needs the mutex.
func (q *arrivalQueue) isOverfull(now time.Time) bool {
	return q.isOverloaded(now) && q.arrivals.Len() > max(int(q.startCount), runnablePerCore)
}

// addStarts counts starts at now. It needs the mutex.
func (q *arrivalQueue) addStarts(count int, now time.Time) {
	q.startCount = q.startCount*math.Exp(-max(now.Sub(q.countTime), 0).Seconds()/maxQueueDelay.Seconds()) + float64(count)
	q.countTime = now
}

// removeExpired returns the arrivals that cannot start within maxQueueDelay, and their refusal. In an overload the rate of
// starts tells that in advance. It needs the mutex.
func (q *arrivalQueue) removeExpired(now time.Time) (expired []*arrival, refusal *api.Error) {
	for oldest := q.arrivals.Front(); oldest != nil; oldest = q.arrivals.Front() {
		if now.Sub(oldest.Value.(*arrival).time) <= maxQueueDelay && !q.isOverfull(now) {
			break
		}
		expired = append(expired, q.arrivals.Remove(oldest).(*arrival))
	}
	if len(expired) == 0 {
		return nil, nil
	}
	if !q.isOverloaded(now) {
		q.firstRefusalTime = now
	}
	q.lastRefusalTime = now
	retryDelay := min(max(now.Sub(q.firstRefusalTime), minQueueRetryDelay), maxQueueRetryDelay)
	return expired, queueRefusals[(retryDelay-minQueueRetryDelay)/time.Second]
}

// pollArrivals returns once the queue is empty with slots to spare.
func (q *arrivalQueue) pollArrivals() {
	for lastStartTime, isDrained := time.Now(), false; !isDrained; {
		time.Sleep(queuePollInterval)
		var started []*arrival
		now := time.Now()
		q.mutex.Lock()
		expired, refusal := q.removeExpired(now)
		if q.credit = q.countFreeSlots(); now.Sub(lastStartTime) > q.maxStartInterval {
			q.credit = max(q.credit, 1)
		}
		for ; q.credit > 0 && q.arrivals.Len() > 0; q.credit-- {
			started, lastStartTime = append(started, q.arrivals.Remove(q.arrivals.Front()).(*arrival)), now
		}
		q.addStarts(len(started), now)
		isDrained, q.isPolling = q.credit > 0, q.credit <= 0
		q.mutex.Unlock()
		resolveArrivals(started, nil)
		resolveArrivals(expired, refusal)
	}
}

func resolveArrivals(arrivals []*arrival, refusal *api.Error) {
	for _, entry := range arrivals {
		entry.resolve(refusal)
	}
}

// waitForStart returns nil once the calling request may start, or its refusal.
func (q *arrivalQueue) waitForStart() *api.Error {
	if q.tryStart() {
		return nil
	}
	result := make(chan *api.Error, 1)
	q.push(func(refusal *api.Error) { result <- refusal })
	return <-result
}

// connectionKey is the context key of a request's *connectionState.
type connectionKey struct{}

type connectionState struct {
	connection net.Conn
	// needsTurn is false only until the first request of a connection that the arrival queue has started.
	needsTurn atomic.Bool
}

func addConnectionState(ctx context.Context, connection net.Conn) context.Context {
	state := &connectionState{connection: connection}
	state.needsTurn.Store(unwrapConnection(connection).needsTurn)
	return context.WithValue(ctx, connectionKey{}, state)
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

// waitForTurn queues a transfer unless it has passed the queue with its connection.
func (s *Server) waitForTurn(request *http.Request) error {
	state, _ := request.Context().Value(connectionKey{}).(*connectionState)
	needsTurn, isSubmission := state != nil && state.needsTurn.Swap(true), request.URL.Path == "/v1/transactions"
	switch {
	case state != nil && request.URL.Path == "/metrics":
		s.idle.exemptScraper(state.connection)
	case request.Method != http.MethodPost || !isSubmission && request.URL.Path != "/v1/inclusion-lists":
		return nil
	case needsTurn:
		if refusal := s.arrivals.waitForStart(); refusal != nil {
			return refusal
		}
	}
	if request.Method == http.MethodPost && isSubmission && s.producer != nil {
		return s.waitForResumption(request)
	}
	return nil
}
