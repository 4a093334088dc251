package blockstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"slices"
)

// This file finds the stored blocks that the metadata does not name, after damage to it or to an earlier block.

// One of these empty files repeats metadata.IsArchive outside the database. Release 0.2.0 wrote neither.
const (
	archiveFileName = "archive"
	pruningFileName = "pruning"
)

// scanFinalRecords visits the readable final records of numbers in ascending order. visit must not use the database.
func (t tables) scanFinalRecords(numbers Range, visit func(number uint64, record *finalRecord)) (err error) {
	scanErr := t.database.Scan(makeKey(tableFinals, numbers.First), append(makeKey(tableFinals, numbers.Last), 0), func(key, value []byte) bool {
		record := &finalRecord{}
		if err = decodeRecord(value, record); err == nil {
			visit(binary.BigEndian.Uint64(key[2:]), record)
		} else if errors.Is(err, ErrCorrupt) {
			err = nil
		}
		return err == nil
	})
	return cmp.Or(scanErr, err)
}

// rebuildMetadata derives the metadata from the final records. A new store has none. The scrub checks their bodies.
func (s *Store) rebuildMetadata() error {
	rebuilt := &s.metadata
	*rebuilt = metadata{Layout: layoutVersion, First: 1}
	err := s.scanFinalRecords(Range{First: 1, Last: math.MaxUint64}, func(number uint64, record *finalRecord) {
		gap := Range{First: rebuilt.Head + 1, Last: number - 1}
		if record.Size == 0 { // The record of a snapshot's block has only the certificate.
			gap.Last = number
		}
		if gap.First <= gap.Last {
			rebuilt.Gaps = append(rebuilt.Gaps, gap)
		}
		rebuilt.Head, rebuilt.HeadHeight, rebuilt.StoredBytes = number, record.Certificate.Header.Height, rebuilt.StoredBytes+record.Size
	})
	if err != nil {
		return err
	}
	if rebuilt.Head > 0 {
		rebuilt.Gaps = rebuilt.complement(rebuilt.listStored())
		s.Logger.Error("the block store's metadata was lost, and is rebuilt from its blocks", "last_number", rebuilt.Head, "gap_count", len(rebuilt.Gaps))
	}
	if s.FileSystem == nil {
		return nil
	}
	names, err := s.FileSystem.ListFiles()
	stored := *rebuilt
	if len(stored.Gaps) > 0 && stored.Gaps[0].First == 1 {
		stored.First = stored.Gaps[0].Last + 1
	}
	rebuilt.IsArchive = slices.Contains(names, archiveFileName) || !slices.Contains(names, pruningFileName) && s.isOverRetention(&stored)
	return err
}

// updateArchiveFile creates one of archiveFileName and pruningFileName, and removes the other.
func (s *Store) updateArchiveFile() error {
	name, otherName := pruningFileName, archiveFileName
	if s.Archive {
		name, otherName = otherName, name
	}
	if err := s.FileSystem.Remove(otherName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := s.FileSystem.OpenFile(name, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), s.FileSystem.SyncDirectory())
}

// restoreIntactBlocks fills the gaps with the blocks that the database still holds. Those are the blocks after a
// damaged one, if the head moved back before it and a snapshot then skipped them. The caller holds maintenanceMutex.
func (s *Store) restoreIntactBlocks() error {
	var numbers []uint64
	for _, gap := range s.GetGaps() {
		if err := s.scanFinalRecords(gap, func(number uint64, _ *finalRecord) { numbers = append(numbers, number) }); err != nil {
			return err
		}
	}
	var blocks []Final
	transferCount := 0
	for index, number := range numbers {
		final, err := s.decodeFinal(number)
		if err == nil {
			blocks, transferCount = append(blocks, final), transferCount+len(final.Block.Transfers)
		} else if !errors.Is(err, ErrCorrupt) {
			return err
		}
		isLast := err != nil || index+1 == len(numbers) || numbers[index+1] != number+1
		if len(blocks) > 0 && (isLast || isRunFull(len(blocks), transferCount)) {
			if err := s.fillGap(blocks); err != nil {
				return err
			}
			blocks, transferCount = nil, 0
		}
	}
	return nil
}
