package blockstore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file handles the keys that the database has lost: an old block becomes a gap, and a block that the state
// depends on moves the head back. Peers supply either again.

// readStored runs read, which reads the block of number from the database. If that block is corrupt, it becomes a gap.
func (s *Store) readStored(number uint64, read func() error) error {
	if err := s.checkStored(number); err != nil {
		return err
	}
	err := read()
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	size := s.getStoredSize(number)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	// Pruning may have deleted the block during the read.
	if err := s.checkStored(number); err != nil {
		return err
	}
	s.Logger.Error("a stored block is damaged and will be fetched again", "number", number, "error", err)
	return cmp.Or(s.writeWithMetadata(nil, func(next *metadata) {
		next.addGap(Range{First: number, Last: number})
		next.StoredBytes -= min(size, next.StoredBytes)
	}), err)
}

func (s *Store) checkStored(number uint64) error {
	switch current, _ := s.getView(); {
	case number > current.Head:
		return fmt.Errorf("%w: number %d, the head is %d", ErrNotFinal, number, current.Head)
	case !current.isStored(number):
		return fmt.Errorf("%w: number %d; every block from number %d on is", ErrPruned, number, s.GetFirstNumber(current.Head))
	}
	return nil
}

// getStoredSize returns a block's part of metadata.StoredBytes, or 0 if its record is unreadable.
func (s *Store) getStoredSize(number uint64) uint64 {
	record, _ := s.readFinalRecord(number)
	return record.Size
}

func ignoreMissingBlock(err error) error {
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrPruned) {
		return nil
	}
	return err
}

// loadHead sets the head to the latest block with a readable certificate.
func (s *Store) loadHead() error {
	for number := s.metadata.Head; number > 0; number-- {
		if record, err := s.readFinalRecord(number); err == nil {
			s.head = &record.Certificate
			break
		} else if !errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	if s.head.Header.ChainID != s.Chain.ID {
		return fmt.Errorf("stored blocks belong to chain %s, the genesis is chain %s", s.head.Header.ChainID, s.Chain.ID)
	}
	if s.head.Header.Number < s.metadata.Head {
		return s.truncate(s.head)
	}
	return nil
}

// truncate moves the head back. It runs before the store is shared.
func (s *Store) truncate(head *protocol.Certificate) error {
	header, size := &head.Header, uint64(0)
	s.Logger.Error("a block after the state snapshot, or its epoch, is damaged, so the later ones will be fetched again", "number", header.Number+1)
	for number := header.Number + 1; number <= s.metadata.Head; number++ {
		if s.metadata.isStored(number) {
			size += s.getStoredSize(number)
		}
	}
	s.head = head
	return s.updateMetadata(nil, func(next *metadata) {
		next.Gaps = subtractRanges(next.Gaps, Range{First: header.Number + 1, Last: next.Head})
		next.Head, next.HeadHeight, next.First = header.Number, header.Height, min(next.First, header.Number+1)
		next.StoredBytes -= min(size, next.StoredBytes)
	})
}

// scrubber reads every stored block after a repair of the database, to find the damaged ones.
type scrubber struct {
	store    *Store
	progress scrubProgress
}

// scrubProgress is the state of the pass that follows one repair. nextNumber is 0 between two passes.
type scrubProgress struct {
	repair     string
	nextNumber uint64
}

// scrubNextBlock reports whether a scrub is in progress. The caller holds maintenanceMutex.
func (c *scrubber) scrubNextBlock() (bool, error) {
	s := c.store
	current, recent := s.getView()
	repair, err := s.Database.Get([]byte(storage.RepairKey))
	if err != nil || string(repair) == current.ScrubbedRepair {
		return false, err
	}
	// A pass runs to its end, because each value that it drops changes the key again.
	if c.progress.nextNumber == 0 {
		c.progress = scrubProgress{repair: string(repair)}
	}
	number := max(c.progress.nextNumber, current.First)
	if number > current.Head {
		c.progress.nextNumber = 0
		return c.progress.repair != string(repair), s.updateMetadata(nil, func(next *metadata) { next.ScrubbedRepair = c.progress.repair })
	}
	c.progress.nextNumber = number + 1
	if final, isRecent := findRecent(recent, number); isRecent {
		// As a gap it would get its own run, and lookups take the recent blocks below a run for indexed.
		return true, c.rewriteIfDamaged(final)
	}
	_, err = s.readFinal(number)
	return true, ignoreMissingBlock(err)
}

// rewriteIfDamaged writes a block from memory again, if the database has lost a part of it.
func (c *scrubber) rewriteIfDamaged(final Final) error {
	if _, err := c.store.decodeFinal(final.Block.Header.Number); !errors.Is(err, ErrCorrupt) {
		return err
	}
	entries, _ := encodeFinal(final, false)
	return c.store.Database.Write(entries...)
}
