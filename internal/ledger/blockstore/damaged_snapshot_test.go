package blockstore

import (
	"strings"
	"testing"
)

func TestArchiveKeepsItsHistoryWhenOnlyItsDamagedSnapshotIsMovedAway(t *testing.T) {
	f := newFixture(t, 1, func(config *Config) { config.Archive = true })
	f.commitBlocks(10)
	f.writeSnapshot(f.store)
	f.commitBlocks(3)
	content, err := f.fileSystem.ReadFile(snapshotFileName)
	f.check(err)
	file, err := f.fileSystem.OpenFile(snapshotFileName, int64(len(content)-1))
	f.check(err)
	f.check(file.Close())
	store, err := Open(f.config)
	f.check(err)
	if _, _, err := store.LoadState(nil, nil); err == nil || !strings.Contains(err.Error(), "move only it away") {
		t.Errorf("the error is %v, expected one that names the repair", err)
	}
	f.check(f.fileSystem.Rename(snapshotFileName, "moved"))
	f.open()
	f.compareWithModel()
}
