package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// accountReader reads a sender's account, and holds the newest state that was proved.
type accountReader struct {
	sender *Sender
	// preparations serializes the reads of the nonce, and reservationPolls the wait for a reservation's end.
	preparations, reservationPolls *sharedRequest
	// lastRead is the latest read of prepareToSign, or nil.
	lastRead *accountRead
	// account is the newest verified state, which also serves as a proof of funds. It may be nil.
	account *Account
	// proofTime is when a producer last proved the account's nonce, by a state or a receipt, at proofNumber.
	proofTime   time.Time
	proofNumber uint64
}

// maxProofAge is how long an idle sender signs without reading its nonce again.
const maxProofAge = 2 * time.Minute

// getMaxProofAge is shorter with short epochs, so that a higher min_fee cannot be announced and apply between two answers.
func (r *accountReader) getMaxProofAge() time.Duration {
	if configuration := r.sender.client.getNextEpoch().Configuration; configuration != nil {
		return min(maxProofAge, configuration.GetGracePeriod()/2)
	}
	return maxProofAge
}

// isProofRecent reports whether the last proof may replace a read. The caller holds the mutex.
func (r *accountReader) isProofRecent() bool {
	return r.getProofAge() < r.getMaxProofAge()
}

// getProofAge takes the longer of two readings: the monotonic clock stops while a device is suspended, and the wall clock can be set back.
func (r *accountReader) getProofAge() time.Duration {
	return max(time.Since(r.proofTime), time.Since(r.proofTime.Round(0)).Abs())
}

// preparation is the outcome of prepareToSign.
type preparation struct {
	// isNonceAssumed is set if no current read of the account directly preceded the signature.
	isNonceAssumed bool
	// refusal is set if the read is denied, or failed at every producer other than by an older block.
	refusal error
	// unansweredRead is the read that had not proved the account, and may still be running, or nil.
	unansweredRead *accountRead
	// hasCaughtUp is set in the attempt after errCaughtUp.
	hasCaughtUp bool
}

// prepareToSign learns the account's nonce and a recent block number, unless a producer has proved them recently
// and mustRead is not set. Once the nonce is known, a refused or slow read delays a payment by at most two hedge delays.
func (r *accountReader) prepareToSign(ctx context.Context, mustRead bool) (prepared preparation, err error) {
	startTime := time.Now()
	err = r.preparations.run(ctx, -1, func(ctx context.Context) error {
		err := r.attemptPreparation(ctx, &prepared, startTime, mustRead)
		if errors.Is(err, errCaughtUp) {
			prepared = preparation{hasCaughtUp: true}
			err = r.attemptPreparation(ctx, &prepared, time.Now(), true)
		}
		if err != nil {
			return err
		}
		r.sender.client.fetchAnnouncedEpoch(ctx)
		return nil
	})
	return prepared, err
}

// errCaughtUp reports that the blocks which an attempt has read are as old as its download of missed epochs.
var errCaughtUp = errors.New("missed epochs have outdated the read")

