package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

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
	call := s.beginCall([]PaymentRequest{request})
	defer s.endCall(call)
	started, err := s.startPayments(ctx, call)
	if err != nil {
		return nil, err
	}
	return started[0], nil
}

// startPayments removes 1 to maxCallChunk requests from the front of call, signs those that are new, and returns their
// payments. After an error it has signed none. The idempotency keys must be distinct.
func (s *Sender) startPayments(ctx context.Context, call *signingCall) ([]*tracker, error) {
	s.mutex.Lock()
	trackers, unsigned, err := s.findPayments(call.requests[:min(len(call.requests), maxCallChunk)])
	if len(unsigned) == 0 {
		call.requests = call.requests[len(trackers):]
	}
	s.mutex.Unlock()
	if err != nil || len(unsigned) == 0 {
		return trackers, err
	}
	funds := s.getFunds()
	mustRead := slices.ContainsFunc(unsigned, func(request *PaymentRequest) bool { return request.AllowRetry || s.checkFee(request, funds) != nil })
	prepared, err := s.prepareToSign(ctx, mustRead)
	for scanError := error(nil); err == nil; {
		s.mutex.Lock()
		trackers, err = s.signPayments(call, prepared)
		idleSignal := s.idleSignal
		s.mutex.Unlock()
		switch {
		case err == nil:
			return trackers, nil
		case errors.Is(err, errSenderBusy) || errors.Is(err, ErrNoncesReserved):
			prepared.isNonceAssumed, scanError, err = true, nil, s.waitForTurn(ctx, err, idleSignal)
		case errors.Is(err, ErrIncompleteHistory) && scanError == nil:
			// Even a scan that fails may find the payments.
			scanError, err = s.scanHistory(ctx, true), nil
		default:
			err = errors.Join(err, scanError)
		}
	}
	return nil, fmt.Errorf("nothing was signed: %w", err)
}

// findPayments checks the requests, and returns the payment of each, or nil for those in unsigned.
// It tracks an unresolved payment again. The caller holds the mutex.
func (s *Sender) findPayments(requests []PaymentRequest) (trackers []*tracker, unsigned []*PaymentRequest, _ error) {
	if err := context.Cause(s.lifetime); err != nil {
		return nil, nil, err
	}
	for index := range requests {
		request := &requests[index]
		found, err := s.findTracker(request.IdempotencyKey)
		switch {
		case err != nil:
		case found != nil && !s.matchesRequest(&found.payment, request):
			err = fmt.Errorf("%w, of %d to %s", ErrKeyReused, found.payment.Transfer.Amount, found.payment.Transfer.Recipient)
		case request.needsTransfer(found):
			found, unsigned, err = nil, append(unsigned, request), cmp.Or(s.checkRequest(request), s.checkSameTerms(request))
		case found.payment.State == StateUnresolved:
			payment := found.payment
			payment.State = StatePending
			found = s.trackPayment(found.reference, &payment)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("payment %q: %w", request.IdempotencyKey, err)
		}
		trackers = append(trackers, found)
	}
	return trackers, unsigned, nil
}

func (s *Sender) getFee(request *PaymentRequest) uint64 {
	return max(request.Fee, s.client.chain.MinFee)
}

func (s *Sender) matchesRequest(payment *Payment, request *PaymentRequest) bool {
	signed := &payment.Transfer
	// The fee of a payment from before a successor genesis was raised to another min_fee.
	hasSameFee := request.Fee == 0 || request.AllowRetry || payment.ChainID != s.client.chain.ID || signed.Fee == s.getFee(request)
	return signed.Recipient == request.Recipient && signed.Amount == request.Amount && getMemoText(signed) == canonicalizeText(request.Memo) && hasSameFee
}

func (s *Sender) checkRequest(request *PaymentRequest) error {
	switch {
	case request.IdempotencyKey == "":
		return errors.New("PaymentRequest.IdempotencyKey is empty")
	case strings.HasPrefix(canonicalizeText(request.IdempotencyKey), GapKeyPrefix):
		return fmt.Errorf("the idempotency key starts with %q, which is reserved for the sender's own transfers", GapKeyPrefix)
	case len(request.Memo) > protocol.MaxMemoTextSize:
		return fmt.Errorf("%w: memo has %d bytes, maximum is %d", protocol.ErrInvalid, len(request.Memo), protocol.MaxMemoTextSize)
	}
	return cmp.Or(s.client.chain.CheckTransferFields(&protocol.Transfer{Amount: request.Amount, Fee: s.getFee(request)}), s.checkFee(request, nil))
}

