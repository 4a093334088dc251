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
	// ErrUnfunded is a case of ErrFull.
	ErrUnfunded = fmt.Errorf("the sender's balance does not cover the fee, and for such transfers %w", ErrFull)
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
	// used and projected hold what the pool and each sender would use after the earlier entries.
	used, projected, currentBacklog := p.usage, map[protocol.Address]senderUsage{}, p.getBacklog()
	for i, entry := range entries {
		queue, transfer, applied := p.senders[entry.Sender], &entry.Transfer, currentBacklog
		sender, isProjected := projected[entry.Sender]
		if !isProjected {
			sender = queue.getUsage(accounts[i])
		}
		// A transfer that closes a gap is exempt, because the transfers behind it are already verified.
		if _, next := queue.findNonce(transfer.Nonce + 1); origin == Forwarded || next != nil && sender.canAppend(transfer) {
			applied = backlog{limit: p.config.MaxTransferCount}
		}
		if errs[i] = p.checkNonce(entry, queue, accounts[i]); errs[i] == nil {
			errs[i] = p.checkCapacity(entry, origin, &sender, &used, applied)
		}
		switch {
		case errs[i] == nil && sender.canAppend(transfer):
			used.countByOrigin[origin]++
			used.checkedCount++
			sender.appendTransfer(transfer)
		case errs[i] == nil:
			used.countByOrigin[origin]++
			used.waitingCount++
			if sender.waitingCount++; !sender.canPay(transfer) {
				used.unfundedCount++
			}
		case errors.Is(errs[i], ErrAlreadyPending) && sender.canAppend(transfer):
			sender.appendTransfer(transfer)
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
		queue := p.senders[entry.Sender]
		if p.updateAccount(queue, accounts[i]); queue != nil && len(queue.entries) == 0 {
			queue = nil
		}
		if errs[i] = p.checkNonce(entry, queue, accounts[i]); errs[i] != nil {
			continue
		}
		sender := queue.getUsage(accounts[i])
		if errs[i] = p.checkCapacity(entry, origin, &sender, &p.usage, backlog{limit: p.config.MaxTransferCount}); errs[i] != nil {
			continue
		}
		if queue == nil {
			queue = p.addQueue(entry.Sender, accounts[i])
		}
		if p.insertEntry(queue, entry, origin); len(p.byID) > p.config.getMaxCount() {
			p.evictCheapest()
		}
	}
	return errs
}

// checkNonce returns the refusals that do not depend on the free space. queue may be nil.
func (p *Pool) checkNonce(entry *Entry, queue *senderQueue, account trie.Slot) error {
	transfer := &entry.Transfer
	if queue != nil && !queue.isOlderThan(account) {
		account = queue.account
	}
	if transfer.Nonce < account.Nonce {
		return fmt.Errorf("%w: nonce %d, next nonce of the account %d", ErrNonceUsed, transfer.Nonce, account.Nonce)
	}
	if p.isExpired(transfer) {
		return fmt.Errorf("%w: expiry %d, next block %d", ErrExpired, transfer.Expiry, p.head.Number+1)
	}
	if _, pending := queue.findNonce(transfer.Nonce); pending != nil {
		if pending.ID == entry.ID {
			return ErrAlreadyPending
		}
		return fmt.Errorf("%w: nonce %d, pending ID %s", ErrNonceConflict, transfer.Nonce, pending.ID)
	}
	return nil
}
