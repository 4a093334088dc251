package segmentdb

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

var seedCount = flag.Uint64("seeds", 20, "the random histories that the comparison with the model runs")

func TestDatabaseMatchesModelAcrossCrashesCompactionsAndIndexLosses(t *testing.T) {
	for seed := range *seedCount {
		f := newFixture(t, seed)
		writeMany := func() (err error) {
			for count := f.random.IntN(30); count > 0 && err == nil; count-- {
				err = f.writeRandomEntries()
			}
			return err
		}
		restart := func(isPowerLoss bool) {
			if f.crash(isPowerLoss); f.random.IntN(3) == 0 {
				f.removeIndex()
			}
			f.open()
			f.requireVersion()
		}
		actions := map[string]func(){
			"write":       func() { f.check(writeMany()); f.requireLatestVersion() },
			"sync":        func() { f.check(f.sync()) },
			"flush index": func() { f.check(f.flushIndex()) },
			"compact":     func() { f.check(f.compact()); f.requireLatestVersion() },
			"kill":        func() { f.versions = f.versions[len(f.versions)-1:]; restart(false) },
			"power loss":  func() { restart(true) },
			"failure": func() {
				f.segmentDisk.FailAfter(f.random.IntN(20))
				for err := error(nil); err == nil; {
					if err = cmp.Or(f.compact(), f.log.getFailure()); err == nil {
						err = cmp.Or(writeMany(), f.sync())
					}
				}
				restart(f.random.IntN(2) == 0)
			},
		}
		names := slices.Sorted(maps.Keys(actions))
		for range 40 {
			actions[names[f.random.IntN(len(names))]]()
		}
		f.check(f.Close())
	}
}

// newSparseFixture returns a closed database in which most values are obsolete, some by the deletions of later segments.
func newSparseFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.writeNumberedKeys(12)
	f.check(f.write(storage.Entry{Key: getNumberedKey(3)}))
	for range 60 {
		f.check(f.writeRandomEntries())
	}
	f.check(errors.Join(f.sync(), f.Close()))
	return f
}

func TestCrashAtAnyOperationOfACompactionLosesNothing(t *testing.T) {
	original := newSparseFixture(t)
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for variant := range 4 {
			f := original.cloneClosed()
			f.open()
			// This write makes values obsolete, and is not synced.
			f.check(f.write(storage.Entry{Key: []byte("00"), End: []byte("20")}))
			f.segmentDisk.FailAfter(operationCount)
			isComplete = f.compact() == nil
			isIndexLost := variant&2 != 0
			if f.crash(variant&1 != 0); isIndexLost {
				f.removeIndex()
			}
			var log bytes.Buffer
			var err error
			f.Database, err = openDatabase(f.indexDisk, f.segmentDisk, testPath, testProfile, slog.New(slog.NewTextHandler(&log, nil)))
			if f.check(err); strings.Contains(log.String(), "rebuilding") != isIndexLost {
				t.Errorf("after operation %d of variant %d, the log is %q", operationCount, variant, &log)
			}
			f.requireVersion()
			f.check(f.Close())
		}
		if isComplete && operationCount < 10 {
			t.Fatalf("the compaction has only %d operations", operationCount)
		}
	}
}

func TestPruningBoundsTheFilesAndKeepsALongLivedValue(t *testing.T) {
	const retainedCount, valueSize = 50, 200
	f := newFixture(t, 1)
	defer f.Close()
	f.check(f.write(storage.Entry{Key: []byte("alarm"), Value: []byte("evidence")}))
	for number := range 1000 {
		f.check(f.write(storage.Entry{Key: getNumberedKey(number), Value: f.newValue(valueSize)}))
		if f.check(f.sync()); number%20 == 0 {
			f.check(errors.Join(f.write(storage.Entry{Key: getNumberedKey(0), End: getNumberedKey(max(0, number-retainedCount))}), f.compact()))
		}
	}
	totalSize := int64(0)
	for _, sealed := range f.sealed.Load().ordered {
		totalSize += sealed.size
	}
	if names := f.listSegmentNames(); totalSize > 2*retainedCount*valueSize || len(names) != len(f.sealed.Load().ordered)+1 || len(names) > 12 {
		t.Errorf("%q have %d bytes, expected at most 12 files with %d", names, totalSize, 2*retainedCount*valueSize)
	}
	f.requireLatestVersion()
	f.check(f.compact())
	names := fmt.Sprint(f.listSegmentNames())
	if f.check(f.compact()); fmt.Sprint(f.listSegmentNames()) != names {
		t.Errorf("a repeated compaction changed %s to %s", names, f.listSegmentNames())
	}
}

