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

// ErrInsufficientFunds reports a batch whose new payments exceed the verified balance, or a single payment from an
// account that is empty or cannot pay the fee.
var ErrInsufficientFunds = errors.New("the balance is too low")

// errBalanceChanged makes a running batch or a single payment read the balance again.
var errBalanceChanged = errors.New("the balance may no longer cover the payments")

// SendBatch pays requests in order, but those of an interrupted call in that call's order. It returns their payments at
// the same indexes, up to the last one that it started. One that it did not start has an empty State. The error is nil only if all
// executed. Repeating the call, also after a crash, pays only the rest. If a request is invalid, or the new ones
// exceed the available balance, it signs none, and it stops if another payment spends their funds.
// onProgress, which may be nil, receives the growing count of closed payments. Its calls are serialized, may use the
// sender, and end before SendBatch returns.
func (s *Sender) SendBatch(ctx context.Context, requests []PaymentRequest, onProgress func(closedCount int)) (payments []Payment, _ error) {
	call := &signingCall{requests: requests, isBatch: true}
	// The callback may wait for a payment that comes after the batch's own, and payments close while later ones wait to start.
	unreported := make(chan *tracker, len(requests))
	var callbacks sync.WaitGroup
	if onProgress != nil {
		callbacks.Go(func() { reportProgress(ctx, unreported, onProgress) })
	}
	defer callbacks.Wait()
	defer close(unreported)
	defer s.scheduler.endCall(call)
	if err := checkDistinctKeys(requests); err != nil {
		return nil, fmt.Errorf("nothing was signed: %w", err)
	}
	if err := s.beginBatch(ctx, call); err != nil {
		return nil, fmt.Errorf("nothing was signed: %w", err)
	}
	var trackers []*tracker
	var startError, paymentError error
	for {
		for startError == nil && len(trackers) < len(requests) && len(trackers)-len(payments)+maxCallChunk <= batchWindow {
			var started []*tracker
			if started, startError = s.startPayments(ctx, call); errors.Is(startError, errBalanceChanged) {
				startError = s.beginBatch(ctx, call)
			}
			trackers = append(trackers, started...)
			for _, t := range started {
				unreported <- t
			}
		}
		if len(payments) == len(trackers) {
			break
		}
		payment, err := trackers[len(payments)].waitUntilClosed(ctx)
		if payments = append(payments, payment); err != nil && paymentError == nil && payment.State == "" {
			paymentError = fmt.Errorf("for payment %q and the later ones, %w", trackers[len(payments)-1].getKey(), err)
		} else if err != nil && paymentError == nil {
			// Wrapping ErrNotExecuted would claim that no transfer of the batch executed.
			paymentError = fmt.Errorf("payment %q: %s", trackers[len(payments)-1].getKey(), err.Error())
		}
	}
	payments, firstUnstarted := alignPayments(requests, trackers, payments)
	if startError != nil {
		startError = fmt.Errorf("for payment %q and %d more, %w", requests[firstUnstarted].IdempotencyKey, len(requests)-len(trackers)-1, startError)
	}
	if paymentError != nil {
		startError = cmp.Or(startError, context.Cause(s.lifetime), ctx.Err())
	}
	return payments, errors.Join(paymentError, startError)
}

// reportProgress passes the count of closed payments to onProgress whenever the next of trackers closes.
func reportProgress(ctx context.Context, trackers <-chan *tracker, onProgress func(closedCount int)) {
	closedCount := 0
	for t := range trackers {
		if payment, _ := t.waitUntilClosed(ctx); payment.State != "" && !payment.State.IsOpen() {
			closedCount++
			onProgress(closedCount)
		}
	}
}

// alignPayments gives each of payments, which belong to trackers, the index of its request. It returns the lowest index without one.
func alignPayments(requests []PaymentRequest, trackers []*tracker, payments []Payment) (aligned []Payment, firstUnstarted int) {
	byKey := make(map[string]*Payment, len(payments))
	for index, t := range trackers {
		byKey[canonicalizeText(t.getKey())] = &payments[index]
	}
	firstUnstarted = len(requests)
	for index, request := range requests {
		payment := byKey[canonicalizeText(request.IdempotencyKey)]
		if payment == nil {
			firstUnstarted = min(firstUnstarted, index)
			continue
		}
		aligned = append(aligned, make([]Payment, index-len(aligned))...)
		aligned = append(aligned, *payment)
	}
	return aligned, firstUnstarted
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
	s.refreshMinFee(ctx, func() []PaymentRequest { return call.requests })
	s.mutex.Lock()
	_, unsigned, err := s.findPayments(call.requests)
	s.mutex.Unlock()
	if err == nil && len(unsigned) > 0 {
		if err = s.signing.loadSponsorKey(ctx); err != nil {
			return err
		}
		if err = s.reader.readFunds(ctx); err != nil {
			return fmt.Errorf("reading the balance: %w", err)
		}
		s.client.fetchAnnouncedEpoch(ctx)
		// Another store may have paid a part of the batch. startPayments reports a failure of this search.
		if s.history.scanHistory(ctx, slices.ContainsFunc(unsigned, (*PaymentRequest).needsHistory)) != nil && ctx.Err() != nil {
			return newUnfinishedSearchError(ctx)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, unsigned, err = s.findPayments(call.requests); err != nil {
		return err
	}
	if err := s.checkKinds(unsigned); err != nil {
		return err
	}
	s.scheduler.beginCall(call, unsigned)
	available := s.budget.unspentBalance
	for other := range s.scheduler.calls {
		if other.isBatch && other != call && other.err == nil {
			available -= min(available, other.unsignedCost)
		}
	}
	if !s.budget.isBatchFunded(call, available) {
		cost := addSaturating(call.unsignedCost, s.budget.computeReservationFee(call))
		call.err = fmt.Errorf("%w: the batch's %d unpaid payments need %s with their fees, and %s is available", ErrInsufficientFunds, len(unsigned), s.client.formatAmount(cost), s.client.formatAmount(available))
	}
	return call.err
}
