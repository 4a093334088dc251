package mempool

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/prefetch"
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

// The errors of Admit and Add. Those that overload produces are returned unwrapped, without allocation.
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
	// ErrUnfundedSponsor is a case of ErrUnfunded.
	ErrUnfundedSponsor error = unfundedSponsorError{}
	// ErrNonceUsed also results from resubmitting a transfer that is final, so look for its receipt.
	ErrNonceUsed = errors.New("the nonce is already used")
	// ErrNonceConflict means that a different transfer with the same sender and nonce is pending.
	ErrNonceConflict = errors.New("a different transfer with this nonce is pending")
	// ErrExpired means that no future block can execute the transfer.
	ErrExpired = errors.New("the transfer has expired")
	// ErrLowFee does not wrap protocol.ErrInvalid, because an honest peer may be on the other side of a change of min_fee.
	ErrLowFee = errors.New("is below min_fee")
)

type unfundedSponsorError struct{}

func (unfundedSponsorError) Error() string {
	return "the sponsor's balance does not cover the fee after its other pending transfers and fees"
}

func (unfundedSponsorError) Unwrap() error { return ErrUnfunded }

// NonceGapError is the case of ErrFull in which only the sender's next nonce could be admitted.
type NonceGapError struct {
	// ExpectedNonce follows the sender's final and executable transfers.
	ExpectedNonce uint64
}

func (e NonceGapError) Error() string {
	return fmt.Sprintf("the mempool admits only the sender's next nonce, which is %d", e.ExpectedNonce)
}

func (NonceGapError) Unwrap() error { return ErrFull }

// Admit passes the entries that the pool would accept to verify, so that overload and duplicates cost no verification,
// and adds those for which verify returns nil. It returns one error or nil for each entry. Forward exactly the local
// entries with a nil error.
func (p *Pool) Admit(entries []*Entry, origin Origin, verify func([]*protocol.Transfer) []error) []error {
	accounts, finalNumber := p.readSenders(entries)
	errs := p.checkEntries(entries, accounts, origin)
	var transfers []*protocol.Transfer
	for i, entry := range entries {
		if errs[i] == nil {
			transfers = append(slices.Grow(transfers, len(entries)-i), &entry.Transfer)
		}
	}
	if len(transfers) == 0 {
		return errs
	}
	results := verify(transfers)
	for i := range errs {
		if errs[i] == nil {
			errs[i], results = results[0], results[1:]
		}
	}
	p.addEntries(entries, accounts, finalNumber, origin, errs)
	return errs
}

// Add is Admit for verified entries. It applies only the limits of Config.
func (p *Pool) Add(entries []*Entry, origin Origin) []error {
	errs := make([]error, len(entries))
	accounts, finalNumber := p.readSenders(entries)
	p.addEntries(entries, accounts, finalNumber, origin, errs)
	return errs
}

// checkEntries applies the backlog limit too. It does not report conflicts among entries, because any may be forged.
func (p *Pool) checkEntries(entries []*Entry, accounts []trie.Slot, origin Origin) []error {
	errs, queues, projected := make([]error, len(entries)), make([]*senderQueue, len(entries)), make([]senderUsage, len(entries))
	previous := linkSenders(entries)
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	p.senders.findValues(queues, func(i int) protocol.Address { return entries[i].Sender })
	// used and projected hold what the pool and each sender would use after the earlier entries.
	used, currentBacklog := p.usage, p.getBacklog()
	for i, entry := range entries {
		queue, transfer, applied := queues[i], &entry.Transfer, currentBacklog
		var sender senderUsage
		if previous[i] >= 0 {
			sender = projected[previous[i]]
		} else {
			sender = queue.getUsage(accounts[i])
		}
		// A transfer that closes a gap is exempt, because the transfers behind it are already verified.
		if origin == Forwarded || sender.canAppend(transfer) && queue.hasNonce(transfer.Nonce+1) {
			applied = backlog{limit: p.config.MaxTransferCount}
		}
		if errs[i] = p.checkAccounts(entry, queue, accounts[i]); errs[i] == nil {
			errs[i] = p.checkCapacity(entry, origin, &sender, &used, applied)
		}
		switch {
		case errs[i] == nil && sender.canAppend(transfer):
			used.countByOrigin[origin]++
			used.checkedCount++
			sender.appendTransfer(transfer)
			sender.appendWaiting(queue)
		case errs[i] == nil:
			used.countByOrigin[origin]++
			used.waitingCount++
			if sender.waitingCount++; !sender.canPay(transfer) {
				used.unfundedCount++
			}
		}
		projected[i] = sender
	}
	return errs
}

// linkSenders returns for each entry the index of its sender's previous one, or -1.
func linkSenders(entries []*Entry) []int32 {
	previous, latest := make([]int32, len(entries)), make(map[protocol.Address]int32, len(entries))
	for i, entry := range entries {
		previous[i], latest[entry.Sender] = latest[entry.Sender]-1, int32(i+1)
	}
	return previous
}

