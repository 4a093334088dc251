package blockstore

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// loseKeys does what a repair of the database does.
func (f *fixture) loseKeys(keys ...[]byte) {
	for _, key := range keys {
		f.check(f.database.Write(storage.Entry{Key: key}, storage.Entry{Key: []byte(storage.RepairKey), Value: key}))
	}
}

func TestLostMetadataIsRebuiltWithTheArchiveSetting(t *testing.T) {
	for _, isArchive := range []bool{false, true} {
		f := newFixture(t, 1, func(config *Config) { config.Archive, config.RetentionBlocks = isArchive, 30 })
		f.commitBlocks(20)
		f.writeSnapshot(f.store)
		f.commitBlocks(3)
		storedBytes := f.store.GetStoredBytes()
		f.loseKeys([]byte(storage.MetadataKey))
		f.config.Archive = false
		if f.open(); f.store.Archive != isArchive || f.store.GetStoredBytes() != storedBytes {
			t.Errorf("Archive is %t with %d bytes, expected %t with %d", f.store.Archive, f.store.GetStoredBytes(), isArchive, storedBytes)
		}
		f.compareWithModel()
	}
}

func TestSnapshotKeepsTheIntactBlocksAfterADamagedOne(t *testing.T) {
	for restartCount := range 3 {
		source, f := newFixture(t, 1, nil), newFixture(t, 1, nil)
		source.commitBlocks(12)
		f.commitBlocks(10)
		f.loseKeys(makeKey(tableFinals, 4))
		for range restartCount {
			f.open()
		}
		source.writeSnapshot(f.store)
		if f.open(); !slices.Equal(f.store.GetGaps(), []Range{{First: 4, Last: 4}, {First: 11, Last: 12}}) && restartCount > 0 {
			t.Errorf("after %d restarts the gaps are %v, expected only the numbers 4, 11 and 12", restartCount, f.store.GetGaps())
		}
		f.maintain()
		f.blocks = source.blocks
		f.fetchMissingBlocks()
		f.compareWithModel()
	}
}

func TestDamagedRecentBlockHidesNoOtherBlock(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.commitBlocks(10)
	f.loseKeys(makeKey(tableFinals, 7))
	f.maintain()
	f.fetchMissingBlocks()
	f.compareWithModel()
	f.open()
	f.compareWithModel()
}

func TestBackfillWithoutMaintenanceBoundsTheOpenFiles(t *testing.T) {
	source, f := newFixture(t, 1, nil), newFixture(t, 1, nil)
	source.commitBlocks(100)
	source.writeSnapshot(f.store)
	f.open()
	f.blocks = source.blocks
	for _, final := range slices.Backward(f.blocks) {
		if f.check(f.store.Backfill([]Final{final})); len(f.store.indexer.index.ListRanges()) > 40 {
			t.Fatalf("the index has %d runs, expected at most 40", len(f.store.indexer.index.ListRanges()))
		}
	}
	f.compareWithModel()
}

func TestLostMetadataMakesNoArchiveOfAStoreAboveItsRetention(t *testing.T) {
	for _, isFromRelease := range []bool{false, true} {
		f := newFixture(t, 1, func(config *Config) { config.RetentionBlocks = 100 })
		f.commitBlocks(20)
		f.loseKeys([]byte(storage.MetadataKey))
		if isFromRelease { // Only the size can show an archive of release 0.2.0.
			f.check(f.store.FileSystem.Remove("pruning"))
		}
		f.config.RetentionBlocks = 5
		if f.open(); f.store.Archive != isFromRelease {
			t.Errorf("Archive is %t, expected %t", f.store.Archive, isFromRelease)
		}
	}
}

func TestArchiveWithoutItsDatabaseStaysAnArchive(t *testing.T) {
	f := newFixture(t, 1, func(config *Config) { config.Archive, config.RetentionBlocks = true, 5 })
	f.commitBlocks(3)
	f.check(f.database.Write(storage.Entry{Key: []byte{0}, End: []byte{0xff}}))
	f.config.Archive = false
	if f.open(); !f.store.Archive {
		t.Error("the store is no archive")
	}
}
