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

// ErrNoncesReserved is wrapped by the error of a call whose context ended while it waited for another device.
var ErrNoncesReserved = errors.New("another device has reserved the account's next nonces")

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

// getReservationBlocks returns the lifetime of a reservation. Payments are signed only in its first half.
func (s *Sender) getReservationBlocks() uint64 {
	return max(uint64(defaultExpiry/s.client.chain.BlockInterval()), 2*minExpiryBlocks)
}

// signReservation reserves the next paymentCount nonces. The caller holds the mutex, and no payment is open.
func (s *Sender) signReservation(paymentCount int) *tracker {
	request := &PaymentRequest{
		IdempotencyKey: GapKeyPrefix + rand.Text(), Recipient: s.address, Amount: 1, ExpiryBlocks: s.getReservationBlocks(),
		Memo: fmt.Sprint(reservationMemoPrefix, s.findFreeNonce()+1+uint64(paymentCount)),
	}
	request.Fee = s.reserveFunds([]*PaymentRequest{request})
	s.unspentBalance += request.Amount
	return s.trackPayment(s.deriveReference(request.IdempotencyKey), s.signRequest(request, noExpiryLimit))
}

// getUsableReservation returns nil unless the transfer of own is final and can take another payment. The caller holds the mutex.
func (s *Sender) getUsableReservation(own *tracker) *reservation {
	if own == nil || own.payment.Receipt == nil {
		return nil
	}
	reserved := parseReservation(own.payment.ChainID, &own.payment.Transfer)
	if s.findFreeNonce() >= reserved.EndNonce || s.computeExpiry(s.getReservationBlocks()/2) > reserved.LastNumber {
		return nil
	}
	return reserved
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
			return fmt.Errorf("%w: those below %d, until block %d", ErrNoncesReserved, reserved.EndNonce, reserved.LastNumber)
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
	_ = s.reservationPolls.run(ctx, minRetryDelay, func(ctx context.Context) error { // the next poll repeats a failed one
		account, err := s.client.requestAccount(ctx, s.address)
		if err != nil {
			_, err = s.client.RefreshLatestCertificate(ctx)
			return err
		}
		s.observeAccount(account)
		return nil
	})
	return check()
}
