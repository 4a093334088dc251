// Package mempool holds verified transfers until they are final, and selects them for blocks.
//
// A transfer is executable if the pool holds every nonce between its account's and its own, and the balance covers
// its fee after the amounts and fees of those transfers. Any other transfer is waiting, and is evicted after a timeout.
// An executable transfer is evicted only from a full pool, for one with a higher fee, or once its sponsor cannot pay.
// A sponsor's balance covers all of its pending fees after its own executable transfers.
package mempool

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Accounts reads a state.
type Accounts interface {
	// GetAccounts returns the account at each address. It is called concurrently, with or without the pool's lock.
	GetAccounts(addresses []protocol.Address) []trie.Slot
}

// Config bounds a pool.
type Config struct {
	// MaxTransferCount bounds the admission of submitted transfers, of which a third may be waiting. Forwarded
	// transfers and the reserve for local ones (see computeSpace) can add up to 5/16 more.
	MaxTransferCount int
	// PipelineDepth is the count of blocks after the last final one whose transfers may be selected already.
	PipelineDepth uint64
}

// NewConfig returns the default limits: three blocks of maxBlockTransactions transfers.
func NewConfig(maxBlockTransactions int) Config {
	// The minimum leaves tiny test networks room for waiting transfers.
	return Config{MaxTransferCount: max(3*maxBlockTransactions, 96)}
}

// Head identifies the last final block.
type Head struct {
	Number, TimestampMS uint64
}

// NewHead returns the Head of a final header.
func NewHead(header *protocol.Header) Head {
	return Head{Number: header.Number, TimestampMS: header.TimestampMS}
}

// Pool is safe for concurrent use. Its behavior depends only on the order of the calls.
type Pool struct {
	config   Config
	accounts Accounts
	// backlogLimit and incomingCount are the arguments of SetBacklog.
	backlogLimit, incomingCount atomic.Int64
	// lowestLimit is the lowest backlogLimit since the last Finalize.
	lowestLimit atomic.Int64
	// executableCount is that of the last unlock.
	executableCount atomic.Int64
	suggestedFee    atomic.Uint64
	// finalNumber is head.Number at the last unlock.
	finalNumber atomic.Uint64

	// idMutex lets Get read byID without mutex. Changes to byID hold both. A request looks up hundreds of IDs, and
	// under mutex each could wait for one chunk of a writer, and make the next chunk wait for the scheduler.
	idMutex sync.Mutex

	mutex     sync.RWMutex
	head      Head
	senders   index[protocol.Address, senderQueue]
	summaries []queueSummary // one for each element of senders
	byID      index[protocol.Hash, Entry]
	byShortID index[uint64, Entry]
	sponsors  map[protocol.Address]sponsorship
	// recipientCounts is a counting filter of the executable transfers' recipients. Its length is a power of two.
	recipientCounts []int32
	nextSequence    uint64
	// minFee is the argument of SetMinFee.
	minFee uint64
	// evictionIndex is the index in summaries at which evictCheapest resumes its search.
	evictionIndex int
	// lastSuggestedFee and overloadFee are from just before the last Finalize, when the pool was fullest. Fees below
	// overloadFee had less than 1/32 of the backlog limit free.
	lastSuggestedFee, overloadFee uint64

	usage
	executableCounts           feeHistogram
	evictedCount, expiredCount uint64
}

// New returns an empty pool on top of head. accounts reads the latest final state, and may run ahead of Finalize.
func New(config Config, accounts Accounts, head Head) *Pool {
	p := &Pool{
		accounts:  accounts,
		head:      head,
		senders:   newIndex(func(queue *senderQueue) protocol.Address { return queue.address }),
		byID:      newIndex(func(entry *Entry) protocol.Hash { return entry.ID }),
		byShortID: newIndex(func(entry *Entry) uint64 { return entry.ShortID }),
		sponsors:  map[protocol.Address]sponsorship{},
	}
	p.SetConfig(config)
	return p
}

// unlock releases the exclusive lock.
func (p *Pool) unlock() {
	p.executableCount.Store(int64(p.byID.count - p.waitingCount))
	p.finalNumber.Store(p.head.Number)
	p.mutex.Unlock()
}

// GetExecutableCount returns Stats.ExecutableCount without waiting for the lock, for the event loop.
func (p *Pool) GetExecutableCount() int { return int(p.executableCount.Load()) }

// Get returns the pending transfer with the given ID, or nil.
func (p *Pool) Get(id protocol.Hash) *Entry {
	p.idMutex.Lock()
	defer p.idMutex.Unlock()
	return p.byID.findValue(id)
}

// GetByShortIDs returns one entry per short ID, nil where there is none. Short IDs can collide, so the
// caller must check the result against the block's commitments, and fetch the transfers if that fails.
func (p *Pool) GetByShortIDs(shortIDs []uint64) []*Entry {
	entries := make([]*Entry, len(shortIDs))
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	_ = parallel.RunChunks(len(shortIDs), hashChunkSize, func(start, end int) error {
		p.byShortID.findValues(entries[start:end], func(i int) uint64 { return shortIDs[start+i] })
		return nil
	})
	return entries
}

// ListLocal returns up to limit pending transfers that clients submitted to this producer: the executable ones,
// and then the waiting ones, each oldest first and in nonce order for each sender.
func (p *Pool) ListLocal(limit int) []protocol.Transfer {
	var executable, waiting []candidate
	p.mutex.RLock()
	for _, summary := range p.summaries {
		var sequence uint64
		for _, entry := range summary.queue.entries {
			switch sequence = max(sequence, entry.sequence); {
			case entry.origin == Forwarded:
			case entry.isExecutable:
				executable = append(executable, candidate{entry: entry.Entry, sequence: sequence})
			default:
				waiting = append(waiting, candidate{entry: entry.Entry, sequence: sequence})
			}
		}
	}
	p.mutex.RUnlock()
	sorted := append(sortByAge(executable), sortByAge(waiting)...)
	transfers := make([]protocol.Transfer, min(limit, len(sorted)))
	for i := range transfers {
		transfers[i] = sorted[i].entry.Transfer
	}
	return transfers
}

func sortByAge(candidates []candidate) []candidate {
	slices.SortFunc(candidates, func(a, b candidate) int {
		if a.sequence != b.sequence {
			return cmp.Compare(a.sequence, b.sequence)
		}
		return cmp.Compare(a.entry.Transfer.Nonce, b.entry.Transfer.Nonce)
	})
	return candidates
}

// Stats describes a pool for metrics.
type Stats struct {
	ExecutableCount, WaitingCount, SenderCount int
	// EvictedCount and ExpiredCount are totals since New.
	EvictedCount, ExpiredCount uint64
}

// GetStats returns the current statistics.
func (p *Pool) GetStats() Stats {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return Stats{
		ExecutableCount: p.byID.count - p.waitingCount, WaitingCount: p.waitingCount, SenderCount: p.senders.count,
		EvictedCount: p.evictedCount, ExpiredCount: p.expiredCount,
	}
}
