package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
)

// computeExpiry returns the number that is blockCount blocks, or the default, after the latest. The caller holds the mutex.
func (s *Sender) computeExpiry(blockCount uint64) uint64 {
	latest := s.reader.estimateLatestNumber()
	blockCount = cmp.Or(blockCount, max(uint64(defaultExpiry/s.client.chain.GetLatestEpoch().BlockInterval()), minExpiryBlocks))
	return latest + min(blockCount, math.MaxUint64-latest)
}

// refreshIfDeadlineIsNear reads the latest block if one of requests has expired by the estimate, which assumes that no block was late.
// Only a verified timestamp refuses a request. If the read fails, the transfer's expiry still applies. It takes the mutex.
func (s *Sender) refreshIfDeadlineIsNear(ctx context.Context, requests []*PaymentRequest) {
	s.mutex.Lock()
	estimate := s.reader.estimateLatestNumber()
	s.mutex.Unlock()
	if slices.ContainsFunc(requests, func(request *PaymentRequest) bool { return s.computeLastNumber(request.Deadline) <= estimate }) {
		_, _ = s.client.RefreshLatestCertificate(ctx)
	}
}

// computeLastNumber returns the last number that is due before deadline, and at least the latest verified one.
func (s *Sender) computeLastNumber(deadline time.Time) uint64 {
	if deadline.IsZero() {
		return math.MaxUint64
	}
	header := &s.client.GetLatestCertificate().Header
	remainingMS := max(deadline.UnixMilli()-1-int64(header.TimestampMS), 0)
	return header.Number + uint64(remainingMS)/uint64(s.client.chain.GetLatestEpoch().BlockIntervalMS)
}
