package mempool

import (
	"math/bits"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

const (
	// reserveDivisor relates each reserve to the backlog limit.
	reserveDivisor = 16
	// maxNonceGap bounds how far a local transfer may be ahead of its sender's next nonce. Each transfer that fills the
	// gap moves the waiting ones in their array.
	maxNonceGap = 8192
	// Local transfers may wait for an earlier nonce in a sixteenth of the backlog limit, and at least minGapAreaSize.
	// That covers the reordering among producers.
	minGapAreaSize = 4096
)

// usage holds the counts that are charged against the pool's limits.
type usage struct {
	// unfundedCount is the part of waitingCount whose senders cannot pay.
	waitingCount, unfundedCount int
	countByOrigin               [originCount]int
	// checkedCount is the count of executable transfers that the current call of checkEntries has passed.
	checkedCount int
}

// senderUsage is the part of a senderQueue that the limits depend on.
type senderUsage struct {
	run
	waitingCount int
}

// getUsage returns the usage of a sender whose latest account is given. q may be nil or older than account.
func (q *senderQueue) getUsage(account trie.Slot) senderUsage {
	if q == nil {
		return senderUsage{run: newRun(account)}
	}
	r := q.executable
	if account.Nonce == q.account.Nonce && account.SponsoredCount == q.account.SponsoredCount {
		r.Balance += max(account.Balance, q.account.Balance) - q.account.Balance
	} else if q.isOlderThan(account) { // only between a commit and its Finalize
		index, _ := q.findNonce(account.Nonce)
		for r = newRun(account); q.canAppendEntry(&r, index); index++ {
			r.appendTransfer(&q.entries[index].Transfer)
		}
	}
	index, _ := q.findNonce(r.Nonce)
	return senderUsage{r, len(q.entries) - index}
}

// appendWaiting extends the run over the transfers of queue that its last transfer has made executable.
func (s *senderUsage) appendWaiting(queue *senderQueue) {
	for _, next := queue.findNonce(s.Nonce); next != nil && s.canAppend(&next.Transfer); _, next = queue.findNonce(s.Nonce) {
		s.appendTransfer(&next.Transfer)
		s.waitingCount--
	}
}

// backlog bounds the executable and incoming transfers by limit, which is at most Config.MaxTransferCount.
type backlog struct {
	limit, incomingCount int
}

// SetBacklog makes Admit refuse a local transfer that has limit transfers ahead of it: the executable ones that pay at
// least as much, and incomingCount that other producers admitted and that are not verified yet.
// It does not wait for the pool's lock.
func (p *Pool) SetBacklog(limit, incomingCount int) {
	p.backlogLimit.Store(int64(min(limit, p.config.MaxTransferCount)))
	p.lowestLimit.Store(min(p.lowestLimit.Load(), int64(limit)))
	p.incomingCount.Store(int64(incomingCount))
}

// SetConfig replaces the argument of New. It evicts nothing, and must not run concurrently with SetBacklog.
func (p *Pool) SetConfig(config Config) {
	p.mutex.Lock()
	defer p.unlock()
	p.config, p.recipientCounts = config, make([]int32, 2<<bits.Len(uint(config.MaxTransferCount)))
	for _, summary := range p.summaries {
		for _, entry := range summary.queue.entries[:summary.queue.executable.length] {
			*p.getRecipientCounter(entry.Transfer.Recipient)++
		}
	}
	p.lowestLimit.Store(int64(config.MaxTransferCount))
	p.SetBacklog(config.MaxTransferCount, 0)
}

// GetBacklogLimit returns the limit that SetBacklog has applied.
func (p *Pool) GetBacklogLimit() int { return int(p.backlogLimit.Load()) }

func (p *Pool) getBacklog() backlog {
	return backlog{limit: p.GetBacklogLimit(), incomingCount: int(p.incomingCount.Load())}
}

// checkCapacity returns the refusal of an entry that does not fit, or nil. Cheaper executable transfers do not count.
func (p *Pool) checkCapacity(entry *Entry, origin Origin, sender *senderUsage, used *usage, applied backlog) error {
	transfer := &entry.Transfer
	var fee uint64
	if sender.canPay(transfer) {
		fee = min(p.getBacklogFee(transfer), sender.fee)
	}
	freeCount, waitingCapacity := p.computeSpace(origin, p.executableCounts.countAhead(fee)+used.checkedCount, used, applied)
	if sender.canAppend(transfer) {
		// The sender's waiting transfers do not count, so they never prevent it from filling their gap.
		return checkShare(sender.length, freeCount)
	}
	// Under overload the missing nonce or credit may have been refused, and this transfer would wait in vain. Gaps
	// outlast the overload that made them, and then they fill their own area.
	if isOverloaded := freeCount < 1 || fee < p.overloadFee; origin != Forwarded {
		freeGapCount := max(p.GetBacklogLimit()/reserveDivisor, minGapAreaSize) - (used.waitingCount - used.unfundedCount)
		switch {
		case transfer.Nonce <= sender.Nonce:
			if isOverloaded {
				return ErrUnfunded
			}
		case isOverloaded || transfer.Nonce-sender.Nonce > maxNonceGap || checkShare(sender.waitingCount, freeGapCount) != nil:
			return NonceGapError{ExpectedNonce: sender.Nonce}
		}
	}
	if err := checkShare(sender.length+sender.waitingCount, freeCount); err != nil {
		return err
	}
	// The sender may have a receipt that this producer has not seen yet, so one that cannot pay can wait too. Such
	// senders get only half of the waiting area, unless a pending transfer funds them.
	switch {
	case sender.canPay(transfer) || used.unfundedCount < waitingCapacity/2 || *p.getRecipientCounter(entry.Sender) > 0:
	case sender.Exists:
		return ErrUnfunded
	default:
		return ErrUnknownSender
	}
	return checkShare(sender.waitingCount, waitingCapacity-used.waitingCount)
}

// getMaxCount returns the most transfers that the pool ever holds.
func (c Config) getMaxCount() int {
	return c.MaxTransferCount + c.MaxTransferCount/4 + c.MaxTransferCount/reserveDivisor
}

// computeSpace returns the count of transfers of origin that still fit behind aheadCount executable ones, and the size
// of their waiting area.
// Forwarded transfers get a quarter more, because producers admit concurrently and should all end up with each transfer.
// Each local origin keeps a reserve beyond that, so that a faulty producer cannot block admission by forwarding.
func (p *Pool) computeSpace(origin Origin, aheadCount int, used *usage, applied backlog) (freeCount, waitingCapacity int) {
	capacity, usedCount := p.config.MaxTransferCount, aheadCount+used.waitingCount
	if origin == Forwarded {
		capacity += capacity / 4
		return capacity - usedCount, capacity / 3
	}
	sharedCount := min(capacity-usedCount, applied.limit-aheadCount-applied.incomingCount)
	reservedCount := min(applied.limit/reserveDivisor-used.countByOrigin[origin], p.config.getMaxCount()-usedCount)
	return max(sharedCount, reservedCount), capacity / 3
}

// checkShare applies a dynamic threshold (Choudhury and Hahne, 1998): a sender may hold twice the free
// space. One sender can take two thirds of an empty pool, and k senders leave 1/(2k+1) of it to the rest.
func checkShare(senderCount, freeCount int) error {
	if freeCount < 1 {
		return ErrFull
	}
	if senderCount > 0 && senderCount+1 > 2*(freeCount-1) {
		return ErrSenderLimit
	}
	return nil
}
