package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	maxOpenPayments = 32768
	// maxCallChunk requests of a call are signed at a time.
	maxCallChunk = api.MaxBatchSize
	// defaultExpiry is the default lifetime of a transfer, and minExpiryBlocks leaves time for several inclusion lists.
	defaultExpiry   = 2 * time.Minute
	minExpiryBlocks = 20
	// smallFeeFactor times min_fee is accepted for any payment.
	smallFeeFactor = 10
)

// startPayment waits for its turn, and signs request unless it has a payment.
func (s *Sender) startPayment(ctx context.Context, request PaymentRequest) (*tracker, error) {
	call := &signingCall{requests: []PaymentRequest{request}}
	defer s.scheduler.endCall(call)
	started, err := s.startPayments(ctx, call)
	for errors.Is(err, errBalanceChanged) {
		started, err = s.startPayments(ctx, call)
	}
	if err != nil {
		return nil, err
	}
	return started[0], nil
}

// startPayments removes 1 to maxCallChunk requests from the front of call, signs those that are new, and returns their
// payments. After an error it has signed none. The idempotency keys must be distinct.
func (s *Sender) startPayments(ctx context.Context, call *signingCall) ([]*tracker, error) {
	s.refreshMinFee(ctx, call.getChunk)
	s.mutex.Lock()
	trackers, unsigned, err := s.findPayments(call.getChunk())
	if len(unsigned) == 0 {
		call.requests = call.requests[len(trackers):]
	} else if !call.isBatch {
		s.scheduler.beginCall(call, unsigned)
	}
	s.mutex.Unlock()
	if err == nil && len(unsigned) == 0 {
		err = s.client.recorder.saveProgress() // another process may have stored a conflict
	}
	if err != nil {
		return nil, err
	} else if len(unsigned) == 0 {
		return trackers, nil
	}
	if !call.isBatch && s.hasHighFee(unsigned[0]) {
		if err := s.reader.readFunds(ctx); err != nil {
			return nil, fmt.Errorf("nothing was signed: %w, and no verified balance covers it: %w", ErrHighFee, err)
		}
	}
	if err := s.signing.loadSponsorKey(ctx); err != nil {
		return nil, fmt.Errorf("nothing was signed: %w", err)
	}
	prepared, err := s.reader.prepareToSign(ctx, slices.ContainsFunc(unsigned, func(request *PaymentRequest) bool { return request.AllowRetry }))
	if err == nil && !call.isBatch {
		call.balanceRead = s.reader.readBalanceIfLow(ctx, unsigned[0], prepared)
	}
	if err == nil && prepared.refusal == nil && !s.options.IsOnlyDevice && !unsigned[0].needsHistory() {
		s.history.scanForReservations(ctx)
		err = ctx.Err()
	}
	if err == nil {
		err = s.waitForStart(ctx, unsigned)
	}
	if err == nil {
		s.refreshIfDeadlineIsNear(ctx, unsigned)
		trackers, err = s.waitUntilSigned(ctx, call, prepared)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was signed: %w", err)
	}
	return trackers, nil
}

// waitUntilSigned repeats signPayments until this or another call has started the front of call.
func (s *Sender) waitUntilSigned(ctx context.Context, call *signingCall, prepared preparation) (started []*tracker, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call.isWaiting, call.prepared, call.started = true, prepared, nil
	for scanError := error(nil); call.isWaiting && err == nil; {
		err = s.signPayments(call)
		idleSignal, mustWait := s.scheduler.idleSignal, errors.Is(err, errSenderBusy) || errors.Is(err, ErrNoncesReserved)
		call.prepared.isNonceAssumed = call.prepared.isNonceAssumed || mustWait
		if mustWait && call.balanceRead == balanceProven {
			call.balanceRead = balanceUnread
		}
		s.mutex.Unlock()
		switch used, isNonceUsed := errors.AsType[*usedNonceError](err); {
		case isNonceUsed:
			err = s.preparedNonces.resolveNonce(ctx, used)
		case mustWait:
			scanError, err = nil, s.scheduler.waitForTurn(ctx, err, idleSignal)
		case errors.Is(err, ErrIncompleteHistory) && scanError == nil:
			// Even a scan that fails may find the payments.
			scanError, err = s.history.scanHistory(ctx, true), nil
			if scanError == nil {
				err = s.reader.renewProof(ctx)
			}
		case scanError != nil && errors.Is(err, ErrIncompleteHistory) && ctx.Err() != nil:
			err = newUnfinishedSearchError(ctx)
		case err != nil:
			err = errors.Join(err, scanError)
		}
		s.mutex.Lock()
	}
	if call.isWaiting {
		call.isWaiting, call.err = false, err
	}
	return call.started, call.err
}

