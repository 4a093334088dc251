package mempool

type entryState uint8

const (
	stateWaiting entryState = iota
	stateExecutable
	stateRemoved
)

// pooledEntry is the mutable part of a pooled transfer. The pool's lock guards it.
type pooledEntry struct {
	*Entry
	queue *senderQueue
	// waitingSince is the last final block when the entry started to wait.
	waitingSince Head
	cost         int
	state        entryState
	origin       Origin
	// isUnfunded reports that the sender had no account when the entry started to wait.
	isUnfunded bool
}

func (e *pooledEntry) getEntry() *Entry {
	if e == nil {
		return nil
	}
	return e.Entry
}

// executableSlot repeats the fields that selection reads, so that it does not load each entry.
type executableSlot struct {
	pooled *pooledEntry
	entry  *Entry
	queue  *senderQueue
	// rank is the transfer's nonce minus its account's nonce.
	rank int
}

// senderQueue holds one sender's transfers. It exists only while it is not empty.
type senderQueue struct {
	// nonce is the account's next nonce in the final state, and 0 if hasAccount is false.
	nonce      uint64
	hasAccount bool
	// executable holds consecutive nonces, starting at nonce. It is empty if hasAccount is false.
	executable []*pooledEntry
	// waiting holds the other transfers by nonce. It is allocated on first use.
	waiting                     map[uint64]*pooledEntry
	executableCost, waitingCost int
}

// find returns the entry with the given nonce, which must not be below q.nonce, or nil.
func (q *senderQueue) find(nonce uint64) *pooledEntry {
	if rank := nonce - q.nonce; rank < uint64(len(q.executable)) {
		return q.executable[rank]
	}
	return q.waiting[nonce]
}

// getNextNonce returns the nonce that extends the executable run.
func (q *senderQueue) getNextNonce() uint64 {
	return q.nonce + uint64(len(q.executable))
}

func (q *senderQueue) getUsage() senderUsage {
	return senderUsage{hasAccount: q.hasAccount, nextNonce: q.getNextNonce(), executableCost: q.executableCost, waitingCost: q.waitingCost}
}

func (p *Pool) insert(entry *pooledEntry) {
	p.byID[entry.ID] = entry
	if p.byShortID[entry.ShortID] == nil {
		p.byShortID[entry.ShortID] = entry
	}
	p.charge(entry.origin, entry.cost)
	if entry.queue.getUsage().wouldExecute(entry.Transfer.Nonce) {
		p.appendExecutable(entry)
		p.promoteWaiting(entry.queue)
	} else {
		p.addWaiting(entry)
	}
}

// release undoes insert for an entry that has been taken out of its queue.
func (p *Pool) release(entry *pooledEntry) {
	p.markRemoved(entry)
	p.deleteID(entry)
	p.deleteShortID(entry)
	p.deleteEmptyQueue(entry)
}

func (p *Pool) markRemoved(entry *pooledEntry) {
	entry.state = stateRemoved
	p.charge(entry.origin, -entry.cost)
}

func (p *Pool) deleteID(entry *pooledEntry) { delete(p.byID, entry.ID) }

func (p *Pool) deleteShortID(entry *pooledEntry) {
	if p.byShortID[entry.ShortID] == entry {
		delete(p.byShortID, entry.ShortID)
	}
}

func (p *Pool) deleteEmptyQueue(entry *pooledEntry) {
	if entry.queue.executableCost+entry.queue.waitingCost == 0 {
		delete(p.senders, entry.Sender)
	}
}

func (p *Pool) decrementRecipientCount(entry *pooledEntry) {
	recipient := entry.Transfer.Recipient
	if count := p.recipientCounts[recipient]; count > 1 {
		p.recipientCounts[recipient] = count - 1
	} else {
		delete(p.recipientCounts, recipient)
	}
}

func (p *Pool) appendExecutable(entry *pooledEntry) {
	queue := entry.queue
	entry.state = stateExecutable
	p.executable = append(p.executable, executableSlot{entry, entry.Entry, queue, len(queue.executable)})
	queue.executable = append(queue.executable, entry)
	queue.executableCost += entry.cost
	p.recipientCounts[entry.Transfer.Recipient]++
}

// promoteWaiting makes executable every waiting transfer that continues the queue's run.
func (p *Pool) promoteWaiting(queue *senderQueue) {
	for queue.hasAccount {
		entry := queue.waiting[queue.getNextNonce()]
		if entry == nil {
			return
		}
		p.takeWaiting(entry)
		p.appendExecutable(entry)
	}
}

func (p *Pool) addWaiting(entry *pooledEntry) {
	queue := entry.queue
	if queue.waiting == nil {
		queue.waiting = map[uint64]*pooledEntry{}
	}
	entry.state, entry.waitingSince, entry.isUnfunded = stateWaiting, p.head, !queue.hasAccount
	queue.waiting[entry.Transfer.Nonce] = entry
	queue.waitingCost += entry.cost
	p.waiting = append(p.waiting, entry)
	p.chargeWaiting(entry.isUnfunded, entry.cost)
	p.waitingCount++
}

func (p *Pool) takeWaiting(entry *pooledEntry) {
	queue := entry.queue
	delete(queue.waiting, entry.Transfer.Nonce)
	if len(queue.waiting) == 0 {
		// A Go map never shrinks.
		queue.waiting = nil
	}
	queue.waitingCost -= entry.cost
	p.chargeWaiting(entry.isUnfunded, -entry.cost)
	p.waitingCount--
}
