package httpserver

import (
	"context"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

const (
	// queueTimeout is the longest wait for a worker.
	queueTimeout = time.Second
	// A body of up to smallBodySize bytes is bounded by the request limit alone. A larger one needs shared memory.
	smallBodySize        = 16 << 10
	requestMemorySize    = 64 << 20
	fraudProofMemorySize = 48 << 20
	responseMemorySize   = 256 << 20
	cacheEntryCount      = 128
	// transfersPerWaiter is the count of a batch's transfers that counts as one waiter.
	transfersPerWaiter = 32
	// accusationPauseFactor times the duration of a submitted fraud proof's verification passes before the next one starts.
	accusationPauseFactor = 4
)

// The refusals are shared, so that overload costs no formatting.
var (
	errBusy            = api.NewError(api.CodeOverloaded, "no worker was free within %s", queueTimeout)
	errTooManyRequests = api.NewError(api.CodeOverloaded, "requests in progress have reached max_connections")
	errTooManyWaiters  = api.NewError(api.CodeOverloaded, "max_waiters, or this client's share of it, is reached")
	errTooManyStreams  = api.NewError(api.CodeOverloaded, "max_event_streams, or this client's share of it, is reached")
	errQueueFull       = api.NewError(api.CodeOverloaded, "max_queued_transfers is reached")
	errNoMemory        = api.NewError(api.CodeOverloaded, "the memory for request and response bodies is in use")
)

// workerPool is a semaphore whose capacity is a count of cores. Requests get a slot in order of arrival.
type workerPool chan struct{}

// acquire takes a slot, or fails after queueTimeout.
func (p workerPool) acquire(ctx context.Context) error {
	select {
	case p <- struct{}{}:
		return nil
	default:
	}
	timer := time.NewTimer(queueTimeout)
	defer timer.Stop()
	select {
	case p <- struct{}{}:
		return nil
	case <-timer.C:
	case <-ctx.Done():
	}
	return errBusy
}

func (p workerPool) release() { <-p }

// run calls work while it holds a slot.
func (p workerPool) run(ctx context.Context, work func() error) error {
	if err := p.acquire(ctx); err != nil {
		return err
	}
	defer p.release()
	return work()
}

// waitUntil calls isDone now and after each change of the node, until it reports true, timeout elapses or the server
// stops. It calls isDone once and returns errTooManyWaiters if that does not suffice and weight waiters are too many.
func (s *Server) waitUntil(request *http.Request, timeout time.Duration, weight int64, isDone func() bool) error {
	changed := s.options.Node.WatchChanges()
	if isDone() || timeout == 0 {
		return nil
	}
	client := identifyClient(request.RemoteAddr)
	if !s.waiters.tryAcquire(client, weight) {
		return errTooManyWaiters
	}
	defer s.waiters.release(client, weight)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		select {
		case <-changed:
		case <-timer.C:
			return nil
		case <-request.Context().Done():
			return nil
		case <-s.stopping:
			return nil
		}
		changed = s.options.Node.WatchChanges()
		if isDone() {
			return nil
		}
	}
}
