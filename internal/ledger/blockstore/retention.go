package blockstore

import (
	"errors"
	"math"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// pruneFraction makes pruning remove this fraction of the retention at once, so that range deletions are rare.
const pruneFraction = 16

// applyRetention converts layout 1, decides whether the store is an archive, and makes a gap of the pruned blocks that
// the retention now asks for.
func (s *Store) applyRetention() error {
	var entries []storage.Entry
	wasArchive := s.metadata.IsArchive
	if s.metadata.Layout < layoutVersion {
		s.Logger.Info("converting the index of the stored blocks", "first_number", s.metadata.First, "last_number", s.metadata.Head)
		wasArchive = s.isOverRetention(&s.metadata)
		entries = []storage.Entry{newRangeDeletion(tableOldIDs, math.MaxUint64), newRangeDeletion(tableOldAccounts, math.MaxUint64)}
	}
	if wasArchive && !s.Archive && !s.PruneArchive {
		s.Logger.Warn("the data directory is an archive and stays one; set archive to confirm that, or prune_archive to delete its old blocks")
		s.Archive = true
	}
	if s.Archive {
		s.RetentionBlocks, s.RetentionBytes, s.RetentionAge = 0, 0, 0
	}
	return s.updateMetadata(entries, func(next *metadata) {
		next.Layout, next.IsArchive = layoutVersion, s.Archive
		gap := Range{First: s.getFirstRetained(next), Last: next.First - 1}
		// A store that its size has pruned stays above this size, and would prune the fetched blocks again.
		hasSpace := s.RetentionBytes == 0 || next.StoredBytes < s.RetentionBytes-2*(s.RetentionBytes/pruneFraction)
		if gap.First <= gap.Last && hasSpace && s.hasEpochOfHead() {
			next.First = gap.First
			next.addGap(gap)
		}
		next.recordFirstSnapshot()
	})
}

// hasEpochOfHead reports whether the intervals of the stored blocks are known.
func (s *Store) hasEpochOfHead() bool { return epochstore.HasEpoch(s.Chain, &s.GetHead().Header) }

// countRetained returns the count of blocks that RetentionBlocks or RetentionAge asks for, or 0 for all.
func (s *Store) countRetained(current *metadata) uint64 {
	if s.RetentionBlocks > 0 {
		return s.RetentionBlocks
	}
	return epochstore.CountBlocks(s.Chain, current.Head, s.RetentionAge)
}

// getFirstRetained returns the first of those blocks.
func (s *Store) getFirstRetained(current *metadata) uint64 {
	if count := s.countRetained(current); count > 0 && count <= current.Head {
		return current.Head + 1 - count
	}
	return 1
}

func (s *Store) isOverBlockLimit(current *metadata) bool {
	return s.getFirstRetained(current) > current.First+s.countRetained(current)/pruneFraction
}

func (s *Store) isOverByteLimit(current *metadata) bool {
	return s.RetentionBytes > 0 && current.StoredBytes > s.RetentionBytes
}

// isOverRetention reports whether the store has more blocks than pruning leaves, which shows that it was an archive.
func (s *Store) isOverRetention(current *metadata) bool {
	// A store that has been pruned exceeds a limit between the commit that crosses it and the next step of maintenance.
	tolerated := *current
	if tolerated.First > 1 {
		tolerated.First += 1 + s.countRetained(current)/pruneFraction
		tolerated.StoredBytes -= min(tolerated.StoredBytes, s.RetentionBytes/pruneFraction)
	}
	return s.isOverBlockLimit(&tolerated) || s.isOverByteLimit(&tolerated)
}

// prune deletes the blocks beyond the retention. It keeps the head, and every block that a restart reads.
func (s *Store) prune() error {
	current, _ := s.getView()
	first, byBlocks, end := current.First, current.First, min(s.snapshotNumber.Load(), current.Head)
	if s.isOverBlockLimit(&current) && s.hasEpochOfHead() {
		byBlocks = s.getFirstRetained(&current)
	}
	var excessBytes, prunedBytes, lastHeight uint64
	if s.isOverByteLimit(&current) {
		excessBytes = current.StoredBytes - s.RetentionBytes + s.RetentionBytes/pruneFraction
	}
	for ; first < end && (first < byBlocks || prunedBytes < excessBytes); first++ {
		if !current.isStored(first) {
			continue
		}
		if record, err := s.readFinalRecord(first); err == nil {
			prunedBytes, lastHeight = prunedBytes+record.Size, record.Certificate.Header.Height
		} else if !errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	if first == current.First {
		return nil
	}
	// Readers must see the new limit before the data disappears.
	if err := s.updateMetadata(nil, func(next *metadata) {
		next.First, next.StoredBytes = first, next.StoredBytes-min(prunedBytes, next.StoredBytes)
		next.Gaps = subtractRanges(next.Gaps, Range{Last: first - 1})
	}); err != nil {
		return err
	}
	return errors.Join(s.Database.Write(newRangeDeletion(tableBodies, lastHeight+1), newRangeDeletion(tableFinals, first)), s.indexer.index.Prune(first))
}
