package mempool

import "github.com/sitarapay/bucketchain/protocol"

// Select returns up to limit transfers for the block after the last finalized one, in which they follow
// prefix, the block's listed transfers. None of them is skipped when they execute in the returned order.
// The pool is unchanged, so a round that fails or a height that is voided needs no rollback.
//
// If not everything fits, a quarter of limit goes to the oldest transfers, which bounds every admitted
// transfer's delay. The rest is shared among the senders by max-min fairness, with ties broken by age.
func (p *Pool) Select(limit int, prefix []protocol.Transfer) []*Entry {
	if limit <= 0 {
		return nil
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	candidates := p.getCandidates(prefix)
	selected := make([]*Entry, 0, min(limit, len(candidates)))
	oldestCount := len(candidates)
	if oldestCount > limit {
		oldestCount = (limit + 3) / 4
	}
	for i := range candidates[:oldestCount] {
		selected = append(selected, candidates[i].entry)
	}
	if len(selected) == cap(selected) {
		return selected
	}
	candidates = candidates[oldestCount:]
	cutoffRank, cutoffCount := findCutoff(candidates, limit-oldestCount, limit)
	for i := 0; len(selected) < limit; i++ {
		if slot := &candidates[i]; slot.rank < cutoffRank {
			selected = append(selected, slot.entry)
		} else if slot.rank == cutoffRank && cutoffCount > 0 {
			selected = append(selected, slot.entry)
			cutoffCount--
		}
	}
	return selected
}

// findCutoff returns the rank such that all slots of a lower rank, and cutoffCount slots of that rank,
// are count slots in total. That rank is below rankLimit, since each sender's ranks have no gaps.
func findCutoff(slots []executableSlot, count, rankLimit int) (cutoffRank, cutoffCount int) {
	histogram := make([]int32, rankLimit)
	for i := range slots {
		if rank := slots[i].rank; rank < rankLimit {
			histogram[rank]++
		}
	}
	for count > int(histogram[cutoffRank]) {
		count -= int(histogram[cutoffRank])
		cutoffRank++
	}
	return cutoffRank, count
}

// getCandidates returns the executable slots whose nonces prefix does not use, ranked from the nonce
// after prefix. The result must not be modified.
func (p *Pool) getCandidates(prefix []protocol.Transfer) []executableSlot {
	usedCounts := map[*senderQueue]int{}
	for i := range prefix {
		transfer := &prefix[i]
		queue := p.senders[transfer.Sender.Address()]
		if queue != nil && transfer.Nonce == queue.nonce+uint64(usedCounts[queue]) && !p.isExpired(transfer) {
			usedCounts[queue]++
		}
	}
	if len(usedCounts) == 0 {
		return p.executable
	}
	candidates := make([]executableSlot, 0, len(p.executable))
	for _, slot := range p.executable {
		if slot.rank -= usedCounts[slot.queue]; slot.rank >= 0 {
			candidates = append(candidates, slot)
		}
	}
	return candidates
}