func TestPartlyObsoleteSegmentIsCopiedOnlyIfTheDatabaseIsSparse(t *testing.T) {
	const segmentSize = 100
	for _, test := range []struct {
		liveSizes      []int64
		expectedInputs []uint64
	}{
		{[]int64{50, 100, 100, 100}, nil},
		{[]int64{5, 50, 100, 100, 100, 100, 100, 100}, []uint64{1}},
		{[]int64{50, 50, 80, 40}, []uint64{1, 2, 4}},
	} {
		var segments []sizedSegment
		var inputs []uint64
		liveSizes := map[uint64]int64{}
		for position, liveSize := range test.liveSizes {
			number := uint64(position + 1)
			segments, liveSizes[number] = append(segments, sizedSegment{segment{first: number, last: number, marker: number}, segmentSize}), liveSize
		}
		for _, input := range slices.Concat(selectCompactions(segments, liveSizes, segmentSize)...) {
			inputs = append(inputs, input.first)
		}
		if !slices.Equal(inputs, test.expectedInputs) {
			t.Errorf("with the live sizes %v the inputs are %v, expected %v", test.liveSizes, inputs, test.expectedInputs)
		}
	}
}

// hookedFileSystem calls onWrite before each write to a file, and counts the syncs.
type hookedFileSystem struct {
	storage.FileSystem
	onWrite   func(name string)
	syncCount int
}

type hookedFile struct {
	storage.File
	owner *hookedFileSystem
	name  string
}

func (s *hookedFileSystem) OpenFile(name string, size int64) (storage.File, error) {
	file, err := s.FileSystem.OpenFile(name, size)
	return hookedFile{file, s, name}, err
}

func (f hookedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.owner.onWrite(f.name)
	return f.File.WriteAt(data, offset)
}

func (f hookedFile) Sync() error {
	f.owner.syncCount++
	return f.File.Sync()
}

func TestWriteDuringACompactionOverridesTheCopiedValue(t *testing.T) {
	f := newFixture(t, 1)
	defer f.Close()
	f.writeNumberedKeys(30)
	f.check(f.write(storage.Entry{Key: getNumberedKey(3), End: getNumberedKey(30)}))
	writeCount := 0
	f.files.FileSystem = &hookedFileSystem{FileSystem: f.segmentDisk, onWrite: func(string) {
		writeCount++
		f.check(f.write(storage.Entry{Key: getNumberedKey(0)}, storage.Entry{Key: getNumberedKey(1), Value: f.newValue(10)}))
	}}
	if f.check(f.compact()); writeCount == 0 {
		t.Fatal("no compaction has run")
	}
	f.requireLatestVersion()
}

func TestCompactionKeepsTheDeletionsOfKeysInOlderSegments(t *testing.T) {
	f := newFixture(t, 1)
	f.check(f.write(storage.Entry{Key: []byte("a"), Value: []byte{1}}, storage.Entry{Key: []byte("b"), Value: []byte{1}}, storage.Entry{Key: []byte("live"), Value: f.newValue(3000)}))
	f.check(f.write(storage.Entry{Key: []byte("a")}, storage.Entry{Key: []byte("b"), End: []byte("c")}))
	oldestName, deletingName := f.listSegmentNames()[0], f.log.getActive().getName()
	for range 30 {
		f.check(f.write(storage.Entry{Key: []byte("replaced"), Value: f.newValue(200)}))
	}
	f.check(errors.Join(f.compact(), f.Close()))
	if names := f.listSegmentNames(); names[0] != oldestName || slices.Contains(names, deletingName) {
		t.Fatalf("the files are %q, expected %s and not %s", names, oldestName, deletingName)
	}
	f.removeIndex()
	f.open()
	f.requireLatestVersion()
	f.check(f.Close())
}

