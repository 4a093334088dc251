package client

import (
	"crypto/rand"
	"strings"

	"github.com/sitarapay/bucketchain/protocol"
)

// GapKeyPrefix starts the idempotency key of a payment that the sender makes by itself: a transfer of 1 to its own
// account, which takes the nonce of an expired transfer so that later ones can execute, reserves nonces or confirms the nonce. It costs one fee.
// A request with such a key is refused.
const GapKeyPrefix = "nonce-gap/"

// isInternal reports whether the payment is a gap filler, a reservation or a confirmation. Version 0.2 accepted GapKeyPrefix in a request.
func (t *tracker) isInternal() bool {
	return strings.HasPrefix(t.payment.IdempotencyKey, GapKeyPrefix) && t.payment.Transfer.Recipient == t.sender.address
}

// nonceState is what a sender knows of its account's nonces.
type nonceState struct {
	// Next is a proven lower bound of the account's nonce. IsKnown is set once it comes from a read or IsKeyUnused.
	Next    uint64 `json:"next,string"`
	IsKnown bool   `json:"known"`
	// Recorded is the lowest nonce that this store has neither signed nor read from the history.
	// If Next is higher, another device or a lost store has made payments.
	Recorded uint64 `json:"recorded,string"`
	// Passed is an earlier Recorded that covered transfers which the store did not keep: that of version 0.1 or 0.2, or
	// the one before a payment with a confirmed nonce became unresolved. Those are searched again, and count as recorded if the
	// endpoints no longer have them.
	Passed uint64 `json:"passed,string,omitempty"`
	// Search is the progress of an unfinished search of the nonces from Recorded on.
	Search *searchProgress `json:"search,omitempty"`
	// Reservations are those of other devices that were active when the history was read.
	Reservations []reservation `json:"reservations,omitempty"`
	// OwnReservations are the references of the records from which the bindings are restored.
	OwnReservations []protocol.Reference `json:"own_reservations,omitempty"`
}

// advanceRecordedNonce moves nonces.Recorded past the nonces whose receipts are stored, such as that of a payment that
// was unresolved and is now final, and returns it. The caller holds the mutex.
func (s *Sender) advanceRecordedNonce() uint64 {
	s.nonces.Recorded = s.journal.findNonceWithoutReceipt(s.nonces.Recorded)
	return s.nonces.Recorded
}

// findFreeNonce returns the lowest unused nonce that no open payment holds. The caller holds the mutex.
func (s *Sender) findFreeNonce() uint64 {
	for s.freeNonce = max(s.freeNonce, s.nonces.Next); s.byNonce[s.freeNonce] != nil; {
		s.freeNonce++
	}
	return s.freeNonce
}

// fillNonceGaps takes each free nonce below that of an open payment that can still execute. The caller holds the mutex.
func (s *Sender) fillNonceGaps() {
	var highestNonce, highestExpiry uint64
	latest := s.client.getLatestNumber()
	for nonce, open := range s.byNonce {
		if open.getLastNumber() > latest && !open.isInternal() {
			highestNonce, highestExpiry = max(highestNonce, nonce), max(highestExpiry, open.getLastNumber())
		}
	}
	for s.nonces.IsKnown && s.findFreeNonce() < highestNonce {
		s.signGapFiller(highestExpiry)
	}
}

// signGapFiller takes the lowest free nonce. maxExpiry is that of the payments behind it. The caller holds the mutex.
func (s *Sender) signGapFiller(maxExpiry uint64) {
	filler := &PaymentRequest{IdempotencyKey: GapKeyPrefix + rand.Text(), Recipient: s.address, Amount: 1}
	s.payments.trackPayment(s.payments.deriveReference(filler.IdempotencyKey), s.signRequest(filler, maxExpiry))
}
