package mempool

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/platform/prefetch"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// A waiting transfer is evicted after maxWaitingBlocks final blocks and maxWaitingSeconds, or in a crowded pool after
// evictionGraceBlocks and evictionGraceSeconds. The time covers retries of the missing nonce under overload, when
// verifying the transfer again would cost goodput (journal/overload.md). The blocks cover a stall.
const (
	maxWaitingBlocks     = 60
	maxWaitingSeconds    = 60
	evictionGraceBlocks  = 3
	evictionGraceSeconds = 30
)

const (
	// chunkSize bounds the transfers or senders that one acquisition of the exclusive lock handles. With busy cores each
	// acquisition waits for the scheduler, so smaller chunks let Finalize fall behind (journal/pipeline.md).
	chunkSize = 1024
	// hashChunkSize is the count of hashes that justifies one goroutine.
	hashChunkSize = 2048
)

// Finalize updates the pool for the final block head, which holds transfers. The pool's Accounts must already reflect
// that block. Call it for every block, in order. Select does not need to wait for it.
func (p *Pool) Finalize(head Head, transfers []protocol.Transfer) {
	p.mutex.Lock()
	applied := p.getBacklog()
	p.head, p.lastSuggestedFee, p.overloadFee = head, p.computeSuggestedFee(), p.findFee(applied.limit*31/32-applied.incomingCount)
	p.suggestedFee.Store(p.lastSuggestedFee)
	p.lowestLimit.Store(int64(applied.limit))
	// A credit changes nothing for a sender that can pay, and Add reads the account again.
	needsRecipients := p.unfundedCount > 0
	p.unlock()
	addresses := make([]protocol.Address, len(transfers))
	_ = parallel.RunChunks(len(transfers), hashChunkSize, func(start, end int) error {
		copy(addresses[start:], protocol.ComputeSenderAddresses(transfers[start:end]))
		return nil
	})
	if addresses = appendSponsors(slices.Compact(addresses), transfers); needsRecipients {
		for i := range transfers {
			addresses = append(addresses, transfers[i].Recipient)
		}
	}
	p.reloadAccounts(addresses)
}

// Reload replaces Finalize when Accounts has advanced to the final block head without the blocks in
// between, as after a snapshot is installed. It reads every pending sender's account.
func (p *Pool) Reload(head Head) {
	p.mutex.Lock()
	p.head = head
	addresses := make([]protocol.Address, len(p.summaries))
	for i := range addresses {
		addresses[i] = p.summaries[i].queue.address
	}
	p.unlock()
	p.reloadAccounts(addresses)
}

// SetMinFee evicts and refuses the transfers with a lower fee. It visits every transfer, so call it only on a change.
func (p *Pool) SetMinFee(minFee uint64) {
	p.mutex.Lock()
	defer p.unlock()
	p.minFee = minFee
	for _, summary := range slices.Clone(p.summaries) {
		p.sweepQueue(summary.queue)
	}
}

// Evict removes the pending transfers among ids.
func (p *Pool) Evict(ids []protocol.Hash) {
	p.mutex.Lock()
	defer p.unlock()
	entries := make([]*Entry, len(ids))
	p.byID.findValues(entries, func(i int) protocol.Hash { return ids[i] })
	p.evictEntries(slices.DeleteFunc(entries, func(entry *Entry) bool { return entry == nil }))
}

// reloadAccounts updates the queues of addresses, and then removes all unfunded sponsored, expired and timed-out transfers.
func (p *Pool) reloadAccounts(addresses []protocol.Address) {
	queues, accounts := p.readQueueAccounts(addresses)
	for start := 0; start < len(queues); start += chunkSize {
		p.mutex.Lock()
		for i := start; i < min(start+chunkSize, len(queues)); i++ {
			if i%prefetchWidth == 0 {
				p.prefetchReleases(queues[i:min(i+prefetchWidth, len(queues))], accounts[i:])
			}
			p.updateAccount(queues[i], accounts[i])
		}
		p.unlock()
	}
	p.evictUnfundedSponsorships()
	for chunk := range slices.Chunk(p.listDueQueues(), chunkSize) {
		p.mutex.Lock()
		for _, queue := range chunk {
			p.sweepQueue(queue)
		}
		p.unlock()
	}
}

