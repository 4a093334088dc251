package inclusion

import (
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A transfer is abandoned once no client has submitted or read it during abandonedSweepCount sweeps.
	sweepInterval       = time.Second
	abandonedSweepCount = 3
	// A host keeps the abandoned transfers of each class that fill this fraction of its share, and at least minAbandonedLimit.
	abandonedShareDivisor = 3
	minAbandonedLimit     = 8
	// withdrawalSeriesGap is the time without a withdrawal after which a class is no longer crowded.
	withdrawalSeriesGap = abandonedSweepCount * sweepInterval
	// crowdedForwardDelay lets a client of a crowded class get a producer's receipt and disconnect before its transfer is listed.
	crowdedForwardDelay = time.Second
)

func (s *Service) getAbandonedLimit() int {
	return max(int(s.Chain.ListAuthorCount)*s.Chain.GetListLengthLimit()/(abandonedShareDivisor*len(s.Hosts)), minAbandonedLimit)
}

// withdrawalSeries counts the withdrawals of one class that are less than withdrawalSeriesGap apart.
type withdrawalSeries struct {
	count   int
	endTime time.Duration
}

// isCrowded reports whether more clients of the candidate's class have disconnected than the host keeps abandoned transfers.
func (s *Service) isCrowded(entry *candidate) bool {
	series := s.withdrawals[getClass(&entry.ListCandidate)]
	return s.Loop.Elapsed() < series.endTime && series.count > s.getAbandonedLimit()
}

func (s *Service) getForwardTime(entry *candidate) time.Duration {
	if s.isCrowded(entry) {
		return s.Loop.Elapsed() + crowdedForwardDelay
	}
	return 0
}

// WithdrawSubmission implements service.Checker. It drops the transfer if its class is crowded. Anyone who has seen a
// transfer can submit it, so a client can withdraw only one that nobody else has submitted.
func (s *Service) WithdrawSubmission(id protocol.Hash, client string) {
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	transfer, now := s.pending.byID[id], s.Loop.Elapsed()
	if transfer == nil || transfer.isResubmitted || transfer.source != client {
		return
	}
	series := &s.withdrawals[getClass(&transfer.ListCandidate)]
	if now >= series.endTime {
		series.count = 0
	}
	series.count, series.endTime = series.count+1, now+withdrawalSeriesGap
	transfer.isWithdrawn = s.isCrowded(&transfer.candidate)
}

// sweepAbandonedTransfers drops the abandoned transfers of each class that has more of them than this host's share of
// the open slots' lists. After a stall most wallets get their receipt from a producer and disconnect, and lists and proofs
// for them would slow every host. A client that repeats its request starts again (journal/inclusion-lists.md).
func (s *Service) sweepAbandonedTransfers() {
	table, now := s.pending, s.Loop.Elapsed()
	if now < s.nextSweepTime {
		return
	}
	s.nextSweepTime = now + sweepInterval
	table.mutex.Lock()
	defer table.mutex.Unlock()
	var counts [classCount]int
	for _, transfer := range table.transfers {
		if transfer.idleSweepCount++; transfer.idleSweepCount >= abandonedSweepCount {
			counts[getClass(&transfer.ListCandidate)]++
		}
	}
	limit := s.getAbandonedLimit()
	table.remove(func(transfer *pendingTransfer) bool {
		return transfer.idleSweepCount >= abandonedSweepCount && counts[getClass(&transfer.ListCandidate)] > limit
	})
	if len(table.transfers) > 0 {
		// Each waiting request reads its transfer again.
		table.notifyWatchers()
	}
}
