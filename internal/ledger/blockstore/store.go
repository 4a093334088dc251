// Package blockstore stores a producer's blocks, its transaction and account indexes, and its state snapshot.
//
// A block's transfers are written once, as a Body, before the producer votes for it. Finality adds only a small
// record. Recent blocks are served from memory, and their index entries are written later in large batches.
// journal/block-storage.md has the measurements. A Store verifies nothing and is safe for concurrent use.
// Methods block on I/O unless they state otherwise.
package blockstore

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

var (
	// ErrNotFinal reports a number above the store's head.
	ErrNotFinal = errors.New("block is not final yet")
	// ErrPruned reports a final block that is older than the retention, or that a snapshot skipped.
	ErrPruned = errors.New("block is not stored")
	// ErrCorrupt reports stored data that is missing or does not decode.
	ErrCorrupt = errors.New("block store is corrupt")
)

// Config holds a store's dependencies and limits.
type Config struct {
	Chain      *protocol.Chain
	Database   storage.Database
	FileSystem storage.FileSystem
	// RetentionBlocks and RetentionBytes bound the stored blocks. 0 means no limit.
	RetentionBlocks, RetentionBytes uint64
}

// Range is an inclusive range of block numbers.
type Range struct {
	First, Last uint64
}

// metadata is written atomically with every change that it describes.
type metadata struct {
	// Head and HeadHeight belong to the last written final block.
	Head, HeadHeight uint64
	// Indexed is the last number whose index entries are written.
	Indexed uint64
	// First is the lowest number that is not pruned.
	First uint64
	// Gaps holds, in ascending order, the numbers that snapshots skipped and Backfill has not stored.
	Gaps        []Range
	StoredBytes uint64
}

func (m *metadata) isStored(number uint64) bool {
	isInGap := func(gap Range) bool { return gap.First <= number && number <= gap.Last }
	return number >= m.First && !slices.ContainsFunc(m.Gaps, isInGap)
}

// Store holds the blocks of one chain. Locks are taken in the order of the fields.
type Store struct {
	Config

	snapshotMutex  sync.Mutex
	snapshotNumber atomic.Uint64
	// maintenanceMutex serializes indexing, pruning, backfilling and rebasing.
	maintenanceMutex sync.Mutex
	// writeMutex serializes changes of metadata and unfinalized.
	writeMutex  sync.Mutex
	unfinalized []bodyKey

	mutex    sync.RWMutex
	metadata metadata
	head     *protocol.Certificate
	// recent holds consecutive blocks that end at head and include every block above metadata.Indexed.
	// Its elements are never overwritten, so readers may keep the slice.
	recent []Final

	bucketCache bucketCache
}

// Open loads the store. Call LoadState next.
func Open(config Config) (*Store, error) {
	s := &Store{Config: config, metadata: metadata{First: 1}, head: config.Chain.GenesisCertificate()}
	if _, err := s.getRecord(makeKey(tableMetadata), &s.metadata); err != nil {
		return nil, err
	}
	if s.metadata.Head > 0 {
		record, err := s.readFinalRecord(s.metadata.Head)
		if err != nil {
			return nil, err
		}
		s.head = &record.Certificate
	}
	if s.head.Header.ChainID != config.Chain.ID {
		return nil, fmt.Errorf("stored blocks belong to chain %s, the genesis is chain %s", s.head.Header.ChainID, config.Chain.ID)
	}
	for number := s.metadata.Indexed + 1; number <= s.metadata.Head; number++ {
		final, err := s.readFinal(number)
		if err != nil {
			return nil, err
		}
		s.recent = append(s.recent, final)
	}
	return s, s.loadUnfinalized()
}

// GetHead returns the certificate of the last published block, without I/O.
func (s *Store) GetHead() *protocol.Certificate {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.head
}

// GetGaps returns the ranges that Backfill may store, in ascending order, without I/O.
func (s *Store) GetGaps() []Range {
	current, _ := s.getView()
	return current.Gaps
}

// ListMissing returns the numbers up to the head without a stored block, in ascending order, without I/O.
// The first range starts at 0.
func (s *Store) ListMissing() []Range {
	current, _ := s.getView()
	return append([]Range{{0, current.First - 1}}, current.Gaps...)
}

// GetFirstNumber returns the number after the newest missing block up to lastNumber, without I/O.
func (s *Store) GetFirstNumber(lastNumber uint64) (firstNumber uint64) {
	for _, missing := range s.ListMissing() {
		if missing.First <= lastNumber {
			firstNumber = min(missing.Last, lastNumber) + 1
		}
	}
	return firstNumber
}

// GetStoredBytes returns the size of the stored final blocks, without I/O.
func (s *Store) GetStoredBytes() uint64 {
	current, _ := s.getView()
	return current.StoredBytes
}

func (s *Store) getView() (metadata, []Final) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.metadata, s.recent
}

// writeWithMetadata atomically writes entries and the metadata after edit, which must not modify Gaps in place.
// The caller holds writeMutex.
func (s *Store) writeWithMetadata(entries []storage.Entry, edit func(*metadata)) error {
	next, _ := s.getView()
	edit(&next)
	if err := s.Database.Write(append(entries, newRecordEntry(makeKey(tableMetadata), &next))...); err != nil {
		return fmt.Errorf("writing the block store: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.metadata = next
	return nil
}

// updateMetadata is writeWithMetadata for a caller that does not hold writeMutex.
func (s *Store) updateMetadata(entries []storage.Entry, edit func(*metadata)) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.writeWithMetadata(entries, edit)
}