func TestSyncedWriteSyncsOneFileOnce(t *testing.T) {
	f := newClosedFixture(t, 1)
	files := &hookedFileSystem{FileSystem: f.segmentDisk, onWrite: func(string) {}}
	database, err := openDatabase(f.indexDisk, files, testPath, HostProfile, slog.New(slog.DiscardHandler))
	f.check(err)
	defer database.Close()
	f.Database, files.syncCount = database, 0
	f.check(f.write(storage.Entry{Key: []byte("a"), Value: f.newValue(100_000)}, storage.Entry{Key: []byte("b"), Value: f.newValue(300_000)}, storage.Entry{Key: []byte("c"), Value: []byte{}}))
	if f.check(errors.Join(f.sync(), f.sync())); files.syncCount != 1 {
		t.Errorf("the write took %d syncs, expected 1", files.syncCount)
	}
	f.requireLatestVersion()
}

// warningChannel receives log lines, and drops those that exceed its capacity.
type warningChannel chan string

func (c warningChannel) Write(line []byte) (int, error) {
	select {
	case c <- string(line):
	default:
	}
	return len(line), nil
}

func TestStalledDiskIsLoggedWhileTheWriteWaits(t *testing.T) {
	t.Parallel()
	f, warnings, line := newClosedFixture(t, 1), make(warningChannel, 1), ""
	files := &hookedFileSystem{FileSystem: f.segmentDisk, onWrite: func(string) {
		if line == "" {
			select {
			case line = <-warnings:
			case <-time.After(time.Minute):
				line = "none"
			}
		}
	}}
	database, err := openDatabase(f.indexDisk, files, testPath, testProfile, slog.New(slog.NewTextHandler(warnings, nil)))
	f.check(err)
	f.check(errors.Join(database.Write(storage.Entry{Key: []byte("key")}), database.Close()))
	if !strings.Contains(line, `msg="the disk is stalled" file=segment-v1-`) {
		t.Errorf("the warning is %q, expected one that names the stall and the file", line)
	}
}

func TestReadsOfRealFilesAreRightDuringWritesCompactionsAndRebuilds(t *testing.T) {
	const keyCount = 30
	f, path := newClosedFixture(t, 1), t.TempDir()
	database, err := openDatabase(vfs.Default, storage.NewFileSystem(t.TempDir()), path, testProfile, slog.New(slog.DiscardHandler))
	f.check(err)
	f.Database = database
	defer f.Close()
	var versions [keyCount]atomic.Int64
	writeVersion := func(number int) {
		version := versions[number].Load() + 1
		f.check(f.write(storage.Entry{Key: getNumberedKey(number), Value: fmt.Appendf(nil, "%d %d %0100d", number, version, 0)}))
		versions[number].Store(version)
	}
	for number := range keyCount {
		writeVersion(number)
	}
	var isDone atomic.Bool
	var workers sync.WaitGroup
	for reader := range 2 {
		workers.Go(func() {
			for number := reader; !isDone.Load(); number = (number + 1) % keyCount {
				var readNumber, readVersion int64
				minVersion := versions[number].Load()
				value, err := database.Get(getNumberedKey(number))
				if _, scanErr := fmt.Sscan(string(value), &readNumber, &readVersion); errors.Join(err, scanErr) != nil || readNumber != int64(number) || readVersion < minVersion {
					t.Errorf("key %d is %q with the error %v, expected at least version %d", number, value, err, minVersion)
					return
				}
			}
		})
	}
	workers.Go(func() {
		for round := 0; !isDone.Load(); round++ {
			if round%50 == 1 {
				database.reportIndexDamage()
			}
			if err := errors.Join(database.repairIndex(), f.compact(), database.Sync()); err != nil {
				t.Error(err)
			}
		}
	})
	for range 500 {
		writeVersion(f.random.IntN(1 + f.random.IntN(keyCount)))
	}
	isDone.Store(true)
	workers.Wait()
	f.requireLatestVersion()
}

func FuzzDecodeDirectory(f *testing.F) {
	operations := newOperations([]storage.Entry{{Key: []byte("a"), Value: []byte("b")}, {Key: []byte("c")}, {Key: []byte("d"), End: []byte("e")}})
	f.Add((&frame{operations: operations}).encodePrefix(nil, 1)[frameHeaderSize:])
	f.Fuzz(func(t *testing.T, directory []byte) {
		if decoded, isValid := decodeDirectory(directory); isValid {
			rewritten, _ := decodeDirectory((&frame{operations: slices.Clone(decoded)}).encodePrefix(nil, 1)[frameHeaderSize:])
			if !reflect.DeepEqual(rewritten, decoded) {
				t.Errorf("%+v is %+v after a rewrite", decoded, rewritten)
			}
		}
	})
}