func newUnfinishedSearchError(ctx context.Context) error {
	return fmt.Errorf("the search of the account's history is unfinished, and continues when the request is repeated: %w", ctx.Err())
}

// findPayments checks the requests, and returns the payment of each, or nil for those in unsigned.
// It tracks an unresolved payment again. The caller holds the mutex.
func (s *Sender) findPayments(requests []PaymentRequest) (trackers []*tracker, unsigned []*PaymentRequest, _ error) {
	if err := context.Cause(s.lifetime); err != nil {
		return nil, nil, err
	}
	for index := range requests {
		request := &requests[index]
		found, err := s.payments.findTracker(request.IdempotencyKey)
		switch {
		case err != nil:
		case found != nil && !matchesRequest(&found.payment.Transfer, request):
			err = fmt.Errorf("%w, of %s to %s with memo %q", ErrKeyReused, s.client.formatAmount(found.payment.Transfer.Amount), found.payment.Transfer.Recipient, getMemoText(&found.payment.Transfer))
		case request.needsTransfer(found):
			found, unsigned, err = nil, append(unsigned, request), cmp.Or(s.checkRequest(request), s.payments.checkSameTerms(request))
		case found.payment.State == StateUnresolved:
			payment := found.payment
			// A nonce that was not confirmed has lowered both bounds when the payment first became unresolved.
			payment.State, payment.hasConfirmedNonce = StatePending, payment.Transfer.Nonce < max(s.nonces.Recorded, s.nonces.Passed)
			found = s.payments.trackPayment(found.reference, &payment)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("payment %q: %w", request.IdempotencyKey, err)
		}
		trackers = append(trackers, found)
	}
	return trackers, unsigned, nil
}

func (s *Sender) getFee(request *PaymentRequest) uint64 {
	if request.IsFeeExact {
		return request.Fee
	}
	return max(request.Fee, s.client.getMinFee())
}

func matchesRequest(signed *protocol.Transfer, request *PaymentRequest) bool {
	requested := request.buildTransfer()
	requested.Memo = protocol.JoinMemo(request.Memo, protocol.Reference{})
	return haveSameIntent(signed, &requested)
}

func (s *Sender) checkRequest(request *PaymentRequest) error {
	switch {
	case request.IdempotencyKey == "":
		return errors.New("PaymentRequest.IdempotencyKey is empty")
	case strings.HasPrefix(canonicalizeText(request.IdempotencyKey), GapKeyPrefix):
		return fmt.Errorf("the idempotency key starts with %q, which is reserved for the sender's own transfers", GapKeyPrefix)
	case !isBinary(request.IdempotencyKey) && strings.Contains(canonicalizeText(request.IdempotencyKey), norm.GraphemeJoiner):
		// Package norm inserts that character and JavaScript does not, so the two clients would derive different references.
		return errors.New("the idempotency key has over 30 consecutive combining marks")
	case len(request.Memo) > protocol.MaxMemoTextSize:
		return fmt.Errorf("%w: memo has %d bytes, maximum is %d", protocol.ErrInvalid, len(request.Memo), protocol.MaxMemoTextSize)
	}
	fields, epoch := &protocol.Transfer{Amount: request.Amount, Fee: s.getFee(request)}, s.client.getNextEpoch()
	if request.prepared != nil {
		// It may have executed under an earlier min_fee, so checkSignable checks its fee once its nonce is known to be free.
		return epoch.WithoutMinFee().CheckTransferFields(fields)
	}
	return cmp.Or(s.checkNamedFee(request), epoch.CheckTransferFields(fields))
}

