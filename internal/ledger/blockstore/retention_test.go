package blockstore

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestArchiveIsPrunedOnlyOnRequest(t *testing.T) {
	for _, isLayout1 := range []bool{false, true} {
		f := newFixture(t, 1, func(config *Config) { config.Archive, config.RetentionBlocks = true, 5 })
		if f.commitBlocks(20); isLayout1 {
			f.check(f.store.updateMetadata([]storage.Entry{{Key: makeKey(tableOldIDs, 0), Value: []byte{1}}}, func(next *metadata) { next.Layout, next.IsArchive = 0, false }))
		}
		f.config.Archive = false
		for _, f.config.PruneArchive = range []bool{false, false, true} {
			f.open()
			if f.commitBlocks(10); f.store.HasEveryBlock() == f.config.PruneArchive || f.countKeys(tableOldIDs) > 0 {
				t.Errorf("with PruneArchive %t, %v are missing and %d old index keys remain", f.config.PruneArchive, f.store.ListMissing(), f.countKeys(tableOldIDs))
			}
		}
	}
}

func TestLongerRetentionMakesAGapOfPrunedBlocks(t *testing.T) {
	f := newFixture(t, 1, func(config *Config) { config.RetentionBlocks = 5 })
	f.commitBlocks(30)
	for _, step := range []struct {
		retentionBlocks uint64
		isArchive       bool
		expected        []Range
	}{{5, false, nil}, {12, false, []Range{{First: 19, Last: 25}}}, {12, true, []Range{{First: 1, Last: 18}}}} {
		f.config.RetentionBlocks, f.config.Archive = step.retentionBlocks, step.isArchive
		f.open()
		if f.maintain(); !slices.Equal(f.store.GetGaps(), step.expected) {
			t.Fatalf("gaps are %v after %+v", f.store.GetGaps(), step)
		}
		f.fetchMissingBlocks()
	}
	f.config.RetentionBlocks = 0
	f.compareWithModel()
}

func TestSnapshotIsDueAfterTheSameTimeAtAnyInterval(t *testing.T) {
	for _, intervalMS := range []uint64{1000, 20} {
		chain := testchain.WithBlockInterval(testNetwork.Chain, time.Duration(intervalMS)*time.Millisecond)
		store := newFixture(t, 1, func(config *Config) { config.Chain = chain }).store
		for _, test := range []struct{ accountCount, rate, expectedSeconds uint64 }{{30_000_000, 0, 4096}, {3_000_000, 75_000, 30}} {
			for _, seconds := range []uint64{test.expectedSeconds - 1, test.expectedSeconds} {
				progress := Progress{BlockCount: seconds * 1000 / intervalMS, TransferCount: seconds * test.rate}
				if isDue := store.IsSnapshotDue(progress, int(test.accountCount)); isDue != (seconds == test.expectedSeconds) {
					t.Errorf("%+v with %d ms blocks: isDue is %t after %d s", test, intervalMS, isDue, seconds)
				}
			}
		}
	}
}

func TestConvertedStoreAboveItsRetentionDoesNotBecomeAnArchive(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.commitBlocks(10)
	f.check(f.store.updateMetadata(nil, func(next *metadata) { next.Layout = 0 }))
	f.open()
	f.config.RetentionBlocks = 2
	if f.open(); f.store.metadata.IsArchive || f.store.metadata.Layout != layoutVersion {
		t.Errorf("metadata is %+v, expected layout %d and no archive", f.store.metadata, layoutVersion)
	}
}

func TestArchiveOfLayout1ThatWasPrunedEarlierStaysAnArchive(t *testing.T) {
	for archivedCount, expected := range map[int]bool{0: false, 1: false, 10: true} {
		f := newFixture(t, 1, func(config *Config) { config.RetentionBlocks = 5 })
		f.commitBlocks(12)
		f.store.RetentionBlocks = 0
		f.commitBlocks(archivedCount)
		f.check(f.store.updateMetadata(nil, func(next *metadata) { next.Layout = 0 }))
		if f.open(); f.store.Archive != expected {
			t.Errorf("after %d blocks without pruning, Archive is %t", archivedCount, f.store.Archive)
		}
	}
}

func TestRetentionAgeHoldsAcrossAChangeOfTheInterval(t *testing.T) {
	const changeNumber, retentionSeconds = 41, 30
	chain := testchain.WithIntervalChange(testNetwork.Chain, changeNumber, 10*time.Second)
	f := newFixture(t, 1, func(config *Config) { config.Chain, config.RetentionAge = chain, retentionSeconds*time.Second })
	for _, step := range []struct{ blockCount, expectedFirst int }{{changeNumber - 1, 11}, {1, 21}, {1, 31}, {5, 45}} {
		f.commitBlocks(step.blockCount)
		f.writeSnapshot(f.store)
		f.open()
		if f.maintain(); int(f.store.metadata.First) > step.expectedFirst || int(f.store.metadata.First) < step.expectedFirst-1 {
			t.Fatalf("at number %d the first block is %d, expected %d", len(f.blocks), f.store.metadata.First, step.expectedFirst)
		}
	}
}
