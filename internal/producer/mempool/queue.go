package mempool

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/sitarapay/bucketchain/internal/platform/prefetch"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// run is the state of an account after a sequence of its own transfers.
type run struct {
	// Slot.Balance is a lower bound whatever the account receives meanwhile. An overdraft leaves 0, because an earlier
	// credit in its block could let it take everything.
	trie.Slot
	// fee is the lowest fee in the sequence. It ranks the last transfer, which cannot execute before the others.
	fee    uint64
	length int
	// isUncertain is set from the first sponsored transfer or deposit on, which can fail whatever the balance is.
	isUncertain bool
}

func newRun(account trie.Slot) run { return run{Slot: account, fee: math.MaxUint64} }

// getSenderFee returns the part of the fee that the sender pays.
func getSenderFee(transfer *protocol.Transfer) uint64 {
	if transfer.Kind() == protocol.KindSponsored {
		return 0
	}
	return transfer.Fee
}

func (r *run) canPay(transfer *protocol.Transfer) bool {
	return r.Exists && getSenderFee(transfer) <= r.Balance
}

func (r *run) canAppend(transfer *protocol.Transfer) bool {
	return transfer.Nonce == r.Nonce && r.canPay(transfer)
}

func (r *run) canCover(transfer *protocol.Transfer) bool {
	return r.canAppend(transfer) && !r.isUncertain && transfer.Kind() == protocol.KindOrdinary && transfer.Amount+transfer.Fee <= r.Balance
}

// appendTransfer reports whether the balance covers the amount and the fee, and the run is not uncertain.
func (r *run) appendTransfer(transfer *protocol.Transfer) (isCovered bool) {
	cost := transfer.Amount + getSenderFee(transfer)
	r.isUncertain = r.isUncertain || transfer.Kind() != protocol.KindOrdinary
	isCovered = cost <= r.Balance && !r.isUncertain
	r.Nonce, r.Balance, r.fee, r.length = r.Nonce+1, r.Balance-min(cost, r.Balance), min(r.fee, transfer.Fee), r.length+1
	return isCovered
}

// pooledEntry is the mutable part of a pooled transfer.
type pooledEntry struct {
	*Entry
	// nonce repeats Transfer.Nonce, so that a search loads no entry.
	nonce uint64
	// sequence numbers the entries in order of arrival.
	sequence uint64
	// feeLevel is the level at which an executable entry counts in Pool.executableCounts.
	feeLevel uint64
	// waitingSince is the last final block when the entry started to wait.
	waitingSince Head
	origin       Origin
	isExecutable bool
}

// senderQueue holds one sender's transfers. It is in the pool only while it is not empty.
type senderQueue struct {
	address   protocol.Address
	keyPrefix uint32
	// account is from a final state. It lacks later credits, unless unfundedCount is positive.
	account trie.Slot
	// entries is sorted by nonce. The first executable.length of them are executable.
	entries    []pooledEntry
	executable run
	// unfundedCount is the count of waiting entries if the sender cannot pay for the first of them, and otherwise 0.
	unfundedCount int
	summaryIndex  int
	// inlineEntry is the first array of entries, which saves most senders an allocation and a cache miss.
	inlineEntry [1]pooledEntry
}

// queueSummary repeats what scans over all queues read, so that they do not load each queue.
type queueSummary struct {
	queue *senderQueue
	// expiry and waitingSince are lower bounds for the queue's entries, and for its waiting entries.
	expiry       uint64
	waitingSince Head
	// feeLevel is that of the last executable entry, which is the lowest, or noFeeLevel.
	feeLevel uint64
	// keyPrefix is the start of the sender's trie key.
	keyPrefix uint32
}

// noFeeLevel is no result of getFeeLevel.
const noFeeLevel = math.MaxUint64

func newQueueSummary(queue *senderQueue) queueSummary {
	return queueSummary{queue: queue, keyPrefix: queue.keyPrefix, expiry: math.MaxUint64, waitingSince: Head{math.MaxUint64, math.MaxUint64}, feeLevel: noFeeLevel}
}

