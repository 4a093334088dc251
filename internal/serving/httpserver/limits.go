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
	// Before a response is built, a bulk read reserves bulkResponseSize, and a block jsonTransferSize more for each transfer.
	bulkResponseSize = 2 * maxPageSize
	jsonTransferSize = 512
	cacheEntryCount  = 128
	// bulkSubmissionSize transfers take about 15 ms to verify.
	bulkSubmissionSize = 512
	// maxGatewayBatchInterval bounds the wait of a submission to a gateway for others, which is 1% of the block interval.
	maxGatewayBatchInterval = 10 * time.Millisecond
	// transfersPerWaiter is the count of a batch's transfers that counts as one waiter.
	transfersPerWaiter = 32
	// accusationPauseFactor times the duration of a submitted fraud proof's verification passes before the next one starts.
	accusationPauseFactor = 4
)

// The refusals are shared, so that overload costs no formatting.
var (
	errBusy                 = api.NewError(api.CodeOverloaded, "no worker was free within %s", queueTimeout)
	errTooManyRequests      = api.NewError(api.CodeOverloaded, "requests in progress have reached max_connections")
	errTooManyWaiters       = api.NewError(api.CodeOverloaded, "max_waiters, or this client's share of it, is reached")
	errTooManySubscriptions = api.NewError(api.CodeOverloaded, "subscriptions have reached their share of max_connections")
	errTooManyStreams       = api.NewError(api.CodeOverloaded, "max_event_streams, or this client's share of it, is reached")
	errTooManyFeeds         = api.NewError(api.CodeOverloaded, "max_gateway_feeds, or this client's share of it, is reached")
	errNoMemory             = api.NewError(api.CodeOverloaded, "the memory for request and response bodies is in use")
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

// runBulkRead calls read on a bulk worker, with memory reserved for its response.
func (s *Server) runBulkRead(request *http.Request, read func() error) error {
	return s.bulkReads.run(request.Context(), func() error {
		release, err := s.reserveResponseMemory(request, bulkResponseSize)
		if err != nil {
			return err
		}
		defer release()
		return read()
	})
}
