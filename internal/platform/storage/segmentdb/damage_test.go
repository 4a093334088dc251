package segmentdb

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func newFilledFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.writeNumberedKeys(10)
	f.check(f.flushIndex())
	f.writeNumberedKeys(20)
	f.check(f.Close())
	return f
}

// reopenAndWrite requires that the database works after its recovery, and that the recovery is stable.
func (f *fixture) reopenAndWrite() {
	f.t.Helper()
	f.check(errors.Join(f.write(storage.Entry{Key: []byte("later"), Value: []byte("value")}), f.compact(), f.sync()))
	lostCount := f.countLostKeys()
	f.crash(true)
	if f.open(); f.countLostKeys() != lostCount {
		f.t.Fatalf("%d keys are lost after a restart, expected %d", f.countLostKeys(), lostCount)
	}
	f.check(f.Close())
}

func TestChangedBitInASegmentLosesAtMostOneWrite(t *testing.T) {
	original := newFixture(t, 1)
	original.writeNumberedKeys(12)
	original.check(original.Close())
	for _, name := range original.listSegmentNames() {
		content := original.readSegment(name)
		for offset := original.random.IntN(20); offset < len(content); offset += 1 + original.random.IntN(100) {
			f, damaged := original.cloneClosed(), slices.Clone(content)
			damaged[offset] ^= 1 << f.random.IntN(8)
			if f.replaceSegment(name, damaged); f.random.IntN(2) == 0 {
				f.removeIndex()
			}
			if f.open(); f.countLostKeys() > 1 {
				t.Fatalf("offset %d of %s: %d keys are lost, expected at most 1", offset, name, f.countLostKeys())
			}
			f.reopenAndWrite()
		}
	}
}

func TestDamageToTheLastSyncedWriteIsReportedAfterACrash(t *testing.T) {
	f := newFixture(t, 1)
	f.writeNumberedKeys(3)
	f.crash(false)
	name := f.listSegmentNames()[0]
	content := f.readSegment(name)
	content[bytes.Index(content, []byte(f.getModel()[string(getNumberedKey(2))]))] ^= 1
	f.replaceSegment(name, content)
	if f.open(); f.countLostKeys() != 1 {
		t.Errorf("%d keys are lost, expected 1", f.countLostKeys())
	}
	f.reopenAndWrite()
}

func TestKillAfterTheFirstStartNeedsNoRebuild(t *testing.T) {
	f := newFixture(t, 1)
	f.writeNumberedKeys(1)
	f.crash(false)
	var log bytes.Buffer
	database, err := openDatabase(f.indexDisk, f.segmentDisk, testPath, testProfile, slog.New(slog.NewTextHandler(&log, nil)))
	f.check(err)
	if f.check(database.Close()); log.Len() > 0 {
		t.Errorf("the log is %q, expected nothing", &log)
	}
}

func TestTruncatedOrMissingSegmentIsReportedAndLosesNoOther(t *testing.T) {
	original := newFixture(t, 1)
	original.writeNumberedKeys(30)
	original.check(original.Close())
	names := original.listSegmentNames()
	for position, name := range names {
		content := original.readSegment(name)
		for _, size := range []int{-1, 0, 10, 266, 400, len(content) - 100} {
			for _, isIndexLost := range []bool{false, true} {
				if isIndexLost && position == len(names)-1 && size >= 0 {
					continue // That equals a power loss or an older backup.
				}
				f := original.cloneClosed()
				if f.replaceSegment(name, content[:max(0, size)]); size < 0 {
					f.check(f.segmentDisk.Remove(name))
				}
				if isIndexLost {
					f.removeIndex()
				}
				f.open()
				expectedCount := 0
				for _, value := range f.getModel() {
					if bytes.Contains(content, []byte(value)) && !bytes.Contains(content[:max(0, size)], []byte(value)) {
						expectedCount++
					}
				}
				if repair, _ := f.Get([]byte(storage.RepairKey)); repair == nil || f.countLostKeys() != expectedCount {
					t.Fatalf("%s with %d bytes: the report is %q and %d keys are lost, expected %d", name, size, repair, f.countLostKeys(), expectedCount)
				}
				f.reopenAndWrite()
			}
		}
	}
}

func TestRebuildAfterDamageDoesNotRevertTheMetadata(t *testing.T) {
	f := newFixture(t, 1)
	for _, value := range []string{"earlier", "later"} {
		f.check(f.write(storage.Entry{Key: []byte(storage.MetadataKey), Value: []byte(value)}))
	}
	f.check(f.Close())
	name := f.listSegmentNames()[0]
	content := f.readSegment(name)
	content[bytes.Index(content, []byte("later"))-1] ^= 1
	f.replaceSegment(name, content)
	f.removeIndex()
	if f.open(); f.countLostKeys() != 1 {
		t.Error("the metadata still exists")
	}
	f.check(f.Close())
}

