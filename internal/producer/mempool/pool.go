// Package mempool holds verified transfers until they are final, and selects them for blocks.
//
// A transfer is executable if its sender has an account and the pool holds every nonce between the
// account's and its own. Any other transfer is waiting. An executable transfer leaves the pool only when
// it expires or its nonce is used; a waiting one can also be evicted. Overload is refused at admission.
package mempool

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Accounts reads the latest final state.
type Accounts interface {
	// GetAccounts returns the account at each address. It is called concurrently, with or without the pool's lock.
	// It may run ahead of Pool.Finalize, but must not advance during that call.
	GetAccounts(addresses []protocol.Address) []trie.Slot
}

// Config bounds a pool. Waiting transfers use at most a third of it.
type Config struct {
	// MaxTransferCount and MaxBytes bound the admission of submitted transfers. Forwarded transfers and the
	// reserve for local ones (see computeSpace) can add up to 5/16 more.
	MaxTransferCount int
	MaxBytes         int
	// MaxWaitingBlocks is the number of final blocks, and of seconds, after which a waiting transfer is evicted.
	MaxWaitingBlocks uint64
}

// Head identifies the last final block.
type Head struct {
	Number, TimestampMS uint64
}

// NewHead returns the Head of a final header.
func NewHead(header *protocol.Header) Head {
	return Head{Number: header.Number, TimestampMS: header.TimestampMS}
}

// NewConfig returns the default limits: a backlog of three blocks of maxBlockTransactions transfers.
func NewConfig(maxBlockTransactions int) Config {
	// The minimum leaves tiny test networks room for waiting transfers.
	count := max(3*maxBlockTransactions, 96)
	return Config{MaxTransferCount: count, MaxBytes: 320 * count, MaxWaitingBlocks: 60}
}

// Pool is safe for concurrent use. Its behavior depends only on the order of the calls.
type Pool struct {
	config   Config
	accounts Accounts
	// minCost is the least that a transfer is charged against MaxBytes, so that one budget enforces both limits.
	minCost int
	// backlogLimitCount and incomingCount are the arguments of SetBacklog.
	backlogLimitCount, incomingCount atomic.Int64

	mutex     sync.RWMutex
	head      Head
	senders   map[protocol.Address]*senderQueue
	byID      map[protocol.Hash]*pooledEntry
	byShortID map[uint64]*pooledEntry
	// recipientCounts holds the number of executable transfers to each address.
	recipientCounts map[protocol.Address]int32
	// executable is in the order in which transfers became executable, which is nonce order for each sender.
	executable []executableSlot
	// waiting is in order of arrival. Until the next Finalize it also holds entries that no longer wait.
	waiting []*pooledEntry
	// used holds the entries that updateAccount has removed, until sweep deletes them from the maps.
	used []*pooledEntry

	usage
	waitingCount               int
	evictedCount, expiredCount uint64
}

// New returns an empty pool on top of head. It panics if a limit is not positive.
func New(config Config, accounts Accounts, head Head) *Pool {
	if config.MaxTransferCount <= 0 || config.MaxBytes <= 0 || config.MaxWaitingBlocks == 0 {
		panic(fmt.Sprintf("mempool: every limit must be positive in %+v", config))
	}
	p := &Pool{
		config:          config,
		accounts:        accounts,
		minCost:         (config.MaxBytes + config.MaxTransferCount - 1) / config.MaxTransferCount,
		head:            head,
		senders:         map[protocol.Address]*senderQueue{},
		byID:            map[protocol.Hash]*pooledEntry{},
		byShortID:       map[uint64]*pooledEntry{},
		recipientCounts: map[protocol.Address]int32{},
	}
	p.SetBacklog(config.MaxTransferCount, 0)
	return p
}

// Get returns the pending transfer with the given ID, or nil.
func (p *Pool) Get(id protocol.Hash) *Entry {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.byID[id].getEntry()
}

// GetByShortIDs returns one entry per short ID, nil where there is none. Short IDs can collide, so the
// caller must check the result against the block's commitments, and fetch the transfers if that fails.
func (p *Pool) GetByShortIDs(shortIDs []uint64) []*Entry {
	entries := make([]*Entry, len(shortIDs))
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for i, shortID := range shortIDs {
		entries[i] = p.byShortID[shortID].getEntry()
	}
	return entries
}

// ListLocal returns up to limit pending transfers that clients submitted to this producer: the executable ones,
// and then the waiting ones, each oldest first.
func (p *Pool) ListLocal(limit int) []protocol.Transfer {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	var transfers []protocol.Transfer
	collect := func(entry *pooledEntry, state entryState) {
		if entry.state == state && entry.origin != Forwarded && len(transfers) < limit {
			transfers = append(transfers, entry.Transfer)
		}
	}
	for _, slot := range p.executable {
		collect(slot.pooled, stateExecutable)
	}
	for _, entry := range p.waiting {
		collect(entry, stateWaiting)
	}
	return transfers
}

// Stats describes a pool for metrics.
type Stats struct {
	ExecutableCount, WaitingCount, SenderCount int
	// ChargedBytes is the part of Config.MaxBytes in use.
	ChargedBytes int
	// EvictedCount and ExpiredCount are totals since New.
	EvictedCount, ExpiredCount uint64
}

// GetStats returns the current statistics.
func (p *Pool) GetStats() Stats {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return Stats{
		ExecutableCount: len(p.executable), WaitingCount: p.waitingCount, SenderCount: len(p.senders),
		ChargedBytes: p.totalCost, EvictedCount: p.evictedCount, ExpiredCount: p.expiredCount,
	}
}
