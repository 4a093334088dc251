package client

import "crypto/rand"

// With IsOnlyDevice, a receipt shows the nonce to be current only if its transfer is unique: this process signed it, and
// no other store can have. Two stores that sign one order with the same nonce and expiry make the same transfer, whose
// receipt may be of any age. The caller of each method here holds the mutex.

// nonceConfirmation tracks whether a sender with IsOnlyDevice knows its nonce to be current.
type nonceConfirmation struct {
	sender *Sender
	// isConfirmed is set from the receipt of a unique transfer until the sender is idle.
	// A read cannot replace that receipt, because a lagging endpoint proves an outdated nonce.
	isConfirmed bool
	// busyPaymentCount payments have been signed since the sender was last idle.
	busyPaymentCount int
}

// canPipeline reports whether a payment may be signed behind open ones without a reservation.
func (c *nonceConfirmation) canPipeline() bool { return c.sender.options.IsOnlyDevice && c.isConfirmed }

// needsConfirmation reports whether a confirmation is worth its fee before request, and leaves the waiting requests their funds.
func (c *nonceConfirmation) needsConfirmation(request *PaymentRequest) bool {
	s := c.sender
	spare, _ := s.budget.computeSpareBalance()
	return request.needsHistory() && spare >= s.budget.getInternalCost() && c.busyPaymentCount+len(s.scheduler.listWaitingReferences()) >= minReservedCount
}

// signConfirmation signs a transfer to the own account that its random reference makes unique. No payment is open.
func (c *nonceConfirmation) signConfirmation() {
	s := c.sender
	request := &PaymentRequest{IdempotencyKey: GapKeyPrefix + rand.Text(), Recipient: s.address, Amount: 1, Fee: s.budget.computeDefaultFee(1)}
	s.payments.trackPayment(s.payments.deriveReference(request.IdempotencyKey), s.signRequest(request, noExpiryLimit)).isUnique = true
}

// updateConfirmation follows the removal of t from the open payments. next is its new state.
func (c *nonceConfirmation) updateConfirmation(t *tracker, next *Payment) {
	if next.Receipt != nil && next.ID == t.payment.ID {
		c.isConfirmed = c.isConfirmed || t.isUnique
	} else if len(c.sender.byNonce) == 0 {
		c.isConfirmed = false
	}
	c.resetConfirmationIfIdle()
}

// resetConfirmationIfIdle allows for the payments that another device may make while this one is idle.
func (c *nonceConfirmation) resetConfirmationIfIdle() {
	if len(c.sender.byNonce)+len(c.sender.scheduler.calls) == 0 {
		c.isConfirmed, c.busyPaymentCount = false, 0
	}
}
