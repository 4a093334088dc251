package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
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
	// readError is set if every producer failed the read of the account before the transfer was signed.
	readError error
	// isNonceSuspect is set by an unproven sign that the nonce is used, and makes the tracker read the account.
	isNonceSuspect atomic.Bool
}

// addTracker adds an open payment without sending it. The caller holds the mutex.
func (s *Sender) addTracker(payment *Payment, startTime time.Time) *tracker {
	t := &tracker{
		Sender: s, payment: *payment, id: payment.ID, transfer: payment.Transfer,
		isOfPredecessor: payment.ChainID != s.client.chain.ID, startTime: startTime,
	}
	t.scope, t.cancel = context.WithCancel(s.lifetime)
	s.trackers = append(s.trackers, t)
	return t
}

// startTracker starts the goroutines of a payment that is durable. The caller holds the mutex.
func (s *Sender) startTracker(t *tracker) {
	t.notifyUpdate()
	s.tasks.Go(t.watchChain)
	if !t.isOfPredecessor {
		outgoing := &outgoingTransfer{id: t.id, transfer: t.transfer, scope: t.scope, onReceipt: t.applyReceipt, onList: t.applyList, onError: t.applyError}
		d := &delivery{client: s.client, transfers: []*outgoingTransfer{outgoing}, getFunds: s.getFunds, onPoll: func() uint64 { return t.transfer.Nonce }}
		if d.isCensored = errors.Is(t.readError, errDenied) || errors.Is(t.readError, ErrNoEndpoint); t.readError == nil {
			d.inclusionDelay = s.options.InclusionDelay
		}
		s.tasks.Go(d.run)
	}
}

func (s *Sender) getFunds() *Account {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.account
}

func (t *tracker) applyList(list *protocol.InclusionList) {
	t.updatePayment(func(payment *Payment) {
		if payment.List == nil || list.Proposal.Deadline() > payment.List.Proposal.Deadline() {
			payment.List = list
			payment.State = t.selectOpenState(payment, payment.State == StateHalted)
		}
	})
}

func (t *tracker) applyError(err error, isFromProducer bool) {
	if code := GetErrorCode(err); code == api.CodeNonceUsed || code == api.CodePruned {
		t.isNonceSuspect.Store(true)
	}
	if isFromProducer {
		t.updatePayment(func(payment *Payment) { payment.LastError = err })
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
