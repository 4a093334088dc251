package client

import "crypto/rand"

// With IsOnlyDevice, a receipt shows the nonce to be current only if its transfer is unique: this process signed it, and
// no other store can have. Two stores that sign one order with the same nonce and expiry make the same transfer, whose
// receipt may be of any age. The caller of each method here holds the mutex.

// canPipeline reports whether a payment may be signed behind open ones without a reservation.
func (s *Sender) canPipeline() bool { return s.options.IsOnlyDevice && s.isNonceConfirmed }

// needsConfirmation reports whether a confirmation is worth its fee before request, and leaves the waiting requests their funds.
func (s *Sender) needsConfirmation(request *PaymentRequest) bool {
	spare, _ := s.computeSpareBalance()
	return request.needsHistory() && spare >= s.getInternalCost() && s.busyPaymentCount+len(s.listWaitingReferences()) >= minReservedCount
}

// signConfirmation signs a transfer to the own account that its random reference makes unique. No payment is open.
func (s *Sender) signConfirmation() {
	request := &PaymentRequest{IdempotencyKey: GapKeyPrefix + rand.Text(), Recipient: s.address, Amount: 1, Fee: s.computeDefaultFee(1)}
	s.trackPayment(s.deriveReference(request.IdempotencyKey), s.signRequest(request, noExpiryLimit)).isUnique = true
}

// updateConfirmation follows the removal of t from the open payments. next is its new state.
func (s *Sender) updateConfirmation(t *tracker, next *Payment) {
	if next.Receipt != nil && next.ID == t.payment.ID {
		s.isNonceConfirmed = s.isNonceConfirmed || t.isUnique
	} else if len(s.byNonce) == 0 {
		s.isNonceConfirmed = false
	}
	s.resetConfirmationIfIdle()
}

// resetConfirmationIfIdle allows for the payments that another device may make while this one is idle.
func (s *Sender) resetConfirmationIfIdle() {
	if len(s.byNonce)+len(s.calls) == 0 {
		s.isNonceConfirmed, s.busyPaymentCount = false, 0
	}
}
