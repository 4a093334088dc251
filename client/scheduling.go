package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// A device cannot see another device's open transfers, and that one may take any of its open nonces. So a payment is signed
// only if every lower nonce is final and known not to have paid it, or belongs to a final reservation of this sender.
// With IsOnlyDevice, a confirmed nonce takes the place of the reservation.

const noExpiryLimit = math.MaxUint64

var errSenderBusy = errors.New("earlier payments of the sender are open")

// signingCall holds the requests that one call has yet to start. The sender's mutex guards it.
type signingCall struct {
	requests []PaymentRequest
	isBatch  bool
	// balanceRead applies only to a single request.
	balanceRead balanceRead
	// unsignedCount of the requests need a transfer, and cost unsignedCost at their least fee.
	unsignedCount int
	unsignedCost  uint64
	// While isWaiting is set, any call may sign for this one with prepared. It then sets started or err.
	isWaiting bool
	prepared  preparation
	started   []*tracker
	err       error
	// abortError is set once a transfer that the call needs was withdrawn.
	abortError error
}

// abort lets the call start no further request.
func (c *signingCall) abort(cause error) {
	if c.abortError = cause; c.isWaiting {
		c.isWaiting, c.err = false, cause
	}
}

func (c *signingCall) getChunk() []PaymentRequest {
	return c.requests[:min(len(c.requests), maxCallChunk)]
}

// scheduler decides which of a sender's calls may take the next free nonces.
type scheduler struct {
	sender *Sender
	// calls may have requests to sign.
	calls map[*signingCall]struct{}
	// idleSignal is closed and replaced when the calls that wait for open payments should try again.
	idleSignal chan struct{}
}

// beginCall lets reservations and fees count unsigned, the requests of call that need a transfer, until endCall.
// The caller holds the mutex.
func (d *scheduler) beginCall(call *signingCall, unsigned []*PaymentRequest) {
	d.calls[call], call.unsignedCount, call.unsignedCost, call.err = struct{}{}, len(unsigned), 0, nil
	for _, request := range unsigned {
		call.unsignedCost = addSaturating(call.unsignedCost, d.sender.budget.getLeastCost(request))
	}
}

func (d *scheduler) endCall(call *signingCall) {
	s := d.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(d.calls, call)
	s.confirmation.resetConfirmationIfIdle()
}

// wakeCalls follows each event that may end errSenderBusy.
// The caller holds the mutex, as for the other methods here but waitForTurn.
func (d *scheduler) wakeCalls() {
	if len(d.sender.byNonce) == 0 {
		d.broadcastIdleSignal()
	}
}

func (d *scheduler) broadcastIdleSignal() {
	close(d.idleSignal)
	d.idleSignal = make(chan struct{})
}

// schedulePayments returns how many of unsigned, the first requests of call that need a transfer, may take the next free
// nonces. It returns 0 and nil if a reservation has served the call. If enough requests wait, it signs their reservation
// or a confirmation instead, and returns errSenderBusy.
func (d *scheduler) schedulePayments(call *signingCall, unsigned []*PaymentRequest) (count int, _ error) {
	s := d.sender
	own, boundNonce := s.reservations.findBinding(unsigned[0])
	isNonceClaimed := (own != nil || len(s.byNonce) == 0) && s.reservations.signBoundPayments()
	switch {
	case !call.isWaiting:
		return 0, nil
	case len(s.byNonce) > 0 && (own != nil || !s.confirmation.canPipeline()):
		return 0, errSenderBusy
	}
	if err := cmp.Or(s.reservations.checkForeignReservations(), d.checkUnpaid(call)); err != nil {
		return 0, err
	}
	switch {
	case isNonceClaimed:
		return 0, fmt.Errorf("%w: another call of this sender has nonce %d", ErrNoncesReserved, s.findFreeNonce())
	case own != nil && boundNonce != s.findFreeNonce():
		return 0, fmt.Errorf("%w: payment %q has nonce %d in an earlier batch of this store, until block %d", ErrNoncesReserved, unsigned[0].IdempotencyKey, boundNonce, own.LastNumber)
	case own == nil && s.confirmation.canPipeline():
		if index := slices.IndexFunc(unsigned, s.reservations.isBound); index >= 0 {
			return index, nil
		}
		return len(unsigned), nil
	case own != nil:
		return 1, nil
	}
	if err := s.checkSignable(call, unsigned[:1]); err != nil {
		return 0, err
	}
	if s.options.IsOnlyDevice {
		if !s.confirmation.needsConfirmation(unsigned[0]) {
			return 1, nil
		}
		s.confirmation.signConfirmation()
		return 0, errSenderBusy
	}
	references := d.listWaitingReferences()
	if len(references) < minReservedCount || s.budget.isReservationUnaffordable() {
		return 1, nil
	}
	s.reservations.signReservation(references)
	return 0, errSenderBusy
}

// checkUnpaid returns ErrIncompleteHistory if the store may lack a final transfer of one of the call's requests.
func (d *scheduler) checkUnpaid(call *signingCall) error {
	s := d.sender
	for index, isComplete := 0, s.advanceRecordedNonce() >= s.nonces.Next; index < len(call.requests) && !isComplete; index++ {
		if request := &call.requests[index]; request.needsHistory() && s.payments.isUnsigned(request) {
			return fmt.Errorf("%w: payment %q may be among the nonces %d to %d, whose transfers this store lacks", ErrIncompleteHistory, request.IdempotencyKey, s.nonces.Recorded, s.nonces.Next-1)
		}
	}
	return nil
}

// listWaitingReferences returns those of the requests that are provably unpaid, of each call up to its first bound one.
// The list is exact, because a reserved nonce that stays unused delays other devices. Batches come last, since they
// sign in several steps.
func (d *scheduler) listWaitingReferences() (references []protocol.Reference) {
	s := d.sender
	isListed := map[protocol.Reference]bool{}
	compareSizes := func(a, b *signingCall) int { return cmp.Compare(len(a.requests), len(b.requests)) }
	for _, call := range slices.SortedFunc(maps.Keys(d.calls), compareSizes) {
		if call.err != nil || call.abortError != nil || d.checkUnpaid(call) != nil || call.isBatch && !s.budget.isBatchFunded(call, s.budget.unspentBalance) {
			continue
		}
		for index := range call.requests {
			request := &call.requests[index]
			if !s.payments.isUnsigned(request) {
				continue
			} else if s.reservations.isBound(request) {
				break
			}
			if reference := s.payments.deriveReference(request.IdempotencyKey); !isListed[reference] {
				references, isListed[reference] = append(references, reference), true
			}
		}
	}
	return references
}

// waitForTurn returns nil when the cause of reason, errSenderBusy or ErrNoncesReserved, may have ended.
func (d *scheduler) waitForTurn(ctx context.Context, reason error, idleSignal <-chan struct{}) error {
	var pollTimer <-chan time.Time
	if errors.Is(reason, ErrNoncesReserved) {
		pollTimer = time.After(minRetryDelay)
	}
	select {
	case <-idleSignal:
	case <-pollTimer:
		d.sender.reader.pollAccount(ctx)
	case <-d.sender.lifetime.Done():
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", reason, err)
	}
	return nil
}
