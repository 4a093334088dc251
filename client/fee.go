package client

import (
	"cmp"
	"math"
)

// getFeeLimit returns the most that a request without a fee pays.
func (s *Sender) getFeeLimit() uint64 {
	return cmp.Or(s.options.MaxFee, smallFeeFactor*min(max(s.client.chain.MinFee, 1), math.MaxUint64/smallFeeFactor))
}

// reserveFunds deducts requests from unspentBalance, and returns the fee for those that name none: the going fee, as
// far as the limit and the remaining balance allow. The caller holds the mutex.
func (s *Sender) reserveFunds(requests []*PaymentRequest) uint64 {
	for _, request := range requests {
		s.unspentBalance -= min(s.unspentBalance, request.Amount+s.getFee(request))
	}
	minFee, count := s.client.chain.MinFee, uint64(len(requests))
	surcharge := max(min(s.client.endpoints.goingFee.Load(), s.getFeeLimit()), minFee) - minFee
	surcharge = min(surcharge, s.unspentBalance/max(count, 1))
	s.unspentBalance -= surcharge * count
	return minFee + surcharge
}

// resetUnspentBalance runs after account has changed. The caller holds the mutex.
func (s *Sender) resetUnspentBalance() {
	s.unspentBalance = s.account.Balance
	for nonce, open := range s.byNonce {
		if transfer := &open.payment.Transfer; nonce >= s.account.Nonce {
			s.unspentBalance -= min(s.unspentBalance, transfer.Amount+transfer.Fee)
		}
	}
}
