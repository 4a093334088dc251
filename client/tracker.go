package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// tracker holds one payment's state, which closes only with a proof. The sender's mutex guards it.
type tracker struct {
	sender    *Sender
	reference protocol.Reference
	// payment is the current state. stored is the latest durable one, and the only one that callers see.
	payment, stored Payment
	// firstWrite is closed once stored is set, and lastWrite once it is no longer open.
	firstWrite, lastWrite chan struct{}
	// scope ends when the current transfer needs no further delivery.
	scope  context.Context
	cancel context.CancelFunc
	// request and preparation are set if this process signed the payment.
	request PaymentRequest
	preparation
	// isUnique is set if this process signed the transfer and no other store can have signed it before.
	isUnique bool
	// isLate hands the payment to the resolver. isNonceSuspect is an unproven sign that the nonce is used.
	isLate, isNonceSuspect bool
	// searchTime is when the search for the transfer that used the nonce first failed.
	searchTime time.Time
	// replacement is another final transfer with the nonce, as the running scan found it, and duplicate is one with the reference.
	replacement, duplicate *Receipt
	// call requested the payment, if that is unsigned and not internal.
	call *signingCall
	// replaced is the state that a withdrawal stores, if the unsigned transfer follows one that lost its nonce.
	replaced *Payment
}

// setPayment queues the next state. Writes keep their order, so an expiry is durable before its nonce is used again.
// The caller holds the mutex.
func (t *tracker) setPayment(next Payment) {
	s, hasNewTransfer := t.sender, next.State.IsOpen() && next.ID != t.payment.ID
	wasUnsigned, isNonceFreed := t.payment.State == stateUnsigned, next.State == StateExpired || next.State == stateWithdrawn
	if wasUnsigned {
		s.signing.removeTracker(t)
		t.call = nil
	}
	if nonce := t.payment.Transfer.Nonce; t.payment.State.IsOpen() && (hasNewTransfer || !next.State.IsOpen()) {
		t.cancel()
		delete(s.byNonce, nonce)
		s.scheduler.wakeCalls()
		s.confirmation.updateConfirmation(t, &next)
		// Another device may use this nonce, or may have used it.
		if isNonceFreed || next.State == StateUnresolved && !next.hasConfirmedNonce {
			s.nonces.Recorded, s.nonces.Passed = min(s.nonces.Recorded, nonce), min(s.nonces.Passed, nonce)
		} else if next.State == StateUnresolved && nonce < s.nonces.Recorded {
			s.nonces.Recorded, s.nonces.Passed = nonce, max(s.nonces.Passed, s.nonces.Recorded)
		}
		if isNonceFreed {
			s.freeNonce = min(s.freeNonce, nonce)
		} else {
			s.nonces.Next = max(s.nonces.Next, nonce+1)
		}
		if next.Receipt != nil {
			s.budget.recordSpending(&next)
			s.reservations.recordReservation(t.reference, &next)
		}
	}
	if hasNewTransfer {
		t.scope, t.cancel = context.WithCancel(s.lifetime)
		t.isLate, s.byNonce[next.Transfer.Nonce] = next.ChainID != s.client.chain.ID, t
	}
	if next.State == stateWithdrawn && t.replaced != nil {
		next = *t.replaced
	}
	if t.payment = next; next.State == stateUnsigned {
		s.signing.addTracker(t)
		return
	}
	queued := change{tracker: t, payment: next, nonces: s.signing.getStorableNonces()}
	if (hasNewTransfer || wasUnsigned && next.State.IsOpen()) && next.ChainID == s.client.chain.ID {
		queued.outgoing = t.newOutgoingTransfer()
	}
	s.commits.changes = append(s.commits.changes, queued)
	if (next.State.IsDead() || next.State == stateWithdrawn) && t.duplicate != nil { // the key is paid, and a retry must find that
		s.payments.trackReceipt(t.reference, t.duplicate)
	}
	sendSignal(s.commits.signal)
}