// attemptPreparation sets prepared for a call of prepareToSign at startTime.
func (r *accountReader) attemptPreparation(ctx context.Context, prepared *preparation, startTime time.Time, mustRead bool) error {
	s := r.sender
	c := s.client
	// Without an announced epoch, the block interval since the last proof is unknown.
	lacksEpoch := c.lacksAnnouncedEpoch()
	s.mutex.Lock()
	isNonceKnown := s.nonces.IsKnown
	// With IsOnlyDevice, another device may have taken its turn while the sender was idle.
	isIdleOnlyDevice := s.options.IsOnlyDevice && !s.confirmation.isConfirmed && len(s.byNonce) == 0 && r.proofTime.Before(startTime)
	prepared.isNonceAssumed = !mustRead && !isIdleOnlyDevice && !lacksEpoch && r.isProofRecent()
	isJoined := !mustRead && !isIdleOnlyDevice && r.lastRead != nil && !isClosed(r.lastRead.ended)
	if !prepared.isNonceAssumed && !isJoined {
		r.lastRead = r.startRead()
	}
	read := r.lastRead
	s.mutex.Unlock()
	if prepared.isNonceAssumed {
		return nil
	}
	readTimeout := requestTimeout / 4
	if isNonceKnown {
		readTimeout = 2 * max(c.answerTimer.GetDelay(), initialHedgeDelay)
	}
	readNonce := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		account, err := read.waitForAccount(ctx)
		if err != nil {
			return err
		}
		*prepared = preparation{isNonceAssumed: account.isStale || isJoined}
		r.observeAccount(account)
		_ = s.history.scanHistory(ctx, false) // another device may have used the nonce of an open payment
		s.mutex.Lock()
		defer s.mutex.Unlock()
		r.recordProof(account.Certificate)
		return nil
	}
	epochIndex := c.chain.GetLatestEpoch().Index
	readError := readNonce(readTimeout - time.Since(startTime))
	if readError == nil {
		return nil
	}
	hasEnded := isClosed(read.ended)
	prepared.isNonceAssumed, prepared.unansweredRead = true, read
	if isClosed(read.denied) {
		prepared.refusal = errDenied
	} else if hasEnded && !errors.Is(read.err, ErrOlderBlock) {
		prepared.refusal = read.err
	}
	if !c.clock.isRecent(c.GetLatestCertificate().Header.TimestampMS) {
		if _, err := c.RefreshLatestCertificate(ctx); err != nil {
			return fmt.Errorf("reading the latest block: %w", err)
		}
	}
	if !prepared.hasCaughtUp && c.chain.GetLatestEpoch().Index > epochIndex && time.Since(startTime) > readTimeout+time.Second {
		return errCaughtUp
	}
	if !isNonceKnown {
		if _, err := r.readAccountThroughCheckers(ctx); err != nil {
			// Without hosts or without the key, a slow producer is the only source.
			if !hasEnded && readNonce(math.MaxInt64) == nil {
				return nil
			}
			return fmt.Errorf("reading the nonce: %w", errors.Join(readError, err))
		}
		prepared.isNonceAssumed = false
	}
	return nil
}

// renewProof repeats prepareToSign if a search has outlasted the proof, from which the expiry follows.
func (r *accountReader) renewProof(ctx context.Context) (err error) {
	r.sender.mutex.Lock()
	isRecent := r.isProofRecent()
	r.sender.mutex.Unlock()
	if !isRecent {
		_, err = r.prepareToSign(ctx, true)
	}
	return err
}

// recordProof requires the mutex.
func (r *accountReader) recordProof(certificate *protocol.Certificate) {
	r.proofTime, r.proofNumber = time.Now(), certificate.Header.Number
}

// estimateLatestNumber allows for the blocks since the sender last saw the chain. The caller holds the mutex.
func (r *accountReader) estimateLatestNumber() uint64 {
	latest := r.sender.client.getLatestNumber()
	if age := r.getProofAge(); age > 0 && age < maxProofAge+requestTimeout {
		return max(latest, r.proofNumber+r.sender.client.countBlocks(r.proofNumber, age))
	}
	return latest
}

// fundsReadCount is how often readFunds asks the producers.
const fundsReadCount = 3

// readFunds sets unspentBalance from a new read of the account, through checkers if the producers do not answer.
func (r *accountReader) readFunds(ctx context.Context) (err error) {
	s := r.sender
	readContext, _, cancel := withDownloadTimeout(ctx, requestTimeout)
	defer cancel()
	retries := backoff{minHedgeDelay, maxRetryDelay}
	for attempt := 1; ; attempt++ {
		var account *Account
		if account, err = s.client.requestAccount(readContext, s.address); err == nil {
			r.observeAccount(account)
			return nil
		}
		if attempt == fundsReadCount || readContext.Err() != nil || errors.Is(err, errDenied) {
			break
		}
		retries.sleep(readContext, err)
	}
	_, checkerError := s.client.RefreshLatestCertificate(ctx)
	if checkerError == nil {
		if _, checkerError = r.readAccountThroughCheckers(ctx); checkerError == nil {
			return nil
		}
	}
	return errors.Join(err, checkerError)
}

