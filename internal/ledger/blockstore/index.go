package blockstore

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore/runindex"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// positionIndexBits is the width of Position.Index in an index entry.
	positionIndexBits = 24
	// Recent blocks become a run once they reach either size. That bounds what a lookup searches block by block,
	// and what a restart indexes again.
	runTransferCount = 100_000
	runBlockCount    = 256
)

// Position locates a transaction in the final chain.
type Position struct {
	Number uint64
	Index  uint32
}

// End is a position after every transaction.
var End = decodePosition(0)

// encode returns the value of an index entry. Later positions have lower values.
func (p Position) encode() uint64 {
	return ^(p.Number<<positionIndexBits | uint64(min(p.Index, 1<<positionIndexBits-1)))
}

func decodePosition(value uint64) Position {
	return Position{^value >> positionIndexBits, uint32(^value % (1 << positionIndexBits))}
}

// keyKind is the lowest bit of an index key. The others are the start of an ID or a hash of an address, so a reader
// checks each transaction that it finds.
type keyKind uint64

const (
	kindID keyKind = iota
	kindAccount
)

// A sender chooses every byte of a recipient. So an address's key depends on a secret, or else anyone could give an
// account any count of entries that each lookup has to read and reject. Blocks in memory use memorySeed, because their
// entries are computed before they reach a store.
var memorySeed = maphash.MakeSeed()

// indexSecret keys the account entries of one store's runs.
type indexSecret [16]byte

// getIndexKey returns the key of an ID or address in a block in memory.
func getIndexKey(kind keyKind, value [32]byte) uint64 {
	if kind == kindAccount {
		return maphash.Comparable(memorySeed, value) | uint64(kind)
	}
	return binary.BigEndian.Uint64(value[:]) &^ 1
}

// getRunKey returns the key of an ID or address in a run.
func (s *indexSecret) getRunKey(kind keyKind, value [32]byte) uint64 {
	if kind == kindID {
		return getIndexKey(kind, value)
	}
	var input [len(s) + len(value)]byte
	copy(input[:], s[:])
	copy(input[len(s):], value[:])
	hash := sha256.Sum256(input[:])
	return binary.BigEndian.Uint64(hash[:]) | uint64(kind)
}

// sortEntries returns the entries of lists in order. Keys are mostly hashes, so it first distributes them by their
// leading bits.
func sortEntries(lists ...[]runindex.Entry) []runindex.Entry {
	count := 0
	for _, list := range lists {
		count += len(list)
	}
	groupBits := bits.Len(uint(count / 4))
	sorted, offsets := make([]runindex.Entry, count), make([]int32, 1<<groupBits+1)
	for _, list := range lists {
		for _, entry := range list {
			offsets[entry.Key>>(64-groupBits)]++
		}
	}
	for group := 1; group < len(offsets); group++ {
		offsets[group] += offsets[group-1]
	}
	for _, list := range lists {
		for _, entry := range list {
			offset := &offsets[entry.Key>>(64-groupBits)]
			*offset--
			sorted[*offset] = entry
		}
	}
	for group := range 1 << groupBits {
		slices.SortFunc(sorted[offsets[group]:offsets[group+1]], runindex.CompareEntries)
	}
	return sorted
}

// newEntries returns the block's sorted entries of kind. A skipped transaction changes no account, and has no account entry.
func (b *Block) newEntries(kind keyKind, getKey func(keyKind, [32]byte) uint64) []runindex.Entry {
	entries := make([]runindex.Entry, 0, (1+int(kind))*len(b.Transfers))
	var senders []protocol.Address
	if kind == kindAccount {
		senders = protocol.ComputeSenderAddresses(b.Transfers)
	}
	for index := range b.Transfers {
		add := func(key [32]byte) {
			entries = append(entries, runindex.Entry{Key: getKey(kind, key), Value: Position{b.Header.Number, uint32(index)}.encode()})
		}
		if kind == kindID {
			add(b.GetIDs()[index])
		} else if b.Results[index] != protocol.ResultSkipped {
			add(senders[index])
			add(b.Transfers[index].Recipient)
			if sponsor, isSponsored := b.Transfers[index].GetSponsor(); isSponsored {
				add(sponsor.Address())
			}
		}
	}
	return slices.Compact(sortEntries(entries))
}

// indexer keeps a run of the transaction index for each stored block that is not recent.
type indexer struct {
	store *Store
	index *runindex.Index
	// secret is metadata.IndexSecret, and is constant after Open.
	secret indexSecret
	// repairedDamageCount is the damage count of index when it last covered every stored block outside recent.
	repairedDamageCount atomic.Uint64
}