// checkNamedFee compares the fee of request with the min_fee of the latest verified block's child.
func (s *Sender) checkNamedFee(request *PaymentRequest) error {
	format := s.client.formatAmount
	if minFee := s.client.getNextEpoch().MinFee; request.IsFeeExact && request.Fee < minFee {
		return fmt.Errorf("%w: the fee %s is below the chain's min_fee of %s", protocol.ErrInvalid, format(request.Fee), format(minFee))
	}
	if s.hasHighFee(request) && request.Fee >= request.Amount && request.Amount > 0 {
		return fmt.Errorf("%w: %s is at least the amount %s, and min_fee is %s", ErrHighFee, format(request.Fee), format(request.Amount), format(s.client.getMinFee()))
	}
	return nil
}

// refreshMinFee reads the latest block if the known min_fee refuses a new one of getRequests(), since a later epoch may accept it.
func (s *Sender) refreshMinFee(ctx context.Context, getRequests func() []PaymentRequest) {
	s.mutex.Lock()
	isRefused := slices.ContainsFunc(getRequests(), func(request PaymentRequest) bool {
		return s.checkNamedFee(&request) != nil && s.payments.isUnsigned(&request)
	})
	s.mutex.Unlock()
	if isRefused {
		_, _ = s.client.RefreshLatestCertificate(ctx) // without an answer, the known min_fee decides
		s.client.fetchAnnouncedEpoch(ctx)
	}
}

// hasHighFee reports whether the request's fee needs a larger amount and a current balance, because a failed transfer burns it.
func (s *Sender) hasHighFee(request *PaymentRequest) bool {
	return !request.AllowHighFee && request.Fee > 0 && (request.Fee-1)/smallFeeFactor >= max(s.client.getMinFee(), 1)
}

// checkSignable is the last check before requests of call are signed or reserved. The caller holds the mutex.
func (s *Sender) checkSignable(call *signingCall, requests []*PaymentRequest) error {
	if len(s.byNonce)+len(requests) > maxOpenPayments {
		return fmt.Errorf("%w: the maximum is %d", ErrTooManyPayments, maxOpenPayments)
	}
	if call.isBatch && !s.budget.isBatchFunded(call, s.budget.unspentBalance) {
		return errBalanceChanged
	}
	if err := s.checkKinds(requests); err != nil {
		return err
	}
	for index, request := range requests {
		if err := s.preparedNonces.checkRequest(request, index == 0); err != nil {
			return err
		}
		if request.prepared != nil {
			if err := s.checkNamedFee(request); err != nil {
				return err
			}
		}
		if s.computeLastNumber(request.Deadline) <= s.client.getLatestNumber() {
			return fmt.Errorf("%w at %s", ErrTooLate, request.Deadline.UTC().Format(time.RFC3339))
		}
		if !call.isBatch {
			if err := s.budget.checkFeeIsFunded(request, call.balanceRead); err != nil {
				return err
			}
		}
		if maxFee := s.options.MaxFee; maxFee > 0 && request.Fee == 0 && !s.isSponsored(request) && s.getFee(request) > maxFee {
			return fmt.Errorf("%w: min_fee is %s, and SenderOptions.MaxFee is %s", ErrHighFee, s.client.formatAmount(s.getFee(request)), s.client.formatAmount(maxFee))
		}
		if s.hasHighFee(request) && s.budget.unspentBalance < s.budget.getLeastCost(request) {
			return fmt.Errorf("%w: %s would be burned for nothing, since the available balance %s does not cover it and the amount %s",
				ErrHighFee, s.client.formatAmount(request.Fee), s.client.formatAmount(s.budget.unspentBalance), s.client.formatAmount(request.Amount))
		}
	}
	return nil
}

