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

// getReservationBlocks returns the lifetime of a reservation.
func (s *Sender) getReservationBlocks() uint64 {
	return max(uint64(defaultExpiry/s.client.chain.GetLatestEpoch().BlockInterval()), 2*minExpiryBlocks)
}

// signReservation reserves the next nonces, one for each of references. The caller holds the mutex, and no payment is open.
func (s *Sender) signReservation(references []protocol.Reference) {
	request := &PaymentRequest{
		IdempotencyKey: GapKeyPrefix + rand.Text(), Recipient: s.address, Amount: 1, Fee: s.computeDefaultFee(1), ExpiryBlocks: s.getReservationBlocks(),
		Memo: fmt.Sprint(reservationMemoPrefix, s.findFreeNonce()+1+uint64(len(references))),
	}
	var encoded []byte
	for _, reference := range references {
		encoded = append(encoded, reference[:]...)
	}
	payment := s.signRequest(request, noExpiryLimit)
	payment.boundReferences = string(encoded)
	s.trackPayment(s.deriveReference(request.IdempotencyKey), payment)
}

// recordReservation takes a payment of this store that has got its receipt. One of version 0.2 binds no keys, so
// its device may have signed them in any order. The caller holds the mutex.
func (s *Sender) recordReservation(reference protocol.Reference, payment *Payment) {
	if payment.boundReferences != "" {
		s.addBinding(reference, payment)
	} else if reserved := parseReservation(payment.ChainID, &payment.Transfer); reserved != nil {
		s.addForeignReservation(*reserved)
	}
}

// isActive reports whether transfers that were signed under reserved can still execute. The caller holds the mutex.
func (s *Sender) isActive(reserved reservation) bool {
	return reserved.ChainID == s.client.chain.ID && s.nonces.Next < reserved.EndNonce && s.client.getLatestNumber() < reserved.LastNumber
}

// addForeignReservation copies the list, which queued changes share. The caller holds the mutex.
func (s *Sender) addForeignReservation(added reservation) {
	if !slices.Contains(s.nonces.Reservations, added) {
		s.nonces.Reservations = slices.DeleteFunc(append(slices.Clone(s.nonces.Reservations), added), func(reserved reservation) bool { return !s.isActive(reserved) })
	}
}

// checkForeignReservations returns ErrNoncesReserved while another device's reservation is active. The caller holds the mutex.
func (s *Sender) checkForeignReservations() error {
	for _, reserved := range s.nonces.Reservations {
		if s.isActive(reserved) {
			return fmt.Errorf("%w: another device has those below %d, until block %d", ErrNoncesReserved, reserved.EndNonce, reserved.LastNumber)
		}
	}
	return nil
}

// pollForeignReservations is checkForeignReservations after a delay and a read of the account, if one is active.
func (s *Sender) pollForeignReservations(ctx context.Context) error {
	check := func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.checkForeignReservations()
	}
	if check() == nil {
		return nil
	}
	timing.Sleep(ctx, minRetryDelay)
	s.pollAccount(ctx)
	return check()
}

// pollAccount learns whether reserved nonces are used or their reservation has expired.
func (s *Sender) pollAccount(ctx context.Context) {
	_ = s.reservationPolls.run(ctx, minRetryDelay, func(ctx context.Context) error { // the next poll repeats a failed one
		account, err := s.client.requestAccount(ctx, s.address)
		if err != nil {
			_, err = s.client.RefreshLatestCertificate(ctx)
			return err
		}
		s.observeAccount(account)
		return nil
	})
}
