package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxLateCount bounds the transfers that are still resent after their timeout.
	maxLateCount = 1 << 22
	// refusalLimit is the count of producers whose permanent refusals end a transfer, unless fewer are known.
	refusalLimit = 3
	// defaultRetryDelay applies to a temporary refusal without a Retry-After header.
	defaultRetryDelay = time.Second
	// maxBackoffFactor bounds the growth of retry delays, and maxRepeatedWait that of waits.
	maxBackoffFactor = 4
	maxRepeatedWait  = 10 * time.Second
	// latePollInterval is the time between the requests for pending transfers after their timeout.
	latePollInterval = maxBackoffFactor * defaultRetryDelay
	// responseMargin is how long a response may take beyond the server's wait.
	responseMargin = 3 * time.Second
)

// openTransfer is a transfer without a receipt.
type openTransfer struct {
	signedTransfer
	// refusal is the code of the latest answer if that was a refusal.
	refusal api.ErrorCode
	// refusers holds each producer that refused the transfer permanently.
	refusers []*node
	// mayBePending is set once a producer has accepted the transfer, or has not answered. Such a transfer joins no resend
	// queue, in which it would wait until its receipt has left the producers' memory.
	mayBePending bool
}

// batch resends the same signed bytes until each transfer has a receipt or is in a resendQueue. It belongs to one goroutine.
type batch struct {
	*runner
	transfers []openTransfer
	// isLate is set once the transfers are counted as refused or timed out. They are still resent, because
	// every later transfer of their senders waits for their nonces.
	isLate bool
	// isProbe makes the next request measure admission, by not waiting for the receipts.
	isProbe bool
	// isResend marks the request of a resendQueue, which does not wait either. keepsProducer makes it follow the
	// previous one to the same producer, so that it cannot overtake the earlier nonces.
	isResend, keepsProducer bool
	// queuedCount is the count of transfers that the batch has moved to the resend queues. wasQueued marks a batch that came from there.
	queuedCount  int
	wasQueued    bool
	producer     *node
	waitTimeout  time.Duration
	backoffCount int
}

// runBatch calls onCounted once every transfer is counted, and returns when none needs a resend or ctx ends.
func (b *batch) runBatch(ctx context.Context, onCounted func()) {
	if b.UsesPhones {
		b.sendFromPhones(ctx)
	} else {
		b.sendTogether(ctx)
	}
	onCounted()
	b.resendLate(ctx)
}

// resendLate resends transfers that are already counted.
func (b *batch) resendLate(ctx context.Context) {
	b.isLate = true
	lateCount := int64(len(b.transfers))
	if b.lateCount.Add(lateCount) <= maxLateCount {
		b.resendUntilDone(ctx)
	}
	b.lateCount.Add(-lateCount)
}

// sendTogether counts the outcome of every transfer, and keeps those that got no receipt.
func (b *batch) sendTogether(ctx context.Context) {
	b.recorder.recordSubmissions(b.transfers)
	b.resendUntilTimeout(ctx)
}

func (b *batch) resendUntilTimeout(ctx context.Context) {
	sendTime := b.recorder.startTime.Add(b.transfers[len(b.transfers)-1].offset)
	ctx, cancel := context.WithDeadline(ctx, sendTime.Add(b.Timeout))
	defer cancel()
	b.resendUntilDone(ctx)
	if b.backoffCount+b.queuedCount == 0 && !b.wasQueued && ctx.Err() == nil {
		b.receiptTimer.Observe(time.Since(sendTime))
	}
	b.recorder.recordFailures(b.transfers)
}

func (b *batch) resendUntilDone(ctx context.Context) {
	for len(b.transfers) > 0 && ctx.Err() == nil {
		if delay := b.sendRequest(ctx); len(b.transfers) > 0 {
			timing.Sleep(ctx, delay)
		}
	}
}

// sendRequest submits the transfers once if a producer is available, and returns the delay before the next request.
func (b *batch) sendRequest(ctx context.Context) time.Duration {
	if b.requestSlots.Acquire(ctx, 1) != nil {
		return 0
	}
	defer b.requestSlots.Release(1)
	if !b.keepsProducer || b.producer == nil || !b.producer.isAvailable() {
		if b.producer = b.nodes.selectProducer(b.producer); b.producer == nil {
			return statusInterval
		}
	}
	return b.submitTransfers(ctx)
}

// getWaitTimeout returns the server's wait. The first covers the usual time to a receipt and one more block.
// After it the transfers go to another producer, with twice the wait.
func (b *batch) getWaitTimeout() time.Duration {
	if b.isProbe || b.isResend || b.isLate || b.backoffCount > 0 && b.transfers[0].refusal != "" {
		return 0
	}
	first := b.receiptTimer.GetDelay() + b.Chain.BlockInterval() + b.answerTimer.GetDelay()
	b.waitTimeout = min(max(first, min(2*b.waitTimeout, maxRepeatedWait)), 30*time.Second)
	return b.waitTimeout
}

