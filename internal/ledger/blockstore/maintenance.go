package blockstore

import (
	"errors"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A segment is written once the blocks that are not indexed reach either size. A restart reads them again.
	segmentTransferCount = 100_000
	segmentBlockCount    = 256
	// Indexed blocks stay in memory while they are within both sizes of the head, for clients that are still polling.
	cachedTransferCount = 150_000
	cachedBlockCount    = 32
	// pruneFraction makes pruning remove this fraction of the retention at once, so that range deletions are rare.
	pruneFraction = 16
)

// Maintain writes index segments, releases cached blocks and prunes, where each is due. Call it after final blocks.
func (s *Store) Maintain() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	blocks, transferCount := s.listUnindexed(), 0
	for _, final := range blocks {
		transferCount += len(final.Block.Transfers)
	}
	if transferCount >= segmentTransferCount || len(blocks) >= segmentBlockCount || s.isIndexingDueForPruning(len(blocks)) {
		if err := s.writeIndexes(blocks); err != nil {
			return err
		}
	}
	err := s.prune()
	s.releaseCachedBlocks()
	return err
}

// isIndexingDueForPruning reports whether unindexedCount blocks are a large part of the retention. Only indexed blocks are pruned.
func (s *Store) isIndexingDueForPruning(unindexedCount int) bool {
	current, _ := s.getView()
	return s.RetentionBlocks > 0 && uint64(unindexedCount) > s.RetentionBlocks/2 || s.isOverByteLimit(&current)
}

func (s *Store) isOverByteLimit(current *metadata) bool {
	return s.RetentionBytes > 0 && current.StoredBytes > s.RetentionBytes
}

func (s *Store) listUnindexed() []Final {
	current, recent := s.getView()
	return slices.DeleteFunc(slices.Clone(recent), func(final Final) bool {
		return final.Block.Header.Number <= current.Indexed || final.Block.Header.Number > current.Head
	})
}

func (s *Store) writeIndexes(blocks []Final) error {
	if len(blocks) == 0 {
		return nil
	}
	return s.updateMetadata(encodeIndexes(blocks), func(next *metadata) { next.Indexed = blocks[len(blocks)-1].Block.Header.Number })
}

func (s *Store) releaseCachedBlocks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	transferCount := 0
	for offset, final := range slices.Backward(s.recent) {
		number := final.Block.Header.Number
		isCached := transferCount < cachedTransferCount && len(s.recent)-offset <= cachedBlockCount && number >= s.metadata.First
		if !isCached && number <= s.metadata.Indexed {
			s.recent = slices.Clone(s.recent[offset+1:])
			return
		}
		transferCount += len(final.Block.Transfers)
	}
}

// prune deletes the blocks beyond the retention. It keeps the head, and every block that a restart reads.
func (s *Store) prune() error {
	current, _ := s.getView()
	first, end := current.First, min(s.snapshotNumber.Load(), current.Indexed, current.Head)
	byBlocks := first
	if s.RetentionBlocks > 0 && current.Head >= first+s.RetentionBlocks+s.RetentionBlocks/pruneFraction {
		byBlocks = current.Head + 1 - s.RetentionBlocks
	}
	var excessBytes, prunedBytes, lastHeight uint64
	if s.isOverByteLimit(&current) {
		excessBytes = current.StoredBytes - s.RetentionBytes + s.RetentionBytes/pruneFraction
	}
	for ; first < end && (first < byBlocks || prunedBytes < excessBytes); first++ {
		if current.isStored(first) {
			record, err := s.readFinalRecord(first)
			if err != nil {
				return err
			}
			prunedBytes, lastHeight = prunedBytes+record.Size, record.Certificate.Header.Height
		}
	}
	if first == current.First {
		return nil
	}
	// Readers must see the new limit before the data disappears.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	s.metadata.First = first
	s.mutex.Unlock()
	return s.writeWithMetadata([]storage.Entry{
		newRangeDeletion(tableBodies, lastHeight+1), newRangeDeletion(tableFinals, first),
		newRangeDeletion(tableIDs, first/epochBlockCount), newRangeDeletion(tableAccounts, first/epochBlockCount),
	}, func(next *metadata) {
		next.StoredBytes -= prunedBytes
		next.Gaps = subtractRange(next.Gaps, Range{0, first - 1})
	})
}

func subtractRange(ranges []Range, removed Range) []Range {
	var remaining []Range
	for _, kept := range ranges {
		if kept.First < removed.First {
			remaining = append(remaining, Range{kept.First, min(kept.Last, removed.First-1)})
		}
		if kept.Last > removed.Last {
			remaining = append(remaining, Range{max(kept.First, removed.Last+1), kept.Last})
		}
	}
	return remaining
}

// Rebase durably moves the head forward to the block of the stored snapshot. The skipped blocks become a gap.
// It must not run concurrently with Publish or WriteFinal.
func (s *Store) Rebase(certificate *protocol.Certificate) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.writeIndexes(s.listUnindexed()); err != nil {
		return err
	}
	header := &certificate.Header
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	entries := s.deleteAbandonedBodies(bodyKey{height: header.Height})
	entries = append(entries, newRecordEntry(makeKey(tableFinals, header.Number), &finalRecord{Certificate: *certificate}))
	err := s.writeWithMetadata(entries, func(next *metadata) {
		next.Gaps = append(slices.Clone(next.Gaps), Range{next.Head + 1, header.Number})
		next.Head, next.HeadHeight, next.Indexed = header.Number, header.Height, header.Number
	})
	s.mutex.Lock()
	s.head, s.recent = certificate, nil
	s.mutex.Unlock()
	return errors.Join(err, s.Database.Sync())
}

// Backfill stores and indexes consecutive verified blocks, unsynced. It ignores them unless one gap holds them all.
func (s *Store) Backfill(blocks []Final) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	filled := Range{blocks[0].Block.Header.Number, blocks[len(blocks)-1].Block.Header.Number}
	if !slices.ContainsFunc(s.GetGaps(), func(gap Range) bool { return gap.First <= filled.First && filled.Last <= gap.Last }) {
		return nil
	}
	entries, totalSize := encodeIndexes(blocks), uint64(0)
	for _, final := range blocks {
		blockEntries, size := encodeFinal(final, false)
		entries, totalSize = append(entries, blockEntries...), totalSize+size
	}
	return s.updateMetadata(entries, func(next *metadata) {
		next.Gaps = subtractRange(next.Gaps, filled)
		next.StoredBytes += totalSize
	})
}
