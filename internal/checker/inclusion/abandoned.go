package inclusion

import "time"

const (
	// A transfer is abandoned once no client has submitted or read it during abandonedSweepCount sweeps.
	sweepInterval       = time.Second
	abandonedSweepCount = 3
	// A host keeps the abandoned transfers of each class that fill this fraction of its share, and at least minAbandonedLimit.
	abandonedShareDivisor = 3
	minAbandonedLimit     = 8
)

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
	limit := max(int(s.Chain.ListAuthorCount)*s.Chain.GetListLengthLimit()/(abandonedShareDivisor*len(s.Hosts)), minAbandonedLimit)
	table.remove(func(transfer *pendingTransfer) bool {
		return transfer.idleSweepCount >= abandonedSweepCount && counts[getClass(&transfer.ListCandidate)] > limit
	})
	if len(table.transfers) > 0 {
		// Each waiting request reads its transfer again.
		table.notifyWatchers()
	}
}