// feeReadTimeout bounds the read that readBalanceIfLow adds to a payment.
const feeReadTimeout = time.Second

// readBalanceIfLow reads the account unless prepareToSign has just done so, or the known balance covers the fee of request.
func (r *accountReader) readBalanceIfLow(ctx context.Context, request *PaymentRequest, prepared preparation) balanceRead {
	s := r.sender
	s.mutex.Lock()
	isFunded := s.budget.unspentBalance >= s.budget.getLeastBalance(request)
	s.mutex.Unlock()
	switch {
	case prepared.refusal != nil:
		return balanceUnavailable
	case !prepared.isNonceAssumed:
		return balanceProven
	case isFunded:
		return balanceUnread
	}
	ctx, cancel := context.WithTimeout(ctx, feeReadTimeout)
	defer cancel()
	var account *Account
	var err error
	if read := prepared.unansweredRead; read != nil && !isClosed(read.ended) {
		account, err = read.waitUnlessDenied(ctx)
	} else {
		account, err = s.client.requestAccount(ctx, s.address)
	}
	if err != nil {
		return balanceUnavailable
	}
	r.observeAccount(account)
	return balanceProven
}

// pollAccount learns whether reserved nonces are used or their reservation has expired.
func (r *accountReader) pollAccount(ctx context.Context) {
	s := r.sender
	_ = r.reservationPolls.run(ctx, minRetryDelay, func(ctx context.Context) error { // the next poll repeats a failed one
		account, err := s.client.requestAccount(ctx, s.address)
		if err != nil {
			_, err = s.client.RefreshLatestCertificate(ctx)
			return err
		}
		r.observeAccount(account)
		return nil
	})
}

// readAccountThroughCheckers gets the account's state when producers refuse reads. It lists a transfer whose nonce
// can never execute, because a host serves the proof of the sender of a transfer that it listed.
func (r *accountReader) readAccountThroughCheckers(ctx context.Context) (*Account, error) {
	s := r.sender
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
	listingTime := (protocol.ListDeadlineOffset+1)*c.getBlockInterval() + c.clock.getListTimeout()
	account, err := hedgeRequests(ctx, c, hosts[:min(len(hosts), 2*inclusionHostCount)], listingTime/inclusionHostCount, listingTime+requestTimeout,
		func(ctx context.Context, host *Endpoint) (*Account, error) {
			if _, err := c.requestList(ctx, host, &probe, r.getFunds(), listingTime); err != nil {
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
	if err = errors.Join(c.recorder.saveProgress(), err); err != nil {
		return nil, err
	}
	r.observeAccount(account)
	return account, nil
}

// observeAccount keeps what a verified state proves. Nonces never fall, so a state of any age is safe.
func (r *accountReader) observeAccount(account *Account) {
	s := r.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.nonces.IsKnown { // Recorded and Passed may come from an unchecked version 1 record
		s.nonces.Recorded = min(s.nonces.Recorded, account.Nonce+uint64(len(s.byNonce)))
		s.nonces.Passed = min(s.nonces.Passed, account.Nonce+uint64(len(s.byNonce)))
	}
	s.nonces.Next, s.nonces.IsKnown = max(s.nonces.Next, account.Nonce), true
	if r.account == nil || account.GetCompleteNumber() >= r.account.GetCompleteNumber() {
		r.account = account
		s.budget.resetUnspentBalance()
	}
}

func (r *accountReader) getFunds() *Account {
	r.sender.mutex.Lock()
	defer r.sender.mutex.Unlock()
	return r.account
}
