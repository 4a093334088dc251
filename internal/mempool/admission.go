package mempool

import (
	"errors"
	"fmt"
	"sync"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Origin says how a transfer reached this producer.
type Origin uint8

const (
	// Local marks a transfer that a client submitted to this producer.
	Local Origin = iota
	// Forwarded marks a transfer that another producer admitted.
	Forwarded
)

// The errors of Check and Add. Those that overload produces are returned unwrapped, without allocation.
var (
	// ErrAlreadyPending is a success for the submitter: the pool holds a transfer with this ID.
	ErrAlreadyPending = errors.New("the transfer is already pending")
	// ErrFull is temporary: a retry can succeed after the next block.
	ErrFull = errors.New("the mempool is full")
	// ErrSenderLimit is temporary: a retry can succeed once the sender's earlier transfers are final.
	ErrSenderLimit = errors.New("the sender has reached its share of the mempool")
	// ErrUnknownSender is temporary if a transfer to the sender is on its way.
	ErrUnknownSender = errors.New("the sender has no account, and no pending transfer creates it")
	// ErrNonceUsed also results from resubmitting a transfer that is final, so look for its receipt.
	ErrNonceUsed = errors.New("the nonce is already used")
	// ErrNonceConflict means that a different transfer with the same sender and nonce is pending.
	ErrNonceConflict = errors.New("a different transfer with this nonce is pending")
	// ErrExpired means that no future block can execute the transfer.
	ErrExpired = errors.New("the transfer has expired")
)

// Check returns what Add would return now for each entry alone, without changing the pool. Call it before
// verifying the signatures, so that overload and duplicates cost no verification.
func (p *Pool) Check(entries []*Entry, origin Origin) []error {
	errs, accounts := make([]error, len(entries)), p.lockWithSenders(p.mutex.RLocker(), entries)
	defer p.mutex.RUnlock()
	for i, entry := range entries {
		queue := p.senders[entry.Sender]
		if queue == nil {
			queue = &senderQueue{nonce: accounts[i].Nonce, hasAccount: accounts[i].Exists}
		}
		errs[i] = p.checkAdmission(entry, origin, queue)
	}
	return errs
}

// lockWithSenders acquires lock and returns the accounts of the entries' senders, as of finalNumber or later.
// It reads them before it locks, because the reads miss the CPU cache (journal/throughput.md).
func (p *Pool) lockWithSenders(lock sync.Locker, entries []*Entry) []trie.Slot {
	senders := make([]protocol.Address, len(entries))
	for i, entry := range entries {
		senders[i] = entry.Sender
	}
	p.mutex.RLock()
	finalNumber := p.finalNumber
	p.mutex.RUnlock()
	accounts := p.accounts.GetAccounts(senders)
	lock.Lock()
	if p.finalNumber != finalNumber {
		// Finalize updated only the senders that had a queue.
		accounts = p.accounts.GetAccounts(senders)
	}
	return accounts
}

// Add admits entries whose signatures have been verified, in order, and returns one error or nil for each.
// Forward exactly the Local entries with a nil error.
func (p *Pool) Add(entries []*Entry, origin Origin) []error {
	errs, accounts := make([]error, len(entries)), p.lockWithSenders(&p.mutex, entries)
	defer p.mutex.Unlock()
	for i, entry := range entries {
		queue, isPooled := p.senders[entry.Sender]
		if !isPooled {
			queue = &senderQueue{nonce: accounts[i].Nonce, hasAccount: accounts[i].Exists}
		}
		if errs[i] = p.checkAdmission(entry, origin, queue); errs[i] != nil {
			continue
		}
		if !isPooled {
			p.senders[entry.Sender] = queue
		}
		p.insert(&pooledEntry{Entry: entry, queue: queue, cost: p.getCost(entry), origin: origin})
	}
	return errs
}

func (p *Pool) checkAdmission(entry *Entry, origin Origin, queue *senderQueue) error {
	transfer := &entry.Transfer
	if transfer.Nonce < queue.nonce {
		return fmt.Errorf("%w: nonce %d, next nonce of the account %d", ErrNonceUsed, transfer.Nonce, queue.nonce)
	}
	if p.isExpired(transfer) {
		return fmt.Errorf("%w: expiry %d, next block %d", ErrExpired, transfer.Expiry, p.finalNumber+1)
	}
	if pending := queue.find(transfer.Nonce); pending != nil {
		if pending.ID == entry.ID {
			return ErrAlreadyPending
		}
		return fmt.Errorf("%w: nonce %d, pending ID %s", ErrNonceConflict, transfer.Nonce, pending.ID)
	}
	cost, capacity := p.getCost(entry), p.getCapacity(origin)
	if queue.wouldExecute(transfer.Nonce) {
		// The sender's waiting transfers do not count, so they never prevent it from filling their gap.
		return checkShare(cost, queue.executableCost, capacity-p.totalCost)
	}
	if err := checkShare(cost, queue.executableCost+queue.waitingCost, capacity-p.totalCost); err != nil {
		return err
	}
	waitingCapacity := capacity / 3
	// The transfer that creates the account may still be on its way from another producer, so a sender
	// without one can wait too, but only in the first half of the waiting area.
	if !queue.hasAccount && p.waitingCost+cost > waitingCapacity/2 && p.recipientCounts[entry.Sender] == 0 {
		return ErrUnknownSender
	}
	return checkShare(cost, queue.waitingCost, waitingCapacity-p.waitingCost)
}

// checkShare applies a dynamic threshold (Choudhury and Hahne, 1998): a sender may hold twice the free
// space. One sender can take two thirds of an empty pool, and k senders leave 1/(2k+1) of it to the rest.
func checkShare(cost, senderCost, freeCost int) error {
	if cost > freeCost {
		return ErrFull
	}
	if senderCost+cost > 2*(freeCost-cost) && senderCost > 0 {
		return ErrSenderLimit
	}
	return nil
}

// getCapacity returns the total cost up to which a transfer of origin is admitted. Forwarded transfers
// get a quarter more, because producers admit concurrently and should all end up with each transfer.
// Local ones keep a reserve beyond that, so that a faulty producer cannot block admission by forwarding.
func (p *Pool) getCapacity(origin Origin) int {
	capacity := p.config.MaxBytes
	switch reserve := capacity / 16; {
	case origin == Forwarded:
		return capacity + capacity/4
	case p.localCost < reserve && p.totalCost > capacity-reserve:
		return capacity + capacity/4 + reserve
	default:
		return capacity
	}
}

func (p *Pool) getCost(entry *Entry) int {
	return max(entry.Transfer.Size(), p.minCost)
}
