package blockstore

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// An export replays the blocks after a snapshot, and the retention deletes them without regard to the old snapshots.
func TestKnownBugPruningLeavesStoredBlocksWithoutAnEarlierSnapshot(t *testing.T) {
	f := newFixture(t, 1, func(config *Config) { config.RetentionBlocks = 30 })
	var violation error
	for range 10 {
		f.commitBlocks(10)
		snapshot := f.accounts.OpenSnapshot()
		f.check(f.store.KeepSnapshot(f.store.GetHead(), snapshot))
		snapshot.Close()
		f.writeSnapshot(f.store)
		names, err := f.fileSystem.ListFiles()
		f.check(err)
		first, numbers := f.store.GetFirstNumber(f.store.GetHead().Header.Number), listOldSnapshots(names)
		if first > 1 && !slices.Contains(numbers, first) && !slices.Contains(numbers, first-1) {
			violation = fmt.Errorf("the blocks from %d on are stored, and the old snapshots have the numbers %v", first, numbers)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
