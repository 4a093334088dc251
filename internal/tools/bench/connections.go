package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// maxConnectionCount is below the count of Linux's ephemeral ports.
const minConnectionCount, maxConnectionCount = 64, 28_000

// maxConnectTime is the time after which a submission without a connection counts as refused: a full accept queue drops its SYN.
const maxConnectTime = 200 * time.Millisecond

// getConnectionLimit returns the count of connections that the load may hold, given the limit on open files.
func getConnectionLimit(endpointCount int) (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return max(int(min(limit.Cur/8*7, maxConnectionCount))-endpointCount, minConnectionCount), err
}

// connectionBudget shares the generator's descriptors and memory among phones, which in a halt need more than it has.
// A phone or a connection that exceeds the limit suspends a refused phone, or else the one that has run longest, so the offered rate holds.
type connectionBudget struct {
	limit int64
	// retries limits every request but the first of each transfer.
	retries *rate.Limiter
	// slots has one element for each connection. A semaphore.Weighted would queue thousands of phones at its mutex.
	slots chan struct{}
	// running is a ring, in order of start, of the running phones. It has no lock, because the
	// garbage collector takes quadratic time for the thousands of goroutines that would wait for one.
	running                              [1 << 20]atomic.Pointer[runningPhone]
	oldestIndex, nextIndex, runningCount atomic.Int64
	// refusedIndexes holds the indexes in running of the phones whose transfer overload has refused. Those are suspended
	// first, because suspending a phone that waits for its receipt would understate the goodput.
	refusedIndexes                chan int64
	suspensionCount, requestCount atomic.Uint64
}

type runningPhone struct {
	suspend context.CancelFunc
	// submissionCount counts the submissions that have a connection and no response.
	submissionCount atomic.Int32
}

func newConnectionBudget(limit int, retryRate uint) *connectionBudget {
	return &connectionBudget{limit: int64(limit), slots: make(chan struct{}, limit), refusedIndexes: make(chan int64, limit),
		retries: rate.NewLimiter(rate.Limit(retryRate), int(retryRate))}
}

// admitResumption reports whether a suspended phone may run again. It leaves half of each limit to new phones.
func (b *connectionBudget) admitResumption() bool {
	return b.runningCount.Load() < b.limit/2 && b.retries.Tokens() > float64(b.retries.Burst()/2) && b.retries.Allow()
}

// addPhone registers a running phone, which must call suspendPhone with index when it stops.
func (b *connectionBudget) addPhone(phone *runningPhone) (index int64) {
	index = b.nextIndex.Add(1) - 1
	b.suspendPhone(index)
	b.running[index%int64(len(b.running))].Store(phone)
	if b.runningCount.Add(1) > b.limit {
		b.suspendOldestPhone()
	}
	return index
}

// markRefused replaces the oldest element if refusedIndexes is full.
func (b *connectionBudget) markRefused(index int64) {
	for {
		select {
		case b.refusedIndexes <- index:
			return
		default:
			b.popRefusedIndex()
		}
	}
}

func (b *connectionBudget) popRefusedIndex() (index int64, exists bool) {
	select {
	case index = <-b.refusedIndexes:
		return index, true
	default:
		return 0, false
	}
}

func (b *connectionBudget) suspendPhone(index int64) (wasRunning bool) {
	phone := b.running[index%int64(len(b.running))].Swap(nil)
	if phone != nil {
		b.runningCount.Add(-1)
		phone.suspend()
	}
	return phone != nil
}

func (b *connectionBudget) suspendOldestPhone() {
	for index, exists := b.popRefusedIndex(); exists; index, exists = b.popRefusedIndex() {
		phone := b.running[index%int64(len(b.running))].Load()
		if phone != nil && phone.submissionCount.Load() == 0 && b.nextIndex.Load()-index <= int64(len(b.running)) && b.suspendPhone(index) {
			return
		}
	}
	for index := b.oldestIndex.Load(); index < b.nextIndex.Load(); index = b.oldestIndex.Load() {
		if b.oldestIndex.CompareAndSwap(index, index+1) && b.nextIndex.Load()-index <= int64(len(b.running)) && b.suspendPhone(index) {
			return
		}
	}
}

// acquireSlot suspends the oldest phone if no connection is free.
func (b *connectionBudget) acquireSlot(ctx context.Context) error {
	select {
	case b.slots <- struct{}{}:
		return nil
	default:
		b.suspendOldestPhone()
	}
	select {
	case b.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sendSubmission is sendRequest for a submission of phone, which has index in running.
func (b *connectionBudget) sendSubmission(request *http.Request, phone *runningPhone, index int64) (*http.Response, error) {
	connectTimer := time.AfterFunc(maxConnectTime, func() { b.markRefused(index) })
	defer connectTimer.Stop()
	var count int32
	defer func() { phone.submissionCount.Add(-count) }()
	return b.sendRequest(request, func() {
		connectTimer.Stop()
		count = 1
		phone.submissionCount.Add(count)
	})
}

// sendRequest sends request over a new HTTP/1.1 connection, on the caller's goroutine. An http.Transport for each phone
// needs three more goroutines for each connection (journal/phone-load.md). onConnect may be nil.
func (b *connectionBudget) sendRequest(request *http.Request, onConnect func()) (*http.Response, error) {
	ctx := request.Context()
	b.requestCount.Add(1)
	if err := b.acquireSlot(ctx); err != nil {
		return nil, err
	}
	connection, err := (&net.Dialer{KeepAlive: -1, Control: allowAllPorts}).DialContext(ctx, "tcp", net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), request.URL.Scheme)))
	if err != nil {
		<-b.slots
		return nil, err
	}
	if onConnect != nil {
		onConnect()
	}
	closeConnection := sync.OnceFunc(func() {
		// A reset in place of a FIN leaves no port in TIME_WAIT.
		_ = connection.(*net.TCPConn).SetLinger(0)
		connection.Close()
		<-b.slots
	})
	stop := context.AfterFunc(ctx, closeConnection)
	body := &responseBody{onClose: func() { stop(); closeConnection() }}
	response, err := exchangeMessages(connection, request)
	if err != nil {
		body.onClose()
		return nil, cmp.Or(ctx.Err(), err)
	}
	body.Reader, response.Body = response.Body, body
	return response, nil
}

// exchangeMessages writes request and reads the final response's header. It reports "100 Continue" as net/http does.
func exchangeMessages(connection net.Conn, request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "https" {
		connection = tls.Client(connection, &tls.Config{ServerName: request.URL.Hostname()})
	}
	if err := request.Write(connection); err != nil {
		return nil, err
	}
	trace := cmp.Or(httptrace.ContextClientTrace(request.Context()), &httptrace.ClientTrace{})
	for reader := bufio.NewReaderSize(connection, 512); ; {
		response, err := http.ReadResponse(reader, request)
		if err == nil && trace.GotFirstResponseByte != nil {
			trace.GotFirstResponseByte()
		}
		if err != nil || response.StatusCode != http.StatusContinue {
			return response, err
		}
		if trace.Got100Continue != nil {
			trace.Got100Continue()
		}
	}
}

type responseBody struct {
	io.Reader
	onClose func()
}

func (b *responseBody) Close() error {
	b.onClose()
	return nil
}
