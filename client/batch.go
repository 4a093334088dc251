package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// batchWindow payments of a batch are open at a time, so that it neither makes one huge block nor outlives its expiry.
const batchWindow = 8 * maxCallChunk

// ErrInsufficientFunds reports a batch whose new payments exceed the verified balance.
var ErrInsufficientFunds = errors.New("the balance does not cover the batch")

// SendBatch pays requests in order, and returns the payments of those that it started. The error is nil only if all
// executed. Repeating the call, also after a crash, pays only the rest. If a request is invalid, or the new ones
// exceed the balance, it signs none. onProgress, which may be nil, receives the growing count of closed payments.
func (s *Sender) SendBatch(ctx context.Context, requests []PaymentRequest, onProgress func(closedCount int)) (payments []Payment, _ error) {
	if err := s.checkBatch(ctx, requests); err != nil {
		return nil, fmt.Errorf("nothing was signed: %w", err)
	}
	call := s.beginCall(requests)
	defer s.endCall(call)
	var trackers []*tracker
	var startError, paymentError error
	for closedCount := 0; ; {
		for startError == nil && len(trackers) < len(requests) && len(trackers)-len(payments)+maxCallChunk <= batchWindow {
			var started []*tracker
			started, startError = s.startPayments(ctx, call)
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
			onProgress(closedCount)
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

func (s *Sender) checkBatch(ctx context.Context, requests []PaymentRequest) error {
	isUsed := make(map[string]bool, len(requests))
	for _, request := range requests {
		key := canonicalizeText(request.IdempotencyKey)
		if isUsed[key] {
			return fmt.Errorf("the idempotency key %q occurs twice in the batch", request.IdempotencyKey)
		}
		isUsed[key] = true
	}
	// Without a current balance, the chain decides.
	account, _ := s.client.requestAccount(ctx, s.address)
	if account != nil {
		s.observeAccount(account)
		// Another store may have paid a part of the batch. startPayments reports a failure of this search.
		_ = s.scanHistory(ctx, slices.ContainsFunc(requests, func(request PaymentRequest) bool { return request.needsHistory() }))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, unsigned, err := s.findPayments(requests)
	if err != nil || account == nil {
		return err
	}
	available := account.Balance
	for nonce, open := range s.byNonce {
		if nonce >= account.Nonce {
			available -= min(available, open.payment.Transfer.Amount+open.payment.Transfer.Fee)
		}
	}
	if len(unsigned) >= minReservedCount && !s.options.IsOnlyDevice {
		available -= min(available, s.client.chain.MinFee) // the fee of the reservation
	}
	for _, request := range unsigned {
		cost := request.Amount + s.getFee(request)
		if cost > available {
			return fmt.Errorf("%w: %d is used up at payment %q", ErrInsufficientFunds, account.Balance, request.IdempotencyKey)
		}
		available -= cost
	}
	return nil
}
