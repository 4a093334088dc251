package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// reservationMemoPrefix precedes EndNonce, in decimal, in the memo of a reservation.
	reservationMemoPrefix = "reserve-nonces-below:"
	// minReservedCount waiting payments are worth the fee and the round trip of a reservation.
	minReservedCount = 4
)

// ErrNoncesReserved is wrapped by the error of a call whose context ended while it waited for the end of a reservation.
var ErrNoncesReserved = errors.New("the account's next nonces are reserved")

// reservation is a final transfer of an account to itself which announces that its device signs the nonces below EndNonce
// without waiting for receipts, with expiries of at most LastNumber. Other devices sign nothing until either is reached.
type reservation struct {
	ChainID    protocol.Hash `json:"chain_id"`
	EndNonce   uint64        `json:"end_nonce,string"`
	LastNumber uint64        `json:"last_number,string"`
}

// parseReservation returns nil for any other transfer.
func parseReservation(chainID protocol.Hash, transfer *protocol.Transfer) *reservation {
	memo, _ := protocol.SplitMemo(transfer.Memo)
	digits, hasPrefix := strings.CutPrefix(memo, reservationMemoPrefix)
	endNonce, err := strconv.ParseUint(digits, 10, 64)
	if !hasPrefix || err != nil || transfer.Recipient != transfer.Sender.Address() {
		return nil
	}
	return &reservation{ChainID: chainID, EndNonce: endNonce, LastNumber: transfer.Expiry}
}

// reservationSet tracks the active reservations of a sender's account. Those of other devices are in nonceState.
type reservationSet struct {
	sender *Sender
	// bindings are the reservations that this store signed.
	bindings []*binding
}

// getReservationBlocks returns the lifetime of a reservation.
func (r *reservationSet) getReservationBlocks() uint64 {
	return max(r.sender.client.countBlocks(r.sender.client.getLatestNumber(), defaultExpiry), 2*minExpiryBlocks)
}

// signReservation reserves the next nonces, one for each of references. The caller holds the mutex, and no payment is open.
func (r *reservationSet) signReservation(references []protocol.Reference) {
	s := r.sender
	request := &PaymentRequest{
		IdempotencyKey: GapKeyPrefix + rand.Text(), Recipient: s.address, Amount: 1, Fee: s.budget.computeDefaultFee(1), ExpiryBlocks: r.getReservationBlocks(),
		Memo: fmt.Sprint(reservationMemoPrefix, s.findFreeNonce()+1+uint64(len(references))),
	}
	var encoded []byte
	for _, reference := range references {
		encoded = append(encoded, reference[:]...)
	}
	payment := s.signRequest(request, noExpiryLimit)
	payment.boundReferences = string(encoded)
	s.payments.trackPayment(s.payments.deriveReference(request.IdempotencyKey), payment)
}

// recordReservation takes a payment of this store that has got its receipt. One of version 0.2 binds no keys, so
// its device may have signed them in any order. The caller holds the mutex.
func (r *reservationSet) recordReservation(reference protocol.Reference, payment *Payment) {
	if payment.boundReferences != "" {
		r.addBinding(reference, payment)
	} else if reserved := parseReservation(payment.ChainID, &payment.Transfer); reserved != nil {
		r.addForeignReservation(*reserved)
	}
}

// isActive reports whether transfers that were signed under reserved can still execute. The caller holds the mutex.
func (r *reservationSet) isActive(reserved reservation) bool {
	s := r.sender
	return reserved.ChainID == s.client.chain.ID && s.nonces.Next < reserved.EndNonce && s.client.getLatestNumber() < reserved.LastNumber
}

// addForeignReservation copies the list, which queued changes share. The caller holds the mutex.
func (r *reservationSet) addForeignReservation(added reservation) {
	s := r.sender
	if !slices.Contains(s.nonces.Reservations, added) {
		s.nonces.Reservations = slices.DeleteFunc(append(slices.Clone(s.nonces.Reservations), added), func(reserved reservation) bool { return !r.isActive(reserved) })
	}
}

// checkForeignReservations returns ErrNoncesReserved while another device's reservation is active. The caller holds the mutex.
func (r *reservationSet) checkForeignReservations() error {
	for _, reserved := range r.sender.nonces.Reservations {
		if r.isActive(reserved) {
			return fmt.Errorf("%w: another device has those below %d, until block %d", ErrNoncesReserved, reserved.EndNonce, reserved.LastNumber)
		}
	}
	return nil
}

// pollForeignReservations is checkForeignReservations after a delay and a read of the account, if one is active.
func (r *reservationSet) pollForeignReservations(ctx context.Context) error {
	s := r.sender
	check := func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return r.checkForeignReservations()
	}
	if check() == nil {
		return nil
	}
	timing.Sleep(ctx, minRetryDelay)
	s.reader.pollAccount(ctx)
	return check()
}
