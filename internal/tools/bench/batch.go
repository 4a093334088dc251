package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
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
	// refusalLimit is the count of producers whose permanent refusals end a transfer, unless fewer are known.
	refusalLimit = 3
	// defaultRetryDelay applies to a temporary refusal without a Retry-After header.
	defaultRetryDelay = time.Second
	// maxBackoffFactor bounds the growth of retry delays, and maxRepeatedWait that of waits.
	maxBackoffFactor = 4
	maxRepeatedWait  = 10 * time.Second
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
	// mayBePending is set once a producer has accepted the transfer, or has not answered. A pending transfer joins no
	// resend queue, in which it would wait until its receipt has left the producers' memory.
	mayBePending bool
	// isCounted is set once the transfer counts as refused or timed out. It is still resent, because every later
	// transfer of its sender waits for its nonce. Until then it holds one count of runner.uncounted.
	isCounted bool
	// wasRefused is set at the first refusal. admissionOffset is the time of the first admission, or 0.
	wasRefused      bool
	admissionOffset time.Duration
	// isBlocked marks a transfer whose resend lacked an earlier nonce.
	isBlocked bool
}

// batch resends the same signed bytes until each transfer has a receipt or is in a resendQueue. It belongs to one goroutine.
type batch struct {
	*runner
	transfers []openTransfer
	// isProbe makes the next request measure admission.
	isProbe bool
	// isResend marks a batch of a resendQueue. keepsProducer sends the next request to producer, if that is available.
	isResend, keepsProducer bool
	// onAdmission, if not nil, runs once, when the first request has its refusals or has failed.
	onAdmission func()
	producer    *node
	// retryDelay is that of the last transfer that went to a resendQueue.
	retryDelay, waitTimeout time.Duration
	backoffCount            int
	hasReceipts             bool
}

// runBatch calls onCounted once it holds no uncounted transfer, and returns when none needs a resend or ctx ends.
func (b *batch) runBatch(ctx context.Context, onCounted func()) {
	if count := len(b.transfers); b.UsesPhones {
		b.sendFromPhones(ctx)
		for index := range b.transfers {
			b.transfers[index].isCounted = true
		}
		b.uncounted.Add(-count)
	} else {
		b.recorder.recordSubmissions(b.transfers)
	}
	b.resendUntilDone(ctx, onCounted)
}

// resendUntilDone is the part of runBatch that follows the first submission's record. onCounted may be nil.
func (b *batch) resendUntilDone(ctx context.Context, onCounted func()) {
	defer b.reportAdmission()
	if deadline, hasUncounted := b.getLastDeadline(); hasUncounted {
		timelyContext, cancel := context.WithDeadline(ctx, deadline)
		startTime := time.Now()
		if b.sendRequests(timelyContext); b.backoffCount == 0 && b.hasReceipts && timelyContext.Err() == nil {
			b.receiptTimer.Observe(time.Since(startTime))
		}
		b.countTimeouts(timelyContext)
		cancel()
	}
	if onCounted != nil {
		onCounted()
	}
	b.waitTimeout = maxRepeatedWait
	b.sendRequests(ctx)
}

// getLastDeadline returns the latest timeout of an uncounted transfer.
func (b *batch) getLastDeadline() (_ time.Time, hasUncounted bool) {
	var offset time.Duration
	for index := range b.transfers {
		if transfer := &b.transfers[index]; !transfer.isCounted {
			offset, hasUncounted = max(offset, transfer.offset), true
		}
	}
	return b.recorder.startTime.Add(offset + b.Timeout), hasUncounted
}

// getExpiredOffset returns the highest offset whose timeout has passed. Once ctx has ended, every timeout has.
func (r *runner) getExpiredOffset(ctx context.Context) time.Duration {
	if ctx.Err() != nil {
		return math.MaxInt64
	}
	return time.Since(r.recorder.startTime) - r.Timeout
}

// countTimeouts counts the transfers whose timeout has passed.
func (b *batch) countTimeouts(ctx context.Context) {
	var expired []openTransfer
	for index, maxOffset := 0, b.getExpiredOffset(ctx); index < len(b.transfers); index++ {
		if transfer := &b.transfers[index]; !transfer.isCounted && transfer.offset <= maxOffset {
			transfer.isCounted, expired = true, append(expired, *transfer)
		}
	}
	b.countFailures(expired)
}

func (r *runner) countFailures(transfers []openTransfer) {
	// Even uncounted.Add(0) can panic if it is concurrent with the last Done.
	if len(transfers) > 0 {
		r.recorder.recordFailures(transfers)
		r.uncounted.Add(-len(transfers))
	}
}

func (b *batch) reportAdmission() {
	if onAdmission := b.onAdmission; onAdmission != nil {
		b.onAdmission = nil
		onAdmission()
	}
}

func (b *batch) sendRequests(ctx context.Context) {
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
	b.keepsProducer = false
	defer b.reportAdmission()
	return b.submitTransfers(ctx)
}

// getWaitTimeout returns the server's wait. The first covers the usual time to a receipt and one more block.
// After it the transfers go to another producer, with twice the wait.
func (b *batch) getWaitTimeout() time.Duration {
	first := b.receiptTimer.GetDelay() + b.Chain.GetLatestEpoch().BlockInterval() + b.answerTimer.GetDelay()
	b.waitTimeout = min(max(first, min(2*b.waitTimeout, maxRepeatedWait)), 30*time.Second)
	return b.waitTimeout
}