// includeEntry lowers the summary's bounds to those of entry.
func (s *queueSummary) includeEntry(entry *pooledEntry) {
	s.expiry = min(s.expiry, entry.Transfer.Expiry)
	if !entry.isExecutable && entry.waitingSince.Number < s.waitingSince.Number {
		s.waitingSince = entry.waitingSince
	}
}

// findNonce returns the index at which nonce is or belongs, and its entry or nil.
func (q *senderQueue) findNonce(nonce uint64) (int, *Entry) {
	if q == nil {
		return 0, nil
	}
	index := q.executable.length
	if nonce < q.executable.Nonce && nonce >= q.account.Nonce {
		index = int(nonce - q.account.Nonce)
	} else {
		waiting := q.entries[index:]
		index += sort.Search(len(waiting), func(i int) bool { return waiting[i].nonce >= nonce })
	}
	if index == len(q.entries) || q.entries[index].nonce != nonce {
		return index, nil
	}
	return index, q.entries[index].Entry
}

// canAppendEntry reports whether the queue has an entry at index that can follow r. It prefetches a later entry, for a caller that walks the queue.
func (q *senderQueue) canAppendEntry(r *run, index int) bool {
	const prefetchDistance = 8
	if index == len(q.entries) || q.entries[index].nonce != r.Nonce {
		return false
	}
	if index+prefetchDistance < len(q.entries) {
		prefetch.Load(&q.entries[index+prefetchDistance].Transfer)
	}
	return r.canPay(&q.entries[index].Transfer)
}

func (q *senderQueue) hasNonce(nonce uint64) bool {
	_, entry := q.findNonce(nonce)
	return entry != nil
}

// isOlderThan compares two final states of one account. Its balance falls only with a rise of its nonce or of its sponsored count.
func (q *senderQueue) isOlderThan(account trie.Slot) bool {
	return cmp.Or(cmp.Compare(account.Nonce, q.account.Nonce), cmp.Compare(account.SponsoredCount, q.account.SponsoredCount), cmp.Compare(account.Balance, q.account.Balance)) > 0
}

// getRecipientCounter returns a count that is positive if an executable transfer pays address, and rarely otherwise.
func (p *Pool) getRecipientCounter(address protocol.Address) *int32 {
	return &p.recipientCounts[binary.LittleEndian.Uint64(address[:])&uint64(len(p.recipientCounts)-1)]
}

// addQueue adds an empty queue for the sender of entry.
func (p *Pool) addQueue(entry *Entry, account trie.Slot) *senderQueue {
	queue := &senderQueue{address: entry.Sender, keyPrefix: entry.senderPrefix, account: account, executable: newRun(account), summaryIndex: len(p.summaries)}
	queue.entries, p.summaries = queue.inlineEntry[:0], append(p.summaries, newQueueSummary(queue))
	p.senders.addValue(queue)
	return queue
}

func (p *Pool) deleteQueue(queue *senderQueue) {
	last := len(p.summaries) - 1
	p.summaries[last].queue.summaryIndex = queue.summaryIndex
	p.summaries[queue.summaryIndex] = p.summaries[last]
	p.summaries = slices.Delete(p.summaries, last, last+1)
	p.senders.deleteValue(queue)
}

func (p *Pool) insertEntry(queue *senderQueue, entry *Entry, origin Origin) {
	p.idMutex.Lock()
	p.byID.addValue(entry)
	p.idMutex.Unlock()
	p.byShortID.addValue(entry)
	p.reserveSponsoredFee(entry)
	p.countByOrigin[origin]++
	p.waitingCount++
	p.nextSequence++
	index, _ := queue.findNonce(entry.Transfer.Nonce)
	queue.entries = slices.Insert(queue.entries, index, pooledEntry{Entry: entry, nonce: entry.Transfer.Nonce, sequence: p.nextSequence, waitingSince: p.head, origin: origin})
	p.extendRun(queue)
	p.summaries[queue.summaryIndex].includeEntry(&queue.entries[index])
}