// submitTransfers makes one request, and returns the delay before the next.
func (b *batch) submitTransfers(ctx context.Context) time.Duration {
	ids, encodings := make([]protocol.Hash, len(b.transfers)), make([][]byte, len(b.transfers))
	for index := range b.transfers {
		ids[index], encodings[index] = b.transfers[index].id, b.transfers[index].encoded
	}
	waitTimeout, sendTime, isProbe := b.getWaitTimeout(), time.Now(), b.isProbe
	b.isProbe = false
	ctx, cancel := b.producer.deriveContext(ctx, waitTimeout+responseMargin)
	defer cancel()
	list, err := b.producer.endpoint.SubmitTransactions(ctx, encodings, waitTimeout)
	b.connections.requestCount.Add(1)
	var receipts []*client.Receipt
	if err == nil {
		receipts, err = b.verifier.VerifySubmission(ids, list)
	}
	if err != nil {
		return b.handleFailure(err)
	}
	if isProbe {
		b.recorder.recordAdmission(time.Since(sendTime))
	}
	isRefused, isQueued := b.applyResults(list.Results, receipts)
	switch {
	case isRefused:
		return b.computeBackoff(defaultRetryDelay) - time.Since(sendTime)
	case b.isLate:
		return latePollInterval
	case waitTimeout == 0 || isQueued: // A producer does not wait after a temporary refusal.
		return 0
	}
	// A server that does not wait, as for a skipped result, must not cause a busy loop.
	return min(waitTimeout, defaultRetryDelay) - time.Since(sendTime)
}

// applyResults records and removes the finished transfers, and moves those that overload refused to the resend queues.
// It reports whether a remaining one was refused, and whether it moved any.
func (b *batch) applyResults(results []api.TransactionResult, receipts []*client.Receipt) (isRefused, isQueued bool) {
	b.recorder.recordReceipts(b.transfers, receipts, b.isLate)
	var remaining, refused, queued []openTransfer
	refuserLimit := min(refusalLimit, len(b.nodes.listTargets()))
	for index, transfer := range b.transfers {
		if receipt := receipts[index]; receipt != nil && receipt.Proof.Result != protocol.ResultSkipped {
			continue
		}
		transfer.refusal, transfer.mayBePending = "", transfer.mayBePending || results[index].Error == nil
		if refusal := results[index].Error; refusal != nil {
			transfer.refusal = refusal.Code
			// A conflicting transfer may be evicted, an unknown sender may yet be funded, and another producer may have a pruned receipt.
			isPermanent := !refusal.IsRetryable() && refusal.Code != api.CodeNonceConflict && refusal.Code != api.CodeUnknownSender && refusal.Code != api.CodePruned
			if isPermanent && !slices.Contains(transfer.refusers, b.producer) {
				transfer.refusers = append(transfer.refusers, b.producer)
			}
		}
		switch {
		case len(transfer.refusers) >= refuserLimit:
			refused = append(refused, transfer)
		case !transfer.mayBePending && (transfer.refusal == api.CodeOverloaded || transfer.refusal == api.CodeSenderLimit):
			queued, b.queuedCount = append(queued, transfer), b.queuedCount+1
		default:
			remaining, isRefused = append(remaining, transfer), isRefused || transfer.refusal != ""
		}
	}
	if !b.isLate {
		b.recorder.recordFailures(refused)
	}
	b.queueResends(queued, b.isLate)
	b.transfers = remaining
	return isRefused, len(queued) > 0
}

// handleFailure returns the delay after a failed request. Overload delays the transfers, because producers
// share their pending transfers. Any other failure delays the producer, and the transfers fail over at once.
func (b *batch) handleFailure(err error) time.Duration {
	b.recorder.recordWrongAnswer(err)
	failure, isResponse := errors.AsType[*client.ResponseError](err)
	if !isResponse || failure.Body.Code == "" {
		if !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) {
			b.producer.deferRequests(statusInterval)
		}
		for index := range b.transfers {
			b.transfers[index].mayBePending = true
		}
		return 0
	}
	retryDelay := max(failure.RetryAfter, defaultRetryDelay)
	if failure.StatusCode >= http.StatusInternalServerError {
		b.producer.deferRequests(retryDelay)
		for index := range b.transfers {
			b.transfers[index].refusal = failure.Body.Code
		}
		return 0
	}
	// Every transfer was refused, and the body holds the first one's reason.
	results := make([]api.TransactionResult, len(b.transfers))
	for index := range results {
		results[index].Error = &failure.Body
	}
	b.applyResults(results, make([]*client.Receipt, len(results)))
	return b.computeBackoff(retryDelay)
}

// computeBackoff returns at least delay, and more with each refusal, so that resends do not multiply an overload.
func (b *batch) computeBackoff(delay time.Duration) time.Duration {
	b.backoffCount++
	return delay*time.Duration(min(b.backoffCount, maxBackoffFactor)) + rand.N(delay/2)
}

func (t *openTransfer) getFailureStatus() history.Status {
	if t.refusal != "" {
		return history.StatusRefused
	}
	return history.StatusTimedOut
}