// readQueueAccounts returns the queues of those addresses that have one, with their accounts. It uses all cores, because
// the next block's commit waits for Finalize. It overwrites addresses.
func (p *Pool) readQueueAccounts(addresses []protocol.Address) ([]*senderQueue, []trie.Slot) {
	queues := make([]*senderQueue, len(addresses))
	p.mutex.RLock()
	_ = parallel.RunChunks(len(addresses), hashChunkSize, func(start, end int) error {
		p.senders.findValues(queues[start:end], func(i int) protocol.Address { return addresses[start+i] })
		return nil
	})
	p.mutex.RUnlock()
	count := 0
	for i, queue := range queues {
		if queue != nil {
			queues[count], addresses[count], count = queue, addresses[i], count+1
		}
	}
	return queues[:count], p.accounts.GetAccounts(addresses[:count])
}

// prefetchReleases starts to load what updateAccount reads for each queue and its element of accounts.
// Each loop reads only what the loop before it has requested.
func (p *Pool) prefetchReleases(queues []*senderQueue, accounts []trie.Slot) {
	var buffer [prefetchWidth][]pooledEntry
	released := buffer[:len(queues)]
	for _, queue := range queues {
		prefetch.Load(queue)
	}
	for i, queue := range queues {
		if len(queue.entries) > 0 && accounts[i].Nonce > queue.account.Nonce {
			released[i] = queue.entries[:min(accounts[i].Nonce-queue.account.Nonce, uint64(len(queue.entries)), chunkSize)]
			p.senders.prefetchKey(queue.address)
			prefetch.Load(&queue.entries[0])
			prefetch.Load(&p.summaries[queue.summaryIndex])
		}
	}
	for _, entries := range released {
		for i := range entries {
			prefetch.Load(entries[i].Entry)
		}
	}
	// deleteQueue moves the last summaries.
	for _, summary := range p.summaries[max(0, len(p.summaries)-len(queues)):] {
		prefetch.Load(&summary.queue.summaryIndex)
	}
	for _, entries := range released {
		for i := range entries {
			p.prefetchIndexes(entries[i].Entry)
		}
	}
}

// listDueQueues returns the queues that may hold an expiring or timed-out transfer. It costs about 4 ns per sender.
func (p *Pool) listDueQueues() (queues []*senderQueue) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for i := range p.summaries {
		if summary := &p.summaries[i]; p.isExpiring(summary.expiry) || p.isTimedOut(summary.waitingSince) {
			queues = append(queues, summary.queue)
		}
	}
	return queues
}

func (p *Pool) isTimedOut(waitingSince Head) bool {
	if waitingSince.Number > p.head.Number {
		return false
	}
	blockCount, secondCount := p.head.Number-waitingSince.Number, (p.head.TimestampMS-waitingSince.TimestampMS)/1000
	// A twelfth of the pool is a quarter of the waiting area.
	if p.waitingCount > p.config.MaxTransferCount/12 {
		return blockCount >= evictionGraceBlocks && secondCount >= evictionGraceSeconds
	}
	return blockCount >= maxWaitingBlocks && secondCount >= maxWaitingSeconds
}

// sweepQueue removes the queue's expired, timed-out and underpaying transfers. It ignores a queue that is not in the pool.
func (p *Pool) sweepQueue(queue *senderQueue) {
	if len(queue.entries) == 0 {
		return
	}
	summary := &p.summaries[queue.summaryIndex]
	*summary = newQueueSummary(queue)
	queue.entries = slices.DeleteFunc(queue.entries, func(entry pooledEntry) bool {
		switch {
		case p.isExpired(&entry.Transfer):
			p.expiredCount++
		case entry.Transfer.Fee < p.minFee, !entry.isExecutable && p.isTimedOut(entry.waitingSince):
			p.evictedCount++
		default:
			summary.includeEntry(&entry)
			return false
		}
		p.releaseEntry(&entry)
		return true
	})
	p.rebuildRun(queue)
}
