package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

// getNextEpoch returns the epoch of the block after the latest. The chain's latest epoch may not have begun.
func (v *chainView) getNextEpoch() *protocol.Epoch {
	return v.chain.GetEpoch(v.verifier.GetLatestCertificate().Header.Number + 1)
}

func (v *chainView) getBlockInterval() time.Duration { return v.getNextEpoch().BlockInterval() }

// countBlocks returns how many blocks follow number within duration, if each takes the interval of its own epoch.
func (v *chainView) countBlocks(number uint64, duration time.Duration) (count uint64) {
	chain := v.chain.GetSnapshot()
	epoch := chain.GetEpoch(number + 1)
	for _, next := range chain.ListEpochs()[epoch.Index-chain.GetGenesisEpoch().Index+1:] {
		remainingCount := next.FirstNumber - 1 - number - count
		if uint64(duration/epoch.BlockInterval()) < remainingCount {
			break
		}
		count, duration, epoch = count+remainingCount, duration-time.Duration(remainingCount)*epoch.BlockInterval(), next
	}
	return count + uint64(duration/epoch.BlockInterval())
}

// computeExpiry returns the number that is blockCount blocks, or the default, after the latest. The caller holds the mutex.
func (s *Sender) computeExpiry(blockCount uint64) uint64 {
	latest := s.reader.estimateLatestNumber()
	if blockCount == 0 {
		blockCount = max(s.client.countBlocks(latest, defaultExpiry), minExpiryBlocks)
	}
	return latest + min(blockCount, math.MaxUint64-latest)
}

// maxStartLead, plus a block interval, is how far the latest block of an honest endpoint may be behind the start of an invoice.
const maxStartLead = 5 * time.Second

// waitForStart returns once a new transfer cannot precede the Start of one of requests. A failed read refuses nothing.
func (s *Sender) waitForStart(ctx context.Context, requests []*PaymentRequest) error {
	for _, request := range requests {
		getLead := func() time.Duration {
			return request.Start.Sub(time.UnixMilli(int64(s.client.GetLatestCertificate().Header.TimestampMS) + 1))
		}
		if getLead() <= 0 {
			continue
		} else if _, err := s.client.RefreshLatestCertificate(ctx); err != nil {
			break
		} else if getLead() > maxStartLead+s.client.getBlockInterval() {
			return fmt.Errorf("%w: it starts %s after the latest block, so a payment would not count; the merchant's clock may be ahead", ErrInvalidInvoice, getLead().Round(time.Second))
		}
		timing.Sleep(ctx, getLead())
	}
	return ctx.Err()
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
	return header.Number + s.client.countBlocks(header.Number, max(deadline.Sub(time.UnixMilli(int64(header.TimestampMS)+1)), 0))
}
