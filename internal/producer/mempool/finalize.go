package mempool

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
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
	p.head, p.lastGoingFee, p.overloadFee = head, p.computeGoingFee(), p.findFee(applied.limit*31/32-applied.incomingCount)
	p.goingFee.Store(p.lastGoingFee)
	// A credit changes nothing for a sender that can pay, and Add reads the account again.
	needsRecipients := p.unfundedCount > 0
	p.unlock()
	addresses := make([]protocol.Address, len(transfers))
	parallel.RunEach(len(transfers), hashChunkSize, func(i int) { addresses[i] = transfers[i].Sender.Address() })
	if addresses = slices.Compact(addresses); needsRecipients {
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

// reloadAccounts updates the queues of addresses, and then removes the expired and timed-out transfers of all queues.
func (p *Pool) reloadAccounts(addresses []protocol.Address) {
	var queues []*senderQueue
	for chunk := range slices.Chunk(addresses, chunkSize) {
		queues = queues[:0]
		p.mutex.RLock()
		p.senders.prefetchKeys(len(chunk), func(i int) protocol.Address { return chunk[i] })
		for _, address := range chunk {
			if queue := p.senders.findValue(address); queue != nil {
				chunk[len(queues)], queues = address, append(queues, queue)
			}
		}
		prefetchFirstEntries(queues)
		p.prefetchIndexes(len(queues), func(i int) *Entry { return queues[i].entries[0].Entry })
		p.mutex.RUnlock()
		accounts := p.accounts.GetAccounts(chunk[:len(queues)])
		p.mutex.Lock()
		for i, queue := range queues {
			p.updateAccount(queue, accounts[i])
		}
		p.unlock()
	}
	for chunk := range slices.Chunk(p.listDueQueues(), chunkSize) {
		p.mutex.Lock()
		for _, queue := range chunk {
			p.sweepQueue(queue)
		}
		p.unlock()
	}
}

// prefetchFirstEntries is like index.prefetchKeys, for the fields that releaseEntry reads.
//
//go:noinline
func prefetchFirstEntries(queues []*senderQueue) (sum uint64) {
	for _, queue := range queues {
		sum += uint64(queue.executable.length) + uint64(queue.entries[0].origin)
	}
	for _, queue := range queues {
		entry := queue.entries[0].Entry
		sum += uint64(entry.Transfer.Recipient[0]) + entry.Transfer.Nonce + uint64(entry.ID[0]) + entry.ShortID
	}
	return sum
}

// listDueQueues returns the queues that may hold an expired or timed-out transfer. It costs about 4 ns per sender.
func (p *Pool) listDueQueues() (queues []*senderQueue) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for i := range p.summaries {
		if summary := &p.summaries[i]; summary.expiry <= p.head.Number || p.isTimedOut(summary.waitingSince) {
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

// sweepQueue removes the queue's expired and timed-out transfers. It ignores a queue that is not in the pool.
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
		case !entry.isExecutable && p.isTimedOut(entry.waitingSince):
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
