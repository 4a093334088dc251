package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"
)

// feeReadTimeout bounds the read that readBalanceIfLow adds to a payment.
const feeReadTimeout = time.Second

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
func (s *Sender) getLeastCost(request *PaymentRequest) uint64 {
	if s.isSponsored(request) {
		return request.Amount
	}
	return request.Amount + s.getFee(request)
}

// getInternalCost returns what a reservation, a confirmation or a gap filler takes from the balance at the least fee.
func (s *Sender) getInternalCost() uint64 { return s.getLeastCost(&PaymentRequest{}) }

// getLeastBalance returns the balance below which no block takes a transfer for request, or a sponsor would pay for a failure.
func (s *Sender) getLeastBalance(request *PaymentRequest) uint64 {
	if s.isSponsored(request) {
		return request.Amount
	}
	return max(s.getFee(request), 1)
}

// readBalanceIfLow reads the account unless prepareToSign has just done so, or the known balance covers the fee of request.
func (s *Sender) readBalanceIfLow(ctx context.Context, request *PaymentRequest, prepared preparation) balanceRead {
	s.mutex.Lock()
	isFunded := s.unspentBalance >= s.getLeastBalance(request)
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
	account, err := s.client.requestAccount(ctx, s.address)
	if err != nil {
		return balanceUnavailable
	}
	s.observeAccount(account)
	return balanceProven
}

// checkFeeIsFunded fails if the account is empty or cannot pay the fee of request after the sender's earlier payments.
// No block would take that transfer, so it would stay open and execute after a later deposit. The caller holds the mutex.
func (s *Sender) checkFeeIsFunded(request *PaymentRequest, read balanceRead) error {
	leastBalance := s.getLeastBalance(request)
	if s.unspentBalance >= leastBalance || read == balanceUnavailable {
		return nil
	} else if read == balanceUnread {
		return errBalanceChanged
	}
	if balance := s.predictBalance(); balance < leastBalance {
		return fmt.Errorf("%w: account %s has %d available at block %d, and the amount is %d with a fee of %d",
			ErrInsufficientFunds, s.address, balance, s.account.Certificate.Header.Number, request.Amount, s.getLeastCost(request)-request.Amount)
	}
	return nil
}

// predictBalance is unspentBalance, except that a payment above the balance fails and takes only its fee. The caller holds the mutex.
func (s *Sender) predictBalance() uint64 {
	balance, nonce := s.account.Balance, s.account.Nonce
	for _, closed := range s.spendings {
		if nonce = max(nonce, closed.nonce+1); closed.cost <= balance {
			balance -= closed.cost
		}
	}
	for ; s.byNonce[nonce] != nil; nonce++ {
		if transfer := &s.byNonce[nonce].payment.Transfer; transfer.Amount+getSenderFee(transfer) <= balance {
			balance -= s.computeCost(transfer)
		} else {
			balance -= min(balance, getSenderFee(transfer))
		}
	}
	return balance
}

// getFeeLimit returns the most that a request without a fee pays.
func (s *Sender) getFeeLimit() uint64 {
	return cmp.Or(s.options.MaxFee, smallFeeFactor*min(max(s.client.getMinFee(), 1), math.MaxUint64/smallFeeFactor))
}

// computeDefaultFee returns the fee for a request that names none: the going fee, as far as the limit allows and the
// balance still covers every waiting request and extraCount transfers of the sender's own. The caller holds the mutex.
func (s *Sender) computeDefaultFee(extraCount uint64) uint64 {
	minFee := s.client.getMinFee()
	surcharge := max(min(s.client.endpoints.goingFee.Load(), s.getFeeLimit()), minFee) - minFee
	if surcharge == 0 || s.options.Sponsor != nil {
		return minFee + surcharge
	}
	spare, count := s.computeSpareBalance()
	return minFee + min(surcharge, (spare-min(spare, extraCount*minFee))/max(count+extraCount, 1))
}

// computeSpareBalance returns what the waiting requests leave at their least fee, and their count. The caller holds the mutex.
func (s *Sender) computeSpareBalance() (spare, requestCount uint64) {
	spare = s.unspentBalance
	for call := range s.calls {
		spare, requestCount = spare-min(spare, call.unsignedCost), requestCount+uint64(max(call.unsignedCount, 0))
	}
	return spare, requestCount
}
