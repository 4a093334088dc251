package mempool

import (
	"runtime"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// A waiting transfer survives evictionGraceBlocks final blocks and evictionGraceSeconds even in a crowded pool.
// The time covers retries of the missing nonce under overload, when verifying the transfer again would cost goodput
// (journal/overload.md). The blocks cover a stall.
const (
	evictionGraceBlocks  = 3
	evictionGraceSeconds = 30
)

// chunkSize is the count of transfers that justifies one goroutine.
const chunkSize = 1024

// Finalize updates the pool for the final block head, which holds transfers. Accounts must already
// reflect that block. Call it for every block, in order, before the next Select.
// The next block waits for it, and its map accesses miss the CPU cache, so they run in parallel (journal/overload.md).
func (p *Pool) Finalize(head Head, transfers []protocol.Transfer) {
	senders := make([]protocol.Address, len(transfers))
	parallel.RunEach(len(transfers), chunkSize, func(i int) { senders[i] = transfers[i].Sender.Address() })
	accounts := p.accounts.GetAccounts(senders)
	senderQueues, unfundedQueues := make([]*senderQueue, len(transfers)), make([]*senderQueue, len(transfers))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.head = head
	parallel.RunEach(len(transfers), chunkSize, func(i int) {
		senderQueues[i] = p.senders[senders[i]]
		// Every transfer of a queue without an account is charged to unfundedCost.
		if p.unfundedCost == 0 {
			return
		}
		if queue := p.senders[transfers[i].Recipient]; queue != nil && !queue.hasAccount {
			unfundedQueues[i] = queue
		}
	})
	for i := range transfers {
		// A sender's later transfers in the block need no second update of its queue.
		if queue := senderQueues[i]; queue != nil && queue.nonce <= transfers[i].Nonce {
			p.updateAccount(queue, accounts[i])
		}
		if queue := unfundedQueues[i]; queue != nil && !queue.hasAccount {
			p.reloadAccount(transfers[i].Recipient, queue)
		}
	}
	p.sweep()
}

func getWorkerCount(transferCount int) int {
	return min(1+transferCount/chunkSize, runtime.GOMAXPROCS(0))
}

// Reload replaces Finalize when Accounts has advanced to the final block head without the blocks in
// between, as after a snapshot is installed. It reads every pending sender's account.
func (p *Pool) Reload(head Head) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.head = head
	entries := slices.Clone(p.waiting)
	for _, slot := range p.executable {
		if slot.rank == 0 {
			entries = append(entries, slot.pooled)
		}
	}
	for _, entry := range entries {
		if entry.state != stateRemoved {
			p.reloadAccount(entry.Sender, entry.queue)
		}
	}
	p.sweep()
}

func (p *Pool) reloadAccount(address protocol.Address, queue *senderQueue) {
	p.updateAccount(queue, p.accounts.GetAccounts([]protocol.Address{address})[0])
}

// updateAccount drops the queue's executable transfers whose nonces are used and extends its run.
// Until sweep, the slots' ranks and the maps are stale, and waiting transfers with used nonces remain.
func (p *Pool) updateAccount(queue *senderQueue, account trie.Slot) {
	nonce, hasAccount := account.Nonce, account.Exists
	if nonce < queue.nonce || queue.hasAccount && !hasAccount {
		panic("mempool: Accounts returned a state older than an earlier one")
	}
	usedCount := min(nonce-queue.nonce, uint64(len(queue.executable)))
	for _, entry := range queue.executable[:usedCount] {
		queue.executableCost -= entry.cost
		p.markRemoved(entry)
	}
	p.used = append(p.used, queue.executable[:usedCount]...)
	queue.executable = slices.Delete(queue.executable, 0, int(usedCount))
	queue.nonce, queue.hasAccount = nonce, hasAccount
	p.promoteWaiting(queue)
}

// sweep removes used, expired and evicted transfers, and restores the invariants of both lists.
func (p *Pool) sweep() {
	p.deleteUsed()
	// An entry that is demoted below must not be listed twice.
	p.waiting = slices.DeleteFunc(p.waiting, func(entry *pooledEntry) bool { return entry.state != stateWaiting })
	kept := p.executable[:0]
	for _, slot := range p.executable {
		if slot.pooled.state != stateExecutable {
			continue
		}
		slot.rank = int(slot.entry.Transfer.Nonce - slot.queue.nonce)
		if p.isExpired(&slot.entry.Transfer) {
			p.demoteFrom(slot.queue, slot.rank)
		} else {
			kept = append(kept, slot)
		}
	}
	clear(p.executable[len(kept):])
	p.executable = kept
	p.waiting = slices.DeleteFunc(p.waiting, p.removeIfObsolete)
}

// deleteUsed empties used. Each of the concurrent steps writes only its own map.
func (p *Pool) deleteUsed() {
	steps := []func(*pooledEntry){p.deleteID, p.deleteShortID, p.deleteEmptyQueue, p.decrementRecipientCount}
	parallel.Run(getWorkerCount(len(p.used)), len(steps), func(step int) {
		for _, entry := range p.used {
			steps[step](entry)
		}
	})
	clear(p.used)
	p.used = p.used[:0]
}

// demoteFrom makes the queue's transfers from rank onward wait, because the one at rank has expired.
func (p *Pool) demoteFrom(queue *senderQueue, rank int) {
	for _, entry := range queue.executable[rank:] {
		queue.executableCost -= entry.cost
		p.decrementRecipientCount(entry)
		p.addWaiting(entry)
	}
	queue.executable = slices.Delete(queue.executable, rank, len(queue.executable))
}

// removeIfObsolete is called on waiting entries, oldest first, and reports whether it removed entry.
func (p *Pool) removeIfObsolete(entry *pooledEntry) bool {
	blockCount, secondCount := p.head.Number-entry.waitingSince.Number, (p.head.TimestampMS-entry.waitingSince.TimestampMS)/1000
	isPastGrace := blockCount >= evictionGraceBlocks && secondCount >= evictionGraceSeconds
	// A twelfth of the pool is a quarter of the waiting area.
	isCrowded := p.waitingCost > p.config.MaxBytes/12
	switch {
	case entry.Transfer.Nonce < entry.queue.nonce:
	case p.isExpired(&entry.Transfer):
		p.expiredCount++
	case min(blockCount, secondCount) >= p.config.MaxWaitingBlocks || isCrowded && isPastGrace && !p.isAccountPending(entry):
		p.evictedCount++
	default:
		return false
	}
	p.takeWaiting(entry)
	p.release(entry)
	return true
}

// isAccountPending reports whether entry waits for an account that an executable transfer creates.
func (p *Pool) isAccountPending(entry *pooledEntry) bool {
	return !entry.queue.hasAccount && p.recipientCounts[entry.Sender] > 0
}
