package inclusion

import (
	"maps"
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
	// sealedDelay lets the sweeps drop a sealed transfer whose client has left, before it is forwarded.
	sealedDelay = abandonedSweepCount*sweepInterval + sweepInterval/2
)

func (s *Service) getAbandonedLimit() int {
	epoch := s.GetCurrentEpoch()
	return max(int(epoch.ListAuthorCount)*epoch.GetListLengthLimit()/(abandonedShareDivisor*len(epoch.Hosts)), minAbandonedLimit)
}

// RecordSealedTransfers takes the IDs of each bucket that this host has verified. It keeps them only while more transfers are
// pending than may be abandoned, so that an idle host stores no IDs and a single wallet is never delayed.
func (s *Service) RecordSealedTransfers(ids []protocol.Hash) {
	table, expiry := s.pending, s.Loop.Elapsed()+sealedDelay+sweepInterval
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.transfers) > s.getAbandonedLimit() {
		for _, id := range ids {
			table.sealedExpiries[id] = expiry
		}
	}
}

// isPostponed reports whether a transfer is about to get a producer's receipt, and so probably to be abandoned.
func (t *pendingTable) isPostponed(transfer *pendingTransfer, now time.Duration) bool {
	return now < transfer.forwardTime || now-transfer.firstSubmitTime < sealedDelay && t.sealedExpiries[transfer.id] > 0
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
	maps.DeleteFunc(table.sealedExpiries, func(_ protocol.Hash, expiry time.Duration) bool { return expiry <= now })
	if len(table.sealedExpiries) == 0 {
		table.sealedExpiries = map[protocol.Hash]time.Duration{} // An emptied map keeps its memory.
	}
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