// readSenders returns the accounts of the entries' senders as of finalNumber or later, without holding the lock.
func (p *Pool) readSenders(entries []*Entry) (accounts []trie.Slot, finalNumber uint64) {
	finalNumber = p.finalNumber.Load()
	return p.accounts.GetAccounts(listSenders(entries)), finalNumber
}

func listSenders(entries []*Entry) []protocol.Address {
	senders := make([]protocol.Address, len(entries))
	for i, entry := range entries {
		senders[i] = entry.Sender
	}
	return senders
}

// prefetchIndexes starts to load what insertEntry and releaseEntry change for entry.
func (p *Pool) prefetchIndexes(entry *Entry) {
	p.byID.prefetchKey(entry.ID)
	p.byShortID.prefetchKey(entry.ShortID)
	prefetch.Load(p.getRecipientCounter(entry.Transfer.Recipient))
}

// prefetchInsertions starts to load what addChunk reads for the first prefetchWidth of entries, whose senders have accounts.
func (p *Pool) prefetchInsertions(entries []*Entry, accounts []trie.Slot) {
	var buffer [prefetchWidth]*senderQueue
	queues := buffer[:min(prefetchWidth, len(entries))]
	p.senders.findValues(queues, func(i int) protocol.Address { return entries[i].Sender })
	// Between a commit and the end of its Finalize, addChunk releases the final transfers of its senders.
	var accountBuffer [prefetchWidth]trie.Slot
	outdatedCount := 0
	for i, queue := range queues {
		if p.prefetchIndexes(entries[i]); queue != nil {
			prefetch.Load(&p.summaries[queue.summaryIndex])
			prefetch.Load(&queue.entries[len(queue.entries)-1])
			if accounts[i].Nonce > queue.account.Nonce {
				queues[outdatedCount], accountBuffer[outdatedCount], outdatedCount = queue, accounts[i], outdatedCount+1
			}
		}
	}
	p.prefetchReleases(queues[:outdatedCount], accountBuffer[:])
}

// addEntries adds the entries whose element of errs is nil, or sets that element. It ignores the backlog limit, so that
// no verification is wasted. accounts and finalNumber come from readSenders.
func (p *Pool) addEntries(entries []*Entry, accounts []trie.Slot, finalNumber uint64, origin Origin, errs []error) {
	for start := 0; start < len(entries); start += chunkSize {
		end := min(start+chunkSize, len(entries))
		p.addChunk(entries[start:end], accounts[start:end], finalNumber, origin, errs[start:end])
	}
}

func (p *Pool) addChunk(entries []*Entry, accounts []trie.Slot, finalNumber uint64, origin Origin, errs []error) {
	p.mutex.Lock()
	defer p.unlock()
	if p.head.Number != finalNumber {
		// Finalize updated only the senders that had a queue.
		accounts = p.accounts.GetAccounts(listSenders(entries))
	}
	for i, entry := range entries {
		if i%prefetchWidth == 0 {
			p.prefetchInsertions(entries[i:], accounts[i:])
		}
		if errs[i] != nil {
			continue
		}
		queue := p.senders.findValue(entry.Sender)
		if p.updateAccount(queue, accounts[i]); queue != nil && len(queue.entries) == 0 {
			queue = nil
		}
		if errs[i] = p.checkAccounts(entry, queue, accounts[i]); errs[i] != nil {
			continue
		}
		sender := queue.getUsage(accounts[i])
		if errs[i] = p.checkCapacity(entry, origin, &sender, &p.usage, backlog{limit: p.config.MaxTransferCount}); errs[i] != nil {
			continue
		}
		if queue == nil {
			queue = p.addQueue(entry, accounts[i])
		}
		if p.insertEntry(queue, entry, origin); p.byID.count > p.config.getMaxCount() {
			p.evictCheapest()
		}
	}
	p.evictExcessFees(p.listAffectedSponsors(entries))
	p.suggestedFee.Store(max(p.lastSuggestedFee, p.computeSuggestedFee()))
}

// checkAccounts returns the refusals that do not depend on the free space. queue may be nil.
func (p *Pool) checkAccounts(entry *Entry, queue *senderQueue, account trie.Slot) error {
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
	if transfer.Fee < p.minFee {
		return fmt.Errorf("fee %d %w %d", transfer.Fee, ErrLowFee, p.minFee)
	}
	if _, pending := queue.findNonce(transfer.Nonce); pending != nil {
		if pending.ID == entry.ID {
			return ErrAlreadyPending
		}
		return fmt.Errorf("%w: nonce %d, pending ID %s", ErrNonceConflict, transfer.Nonce, pending.ID)
	}
	return p.checkSponsor(transfer)
}