func TestCompactionDropsOnlyADamagedValue(t *testing.T) {
	f := newFixture(t, 1)
	f.writeNumberedKeys(30)
	f.check(errors.Join(f.write(storage.Entry{Key: getNumberedKey(2), End: getNumberedKey(25)}), f.Close()))
	name := f.listSegmentNames()[0]
	content := f.readSegment(name)
	content[100] ^= 1
	f.replaceSegment(name, content)
	f.open()
	f.check(f.compact())
	if repair, _ := f.Get([]byte(storage.RepairKey)); repair == nil || slices.Contains(f.listSegmentNames(), name) || f.countLostKeys() != 1 {
		t.Errorf("the report is %q, %d keys are lost and the files are %q", repair, f.countLostKeys(), f.listSegmentNames())
	}
	f.reopenAndWrite()
}

func (f *fixture) readFile(path string) []byte {
	file, err := f.indexDisk.Open(path)
	f.check(err)
	content, err := io.ReadAll(file)
	f.check(errors.Join(err, file.Close()))
	return content
}

func (f *fixture) replaceFile(path string, content []byte) {
	file, err := f.indexDisk.Create(path, vfs.WriteCategoryUnspecified)
	f.check(err)
	_, err = file.Write(content)
	f.check(errors.Join(err, file.Sync(), file.Close()))
}

// A truncated manifest is an earlier version of the index, whose newer tables Pebble deletes.
func TestDamagedTruncatedOrMissingIndexFileLosesNothing(t *testing.T) {
	original := newFilledFixture(t)
	for _, path := range original.listFiles(original.getIndexPath(), "") {
		content := original.readFile(path)
		for variant := range min(1+len(content), 12) {
			f, damaged := original.cloneClosed(), slices.Clone(content)
			switch {
			case variant == 0:
				f.check(f.indexDisk.Remove(path))
			case variant%2 == 0:
				f.replaceFile(path, damaged[:f.random.IntN(len(damaged))])
			default:
				damaged[f.random.IntN(len(damaged))] ^= 1 << f.random.IntN(8)
				f.replaceFile(path, damaged)
			}
			if f.open(); f.countLostKeys() != 0 {
				t.Fatalf("variant %d of %s: %d keys are lost", variant, path, f.countLostKeys())
			}
			f.reopenAndWrite()
		}
	}
}

func TestIndexOfAnotherTimeOrDatabaseIsNotUsed(t *testing.T) {
	old, other := newSparseFixture(t), newFilledFixture(t)
	f := old.cloneClosed()
	f.open()
	f.writeNumberedKeys(20)
	f.check(errors.Join(f.compact(), f.Close()))
	for _, source := range []*fixture{old, other} {
		f.indexDisk = source.indexDisk
		if f.open(); f.countLostKeys() != 0 {
			t.Errorf("%d keys are lost", f.countLostKeys())
		}
		f.check(f.Close())
	}
}

func TestForeignFilesAreRefusedAndKept(t *testing.T) {
	for name, add := range map[string]func(f *fixture){
		"another database's segment": func(f *fixture) { f.replaceSegment(newSegment(1, 1, 0).getName(), nil) },
		"a later version":            func(f *fixture) { f.replaceSegment(segmentPrefix+"2-1", nil) },
		"an earlier release's table": func(f *fixture) { f.replaceFile(testPath+"/000005.sst", nil) },
	} {
		f := newFilledFixture(t)
		add(f)
		names := f.listSegmentNames()
		if _, err := openDatabase(f.indexDisk, f.segmentDisk, testPath, testProfile, slog.New(slog.DiscardHandler)); err == nil || !slices.Equal(f.listSegmentNames(), names) {
			t.Errorf("with %s, the error is %v and the files are %q", name, err, f.listSegmentNames())
		}
	}
}

// A segment is sealed only after the next one exists, so the seal proves the loss without an index that names it.
func TestMissingNewestSegmentIsReportedWithALostOrOlderIndex(t *testing.T) {
	original := newFixture(t, 1)
	original.writeNumberedKeys(2)
	original.check(original.Close())
	older := original.cloneClosed()
	original.open()
	original.writeNumberedKeys(30)
	original.check(original.Close())
	names := original.listSegmentNames()
	for _, isIndexLost := range []bool{false, true} {
		for removedCount := 1; removedCount <= 2; removedCount++ {
			f := original.cloneClosed()
			for _, name := range names[len(names)-removedCount:] {
				f.check(f.segmentDisk.Remove(name))
			}
			if f.indexDisk = older.cloneClosed().indexDisk; isIndexLost {
				f.removeIndex()
			}
			if f.open(); f.countLostKeys() == 0 {
				t.Fatalf("no key is lost with %d segments", removedCount)
			}
			f.reopenAndWrite()
		}
	}
}

func TestKillOrPowerLossAtAnyStepOfARotationIsNoDamage(t *testing.T) {
	for seed := range uint64(4) {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			f := newFixture(t, seed)
			f.writeNumberedKeys(3)
			f.check(f.writeRandomEntries())
			f.segmentDisk.FailAfter(operationCount)
			_, err := f.log.rotate()
			isComplete = err == nil
			f.crash(seed%2 == 0)
			f.open()
			f.requireVersion()
			f.writeNumberedKeys(12)
			f.crash(true)
			f.removeIndex()
			f.open()
			f.requireLatestVersion()
			f.check(f.Close())
		}
	}
}
