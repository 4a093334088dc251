package client

import (
	"context"
	"errors"
	"fmt"
	"math"
)

// A device cannot see another device's open transfers, and that one may take any of its open nonces. So a payment is signed
// only if every lower nonce is final and known not to have paid it, or belongs to a final reservation of this sender.
// With IsOnlyDevice, a confirmed nonce takes the place of the reservation.

const noExpiryLimit = math.MaxUint64

var errSenderBusy = errors.New("earlier payments of the sender are open")

// signingCall holds the requests that one call has yet to start. The sender's mutex guards it.
type signingCall struct {
	requests []PaymentRequest
	// reservation is the sender's own that counted these requests, or nil.
	reservation *tracker
}

// beginCall lets reservations count requests until endCall.
func (s *Sender) beginCall(requests []PaymentRequest) *signingCall {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call := &signingCall{requests: requests}
	s.calls[call] = struct{}{}
	return call
}

func (s *Sender) endCall(call *signingCall) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.calls, call)
	s.setCallReservation(call, nil)
	s.isNonceConfirmed = s.isNonceConfirmed && len(s.byNonce)+len(s.calls) > 0
}

// canPipeline reports whether a payment may be signed behind open ones without a reservation. The caller holds the mutex.
func (s *Sender) canPipeline() bool { return s.options.IsOnlyDevice && s.isNonceConfirmed }

// setCallReservation keeps reservedCallCount. The caller holds the mutex, as for the other methods here but waitForTurn.
func (s *Sender) setCallReservation(call *signingCall, own *tracker) {
	if own != nil {
		s.reservedCallCount++
	}
	if call.reservation != nil {
		s.reservedCallCount--
		s.wakeCalls()
	}
	call.reservation = own
}

// wakeCalls follows each event that may end errSenderBusy.
func (s *Sender) wakeCalls() {
	if len(s.byNonce) == 0 {
		close(s.idleSignal)
		s.idleSignal = make(chan struct{})
	}
}

// schedulePayments returns how many of the call's unsigned requests may be signed now, at least 1, and their highest expiry.
// If enough requests wait, it signs their reservation instead, and returns errSenderBusy.
func (s *Sender) schedulePayments(call *signingCall) (count int, maxExpiry uint64, _ error) {
	if reserved := s.getUsableReservation(call.reservation); reserved != nil {
		for nonce := s.findFreeNonce(); nonce < reserved.EndNonce && count < maxCallChunk; nonce++ {
			if s.byNonce[nonce] == nil {
				count++
			}
		}
		return count, reserved.LastNumber, nil
	}
	if call.reservation != nil && !call.reservation.payment.State.IsOpen() {
		s.setCallReservation(call, nil)
	}
	if !s.canPipeline() && (len(s.byNonce) > 0 || s.reservedCallCount > 0) {
		return 0, 0, errSenderBusy
	}
	if err := s.checkForeignReservations(); err != nil {
		return 0, 0, err
	}
	if err := s.checkUnpaid(call); err != nil || s.canPipeline() {
		return maxCallChunk, noExpiryLimit, err
	}
	if s.options.IsOnlyDevice {
		return 1, noExpiryLimit, nil
	}
	calls, paymentCount := s.listWaitingCalls()
	if paymentCount < minReservedCount {
		return 1, noExpiryLimit, nil
	}
	own := s.signReservation(paymentCount)
	for _, waiting := range calls {
		s.setCallReservation(waiting, own)
	}
	return 0, 0, errSenderBusy
}

// checkUnpaid returns ErrIncompleteHistory if the store may lack a final transfer of one of the call's requests.
func (s *Sender) checkUnpaid(call *signingCall) error {
	for index, isComplete := 0, s.advanceRecordedNonce() >= s.nonces.Next; index < len(call.requests) && !isComplete; index++ {
		if request := &call.requests[index]; request.needsHistory() && s.isUnsigned(request) {
			return fmt.Errorf("%w: payment %q may be among the nonces %d to %d, whose transfers this store lacks", ErrIncompleteHistory, request.IdempotencyKey, s.nonces.Recorded, s.nonces.Next-1)
		}
	}
	return nil
}

// isUnsigned leaves an error of the store to findPayments, which precedes each signature.
func (s *Sender) isUnsigned(request *PaymentRequest) bool {
	found, _ := s.findTracker(request.IdempotencyKey)
	return request.needsTransfer(found)
}

// listWaitingCalls returns the calls whose requests are provably unpaid, and the count of those. It is exact, because a
// reserved nonce that stays unused delays other devices.
func (s *Sender) listWaitingCalls() (calls []*signingCall, paymentCount int) {
	keys := map[string]struct{}{}
	for call := range s.calls {
		if s.checkUnpaid(call) != nil {
			continue
		}
		hasUnsigned := false
		for index := range call.requests {
			if request := &call.requests[index]; s.isUnsigned(request) {
				keys[canonicalizeText(request.IdempotencyKey)], hasUnsigned = struct{}{}, true
			}
		}
		if hasUnsigned {
			calls = append(calls, call)
		}
	}
	return calls, len(keys)
}

// waitForTurn returns nil when the cause of reason, errSenderBusy or ErrNoncesReserved, may have ended.
func (s *Sender) waitForTurn(ctx context.Context, reason error, idleSignal <-chan struct{}) error {
	if errors.Is(reason, errSenderBusy) {
		select {
		case <-idleSignal:
		case <-s.lifetime.Done():
		case <-ctx.Done():
		}
	} else {
		_ = s.pollForeignReservations(ctx) // the caller checks again
	}
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", reason, err)
	}
	return nil
}
