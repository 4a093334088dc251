package client

import (
	"cmp"
	"math"
)

// getFeeLimit returns the most that a request without a fee pays.
func (s *Sender) getFeeLimit() uint64 {
	return cmp.Or(s.options.MaxFee, smallFeeFactor*min(max(s.client.chain.MinFee, 1), math.MaxUint64/smallFeeFactor))
}

// computeDefaultFee returns the fee for a request that names none: the going fee, as far as the limit allows and the
// balance still covers every waiting request and extraCount transfers of the sender's own. The caller holds the mutex.
func (s *Sender) computeDefaultFee(extraCount uint64) uint64 {
	minFee := s.client.chain.MinFee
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
