package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// batchWindow payments of a batch are open at a time, so that it neither makes one huge block nor outlives its expiry.
const batchWindow = 8 * maxCallChunk

// ErrInsufficientFunds reports a batch whose new payments exceed the verified balance.
var ErrInsufficientFunds = errors.New("the balance does not cover the batch")

// errBalanceChanged makes a running batch read the balance again.
var errBalanceChanged = errors.New("the balance may no longer cover the batch")

// SendBatch pays requests in order, and returns the payments of those that it started. The error is nil only if all
// executed. Repeating the call, also after a crash, pays only the rest. If a request is invalid, or the new ones
// exceed the available balance, it signs none, and it stops if another payment spends their funds.
// onProgress, which may be nil, receives the growing count of closed payments. Its calls are serialized, may use the
// sender, and end before SendBatch returns.
func (s *Sender) SendBatch(ctx context.Context, requests []PaymentRequest, onProgress func(closedCount int)) (payments []Payment, _ error) {
	call := &signingCall{requests: requests, isBatch: true}
	// The callback may wait for a payment that comes after the batch's own.
	closedCounts := make(chan int, len(requests))
	var callbacks sync.WaitGroup
	callbacks.Go(func() {
		for closedCount := range closedCounts {
			onProgress(closedCount)
		}
	})
	defer callbacks.Wait()
	defer close(closedCounts)
	defer s.endCall(call)
	if err := checkDistinctKeys(requests); err != nil {
		return nil, fmt.Errorf("nothing was signed: %w", err)
	}
	if err := s.beginBatch(ctx, call); err != nil {
		return nil, fmt.Errorf("nothing was signed: %w", err)
	}
	var trackers []*tracker
	var startError, paymentError error
	for closedCount := 0; ; {
		for startError == nil && len(trackers) < len(requests) && len(trackers)-len(payments)+maxCallChunk <= batchWindow {
			var started []*tracker
			if started, startError = s.startPayments(ctx, call); errors.Is(startError, errBalanceChanged) {
				startError = s.beginBatch(ctx, call)
			}
			trackers = append(trackers, started...)
		}
		if len(payments) == len(trackers) {
			break
		}
		payment, err := trackers[len(payments)].waitUntilClosed(ctx)
		if payments = append(payments, payment); err != nil && paymentError == nil {
			// Wrapping ErrNotExecuted would claim that no transfer of the batch executed.
			paymentError = fmt.Errorf("payment %q: %s", requests[len(payments)-1].IdempotencyKey, err.Error())
		}
		if onProgress != nil && payment.State != "" && !payment.State.IsOpen() {
			closedCount++
			closedCounts <- closedCount
		}
	}
	if startError != nil {
		startError = fmt.Errorf("from payment %q on, %w", requests[len(trackers)].IdempotencyKey, startError)
	}
	if paymentError != nil {
		startError = cmp.Or(startError, context.Cause(s.lifetime), ctx.Err())
	}
	return payments, errors.Join(paymentError, startError)
}

func checkDistinctKeys(requests []PaymentRequest) error {
	isUsed := make(map[string]bool, len(requests))
	for _, request := range requests {
		key := canonicalizeText(request.IdempotencyKey)
		if isUsed[key] {
			return fmt.Errorf("the idempotency key %q occurs twice in the batch", request.IdempotencyKey)
		}
		isUsed[key] = true
	}
	return nil
}

// beginBatch checks the remaining requests of call against a new read of the balance, and begins the call if they pass.
func (s *Sender) beginBatch(ctx context.Context, call *signingCall) error {
	s.mutex.Lock()
	_, unsigned, err := s.findPayments(call.requests)
	s.mutex.Unlock()
	if err == nil && len(unsigned) > 0 {
		if err = s.readFunds(ctx); err != nil {
			return fmt.Errorf("reading the balance: %w", err)
		}
		// Another store may have paid a part of the batch. startPayments reports a failure of this search.
		if s.scanHistory(ctx, slices.ContainsFunc(unsigned, (*PaymentRequest).needsHistory)) != nil && ctx.Err() != nil {
			return newUnfinishedSearchError(ctx)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, unsigned, err = s.findPayments(call.requests); err != nil {
		return err
	}
	s.beginCall(call, unsigned)
	available := s.unspentBalance
	for other := range s.calls {
		if other.isBatch && other != call && other.err == nil {
			available -= min(available, other.unsignedCost)
		}
	}
	if cost := s.computeBatchCost(call); cost > available {
		call.err = fmt.Errorf("%w: its %d unpaid payments need %d with their fees, and %d is available", ErrInsufficientFunds, len(unsigned), cost, available)
	}
	return call.err
}

// computeBatchCost returns the least that the unsigned requests of call cost, with their reservation. The caller holds the mutex.
func (s *Sender) computeBatchCost(call *signingCall) uint64 {
	if min(call.unsignedCount, len(call.requests)) < minReservedCount || s.options.IsOnlyDevice || s.isBound(&call.requests[len(call.requests)-1]) {
		return call.unsignedCost
	}
	if open := s.byNonce[s.nonces.Next]; open != nil && open.payment.boundReferences != "" {
		return call.unsignedCost
	}
	return addSaturating(call.unsignedCost, s.client.chain.MinFee)
}