// newOutgoingTransfer connects the delivery of the current transfer to the tracker. The caller holds the mutex.
func (t *tracker) newOutgoingTransfer() *outgoingTransfer {
	scope := t.scope
	runIfCurrent := func(apply func()) {
		t.sender.mutex.Lock()
		defer t.sender.mutex.Unlock()
		if scope.Err() == nil {
			apply()
		}
	}
	outgoing := &outgoingTransfer{
		id: t.payment.ID, transfer: t.payment.Transfer, scope: scope,
		onList:  func(list *protocol.InclusionList) { runIfCurrent(func() { t.applyList(list) }) },
		onError: func(err error, isFromProducer bool) { runIfCurrent(func() { t.applyError(err, isFromProducer) }) },
		onReceipt: func(receipt *Receipt) {
			runIfCurrent(func() {
				// The receipt of a late or resumed payment may be old, or come from a host.
				if !t.isLate && t.request.IdempotencyKey != "" {
					t.sender.reader.recordProof(receipt.Certificate)
				}
				t.applyReceipt(receipt)
			})
		},
	}
	outgoing.uncheckedList.Store(t.payment.List)
	return outgoing
}

// applyReceipt records a verified receipt of the open payment. The caller holds the mutex, as for the other apply methods.
func (t *tracker) applyReceipt(receipt *Receipt) {
	next := t.payment
	if receipt.Proof.Result != protocol.ResultSkipped {
		next.setReceipt(receipt)
		t.setPayment(next)
		return
	}
	if t.suspectNonce(); next.SkippedReceipt == nil || next.SkippedReceipt.IsBefore(receipt) {
		next.SkippedReceipt = receipt
		t.setPayment(next)
	}
}

// applyList replaces a list only after a skipped result has met it, so that no deadline is postponed.
func (t *tracker) applyList(list *protocol.InclusionList) {
	if next := t.payment; next.List == nil || next.selectOpenState(false) == StatePending && list.Deadline() > next.List.Deadline() {
		next.List = list
		next.State = next.selectOpenState(next.State == StateHalted)
		t.setPayment(next)
	}
}

func (t *tracker) applyError(err error, isFromProducer bool) {
	if isFromProducer {
		t.payment.LastError, t.stored.LastError = err, err
	}
	if code := GetErrorCode(err); code == api.CodeNonceUsed || code == api.CodePruned {
		t.suspectNonce()
	}
}

// applyPoll follows each request for the latest block that the payment's delivery makes.
func (t *tracker) applyPoll(isHalted bool) {
	t.isLate = true
	if next := t.payment; next.State != next.selectOpenState(isHalted) {
		next.State = next.selectOpenState(isHalted)
		t.setPayment(next)
	}
}

func (t *tracker) suspectNonce() {
	t.isLate, t.isNonceSuspect = true, true
	sendSignal(t.sender.resolver.signal)
}

func (t *tracker) getKey() string {
	t.sender.mutex.Lock()
	defer t.sender.mutex.Unlock()
	return t.payment.IdempotencyKey
}

// waitUntilStored returns the latest durable snapshot.
func (t *tracker) waitUntilStored() (Payment, error) {
	s := t.sender
	select {
	case <-t.firstWrite:
	case <-s.lifetime.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.stored.State == "" {
		return Payment{}, context.Cause(s.lifetime)
	}
	if t.stored.State == stateWithdrawn {
		return Payment{}, fmt.Errorf("nothing was signed: %w", t.stored.LastError)
	}
	return t.stored, context.Cause(s.client.alarm)
}

// waitUntilClosed implements Sender.Wait.
func (t *tracker) waitUntilClosed(ctx context.Context) (Payment, error) {
	lifetime := t.sender.lifetime
	t.sender.signing.waitForSignatures(ctx, t)
	select {
	case <-t.lastWrite:
	case <-lifetime.Done():
	case <-ctx.Done():
	}
	payment, err := t.waitUntilStored()
	switch {
	case err != nil:
		return payment, err
	case payment.State.IsOpen():
		return payment, fmt.Errorf("transfer %s is %s and may still execute: %w", payment.ID, payment.State, cmp.Or(context.Cause(lifetime), ctx.Err()))
	}
	return payment, payment.checkExecuted()
}
