package mempool

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// candidate is a transfer that a block can execute. Its ranking fields never improve along its sender's nonces,
// so the best candidates by any of them have no nonce gap.
type candidate struct {
	entry *Entry
	// sequence is the highest and fee the lowest of this transfer and the sender's earlier ones. rank counts those.
	sequence, fee uint64
	rank          uint32
	// isCovered reports that the transfer is certain to succeed.
	isCovered  bool
	isSelected bool
}

// Select returns up to limit transfers for the block with the given number, in which they follow listed. parent is
// the state before that block, which need not be final. In the returned order, no transfer is skipped and each pays
// its whole fee. The pool is unchanged, so a discarded block needs no rollback. Room that is left goes to the
// transfers that the block's own credits fund.
//
// If not everything fits, a quarter of limit goes to the oldest transfers, which bounds every admitted transfer's
// delay. The rest goes to the highest fees, and then by age, so that the backlog limit bounds the delay. Senders with
// over a sixteenth of limit take turns of that size.
func (p *Pool) Select(parent Accounts, number uint64, limit int, listed []protocol.Transfer) []*Entry {
	if limit <= 0 {
		return nil
	}
	listedBySender := map[protocol.Address][]*protocol.Transfer{}
	for i := range listed {
		sender := listed[i].Sender.Address()
		listedBySender[sender] = append(listedBySender[sender], &listed[i])
	}
	senders, queues := p.copyQueues()
	accounts, dependents, count := parent.GetAccounts(senders), make([]*dependentQueue, len(queues)), 0
	parallel.RunEach(len(queues), hashChunkSize, func(i int) {
		queues[i], dependents[i] = rankCandidates(queues[i], accounts[i], number, listedBySender[senders[i]])
	})
	for _, queue := range queues {
		count += len(queue)
	}
	if count > limit {
		limitSelection(queues, count, limit)
	}
	entries, uncovered := orderSelection(senders, queues, min(count, limit))
	// A listed transfer's fee can empty its sponsor, whose own transfers would then fund nobody.
	if count < limit && !slices.ContainsFunc(listed, func(transfer protocol.Transfer) bool { return transfer.Kind() == protocol.KindSponsored }) {
		entries = appendDependents(entries, dependents, number, limit-count)
	}
	// A transfer that no credit is certain to cover comes last, where it has every credit that the order of arrival would give it.
	var failing []candidate
	for _, c := range uncovered {
		if !c.isCovered {
			failing = append(failing, *c)
		}
	}
	for _, c := range sortByAge(failing) {
		entries = append(entries, c.entry)
	}
	return entries
}

// copyQueues returns the senders that have an executable transfer or wait for funds, and for each all of its transfers.
func (p *Pool) copyQueues() (senders []protocol.Address, queues [][]candidate) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	count := p.byID.count - p.waitingCount + p.unfundedCount
	senderCount, candidates := min(count, len(p.summaries)), make([]candidate, 0, count)
	senders, queues = make([]protocol.Address, 0, senderCount), make([][]candidate, 0, senderCount)
	for i := range p.summaries {
		if p.summaries[i].feeLevel == noFeeLevel && p.summaries[i].queue.unfundedCount == 0 {
			continue
		}
		queue, start := p.summaries[i].queue, len(candidates)
		for j := range queue.entries {
			candidates = append(candidates, candidate{entry: queue.entries[j].Entry, sequence: queue.entries[j].sequence})
		}
		senders, queues = append(senders, queue.address), append(queues, candidates[start:])
	}
	return senders, queues
}