// releaseEntry undoes insertEntry. The caller must take the entry out of its queue, and then call rebuildRun.
func (p *Pool) releaseEntry(entry *pooledEntry) {
	p.markWaiting(entry)
	p.waitingCount--
	p.countByOrigin[entry.origin]--
	p.idMutex.Lock()
	p.byID.deleteValue(entry.Entry)
	p.idMutex.Unlock()
	p.byShortID.deleteValue(entry.Entry)
	p.releaseSponsoredFee(entry.Entry)
}

func (p *Pool) markExecutable(entry *pooledEntry, feeLevel uint64) {
	switch {
	case !entry.isExecutable:
		p.waitingCount--
		*p.getRecipientCounter(entry.Transfer.Recipient)++
	case entry.feeLevel == feeLevel:
		return
	default:
		p.executableCounts.addCount(entry.feeLevel, -1)
	}
	p.executableCounts.addCount(feeLevel, 1)
	entry.isExecutable, entry.feeLevel = true, feeLevel
}

func (p *Pool) markWaiting(entry *pooledEntry) {
	if !entry.isExecutable {
		return
	}
	entry.isExecutable, entry.waitingSince = false, p.head
	p.executableCounts.addCount(entry.feeLevel, -1)
	p.waitingCount++
	*p.getRecipientCounter(entry.Transfer.Recipient)--
}

// extendRun classifies the entries after the queue's executable run, and restores the pool's invariants for the queue.
func (p *Pool) extendRun(queue *senderQueue) {
	r, summary := &queue.executable, &p.summaries[queue.summaryIndex]
	for queue.canAppendEntry(r, r.length) {
		entry := &queue.entries[r.length]
		r.appendTransfer(&entry.Transfer)
		r.fee = min(r.fee, p.getBacklogFee(&entry.Transfer))
		summary.feeLevel = getFeeLevel(r.fee)
		p.markExecutable(entry, summary.feeLevel)
	}
	waiting := queue.entries[r.length:]
	for i := 0; i < len(waiting) && waiting[i].isExecutable; i++ {
		p.markWaiting(&waiting[i])
		summary.includeEntry(&waiting[i])
	}
	p.unfundedCount -= queue.unfundedCount
	if queue.unfundedCount = 0; len(waiting) > 0 && !r.canPay(&waiting[0].Transfer) {
		queue.unfundedCount = len(waiting)
	}
	p.unfundedCount += queue.unfundedCount
	if len(queue.entries) == 0 {
		p.deleteQueue(queue)
	}
}

// evictEntries removes entries, which are pending.
func (p *Pool) evictEntries(entries []*Entry) {
	isEvicted, senders := map[*Entry]bool{}, listSenders(entries)
	for _, entry := range entries {
		isEvicted[entry] = true
	}
	for _, sender := range slices.Compact(sortAddresses(senders)) {
		queue := p.senders.findValue(sender)
		queue.entries = slices.DeleteFunc(queue.entries, func(entry pooledEntry) bool {
			if isEvicted[entry.Entry] {
				p.releaseEntry(&entry)
			}
			return isEvicted[entry.Entry]
		})
		p.rebuildRun(queue)
	}
	p.evictedCount += uint64(len(isEvicted))
}

// rebuildRun is extendRun after the account has changed or entries have been removed.
func (p *Pool) rebuildRun(queue *senderQueue) {
	queue.executable, p.summaries[queue.summaryIndex].feeLevel = newRun(queue.account), noFeeLevel
	// A queue that was long must not keep its array.
	if cap(queue.entries) > 4*len(queue.entries) {
		queue.entries = append([]pooledEntry(nil), queue.entries...)
	}
	p.extendRun(queue)
}

// updateAccount removes the transfers whose nonces account has used. It ignores a queue that is not in the pool.
func (p *Pool) updateAccount(queue *senderQueue, account trie.Slot) {
	if queue == nil || len(queue.entries) == 0 || !queue.isOlderThan(account) {
		return
	}
	usedCount, _ := queue.findNonce(account.Nonce)
	for i := range usedCount {
		p.releaseEntry(&queue.entries[i])
	}
	queue.account, queue.entries = account, slices.Delete(queue.entries, 0, usedCount)
	p.rebuildRun(queue)
}
