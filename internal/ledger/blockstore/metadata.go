package blockstore

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore/runindex"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// layoutVersion 1 had no metadata.Layout or metadata.IsArchive, and kept the index in the database.
// Its blocks, which are still read, have no finalRecord.EndIndexes or storedBucket.descriptor.
const layoutVersion = 2

// Range is an inclusive range of block numbers.
type Range = runindex.Range

// subtractRanges returns the parts of ranges outside removed.
func subtractRanges(ranges []Range, removed ...Range) []Range {
	for _, cut := range removed {
		var remaining []Range
		for _, kept := range ranges {
			if kept.First < cut.First {
				remaining = append(remaining, Range{First: kept.First, Last: min(kept.Last, cut.First-1)})
			}
			if kept.Last > cut.Last {
				remaining = append(remaining, Range{First: max(kept.First, cut.Last+1), Last: kept.Last})
			}
		}
		ranges = remaining
	}
	return ranges
}

// metadata is written atomically with every change that it describes.
type metadata struct {
	Layout uint8
	// Head and HeadHeight belong to the last written final block.
	Head, HeadHeight uint64
	// First is the lowest number that is not pruned.
	First uint64
	// Gaps holds, in ascending order, the numbers from First on that Backfill has to store.
	Gaps        []Range
	StoredBytes uint64
	IsArchive   bool
	// IndexSecret is random. The index files of another secret are rebuilt.
	IndexSecret indexSecret
	// FirstSnapshot is the last number of the gap with which the store began, or 0.
	FirstSnapshot uint64
	// ScrubbedRepair is the value of storage.RepairKey at the start of the last complete scrub.
	ScrubbedRepair string
}

func (m *metadata) isStored(number uint64) bool {
	isInGap := func(gap Range) bool { return gap.First <= number && number <= gap.Last }
	return number >= m.First && !slices.ContainsFunc(m.Gaps, isInGap)
}

// complement returns the numbers from First to Head outside ranges.
func (m *metadata) complement(ranges []Range) []Range {
	if m.First > m.Head {
		return nil
	}
	return subtractRanges([]Range{{First: m.First, Last: m.Head}}, ranges...)
}

func (m *metadata) listStored() []Range { return m.complement(m.Gaps) }

func (m *metadata) addGap(gap Range) { m.Gaps = m.complement(subtractRanges(m.listStored(), gap)) }

// recordFirstSnapshot sets FirstSnapshot if that is 0 and no stored block precedes the first gap.
func (m *metadata) recordFirstSnapshot() {
	if m.FirstSnapshot == 0 && len(m.Gaps) > 0 && m.Gaps[0].First == m.First {
		m.FirstSnapshot = m.Gaps[0].Last
	}
}

func (s *Store) loadMetadata() error {
	exists, err := s.getRecord(makeKey(tableMetadata), &s.metadata)
	if !exists && err == nil {
		return s.rebuildMetadata()
	}
	if s.metadata.Layout > layoutVersion {
		return fmt.Errorf("%w: the block store has layout %d, expected at most %d", storage.ErrFormat, s.metadata.Layout, layoutVersion)
	}
	return err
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
