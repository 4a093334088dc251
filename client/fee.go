package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"
)

// feeReadTimeout bounds the read that checkFeeIsFunded adds to a payment.
const feeReadTimeout = time.Second

// checkFeeIsFunded fails if a new read proves that the account is empty or cannot pay the fee of request. No block would
// take that transfer, so it would stay open and execute after a later deposit. If no endpoint answers, the payment
// proceeds, since producers must not be able to stop it by withholding the balance.
func (s *Sender) checkFeeIsFunded(ctx context.Context, request *PaymentRequest) error {
	leastBalance := max(s.getFee(request), 1)
	s.mutex.Lock()
	isFunded := s.unspentBalance >= leastBalance
	s.mutex.Unlock()
	if isFunded {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, feeReadTimeout)
	defer cancel()
	account, err := s.client.requestAccount(ctx, s.address)
	if err != nil {
		return nil
	}
	if s.observeAccount(account); account.Balance < leastBalance {
		return fmt.Errorf("%w: account %s has %d at block %d, and the amount is %d with a fee of %d",
			ErrInsufficientFunds, s.address, account.Balance, account.Certificate.Header.Number, request.Amount, s.getFee(request))
	}
	return nil
}

// getFeeLimit returns the most that a request without a fee pays.
func (s *Sender) getFeeLimit() uint64 {
	return cmp.Or(s.options.MaxFee, smallFeeFactor*min(max(s.client.chain.GetLatestEpoch().MinFee, 1), math.MaxUint64/smallFeeFactor))
}

// computeDefaultFee returns the fee for a request that names none: the going fee, as far as the limit allows and the
// balance still covers every waiting request and extraCount transfers of the sender's own. The caller holds the mutex.
func (s *Sender) computeDefaultFee(extraCount uint64) uint64 {
	minFee := s.client.chain.GetLatestEpoch().MinFee
	surcharge := max(min(s.client.endpoints.goingFee.Load(), s.getFeeLimit()), minFee) - minFee
	if surcharge == 0 {
		return minFee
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
