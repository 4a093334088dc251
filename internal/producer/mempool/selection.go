package mempool

import (
	"math"
	"math/bits"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/platform/prefetch"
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

// Select returns up to limit transfers for the block with the given number. accounts is the state after that block's
// listed transfers, from ExecuteListed, and need not be final. In the returned order, no transfer is skipped and each pays
// its whole fee. The pool is unchanged, so a discarded block needs no rollback. Room that is left goes to the
// transfers that the block's own credits fund.
//
// If not everything fits, a quarter of limit goes to the oldest transfers, which bounds every admitted transfer's
// delay. The rest goes to the highest fees, and then by age, so that the backlog limit bounds the delay. Senders with
// over a sixteenth of limit take turns of that size.
func (p *Pool) Select(accounts Accounts, number uint64, limit int) []*Entry {
	if limit <= 0 {
		return nil
	}
	ranges := p.copyQueues()
	parallel.RunEach(len(ranges), 1, func(i int) { ranges[i].rankQueues(accounts, number) })
	truncateUnfundedQueues(ranges, accounts)
	count := 0
	var dependents []*dependentQueue
	for i := range ranges {
		count, dependents = count+ranges[i].count, append(dependents, ranges[i].dependents...)
	}
	if count > limit {
		limitSelection(ranges, count, limit)
	}
	entries, uncovered := splitSelection(ranges, min(count, limit))
	if count < limit {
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

// senderRange holds a copy of the queues whose senders' trie keys share their first bits. Senders are sorted by that
// key, so that those of a bucket share most of their proofs (journal/mempool.md).
type senderRange struct {
	senders []protocol.Address
	queues  [][]candidate
	// rankQueues sets the other fields. count is the sum of the queues' lengths.
	count int
	// balances holds a lower bound of each sender's balance after its queue.
	balances   []uint64
	dependents []*dependentQueue
	// uncoveredIndexes holds the indexes of the queues with a transfer that is not covered, as every sponsored one is.
	uncoveredIndexes []int
}

// copyQueues copies the queues that have an executable transfer or wait for funds.
func (p *Pool) copyQueues() []senderRange {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	rangeBits := bits.Len(uint(len(p.summaries) / hashChunkSize))
	orders := make([][]uint64, 1<<rangeBits) // a key prefix, then an index in summaries
	for i := range orders {
		orders[i] = make([]uint64, 0, len(p.summaries)>>rangeBits*9/8)
	}
	for i := range p.summaries {
		if summary := &p.summaries[i]; summary.feeLevel != noFeeLevel || summary.queue.unfundedCount > 0 {
			order := &orders[summary.keyPrefix>>(32-rangeBits)]
			*order = append(*order, uint64(summary.keyPrefix)<<32|uint64(i))
		}
	}
	ranges := make([]senderRange, len(orders))
	parallel.RunEach(len(orders), 1, func(i int) { ranges[i] = p.copyRange(orders[i]) })
	return ranges
}

func (p *Pool) copyRange(order []uint64) senderRange {
	for _, value := range order {
		prefetch.Load(&p.summaries[uint32(value)].queue)
	}
	slices.Sort(order)
	sources, count := make([]*senderQueue, len(order)), 0
	for i, value := range order {
		sources[i] = p.summaries[uint32(value)].queue
		prefetch.Load(sources[i])
	}
	for _, queue := range sources {
		count += len(queue.entries)
		prefetch.Load(&queue.entries[0])
	}
	r, candidates := senderRange{senders: make([]protocol.Address, len(order)), queues: make([][]candidate, len(order))}, make([]candidate, 0, count)
	for i, queue := range sources {
		start := len(candidates)
		for j := range queue.entries {
			candidates = append(candidates, candidate{entry: queue.entries[j].Entry, sequence: queue.entries[j].sequence})
		}
		r.senders[i], r.queues[i] = queue.address, candidates[start:]
	}
	return r
}

// rankQueues applies rankCandidates to each queue.
func (r *senderRange) rankQueues(state Accounts, number uint64) {
	accounts := state.GetAccounts(r.senders)
	r.balances = make([]uint64, len(r.senders))
	for _, queue := range r.queues {
		for i := range queue {
			prefetch.Load(&queue[i].entry.Transfer.Amount)
			prefetch.Load(&queue[i].entry.Transfer.Expiry)
		}
	}
	for i := range r.queues {
		var dependent *dependentQueue
		if r.queues[i], r.balances[i], dependent = rankCandidates(r.queues[i], accounts[i], number); dependent != nil {
			r.dependents, r.uncoveredIndexes = append(r.dependents, dependent), append(r.uncoveredIndexes, i)
		}
		r.count += len(r.queues[i])
	}
}

// visitCandidates visits the ranked candidates in the order of their senders' keys and their nonces.
func visitCandidates(ranges []senderRange, visit func(*candidate)) {
	for i := range ranges {
		for _, queue := range ranges[i].queues {
			for j := range queue {
				visit(&queue[j])
			}
		}
	}
}

// rankCandidates returns the part of one sender's queue that block number can execute, a lower bound of the balance after it,
// and the part that a credit could cover, or nil.
func rankCandidates(queue []candidate, account trie.Slot, number uint64) (_ []candidate, balance uint64, dependent *dependentQueue) {
	r := newRun(account)
	for len(queue) > 0 && queue[0].entry.Transfer.Nonce < r.Nonce {
		queue = queue[1:]
	}
	var sequence uint64
	for r.length < len(queue) {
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
	return queue[:r.length], r.Balance, dependent
}

// limitSelection leaves limit of the count candidates selected.
func limitSelection(ranges []senderRange, count, limit int) {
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
	visitCandidates(ranges, func(c *candidate) { c.isSelected, tied = false, append(tied, c) })
	oldestCount := limit / 4
	selectBest(slices.Clone(tied), oldestCount, getSequence)
	selectBest(slices.DeleteFunc(tied, func(c *candidate) bool { return c.isSelected }), limit-oldestCount,
		func(c *candidate) uint64 { return math.MaxUint64 - c.fee }, func(c *candidate) uint64 { return uint64(c.rank-1) / uint64(1+limit/16) }, getSequence)
}

// findCutoff returns the lowest key that at least count keys do not exceed. Each pass narrows its range by a histogram.
func findCutoff(keys []uint64, count int) uint64 {
	const binBits = 11
	low, high := slices.Min(keys), slices.Max(keys)
	for low < high {
		var binCounts [1 << binBits]int32
		shift := max(bits.Len64(high-low)-binBits, 0)
		for _, key := range keys {
			if key-low <= high-low {
				binCounts[(key-low)>>shift]++
			}
		}
		bin := 0
		for ; int(binCounts[bin]) < count; bin++ {
			count -= int(binCounts[bin])
		}
		low += uint64(bin) << shift
		high = low + min(high-low, 1<<shift-1)
	}
	return low
}

// splitSelection splits the count selected candidates by whether they are covered.
func splitSelection(ranges []senderRange, count int) (entries []*Entry, uncovered []*candidate) {
	entries = make([]*Entry, 0, count)
	visitCandidates(ranges, func(c *candidate) {
		if c.isSelected && c.isCovered {
			entries = append(entries, c.entry)
		} else if c.isSelected {
			uncovered = append(uncovered, c)
		}
	})
	return entries, uncovered
}