// submitTransfers makes one request, and returns the delay before the next.
func (b *batch) submitTransfers(ctx context.Context) time.Duration {
	encodings := make([][]byte, len(b.transfers))
	for index := range b.transfers {
		encodings[index] = b.transfers[index].encoded
	}
	waitTimeout, sendTime, isProbe := b.getWaitTimeout(), time.Now(), b.isProbe
	b.isProbe = false
	requestContext, cancel := b.producer.deriveContext(ctx, waitTimeout+responseMargin)
	defer cancel()
	b.connections.requestCount.Add(1)
	err := b.producer.endpoint.StreamTransactions(requestContext, encodings, waitTimeout, client.SubmissionHandler{
		OnAdmission: func(refusals []*api.Error) {
			if isProbe {
				b.recorder.recordAdmission(time.Since(sendTime))
			}
			b.applyRefusals(refusals)
			b.reportAdmission()
		},
		OnResults: func(list *api.TransactionList) error { return b.applyResults(ctx, list) },
	})
	switch {
	case err != nil:
		return b.handleFailure(err)
	case slices.ContainsFunc(b.transfers, func(transfer openTransfer) bool { return transfer.refusal != "" }):
		return b.computeBackoff(defaultRetryDelay) - time.Since(sendTime)
	}
	// A server that does not wait, as for a skipped result, must not cause a busy loop.
	return min(waitTimeout, defaultRetryDelay) - time.Since(sendTime)
}

// applyRefusals takes each transfer's refusal or nil. It moves the transfers that overload refused to the resend
// queues, and counts and removes those that enough producers refused permanently.
func (b *batch) applyRefusals(refusals []*api.Error) {
	var refused []openTransfer
	var firstRefusals []time.Duration
	remaining, refuserLimit, elapsed := b.transfers[:0], min(refusalLimit, len(b.nodes.listTargets())), time.Since(b.recorder.startTime)
	for index, transfer := range b.transfers {
		refusal := refusals[index]
		if refusal == nil {
			transfer.admissionOffset = cmp.Or(transfer.admissionOffset, elapsed)
		} else if !transfer.wasRefused {
			// The refusal of a resend that follows an admission is not the node's first answer.
			if transfer.wasRefused = true; transfer.admissionOffset == 0 {
				firstRefusals = append(firstRefusals, transfer.offset)
			}
		}
		if transfer.refusal, transfer.mayBePending = "", transfer.mayBePending || refusal == nil; refusal != nil {
			transfer.refusal, transfer.isBlocked = refusal.Code, b.isResend && refusal.Cause == api.CauseNonceGap
			// A conflicting transfer may be evicted, an unknown sender may yet be funded, and another producer may have a pruned receipt.
			isPermanent := !refusal.IsRetryable() && refusal.Code != api.CodeNonceConflict && refusal.Code != api.CodeUnknownSender && refusal.Code != api.CodePruned
			if isPermanent && !slices.Contains(transfer.refusers, b.producer) {
				transfer.refusers = append(transfer.refusers, b.producer)
			}
		}
		switch {
		case len(transfer.refusers) >= refuserLimit:
			if !transfer.isCounted {
				refused = append(refused, transfer)
			}
		case transfer.needsResend(refusal):
			b.retryDelay = min(refusal.GetRetryDelay(), maxRepeatedWait)
			b.queueResend(transfer, b.retryDelay)
		default:
			remaining = append(remaining, transfer)
		}
	}
	b.recorder.recordRefusals(firstRefusals...)
	b.countFailures(refused)
	b.transfers = remaining
}

// needsResend reports whether overload has caused refusal, which may be nil, and the transfer is not pending.
func (t *openTransfer) needsResend(refusal *api.Error) bool {
	if refusal == nil || refusal.Code != api.CodeOverloaded && refusal.Code != api.CodeSenderLimit {
		return false
	}
	// Only the mempool's refusals follow a lookup of the transfer.
	return !t.mayBePending || refusal.Cause != "" && refusal.Cause != api.CauseQueue
}

// applyResults verifies the results of the admitted transfers, and records and removes the finished ones.
func (b *batch) applyResults(ctx context.Context, list *api.TransactionList) error {
	ids := make([]protocol.Hash, 0, len(b.transfers))
	for index := range b.transfers {
		if b.transfers[index].refusal == "" {
			ids = append(ids, b.transfers[index].id)
		}
	}
	verified, err := b.verifier.ForEndpoint(ctx, b.producer.endpoint).VerifySubmission(ids, list)
	if err != nil {
		return err
	}
	b.countTimeouts(ctx)
	receipts, results := make([]*client.Receipt, len(b.transfers)), list.Results
	for index := range b.transfers {
		if transfer := &b.transfers[index]; transfer.refusal == "" {
			if results[0].Error != nil { // The producer has dropped the transfer.
				transfer.refusal, transfer.mayBePending = results[0].Error.Code, false
			}
			receipts[index], verified, results = verified[0], verified[1:], results[1:]
		}
	}
	b.recorder.recordReceipts(b.transfers, receipts)
	b.recorder.recordAdmittedDelays(b.transfers, receipts)
	remaining, finishedCount := b.transfers[:0], 0
	for index, transfer := range b.transfers {
		if receipt := receipts[index]; receipt == nil || receipt.Proof.Result == protocol.ResultSkipped {
			remaining = append(remaining, transfer)
		} else if !transfer.isCounted {
			finishedCount++
		}
	}
	if b.transfers = remaining; finishedCount > 0 {
		b.hasReceipts = true
		b.uncounted.Add(-finishedCount)
	}
	return nil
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
	b.applyRefusals(slices.Repeat([]*api.Error{&failure.Body}, len(b.transfers)))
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
