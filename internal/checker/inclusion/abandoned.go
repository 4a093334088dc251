package inclusion

import "time"

const (
	// A transfer is abandoned once no client has submitted or read it during abandonedSweepCount sweeps.
	sweepInterval       = time.Second
	abandonedSweepCount = 3
	// minAbandonedLimit is the least count of abandoned transfers of each class that a host keeps.
	minAbandonedLimit = 8
)

// sweepAbandonedTransfers drops the abandoned transfers of each class that has more of them than this host's share of
// one anchor's lists. After a stall most wallets get their receipt from a producer and disconnect, and lists and proofs
// for them would slow every host. A client that repeats its request starts again (journal/inclusion-lists.md).
func (m *Manager) sweepAbandonedTransfers() {
	table, now := m.pending, m.Loop.Elapsed()
	if now < m.nextSweepTime {
		return
	}
	m.nextSweepTime = now + sweepInterval
	table.mutex.Lock()
	defer table.mutex.Unlock()
	var counts [classCount]int
	for _, transfer := range table.transfers {
		if transfer.idleSweepCount++; transfer.idleSweepCount >= abandonedSweepCount {
			counts[getClass(&transfer.ListCandidate)]++
		}
	}
	limit := max(int(m.Chain.ListAuthorCount*m.Chain.MaxListTransactions)/(forwardFanout*len(m.Hosts)), minAbandonedLimit)
	table.remove(func(transfer *pendingTransfer) bool {
		return transfer.idleSweepCount >= abandonedSweepCount && counts[getClass(&transfer.ListCandidate)] > limit
	})
	if len(table.transfers) > 0 {
		// Each waiting request reads its transfer again.
		table.notifyWatchers()
	}
}