// rankCandidates returns the part of one sender's queue that block number can execute after that sender's listed transfers,
// and the part that a credit could cover, or nil.
func rankCandidates(queue []candidate, account trie.Slot, number uint64, listed []*protocol.Transfer) (_ []candidate, dependent *dependentQueue) {
	r := newRun(account)
	for _, transfer := range listed {
		if transfer.Nonce == r.Nonce && transfer.Expiry >= number {
			r.appendTransfer(transfer)
		}
	}
	for len(queue) > 0 && queue[0].entry.Transfer.Nonce < r.Nonce {
		queue = queue[1:]
	}
	var sequence uint64
	for r = newRun(r.Slot); r.length < len(queue); {
		c := &queue[r.length]
		if dependent == nil && c.entry.Transfer.Nonce == r.Nonce && !r.canCover(&c.entry.Transfer) {
			dependent = &dependentQueue{account: newRun(r.Slot), candidates: queue[r.length:]}
		}
		if !r.canAppend(&c.entry.Transfer) || c.entry.Transfer.Expiry < number {
			break
		}
		c.isCovered = r.appendTransfer(&c.entry.Transfer)
		sequence = max(sequence, c.sequence)
		c.sequence, c.fee, c.rank, c.isSelected = sequence, r.fee, uint32(r.length), true
	}
	return queue[:r.length], dependent
}

// limitSelection leaves limit of the count candidates selected.
func limitSelection(queues [][]candidate, count, limit int) {
	tied, keys := make([]*candidate, 0, count), make([]uint64, count)
	getSequence := func(c *candidate) uint64 { return c.sequence }
	// selectBest selects the quota lowest of tied by the first key, with ties broken by the later keys and then by index.
	selectBest := func(tied []*candidate, quota int, getKeys ...func(*candidate) uint64) {
		for _, getKey := range getKeys {
			for i, c := range tied {
				keys[i] = getKey(c)
			}
			cutoff, remaining := findCutoff(keys[:len(tied)], quota), tied[:0]
			for i, c := range tied {
				if keys[i] < cutoff {
					c.isSelected, quota = true, quota-1
				} else if keys[i] == cutoff {
					remaining = append(remaining, c)
				}
			}
			tied = remaining
		}
		for _, c := range tied[:quota] {
			c.isSelected = true
		}
	}
	for _, queue := range queues {
		for i := range queue {
			queue[i].isSelected, tied = false, append(tied, &queue[i])
		}
	}
	oldestCount := limit / 4
	selectBest(slices.Clone(tied), oldestCount, getSequence)
	selectBest(slices.DeleteFunc(tied, func(c *candidate) bool { return c.isSelected }), limit-oldestCount,
		func(c *candidate) uint64 { return math.MaxUint64 - c.fee }, func(c *candidate) uint64 { return uint64(c.rank-1) / uint64(1+limit/16) }, getSequence)
}

// findCutoff returns the lowest key that at least count keys do not exceed. Bisection is several times faster than a sort.
func findCutoff(keys []uint64, count int) uint64 {
	low, high := slices.Min(keys), slices.Max(keys)
	for low < high {
		middle, lowerCount := low+(high-low)/2, 0
		for _, key := range keys {
			if key <= middle {
				lowerCount++
			}
		}
		if lowerCount >= count {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// orderSelection splits the count selected candidates. The covered ones are sorted by their sender's trie key, so that
// the senders of a bucket share most of their proofs (journal/mempool.md).
func orderSelection(senders []protocol.Address, queues [][]candidate, count int) (entries []*Entry, uncovered []*candidate) {
	order := make([]uint64, len(queues)) // a key prefix, then an index in queues
	parallel.RunEach(len(queues), hashChunkSize, func(i int) {
		key := senders[i].TrieKey()
		order[i] = uint64(binary.BigEndian.Uint32(key[:]))<<32 | uint64(i)
	})
	order = slices.DeleteFunc(order, func(value uint64) bool {
		return len(queues[uint32(value)]) == 0 || !queues[uint32(value)][0].isSelected
	})
	slices.Sort(order)
	entries = make([]*Entry, 0, count)
	for _, value := range order {
		for i := range queues[uint32(value)] {
			if c := &queues[uint32(value)][i]; c.isSelected && c.isCovered {
				entries = append(entries, c.entry)
			} else if c.isSelected {
				uncovered = append(uncovered, c)
			}
		}
	}
	return entries, uncovered
}
