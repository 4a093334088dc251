package blockstore

import (
	"errors"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// Indexed blocks stay in memory for clients that are still polling, up to an age and a total Block.getWeight.
// The weight covers a retry delay at the peak rate (journal/overload.md).
const (
	maxCachedAge    = 32 * time.Second
	maxCachedWeight = 450_000
)

// Maintain does a bounded step of pruning, indexing, merging and scrubbing, where each is due.
// Call it after final blocks and periodically without them, and again while it reports more work.
func (s *Store) Maintain() (hasMoreWork bool, err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.prune(); err != nil {
		return false, err
	}
	for _, step := range []func() (bool, error){func() (bool, error) { return s.indexer.indexNextRun(false) }, s.indexer.mergeRuns, s.scrubber.scrubNextBlock} {
		wasDue, err := step()
		if hasMoreWork = hasMoreWork || wasDue; err != nil {
			return false, err
		}
	}
	s.releaseCachedBlocks()
	return hasMoreWork, nil
}

func (s *Store) releaseCachedBlocks() {
	current, recent := s.getView()
	indexedCount, maxCount, weight := len(recent)-len(s.indexer.selectUnindexed(recent)), int(epochstore.CountBlocks(s.Chain, current.Head, maxCachedAge)), 0
	for offset, final := range slices.Backward(recent) {
		isCached := weight < maxCachedWeight && len(recent)-offset <= maxCount
		if !isCached && offset < indexedCount || final.Block.Header.Number < current.First {
			s.mutex.Lock()
			s.recent = slices.Clone(s.recent[offset+1:])
			s.mutex.Unlock()
			return
		}
		weight += final.Block.getWeight()
	}
}

// rebase durably moves the head forward to the block of the stored snapshot. The skipped blocks that it lacks become a gap.
// It must not run concurrently with Publish or WriteFinal.
func (s *Store) rebase(certificate *protocol.Certificate) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.indexer.indexEveryBlock(); err != nil {
		return err
	}
	header := &certificate.Header
	finalKeys, hasRecord := map[bodyKey]bool{}, false
	if err := s.scanFinalRecords(Range{First: s.GetHead().Header.Number + 1, Last: header.Number}, func(number uint64, record *finalRecord) {
		finalKeys[getBodyKey(&record.Certificate.Header)], hasRecord = true, number == header.Number
	}); err != nil {
		return err
	}
	s.writeMutex.Lock()
	s.unfinalized = slices.DeleteFunc(s.unfinalized, func(key bodyKey) bool { return finalKeys[key] })
	entries := s.deleteAbandonedBodies(bodyKey{height: header.Height})
	if !hasRecord {
		entries = append(entries, newRecordEntry(makeKey(tableFinals, header.Number), &finalRecord{Certificate: *certificate}))
	}
	err := s.writeWithMetadata(entries, func(next *metadata) {
		gap := Range{First: next.Head + 1, Last: header.Number}
		next.Head, next.HeadHeight = header.Number, header.Height
		next.addGap(gap)
		next.recordFirstSnapshot()
	})
	s.mutex.Lock()
	s.head, s.recent = certificate, nil
	s.mutex.Unlock()
	s.writeMutex.Unlock()
	if err := errors.Join(err, s.Database.Sync()); err != nil {
		return err
	}
	return s.restoreIntactBlocks()
}

// Backfill stores and indexes consecutive verified blocks, unsynced. It ignores them unless one gap holds them all.
func (s *Store) Backfill(blocks []Final) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.fillGap(blocks)
}

// fillGap is Backfill for a caller that holds maintenanceMutex.
func (s *Store) fillGap(blocks []Final) error {
	filled := Range{First: blocks[0].Block.Header.Number, Last: blocks[len(blocks)-1].Block.Header.Number}
	if !slices.ContainsFunc(s.GetGaps(), func(gap Range) bool { return gap.First <= filled.First && filled.Last <= gap.Last }) {
		return nil
	}
	for _, numbers := range s.indexer.listUnindexed(filled) {
		if err := s.indexer.addRun(blocks[numbers.First-filled.First : numbers.Last+1-filled.First]); err != nil {
			return err
		}
	}
	if err := s.indexer.limitRunCount(); err != nil {
		return err
	}
	var entries []storage.Entry
	var totalSize uint64
	for _, final := range blocks {
		blockEntries, size := encodeFinal(final, false)
		entries, totalSize = append(entries, blockEntries...), totalSize+size
	}
	return s.updateMetadata(entries, func(next *metadata) {
		next.Gaps = subtractRanges(next.Gaps, filled)
		next.StoredBytes += totalSize
	})
}
