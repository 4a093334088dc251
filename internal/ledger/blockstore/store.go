// Package blockstore stores a producer's blocks, its transaction and account indexes, and its state snapshot.
//
// A block's transfers are written once, as a Body, before the producer votes for it. Finality adds only a small
// record. Recent blocks are served from memory, and their index entries are written later in large batches.
// journal/block-storage.md has the measurements. A Store verifies nothing and is safe for concurrent use.
// Methods block on I/O unless they state otherwise.
package blockstore

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

var (
	// ErrNotFinal reports a number above the store's head.
	ErrNotFinal = errors.New("block is not final yet")
	// ErrPruned reports a final block that is older than the retention, or in a gap.
	ErrPruned = errors.New("block is not stored")
	// ErrCorrupt reports stored data that is missing or does not decode. A final block then becomes a gap.
	ErrCorrupt = errors.New("block store is corrupt")
)

// Config holds a store's dependencies and limits.
type Config struct {
	Chain      *protocol.Chain
	Database   storage.Database
	FileSystem storage.FileSystem
	Logger     *slog.Logger
	// RetentionBlocks and RetentionBytes bound the stored blocks. 0 means no limit.
	RetentionBlocks, RetentionBytes uint64
	// RetentionAge applies in place of a RetentionBlocks of 0.
	RetentionAge time.Duration
	// Archive lifts those bounds, for this and every later Open, until one has PruneArchive without Archive.
	Archive, PruneArchive bool
	// MergePhase, in [0, 1), staggers the merges of the index among the producers. It may change until the store is shared.
	MergePhase float64
}

// Store holds the blocks of one chain. Locks are taken in the order of the fields.
type Store struct {
	Config
	tables
	snapshotFiles

	snapshotMutex  sync.Mutex
	snapshotNumber atomic.Uint64
	// maintenanceMutex serializes indexing, pruning, backfilling and rebasing, and guards scrubber.
	maintenanceMutex sync.Mutex
	scrubber         scrubber
	// writeMutex serializes changes of metadata and unfinalized.
	writeMutex  sync.Mutex
	unfinalized []bodyKey

	mutex    sync.RWMutex
	metadata metadata
	head     *protocol.Certificate
	// recent holds consecutive blocks that end at head and include every block after the last run of index.
	// Its elements are never overwritten, so readers may keep the slice.
	recent []Final

	indexer indexer
	proofs  proofCache
}

// Open loads the store, and indexes the blocks without a run. Call LoadState next.
func Open(config Config) (_ *Store, err error) {
	s := &Store{Config: config, tables: tables{config.Database}, snapshotFiles: snapshotFiles{config.FileSystem, config.Chain.ID}, head: config.Chain.GenesisCertificate()}
	s.indexer.store, s.scrubber.store, s.proofs.tables, s.proofs.chainID = s, s, &s.tables, config.Chain.ID
	// lru.New fails only for a size below 1.
	s.proofs.outlines, _ = lru.New[uint64, *outline](cachedOutlineCount)
	s.proofs.buckets, _ = lru.New[Position, *provableBucket](cachedBucketCount)
	for _, load := range []func() error{s.removeDownload, s.loadMetadata, s.loadHead, s.applyRetention, s.updateArchiveFile, s.loadUnfinalized, s.indexer.openIndex, s.indexer.indexEveryBlock, s.restoreIntactBlocks} {
		if err := load(); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// OpenForReading returns a store that supports only GetFinal. It applies no retention.
func OpenForReading(config Config) (*Store, error) {
	s := &Store{Config: config, tables: tables{config.Database}}
	return s, s.loadMetadata()
}

// Close closes the index files. No other call may be in progress or follow.
func (s *Store) Close() error { return s.indexer.index.Close() }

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

// ListGapsAfterFirstSnapshot is GetGaps without the blocks that precede the snapshot with which the store began.
func (s *Store) ListGapsAfterFirstSnapshot() []Range {
	current, _ := s.getView()
	return subtractRanges(current.Gaps, Range{Last: current.FirstSnapshot})
}

// ListMissing returns the numbers up to the head without a stored block, in ascending order, without I/O.
// The first range starts at 0.
func (s *Store) ListMissing() []Range {
	current, _ := s.getView()
	return append([]Range{{Last: current.First - 1}}, current.Gaps...)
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
