package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxServerWait is the longest wait that a server accepts.
	maxServerWait = 30 * time.Second
	// maxRetryDelay bounds a backoff, and a server's Retry-After.
	maxRetryDelay = 8 * time.Second
)

// tracker drives one open payment. Its goroutines resend to producers, go through checkers and watch the chain.
// Any of them may close the payment, and only with a proof.
type tracker struct {
	*Sender
	// payment is guarded by the sender's mutex. id, transfer and isOfPredecessor are immutable.
	payment         Payment
	id              protocol.Hash
	transfer        protocol.Transfer
	isOfPredecessor bool
	startTime       time.Time
	// scope ends when the payment closes or the sender stops.
	scope  context.Context
	cancel context.CancelFunc
	// refused is closed when every producer has refused the transfer, or the read of its account.
	refused      chan struct{}
	closeRefused func()
	// isNonceSuspect is set by an unproven sign that the nonce is used, and makes the tracker read the account.
	isNonceSuspect atomic.Bool
}

// addTracker adds an open payment without sending it. The caller holds the mutex.
func (s *Sender) addTracker(payment *Payment, startTime time.Time) *tracker {
	t := &tracker{
		Sender: s, payment: *payment, id: payment.ID, transfer: payment.Transfer,
		isOfPredecessor: payment.ChainID != s.client.chain.ID, startTime: startTime, refused: make(chan struct{}),
	}
	t.scope, t.cancel = context.WithCancel(s.lifetime)
	t.closeRefused = sync.OnceFunc(func() { close(t.refused) })
	s.trackers = append(s.trackers, t)
	return t
}

// startTracker starts the goroutines of a payment that is durable. The caller holds the mutex.
func (s *Sender) startTracker(t *tracker) {
	t.notifyUpdate()
	s.tasks.Go(t.watchChain)
	if !t.isOfPredecessor {
		s.tasks.Go(t.submitToProducers)
		s.tasks.Go(t.submitToCheckers)
	}
}

func (t *tracker) notifyUpdate() {
	if t.options.OnUpdate != nil {
		t.options.OnUpdate(t.payment)
	}
}

func (t *tracker) getPayment() Payment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.payment
}

// updatePayment applies edit to an open payment, and makes a new list or a closing state durable before anyone sees it.
func (t *tracker) updatePayment(edit func(*Payment)) {
	if err := t.client.saveProgress(); err != nil {
		t.stop(err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.scope.Err() != nil {
		return
	}
	previous, next := t.payment, t.payment
	edit(&next)
	if !next.State.IsOpen() {
		t.closePayment(&next)
		return
	}
	t.payment = next
	if next.List != previous.List && t.saveState() != nil {
		return
	}
	if next.State != previous.State || next.List != previous.List || next.SkippedReceipt != previous.SkippedReceipt {
		t.notifyUpdate()
	}
}

// closePayment writes the payment's own record before it leaves the sender's, so that its key is never unknown,
// and so that an expiry is durable before the nonce is used again. The caller holds the mutex.
func (t *tracker) closePayment(closed *Payment) {
	if err := saveRecord(t.client.config.Store, formatPaymentKey(t.address, closed.IdempotencyKey), encodePayment(closed)); err != nil {
		t.stop(err)
		return
	}
	t.payment = *closed
	t.trackers = slices.DeleteFunc(t.trackers, func(open *tracker) bool { return open == t })
	t.consumeNonce(closed)
	_ = t.saveState() // a failure stops the sender, and loadState repairs the record
	t.notifyUpdate()
	t.cancel()
	t.fillNonceGaps()
}

// applyReceipt records a verified receipt of the tracked transfer.
func (t *tracker) applyReceipt(receipt *Receipt) {
	t.updatePayment(func(payment *Payment) {
		switch receipt.Proof.Result {
		case protocol.ResultExecuted:
			payment.State, payment.Receipt = StateFinal, receipt
		case protocol.ResultFailed:
			payment.State, payment.Receipt = StateFailed, receipt
		case protocol.ResultSkipped:
			t.isNonceSuspect.Store(true)
			if payment.SkippedReceipt == nil || payment.SkippedReceipt.IsBefore(receipt) {
				payment.SkippedReceipt = receipt
			}
		}
	})
}

// getWaitTimeout returns how long one node may hold a request for a receipt.
func (t *tracker) getWaitTimeout() time.Duration {
	return min(t.client.chain.BlockInterval()*3/2+t.client.config.HedgeDelay, maxServerWait)
}

// submitToProducers resends the same signed bytes, each time to the producer that has failed least recently.
func (t *tracker) submitToProducers() {
	c := t.client
	for backoff := c.config.HedgeDelay; t.scope.Err() == nil; backoff = min(2*backoff, maxRetryDelay) {
		roundTime := time.Now()
		// The first request does not wait, so that a producer that does not answer is noticed after one hedge delay.
		_, producer, err := requestVerified(t.scope, c, c.endpoints.listEndpoints(api.RoleProducer), func(ctx context.Context, endpoint *Endpoint) (struct{}, error) {
			return struct{}{}, t.submitTransfer(ctx, endpoint, 0)
		})
		if err != nil {
			t.closeRefused()
			t.updatePayment(func(payment *Payment) { payment.LastError = err })
			timing.Sleep(t.scope, max(backoff, getRetryAfter(err)))
			continue
		}
		ctx, cancel := context.WithTimeout(t.scope, t.getWaitTimeout()+c.config.HedgeDelay)
		_ = t.submitTransfer(ctx, producer.Endpoint, t.getWaitTimeout())
		cancel()
		if t.scope.Err() == nil {
			producer.recordFailure()
			timing.Sleep(t.scope, min(backoff, t.getWaitTimeout())-time.Since(roundTime))
		}
	}
}

// submitTransfer returns nil if the producer claims to have accepted the transfer. It applies any receipt.
func (t *tracker) submitTransfer(ctx context.Context, producer *Endpoint, waitTimeout time.Duration) error {
	list, err := producer.SubmitTransactions(ctx, [][]byte{protocol.Encode(&t.transfer)}, waitTimeout)
	if code := GetErrorCode(err); code == api.CodeNonceUsed || code == api.CodePruned {
		t.isNonceSuspect.Store(true)
	}
	if err != nil {
		return err
	}
	receipts, err := t.client.verifier.VerifySubmission([]protocol.Hash{t.id}, list)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", producer.URL, err)
	case receipts[0] != nil:
		t.applyReceipt(receipts[0])
	case list.Results[0].Status == api.StatusRefused:
		return fmt.Errorf("%s: %w: a refusal with a success status", producer.URL, ErrBadResponse)
	}
	return nil
}

func getRetryAfter(err error) time.Duration {
	if failure, ok := errors.AsType[*ResponseError](err); ok {
		return min(failure.RetryAfter, maxRetryDelay)
	}
	return 0
}
