package client

import (
	"strings"
	"unicode"

	"github.com/sitarapay/bucketchain/protocol"
)

// paymentIndex finds a sender's payments by idempotency key or reference, in memory and in the store.
type paymentIndex struct {
	sender *Sender
	// byReference holds the payments that are open or whose closing is not yet durable.
	byReference map[protocol.Reference]*tracker
}

// trackPayment queues a payment for the journal, and an open one for delivery. The caller holds the mutex.
func (p *paymentIndex) trackPayment(reference protocol.Reference, payment *Payment) *tracker {
	t := &tracker{sender: p.sender, reference: reference, firstWrite: make(chan struct{}), lastWrite: make(chan struct{})}
	p.byReference[reference] = t
	t.setPayment(*payment)
	return t
}

// trackReceipt queues a transfer from the account's history as the payment of reference. The caller holds the mutex.
func (p *paymentIndex) trackReceipt(reference protocol.Reference, receipt *Receipt) {
	var payment Payment
	payment.setReceipt(receipt)
	p.trackPayment(reference, &payment)
}

// wrapClosedPayment returns the tracker of a payment whose closing is durable, and nil for nil.
func (p *paymentIndex) wrapClosedPayment(reference protocol.Reference, payment *Payment) *tracker {
	if payment == nil {
		return nil
	}
	written := make(chan struct{})
	close(written)
	return &tracker{sender: p.sender, reference: reference, payment: *payment, stored: *payment, firstWrite: written, lastWrite: written}
}

// deriveReference returns the reference of a new transfer for idempotencyKey.
func (p *paymentIndex) deriveReference(idempotencyKey string) protocol.Reference {
	return protocol.DeriveReference(p.sender.publicKey, canonicalizeText(idempotencyKey))
}

// findTracker returns nil if no payment has a form of idempotencyKey. It prefers one that is not dead, and then that of
// the canonical form, which a retry uses. The caller holds the mutex.
func (p *paymentIndex) findTracker(idempotencyKey string) (found *tracker, _ error) {
	for _, form := range p.sender.journal.listKeyForms(idempotencyKey) {
		candidate, err := p.findByKeyForm(idempotencyKey, form)
		if err != nil {
			return nil, err
		}
		if candidate != nil && (found == nil || !candidate.payment.State.IsDead() || form == canonicalizeText(idempotencyKey)) {
			if found = candidate; !found.payment.State.IsDead() {
				break
			}
		}
	}
	if found != nil {
		// A payment from the account's history has only its reference.
		found.payment.IdempotencyKey, found.stored.IdempotencyKey = idempotencyKey, idempotencyKey
	}
	return found, nil
}

// findByKeyForm looks for a record of version 1, which costs a read of the store, under no guessed padding.
func (p *paymentIndex) findByKeyForm(idempotencyKey, form string) (*tracker, error) {
	s := p.sender
	reference := protocol.DeriveReference(s.publicKey, form)
	isPadded := form != strings.TrimFunc(form, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(invisibleCharacters, r) })
	isGuess := isPadded && form != idempotencyKey && form != normalizeText(idempotencyKey) && !s.journal.hasKeyForm(form)
	if found, err := p.findByReference(reference); found != nil || err != nil || isGuess {
		return found, err
	}
	payment, err := s.version1.loadPayment(form)
	return p.wrapClosedPayment(reference, payment), err
}

func (p *paymentIndex) findByReference(reference protocol.Reference) (*tracker, error) {
	if found := p.byReference[reference]; found != nil {
		return found, nil
	}
	payment, err := p.sender.journal.loadPayment(reference)
	return p.wrapClosedPayment(reference, payment), err
}

// findExecutedForm returns the receipt of a transfer that paid any form of idempotencyKey, or nil. The caller holds the mutex.
func (p *paymentIndex) findExecutedForm(idempotencyKey string) (*Receipt, error) {
	for _, form := range p.sender.journal.listKeyForms(idempotencyKey) {
		if found, err := p.findByKeyForm(idempotencyKey, form); err != nil {
			return nil, err
		} else if found != nil && found.payment.State == StateFinal {
			return found.payment.Receipt, nil
		}
	}
	return nil, nil
}

// isUnsigned leaves an error of the store to findPayments, which precedes each signature.
func (p *paymentIndex) isUnsigned(request *PaymentRequest) bool {
	found, _ := p.findTracker(request.IdempotencyKey)
	return request.needsTransfer(found)
}
