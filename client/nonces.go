package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/api"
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

// maxProofAge is how long an idle sender signs without reading its nonce again.
const maxProofAge = 2 * time.Minute

// getMaxProofAge is shorter with short epochs, so that a higher min_fee cannot be announced and apply between two answers.
func (s *Sender) getMaxProofAge() time.Duration {
	if configuration := s.client.chain.GetLatestEpoch().Configuration; configuration != nil {
		return min(maxProofAge, configuration.GetGracePeriod()/2)
	}
	return maxProofAge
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

// preparation is the outcome of prepareToSign.
type preparation struct {
	// isNonceAssumed is set if no current read of the account directly preceded the signature.
	isNonceAssumed bool
	// refusal is set if the read failed at every producer, other than by a timeout or an older block.
	refusal error
}

// prepareToSign learns the account's nonce and a recent block number, unless a producer has proved them recently
// and mustRead is not set. Once the nonce is known, a refused or slow read delays a payment by at most two hedge delays.
func (s *Sender) prepareToSign(ctx context.Context, mustRead bool) (prepared preparation, err error) {
	c, startTime := s.client, time.Now()
	err = s.preparations.run(ctx, -1, func(ctx context.Context) error {
		s.mutex.Lock()
		isNonceKnown := s.nonces.IsKnown
		// With IsOnlyDevice, another device may have taken its turn while the sender was idle.
		isIdleOnlyDevice := s.options.IsOnlyDevice && !s.isNonceConfirmed && len(s.byNonce) == 0 && s.proofTime.Before(startTime)
		prepared.isNonceAssumed = !mustRead && !isIdleOnlyDevice && time.Since(s.proofTime).Abs() < s.getMaxProofAge()
		s.mutex.Unlock()
		if prepared.isNonceAssumed {
			return nil
		}
		readTimeout := requestTimeout / 4
		if isNonceKnown {
			readTimeout = 2 * max(c.answerTimer.GetDelay(), initialHedgeDelay)
		}
		readContext, cancel := context.WithDeadline(ctx, startTime.Add(readTimeout))
		defer cancel()
		readNonce := func(ctx context.Context) error {
			account, err := c.requestAccount(ctx, s.address)
			if err != nil {
				return err
			}
			prepared.isNonceAssumed = account.isStale
			s.observeAccount(account)
			_ = s.scanHistory(ctx, false) // another device may have used the nonce of an open payment
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.recordProof(account.Certificate)
			return nil
		}
		readError := readNonce(readContext)
		if readError == nil {
			return nil
		}
		hasTimedOut := readContext.Err() != nil
		prepared.isNonceAssumed = true
		if !hasTimedOut && !errors.Is(readError, ErrOlderBlock) {
			prepared.refusal = readError
		}
		if !c.isRecent(c.GetLatestCertificate().Header.TimestampMS) {
			if _, err := c.RefreshLatestCertificate(ctx); err != nil {
				return fmt.Errorf("reading the latest block: %w", err)
			}
		}
		if !isNonceKnown {
			if _, err := s.readAccountThroughCheckers(ctx); err != nil {
				// Without hosts or without the key, a slow producer is the only source.
				if hasTimedOut && readNonce(ctx) == nil {
					return nil
				}
				return fmt.Errorf("reading the nonce: %w", errors.Join(readError, err))
			}
			prepared.isNonceAssumed = false
		}
		return nil
	})
	return prepared, err
}

// recordProof uses the wall clock, because the monotonic one stops while a device is suspended. The caller holds the mutex.
func (s *Sender) recordProof(certificate *protocol.Certificate) {
	s.proofTime, s.proofNumber = time.Now().Round(0), certificate.Header.Number
}

// readAccountThroughCheckers gets the account's state when producers refuse reads. It lists a transfer whose nonce
// can never execute, because a host serves the proof of the sender of a transfer that it listed.
func (s *Sender) readAccountThroughCheckers(ctx context.Context) (*Account, error) {
	c, minimumNumber := s.client, s.client.getLatestNumber()
	s.mutex.Lock()
	probe := protocol.Transfer{Recipient: s.address, Amount: 1, Fee: c.getMinFee(), Nonce: math.MaxUint64, Expiry: s.computeExpiry(0)}
	s.mutex.Unlock()
	// A host would answer a repeated probe with the state of its first listing.
	probe.Sender, probe.Memo = s.publicKey, rand.Text()
	var err error
	if probe.Signature, err = requestSignature(ctx, s.signer, c.chain.ID, &probe, false); err != nil {
		return nil, err
	}
	id := probe.ComputeID(c.chain.ID)
	hosts := c.endpoints.sampleEndpoints(api.RoleChecker)
	// The deadline of a list is at most this far away.
	listingTime := (protocol.ListDeadlineOffset+1)*c.chain.GetLatestEpoch().BlockInterval() + c.getListTimeout()
	account, err := hedgeRequests(ctx, c, hosts[:min(len(hosts), 2*inclusionHostCount)], listingTime/inclusionHostCount, listingTime+requestTimeout,
		func(ctx context.Context, host *Endpoint) (*Account, error) {
			if _, err := c.requestList(ctx, host, &probe, s.getFunds(), listingTime); err != nil {
				return nil, err
			}
			// Blocks may take longer than the interval. One long wait would not end at a result that precedes it.
			for retries := (backoff{minHedgeDelay, maxRetryDelay}); ; retries.sleep(ctx, nil) {
				if _, err := c.readReceipt(ctx, host, id, min(listingTime, maxServerWait)); err == nil {
					break
				} else if !errors.Is(err, errNotFinal) {
					return nil, err
				}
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
	if !s.nonces.IsKnown { // Recorded and Passed may come from an unchecked version 1 record
		s.nonces.Recorded = min(s.nonces.Recorded, account.Nonce+uint64(len(s.byNonce)))
		s.nonces.Passed = min(s.nonces.Passed, account.Nonce+uint64(len(s.byNonce)))
	}
	s.nonces.Next, s.nonces.IsKnown = max(s.nonces.Next, account.Nonce), true
	if s.account == nil || account.GetCompleteNumber() >= s.account.GetCompleteNumber() {
		s.account = account
		s.resetUnspentBalance()
	}
}

func (s *Sender) getFunds() *Account {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.account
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
	s.trackPayment(s.deriveReference(filler.IdempotencyKey), s.signRequest(filler, maxExpiry))
}