// checkFee refuses a fee that the user cannot have meant. funds may be nil.
func (s *Sender) checkFee(request *PaymentRequest, funds *Account) error {
	switch minFee := s.client.chain.MinFee; {
	case request.AllowHighFee || request.Fee == 0 || (request.Fee-1)/smallFeeFactor < max(minFee, 1):
	case request.Fee >= request.Amount:
		return fmt.Errorf("%w: %d is at least the amount %d, and min_fee is %d", ErrHighFee, request.Fee, request.Amount, minFee)
	case funds != nil && funds.Balance < request.Amount+request.Fee:
		return fmt.Errorf("%w: %d would be burned for nothing, since the balance %d does not cover it and the amount %d", ErrHighFee, request.Fee, funds.Balance, request.Amount)
	}
	return nil
}

// signPayments is one attempt of startPayments. The caller holds the mutex.
func (s *Sender) signPayments(call *signingCall, prepared preparation) ([]*tracker, error) {
	// A concurrent request or a scan may have added a payment meanwhile.
	trackers, unsigned, err := s.findPayments(call.requests[:min(len(call.requests), maxCallChunk)])
	for _, request := range unsigned {
		err = cmp.Or(err, s.checkFee(request, s.account))
	}
	var count int
	var maxExpiry uint64
	if err == nil && len(unsigned) > 0 {
		count, maxExpiry, err = s.schedulePayments(call)
	}
	if unsigned = unsigned[:min(len(unsigned), count)]; err == nil && len(s.byNonce)+len(unsigned) > maxOpenPayments {
		err = fmt.Errorf("%w: the maximum is %d", ErrTooManyPayments, maxOpenPayments)
	}
	if err != nil {
		return nil, err
	}
	defaultFee := s.reserveFunds(unsigned)
	prepared.isNonceAssumed = prepared.isNonceAssumed && !s.canPipeline()
	for index, request := range call.requests[:len(trackers)] {
		if trackers[index] != nil {
			continue
		}
		if count--; count < 0 {
			trackers = trackers[:index]
			break
		}
		request.Fee = cmp.Or(request.Fee, defaultFee)
		trackers[index] = s.trackPayment(s.deriveReference(request.IdempotencyKey), s.signRequest(&request, maxExpiry))
		trackers[index].request, trackers[index].preparation = request, prepared
	}
	call.requests = call.requests[len(trackers):]
	return trackers, nil
}

// signRequest takes the lowest free nonce. The caller holds the mutex, and tracks the payment before releasing it.
func (s *Sender) signRequest(request *PaymentRequest, maxExpiry uint64) *Payment {
	transfer := protocol.Transfer{
		Recipient: request.Recipient, Amount: request.Amount, Fee: s.getFee(request), Nonce: s.findFreeNonce(),
		Expiry: min(s.computeExpiry(request.ExpiryBlocks), maxExpiry), Memo: protocol.JoinMemo(request.Memo, s.deriveReference(request.IdempotencyKey)),
	}
	for s.nonces.Recorded == transfer.Nonce || s.byNonce[s.nonces.Recorded] != nil {
		s.nonces.Recorded++
	}
	id := transfer.Sign(s.client.chain.ID, s.key)
	return &Payment{IdempotencyKey: request.IdempotencyKey, ChainID: s.client.chain.ID, ID: id, Transfer: transfer, State: StatePending}
}

// computeExpiry allows for the blocks since the sender last saw the chain. The caller holds the mutex.
func (s *Sender) computeExpiry(blockCount uint64) uint64 {
	latest, interval := s.client.getLatestNumber(), s.client.chain.BlockInterval()
	if age := time.Since(s.proofTime); age > 0 && age < maxProofAge+requestTimeout {
		latest = max(latest, s.proofNumber+uint64(age/interval))
	}
	blockCount = cmp.Or(blockCount, max(uint64(defaultExpiry/interval), minExpiryBlocks))
	return latest + min(blockCount, math.MaxUint64-latest)
}