func (x *indexer) openIndex() (err error) {
	s := x.store
	if x.secret = s.metadata.IndexSecret; x.secret == (indexSecret{}) {
		_, _ = rand.Read(x.secret[:]) // Read never fails.
		if s.metadata.Head > 0 {
			s.Logger.Info("indexing the stored blocks again", "first_number", s.metadata.First, "last_number", s.metadata.Head)
		}
		if err := s.updateMetadata(nil, func(next *metadata) { next.IndexSecret = x.secret }); err != nil {
			return err
		}
	}
	x.index, err = runindex.Open(s.FileSystem, s.Chain.ID.String()+string(x.secret[:]))
	return err
}

// listUnindexed returns the parts of ranges that no run covers.
func (x *indexer) listUnindexed(ranges ...Range) []Range {
	return subtractRanges(ranges, x.index.ListRanges()...)
}

func isRunFull(blockCount, transferCount int) bool {
	return blockCount >= runBlockCount || transferCount >= runTransferCount
}

// addRun indexes consecutive blocks.
func (x *indexer) addRun(blocks []Final) error {
	var lists [][]runindex.Entry
	for _, final := range blocks {
		lists = append(lists, final.Block.getEntries[kindID](), final.Block.newEntries(kindAccount, x.secret.getRunKey))
	}
	return x.index.Add(Range{First: blocks[0].Block.Header.Number, Last: blocks[len(blocks)-1].Block.Header.Number}, sortEntries(lists...))
}

// indexNextRun indexes the oldest stored blocks without a run, and reports whether it found any. Unless isForced is set,
// it leaves the recent blocks until they fill a run. The caller holds maintenanceMutex.
func (x *indexer) indexNextRun(isForced bool) (bool, error) {
	s := x.store
	damageCount := x.index.GetDamageCount()
	current, recent := s.getView()
	for _, numbers := range x.listUnindexed(current.listStored()...) {
		var blocks []Final
		isFull := false
		for number, transferCount := numbers.First, 0; number <= numbers.Last && !isFull; number++ {
			final, err := s.GetFinal(number)
			if err != nil {
				return true, ignoreMissingBlock(err)
			}
			blocks, transferCount = append(blocks, final), transferCount+len(final.Block.Transfers)
			isFull = isRunFull(len(blocks), transferCount)
		}
		if _, isRecent := findRecent(x.selectUnindexed(recent), numbers.First); isForced || isFull || !isRecent {
			// A run must not survive a crash that loses its blocks.
			if err := s.Database.Sync(); err != nil {
				return false, err
			}
			return true, x.addRun(blocks)
		}
	}
	x.repairedDamageCount.Store(damageCount)
	return false, nil
}

// indexEveryBlock is indexNextRun until every stored block has a run.
func (x *indexer) indexEveryBlock() error {
	for {
		wasDue, err := x.indexNextRun(true)
		if err != nil || !wasDue {
			return err
		}
		if err := x.limitRunCount(); err != nil {
			return err
		}
	}
}

// limitRunCount merges while there are too many runs, each of which is an open file.
func (x *indexer) limitRunCount() (err error) {
	// Below this count, merging would only delay the caller.
	const maxRunCount = 40
	for canMerge := true; err == nil && canMerge && len(x.index.ListRanges()) > maxRunCount; {
		canMerge, err = x.mergeRuns()
	}
	return err
}

// selectUnindexed returns the blocks of recent that follow the last run.
func (x *indexer) selectUnindexed(recent []Final) []Final {
	ranges := x.index.ListRanges()
	if len(ranges) == 0 || len(recent) == 0 {
		return recent
	}
	first := recent[0].Block.Header.Number
	return recent[min(uint64(len(recent)), max(first, ranges[len(ranges)-1].Last+1)-first):]
}

// mergeRuns does one step of merging. Once blocks are pruned, no run may grow to outlast much of its blocks.
func (x *indexer) mergeRuns() (bool, error) {
	s := x.store
	const minRunCount = 3
	maxBlockCount := End.Number
	if current, _ := s.getView(); current.First > 1 {
		maxBlockCount = (current.Head + 1 - current.First) / minRunCount
	}
	wasDue, err := x.index.Merge(maxBlockCount, s.MergePhase)
	if errors.Is(err, runindex.ErrDamaged) {
		s.Logger.Error("rebuilding a part of the index", "error", err)
		return true, nil
	}
	return wasDue, err
}
