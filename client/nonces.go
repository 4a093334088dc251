package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// GapKeyPrefix starts the idempotency key of a payment that the sender makes by itself: a transfer of 1 to its own
// account, which takes the nonce of an expired transfer so that later ones can execute. It costs min_fee.
const GapKeyPrefix = "nonce-gap/"

// prepareToSign learns the account's nonce and a recent block number. Once the nonce is known,
// a refused or slow read delays the payment by at most two hedge delays.
// refusal is set if the read of the account failed at every producer, other than by a timeout or an older block.
func (s *Sender) prepareToSign(ctx context.Context) (refusal, _ error) {
	startTime := time.Now()
	select {
	case s.preparationSlot <- struct{}{}:
		defer func() { <-s.preparationSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s.mutex.Lock()
	isNonceKnown, isBusy := s.isNonceKnown, len(s.trackers) > 0
	s.mutex.Unlock()
	c := s.client
	readDeadline := startTime.Add(requestTimeout / 4)
	if isNonceKnown {
		readDeadline = startTime.Add(2 * max(c.answerTimer.GetDelay(), initialHedgeDelay))
	}
	var readError error
	if !isNonceKnown || !isBusy {
		readContext, cancel := context.WithDeadline(ctx, readDeadline)
		defer cancel()
		var account *Account
		if account, readError = c.requestAccount(readContext, s.address); account != nil {
			s.observeAccount(account)
			return nil, nil
		}
		if readContext.Err() == nil && !errors.Is(readError, ErrOlderBlock) {
			refusal = readError
		}
	}
	if !c.isRecent(&c.GetLatestCertificate().Header) {
		if _, err := c.RefreshLatestCertificate(ctx); err != nil {
			return nil, fmt.Errorf("reading the latest block: %w", err)
		}
	}
	if !isNonceKnown {
		if _, err := s.readAccountThroughCheckers(ctx); err != nil {
			return nil, fmt.Errorf("reading the nonce: %w", errors.Join(readError, err))
		}
	}
	return refusal, nil
}

// readAccountThroughCheckers gets the account's state when producers refuse reads. It lists a transfer whose nonce
// can never execute, because a host serves the proof of the sender of a transfer that it listed.
func (s *Sender) readAccountThroughCheckers(ctx context.Context) (*Account, error) {
	c, minimumNumber := s.client, s.client.getLatestNumber()
	probe := protocol.Transfer{Recipient: s.address, Amount: 1, Fee: c.chain.MinFee, Nonce: math.MaxUint64, Expiry: s.computeExpiry(0)}
	id := probe.Sign(c.chain.ID, s.key)
	hosts := c.endpoints.sampleEndpoints(api.RoleChecker)
	// The deadline of a list is at most this far away.
	listingTime := (protocol.ListDeadlineOffset+2)*c.chain.BlockInterval() + listWaitTimeout
	account, err := hedgeRequests(ctx, c, hosts[:min(len(hosts), 2*inclusionHostCount)], listingTime/inclusionHostCount, listingTime+requestTimeout,
		func(ctx context.Context, host *Endpoint) (*Account, error) {
			if _, err := c.requestList(ctx, host, &probe, s.getFunds(), listingTime); err != nil {
				return nil, err
			}
			if _, err := c.readReceipt(ctx, host, id, min(listingTime, maxServerWait)); err != nil {
				return nil, err
			}
			return c.readAccount(ctx, host, s.address, minimumNumber)
		})
	if err = errors.Join(c.saveProgress(), err); err != nil {
		return nil, err
	}
	s.observeAccount(account)
	return account, nil
}

// observeAccount keeps what a verified state proves. Nonces never fall, so a state of any age is safe.
func (s *Sender) observeAccount(account *Account) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nextNonce, s.isNonceKnown = max(s.nextNonce, account.Nonce), true
	if s.account == nil || account.GetCompleteNumber() > s.account.GetCompleteNumber() {
		s.account = account
	}
}

// consumeNonce raises nextNonce for a closed payment whose nonce is used. The caller holds the mutex.
func (s *Sender) consumeNonce(closed *Payment) {
	if closed.State != StateExpired {
		s.nextNonce = max(s.nextNonce, closed.Transfer.Nonce+1)
	}
}

// findFreeNonce returns the lowest unused nonce that no open payment holds. The caller holds the mutex.
func (s *Sender) findFreeNonce() uint64 {
	isHeld := make(map[uint64]bool, len(s.trackers))
	for _, open := range s.trackers {
		isHeld[open.payment.Transfer.Nonce] = true
	}
	nonce := s.nextNonce
	for isHeld[nonce] {
		nonce++
	}
	return nonce
}

// fillNonceGaps takes each free nonce below that of an open payment that can still execute. The caller holds the mutex.
func (s *Sender) fillNonceGaps() {
	chain, latest := s.client.chain, s.client.getLatestNumber()
	for s.lifetime.Err() == nil {
		nonce := s.findFreeNonce()
		isBlocked := func(open *tracker) bool {
			payment := &open.payment
			return payment.Transfer.Nonce > nonce && payment.Transfer.Expiry > latest && payment.ChainID == chain.ID && !strings.HasPrefix(payment.IdempotencyKey, GapKeyPrefix)
		}
		if !slices.ContainsFunc(s.trackers, isBlocked) {
			return
		}
		filler := protocol.Transfer{Recipient: s.address, Amount: 1, Fee: chain.MinFee, Nonce: nonce, Expiry: s.computeExpiry(0)}
		_, _ = s.signPayment(GapKeyPrefix+rand.Text(), filler, time.Now(), nil) // a failed write ends the lifetime
	}
}
