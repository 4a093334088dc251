package client

import (
	"cmp"
	"fmt"
	"math"
)

// balanceRead is the state of a single payment's read of the balance.
type balanceRead uint8

const (
	// balanceUnread also applies once the call has waited after its read.
	balanceUnread balanceRead = iota
	balanceProven
	// balanceUnavailable lets the payment proceed, since producers must not be able to stop it by withholding the balance.
	balanceUnavailable
)

// getLeastCost returns what request takes from the balance at its least fee.
func (b *budget) getLeastCost(request *PaymentRequest) uint64 {
	if b.sender.isSponsored(request) {
		return request.Amount
	}
	return request.Amount + b.sender.getFee(request)
}

// getInternalCost returns what a reservation, a confirmation or a gap filler takes from the balance at the least fee.
func (b *budget) getInternalCost() uint64 { return b.getLeastCost(&PaymentRequest{}) }

// getLeastBalance returns the balance below which no block takes a transfer for request, or a sponsor would pay for a failure.
func (b *budget) getLeastBalance(request *PaymentRequest) uint64 {
	if b.sender.isSponsored(request) {
		return request.Amount
	}
	return max(b.sender.getFee(request), 1)
}

// checkFeeIsFunded fails if the account is empty or cannot pay the fee of request after the sender's earlier payments.
// No block would take that transfer, so it would stay open and execute after a later deposit. The caller holds the mutex.
func (b *budget) checkFeeIsFunded(request *PaymentRequest, read balanceRead) error {
	leastBalance := b.getLeastBalance(request)
	if b.unspentBalance >= leastBalance || read == balanceUnavailable {
		return nil
	} else if read == balanceUnread {
		return errBalanceChanged
	}
	if balance := b.predictBalance(); balance < leastBalance {
		format := b.sender.client.formatAmount
		return fmt.Errorf("%w: account %s has %s available at block %d, and the amount is %s with a fee of %s",
			ErrInsufficientFunds, b.sender.address, format(balance), b.sender.reader.account.Certificate.Header.Number, format(request.Amount), format(b.getLeastCost(request)-request.Amount))
	}
	return nil
}

// predictBalance is unspentBalance, except that a payment above the balance fails and takes only its fee. The caller holds the mutex.
func (b *budget) predictBalance() uint64 {
	s := b.sender
	balance, nonce := s.reader.account.Balance, s.reader.account.Nonce
	for _, closed := range b.spendings {
		if nonce = max(nonce, closed.nonce+1); closed.cost <= balance {
			balance -= closed.cost
		}
	}
	for ; s.byNonce[nonce] != nil; nonce++ {
		if transfer := &s.byNonce[nonce].payment.Transfer; transfer.Amount+getSenderFee(transfer) <= balance {
			balance -= b.computeCost(transfer)
		} else {
			balance -= min(balance, getSenderFee(transfer))
		}
	}
	return balance
}

// getFeeLimit returns the most that a request without a fee pays.
func (b *budget) getFeeLimit() uint64 {
	return cmp.Or(b.sender.options.MaxFee, smallFeeFactor*min(max(b.sender.client.getMinFee(), 1), math.MaxUint64/smallFeeFactor))
}

// computeDefaultFee returns the fee for a request that names none: the going fee, as far as the limit allows and the
// balance still covers every waiting request and extraCount transfers of the sender's own. The caller holds the mutex.
func (b *budget) computeDefaultFee(extraCount uint64) uint64 {
	s := b.sender
	minFee := s.client.getMinFee()
	surcharge := max(min(s.client.endpoints.suggestedFee.Load(), b.getFeeLimit()), minFee) - minFee
	if surcharge == 0 || s.options.Sponsor != nil {
		return minFee + surcharge
	}
	spare, count := b.computeSpareBalance()
	return minFee + min(surcharge, (spare-min(spare, extraCount*minFee))/max(count+extraCount, 1))
}

// computeSpareBalance returns what the waiting requests leave at their least fee, and their count. The caller holds the mutex.
func (b *budget) computeSpareBalance() (spare, requestCount uint64) {
	spare = b.unspentBalance
	for call := range b.sender.scheduler.calls {
		spare, requestCount = spare-min(spare, call.unsignedCost), requestCount+uint64(max(call.unsignedCount, 0))
	}
	return spare, requestCount
}

// isReservationUnaffordable reports whether the balance covers the waiting requests only without a reservation's fee. The caller holds the mutex.
func (b *budget) isReservationUnaffordable() bool {
	var cost uint64
	for call := range b.sender.scheduler.calls {
		cost = addSaturating(cost, call.unsignedCost)
	}
	return cost <= b.unspentBalance && b.unspentBalance-cost < b.getInternalCost()
}

// isBatchFunded reports whether available covers the unsigned requests of call and their reservation. The caller holds the mutex.
func (b *budget) isBatchFunded(call *signingCall, available uint64) bool {
	if available < call.unsignedCost {
		return false
	}
	spare := available - call.unsignedCost
	return spare >= b.getInternalCost() || b.computeReservationFee(call) == 0
}

// computeReservationFee returns 0 unless the requests of call still need a reservation. The caller holds the mutex.
func (b *budget) computeReservationFee(call *signingCall) uint64 {
	s := b.sender
	if open := s.byNonce[s.nonces.Next]; s.options.IsOnlyDevice || open != nil && open.payment.boundReferences != "" {
		return 0
	}
	unboundCount := 0
	for index := range call.requests {
		if request := &call.requests[index]; !s.reservations.isBound(request) && s.payments.isUnsigned(request) {
			if unboundCount++; unboundCount == minReservedCount {
				return b.getInternalCost()
			}
		}
	}
	return 0
}
