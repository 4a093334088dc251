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
	// Priority marks a local transfer of a small request. These have a reserve that large batches cannot use.
	Priority
	originCount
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

// Check returns what Add would return now, without changing the pool, and also applies the backlog limit to local
// entries. Call it before verifying the signatures, so that overload and duplicates cost no verification.
// It does not report conflicts among entries, because any of them may be forged.
func (p *Pool) Check(entries []*Entry, origin Origin) []error {
	errs, accounts := make([]error, len(entries)), p.lockWithSenders(p.mutex.RLocker(), entries)
	defer p.mutex.RUnlock()
	// usage and projected hold what the pool and each sender would use after the earlier entries.
	usage, projected, currentBacklog := p.usage, map[protocol.Address]senderUsage{}, p.getBacklog()
	for i, entry := range entries {
		queue := p.senders[entry.Sender]
		if queue == nil {
			queue = &senderQueue{nonce: accounts[i].Nonce, hasAccount: accounts[i].Exists}
		}
		sender, isProjected := projected[entry.Sender]
		if !isProjected {
			sender = queue.getUsage()
		}
		nonce, applied := entry.Transfer.Nonce, currentBacklog
		// A transfer that closes a gap is exempt, because the transfers behind it are already verified.
		if origin == Forwarded || sender.wouldExecute(nonce) && queue.waiting[nonce+1] != nil {
			applied = backlog{limit: p.config.MaxBytes}
		}
		if errs[i] = p.checkNonce(entry, queue); errs[i] == nil {
			errs[i] = p.checkCapacity(entry, origin, sender, usage, applied)
		}
		switch cost := p.getCost(entry); {
		case errs[i] == nil && sender.wouldExecute(nonce):
			usage.charge(origin, cost)
			sender.executableCost, sender.nextNonce = sender.executableCost+cost, max(sender.nextNonce, nonce+1)
		case errs[i] == nil:
			usage.charge(origin, cost)
			usage.chargeWaiting(!sender.hasAccount, cost)
			sender.waitingCost += cost
		case isProjected && nonce == sender.nextNonce && errors.Is(errs[i], ErrAlreadyPending):
			sender.nextNonce++
		default:
			continue
		}
		projected[entry.Sender] = sender
	}
	return errs
}

// lockWithSenders acquires lock and returns the accounts of the entries' senders, as of the head or later.
// It reads them before it locks, because the reads miss the CPU cache (journal/throughput.md).
func (p *Pool) lockWithSenders(lock sync.Locker, entries []*Entry) []trie.Slot {
	senders := make([]protocol.Address, len(entries))
	for i, entry := range entries {
		senders[i] = entry.Sender
	}
	p.mutex.RLock()
	finalNumber := p.head.Number
	p.mutex.RUnlock()
	accounts := p.accounts.GetAccounts(senders)
	lock.Lock()
	if p.head.Number != finalNumber {
		// Finalize updated only the senders that had a queue.
		accounts = p.accounts.GetAccounts(senders)
	}
	return accounts
}

// Add admits entries whose signatures have been verified, in order, and returns one error or nil for each.
// It applies only the limits of Config, so that no verification is wasted. Forward exactly the local entries with a nil error.
func (p *Pool) Add(entries []*Entry, origin Origin) []error {
	errs, accounts := make([]error, len(entries)), p.lockWithSenders(&p.mutex, entries)
	defer p.mutex.Unlock()
	for i, entry := range entries {
		queue, isPooled := p.senders[entry.Sender]
		if !isPooled {
			queue = &senderQueue{nonce: accounts[i].Nonce, hasAccount: accounts[i].Exists}
		}
		if errs[i] = p.checkNonce(entry, queue); errs[i] != nil {
			continue
		}
		if errs[i] = p.checkCapacity(entry, origin, queue.getUsage(), p.usage, backlog{limit: p.config.MaxBytes}); errs[i] != nil {
			continue
		}
		if !isPooled {
			p.senders[entry.Sender] = queue
		}
		p.insert(&pooledEntry{Entry: entry, queue: queue, cost: p.getCost(entry), origin: origin})
	}
	return errs
}

// checkNonce returns the refusals that do not depend on the free space.
func (p *Pool) checkNonce(entry *Entry, queue *senderQueue) error {
	transfer := &entry.Transfer
	if transfer.Nonce < queue.nonce {
		return fmt.Errorf("%w: nonce %d, next nonce of the account %d", ErrNonceUsed, transfer.Nonce, queue.nonce)
	}
	if p.isExpired(transfer) {
		return fmt.Errorf("%w: expiry %d, next block %d", ErrExpired, transfer.Expiry, p.head.Number+1)
	}
	if pending := queue.find(transfer.Nonce); pending != nil {
		if pending.ID == entry.ID {
			return ErrAlreadyPending
		}
		return fmt.Errorf("%w: nonce %d, pending ID %s", ErrNonceConflict, transfer.Nonce, pending.ID)
	}
	return nil
}