// signPayments is one attempt of waitUntilSigned. The caller holds the mutex.
func (s *Sender) signPayments(call *signingCall) error {
	if call.abortError != nil {
		return call.abortError
	}
	s.reservations.sortBoundRequests(call)
	// A concurrent request or a scan may have added a payment meanwhile.
	trackers, unsigned, err := s.findPayments(call.getChunk())
	var count int
	if err == nil && len(unsigned) > 0 {
		if count, err = s.scheduler.schedulePayments(call, unsigned); count > 0 {
			err = s.checkSignable(call, unsigned[:count])
		}
	}
	if err == nil && call.isWaiting {
		s.signChunk(call, trackers, count, s.budget.computeDefaultFee(0), noExpiryLimit)
	}
	return err
}

// signChunk signs the first count requests of call whose element of trackers is nil, and moves all before the next such
// one to call.started. The caller holds the mutex.
func (s *Sender) signChunk(call *signingCall, trackers []*tracker, count int, defaultFee, maxExpiry uint64) {
	for index, request := range call.requests[:len(trackers)] {
		if trackers[index] != nil {
			continue
		}
		if count--; count < 0 {
			trackers = trackers[:index]
			break
		}
		call.unsignedCount--
		call.unsignedCost -= min(call.unsignedCost, s.budget.getLeastCost(&request))
		if request.Fee == 0 && !request.IsFeeExact {
			request.Fee, request.AllowHighFee = defaultFee, true
		}
		payment := s.signRequest(&request, maxExpiry)
		trackers[index] = s.payments.trackPayment(s.payments.deriveReference(request.IdempotencyKey), payment)
		trackers[index].request, trackers[index].preparation, trackers[index].isUnique = request, call.prepared, !request.needsHistory()
		if s.confirmation.busyPaymentCount++; payment.State == stateUnsigned {
			trackers[index].call = call
		}
	}
	if len(trackers) > 0 {
		call.isWaiting, call.started, call.requests = false, trackers, call.requests[len(trackers):]
	}
}

// signRequest takes the lowest free nonce. It leaves a Signer or Sponsor, which may be slow, to the signingQueue.
// The caller holds the mutex, and tracks the payment before releasing it.
func (s *Sender) signRequest(request *PaymentRequest, maxExpiry uint64) *Payment {
	transfer := s.buildTransfer(request)
	blockCount := cmp.Or(request.ExpiryBlocks, s.client.countBlocks(s.client.getLatestNumber(), request.defaultLifetime))
	transfer.Nonce, transfer.Expiry = s.findFreeNonce(), min(s.computeExpiry(blockCount), s.computeLastNumber(request.Deadline), maxExpiry)
	transfer.Memo = protocol.JoinMemo(request.Memo, s.payments.deriveReference(request.IdempotencyKey))
	if request.prepared != nil {
		transfer = *request.prepared
		transfer.RemoveSignatures()
	}
	if s.nonces.Passed == transfer.Nonce && s.nonces.Passed > s.nonces.Recorded {
		s.nonces.Passed++
	}
	for s.nonces.Recorded == transfer.Nonce || s.isOwnOpenNonce(s.nonces.Recorded) {
		s.nonces.Recorded++
	}
	s.budget.unspentBalance -= min(s.budget.unspentBalance, s.budget.computeCost(&transfer))
	payment := &Payment{IdempotencyKey: request.IdempotencyKey, ChainID: s.client.chain.ID, Transfer: transfer, hasConfirmedNonce: s.confirmation.canPipeline()}
	if inMemory, isInMemory := s.signer.(keySigner); isInMemory && transfer.Kind() != protocol.KindSponsored {
		payment.ID, payment.State = payment.Transfer.Sign(payment.ChainID, inMemory.key), StatePending
	} else {
		payment.ID, payment.State = transfer.ComputeID(payment.ChainID), stateUnsigned
	}
	return payment
}

// isOwnOpenNonce reports whether an open payment has nonce, and no other device is known or able to have used it.
// A repeated unresolved payment is open too, and its nonce is below Next. The caller holds the mutex.
func (s *Sender) isOwnOpenNonce(nonce uint64) bool {
	open := s.byNonce[nonce]
	return open != nil && (nonce >= s.nonces.Next || open.payment.hasConfirmedNonce && open.request.IdempotencyKey != "")
}
