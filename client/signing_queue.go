package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// A transfer that needs a Signer or a Sponsor takes its nonce first, and gets its signatures outside the mutex. Until the
// sender's signature, which comes last, the store holds no trace of it. A refusal, a cancellation and a crash therefore
// all leave the state from before the request. journal/sponsored-fees.md has the argument.

// The states that no caller sees, and no record holds.
const (
	stateUnsigned State = "unsigned"
	// stateWithdrawn follows stateUnsigned. Payment.LastError is its cause.
	stateWithdrawn State = "withdrawn"
)

// signingQueue holds the payments of a sender in stateUnsigned. The sender's mutex guards it.
type signingQueue struct {
	sender *Sender
	// trackers is sorted by nonce.
	trackers []*tracker
	signal   chan struct{}
	// sponsorKey is nil until SenderOptions.Sponsor has stated it.
	sponsorKey *protocol.PublicKey
}

func (q *signingQueue) findIndex(t *tracker) int {
	index, _ := slices.BinarySearchFunc(q.trackers, t.payment.Transfer.Nonce, func(other *tracker, nonce uint64) int {
		return cmp.Compare(other.payment.Transfer.Nonce, nonce)
	})
	return index
}

func (q *signingQueue) addTracker(t *tracker) {
	q.trackers = slices.Insert(q.trackers, q.findIndex(t), t)
	sendSignal(q.signal)
}

func (q *signingQueue) removeTracker(t *tracker) {
	if index := q.findIndex(t); index == 0 {
		q.trackers = q.trackers[1:]
	} else {
		q.trackers = slices.Delete(q.trackers, index, index+1)
	}
}

// getStorableNonces counts no unsigned nonce as this store's. After a crash, another device may use it for any order.
func (q *signingQueue) getStorableNonces() nonceState {
	nonces := q.sender.nonces
	if len(q.trackers) > 0 {
		lowest := q.trackers[0].payment.Transfer.Nonce
		nonces.Recorded, nonces.Passed = min(nonces.Recorded, lowest), min(nonces.Passed, lowest)
	}
	return nonces
}

// loadSponsorKey takes the mutex.
func (q *signingQueue) loadSponsorKey(ctx context.Context) error {
	s := q.sender
	if s.options.Sponsor == nil {
		return nil
	}
	key, err := s.options.Sponsor.GetPublicKey(ctx)
	if err != nil {
		return fmt.Errorf("requesting the sponsor's key: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q.sponsorKey = &key
	return nil
}

// unsignedTransfer is a tracker's transfer at one moment. scope ends when the tracker no longer has it.
type unsignedTransfer struct {
	tracker  *tracker
	scope    context.Context
	transfer protocol.Transfer
}

// run signs in the order of the nonces until the sender stops. A failure withdraws every unsigned payment, since the
// later ones could not execute behind a free nonce.
func (q *signingQueue) run() {
	for s := q.sender; s.lifetime.Err() == nil; {
		var batch []*unsignedTransfer
		s.mutex.Lock()
		for _, t := range q.trackers[:min(len(q.trackers), api.MaxBatchSize)] {
			batch = append(batch, &unsignedTransfer{t, t.scope, t.payment.Transfer})
		}
		s.mutex.Unlock()
		if len(batch) == 0 {
			select {
			case <-q.signal:
			case <-s.lifetime.Done():
			}
			continue
		}
		failed, err := q.addSponsorSignatures(batch)
		for index := 0; err == nil && index < len(batch); index++ {
			failed, err = batch[index], q.addSenderSignature(batch[index])
		}
		s.mutex.Lock()
		if err != nil && failed.scope.Err() == nil {
			// The other calls would request the same internal transfer again, or wait for the nonces below their bound ones.
			needsAbort := slices.ContainsFunc(q.trackers, (*tracker).isInternal)
			for call := range s.scheduler.calls {
				if own, _ := s.reservations.findFirstBinding(call); needsAbort || own != nil {
					call.abort(err)
				}
			}
			q.withdrawPayments(err, func(*tracker) bool { return true })
		}
		s.mutex.Unlock()
	}
}

// addSponsorSignatures returns an error with the transfer whose scope bounded the failed request.
func (q *signingQueue) addSponsorSignatures(batch []*unsignedTransfer) (failed *unsignedTransfer, _ error) {
	s, chainID := q.sender, q.sender.client.chain.ID
	var sponsored []*unsignedTransfer
	var requests []SponsorshipRequest
	for _, next := range batch {
		if next.transfer.Kind() == protocol.KindSponsored {
			signature, err := requestSignature(next.scope, s.signer, chainID, &next.transfer, true)
			if err != nil {
				return next, err
			}
			sponsored, requests = append(sponsored, next), append(requests, SponsorshipRequest{next.transfer, signature})
		}
	}
	if len(requests) == 0 {
		return nil, nil
	}
	signatures, err := s.options.Sponsor.SignSponsorships(sponsored[0].scope, requests)
	if err != nil {
		return sponsored[0], fmt.Errorf("requesting the sponsor's signature: %w", err)
	}
	for index, next := range sponsored {
		if len(signatures) != len(sponsored) || !next.transfer.GetPayer().Verify(next.transfer.BuildSponsorMessage(chainID), signatures[index]) {
			return next, fmt.Errorf("the sponsor %s: %w", next.transfer.GetPayer().Address(), ErrBadSignature)
		}
		next.transfer.SetSponsorSignature(signatures[index])
	}
	return nil, nil
}

// addSenderSignature queues the signed payment for the journal, unless it was withdrawn or replaced meanwhile.
func (q *signingQueue) addSenderSignature(next *unsignedTransfer) (err error) {
	s := q.sender
	if next.scope.Err() != nil {
		return nil
	}
	if next.transfer.Signature, err = requestSignature(next.scope, s.signer, s.client.chain.ID, &next.transfer, false); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if payment := next.tracker.payment; next.scope.Err() == nil {
		payment.Transfer, payment.State = next.transfer, StatePending
		next.tracker.setPayment(payment)
	}
	return nil
}

// withdrawPayments frees the nonces of the selected unsigned payments, and ends their calls with cause.
func (q *signingQueue) withdrawPayments(cause error, isSelected func(*tracker) bool) {
	s := q.sender
	for _, t := range slices.Clone(q.trackers) {
		if !isSelected(t) {
			continue
		}
		if t.call != nil {
			t.call.abort(cause)
		}
		next := t.payment
		next.State, next.LastError = stateWithdrawn, cause
		t.setPayment(next)
	}
	if s.reader.account != nil {
		s.budget.resetUnspentBalance()
	}
	s.scheduler.broadcastIdleSignal()
}

// waitForSignatures withdraws the unsigned payments of the call of t if ctx ends before t is first stored. It takes the mutex.
func (q *signingQueue) waitForSignatures(ctx context.Context, t *tracker) {
	s := q.sender
	select {
	case <-t.firstWrite:
	case <-s.lifetime.Done():
	case <-ctx.Done():
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if t.payment.State == stateUnsigned && t.replaced == nil {
			q.withdrawPayments(fmt.Errorf("waiting for the signer or the sponsor: %w", ctx.Err()), func(other *tracker) bool { return other.call == t.call })
			s.fillNonceGaps()
		}
	}
}
