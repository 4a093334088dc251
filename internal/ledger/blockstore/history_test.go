package blockstore

import (
	"slices"
	"testing"
)

// The stored snapshot stands for a download, after which the first commit has several blocks.
func TestFirstOldSnapshotIsTheStoredOne(t *testing.T) {
	f := newFixture(t, 1, func(*Config) {})
	f.commitBlocks(3)
	f.writeSnapshot(f.store)
	storedNumber := f.store.GetHead().Header.Number
	for range 2 {
		f.commitBlocks(4)
		snapshot := f.accounts.OpenSnapshot()
		f.check(f.store.KeepSnapshot(f.store.GetHead(), snapshot))
		snapshot.Close()
		f.writeSnapshot(f.store)
	}
	names, err := f.fileSystem.ListFiles()
	if f.check(err); !slices.Equal(listOldSnapshots(names), []uint64{storedNumber}) {
		t.Fatalf("the old snapshots have the numbers %v, expected only %d", listOldSnapshots(names), storedNumber)
	}
	certificate, _, err := f.store.readSnapshotFile("state-3.snapshot")
	if f.check(err); certificate.Header.Number != storedNumber {
		t.Errorf("the old snapshot has number %d, expected %d", certificate.Header.Number, storedNumber)
	}
}
