package segmentdb

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/storage/pebbledb"
)

// newLegacyFixture returns the disk of an earlier release that has crashed, with keys in tables and in its write-ahead log.
func newLegacyFixture(t *testing.T, tableCount, valueSize int) *fixture {
	const keysPerTable = 8
	f, model := newClosedFixture(t, 1), map[string]string{"empty": "", "z": "after the repair key"}
	for table := range tableCount + 1 {
		legacy, err := pebbledb.Open(f.indexDisk, testPath, legacyProfile, slog.New(slog.DiscardHandler))
		f.check(err)
		for number := table * keysPerTable; number < (table+1)*keysPerTable; number++ {
			value := f.newValue(valueSize)
			model[string(getNumberedKey(number))] = string(value)
			f.check(legacy.Write(storage.Entry{Key: getNumberedKey(number), Value: value}))
		}
		if table == tableCount {
			delete(model, string(getNumberedKey(1)))
			f.check(errors.Join(legacy.Write(storage.Entry{Key: getNumberedKey(1)}, storage.Entry{Key: []byte("empty"), Value: []byte{}},
				storage.Entry{Key: []byte("z"), Value: []byte(model["z"])}), legacy.Sync()))
			f.indexDisk = f.indexDisk.CrashClone(vfs.CrashCloneCfg{})
		}
		f.check(legacy.Close())
	}
	f.versions = []map[string]string{model}
	return f
}

func TestKillOrPowerLossAtAnyStepOfAMigrationLosesNothing(t *testing.T) {
	f := newLegacyFixture(t, 2, 60)
	var mutex sync.Mutex
	var crashes []*fixture
	// A power loss leaves another disk after each sync, and a kill after each other change.
	fileSystem := errorfs.Wrap(f.indexDisk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		crashed := &fixture{t: t, random: rand.New(rand.NewPCG(uint64(len(crashes)), 0)), versions: f.versions}
		switch operation.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData:
			crashed.indexDisk, crashed.segmentDisk = f.indexDisk.CrashClone(vfs.CrashCloneCfg{}), f.segmentDisk.CloneSynced()
		case errorfs.OpCreate, errorfs.OpMkdirAll, errorfs.OpRename, errorfs.OpRemove, errorfs.OpRemoveAll:
			crashed.indexDisk, crashed.segmentDisk = f.indexDisk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: crashed.random}), f.segmentDisk.Clone()
		default:
			return nil
		}
		crashes = append(crashes, crashed)
		return nil
	}))
	var err error
	f.Database, err = openDatabase(fileSystem, f.segmentDisk, testPath, testProfile, slog.New(slog.DiscardHandler))
	f.check(err)
	f.requireLatestVersion()
	f.check(f.Close())
	for _, crashed := range crashes {
		crashed.open()
		crashed.requireLatestVersion()
		crashed.check(crashed.Close())
		if paths := crashed.listFiles(testPath, ""); !slices.Equal(paths, []string{"database/LOCK", "database/index", "database/" + guardFileName}) {
			t.Fatalf("the directory has %q after the migration", paths)
		}
	}
	if len(crashes) < 50 {
		t.Errorf("the migration has only %d steps", len(crashes))
	}
}

func TestMigrationFreesTablesWhileItCopies(t *testing.T) {
	const valueSize = 128 << 10
	f := newLegacyFixture(t, 23, valueSize)
	legacy, err := pebbledb.Open(f.indexDisk, testPath, legacyProfile, slog.New(slog.DiscardHandler))
	f.check(err)
	countTableBytes := func() (size int) {
		f.check(legacy.Close()) // Close waits for the deletions of tables.
		for _, path := range f.listFiles(testPath, ".sst") {
			size += len(f.readFile(path))
		}
		return size
	}
	target, totalSize := newFixture(t, 1), len(f.getModel())*valueSize
	target.profile.SegmentSize = 1 << 20
	target.log.files = &hookedFileSystem{FileSystem: target.segmentDisk, onWrite: func(name string) {
		if written, _ := parseSegmentName(name); written.first == 22 {
			target.segmentDisk.FailAfter(0)
		}
	}}
	if err := target.moveKeys(legacy); !errors.Is(err, storage.ErrInjected) {
		t.Fatalf("the error is %v, expected the injected one", err)
	}
	if tableSize := countTableBytes(); tableSize > totalSize/2 {
		t.Errorf("21 MiB of %d bytes are copied, and the tables still have %d", totalSize, tableSize)
	}
	target.crash(false)
}

func TestMigrationOfADamagedTableKeepsItsIntactValues(t *testing.T) {
	original := newLegacyFixture(t, 2, 5000)
	path := original.listFiles(testPath, ".sst")[0]
	content := original.readFile(path)
	for offset, expectedCount := range map[int]int{bytes.Index(content, []byte(original.getModel()[string(getNumberedKey(4))])): 1, len(content) - 20: 0} {
		f, damaged := original.cloneClosed(), slices.Clone(content)
		damaged[offset] ^= 1
		f.replaceFile(path, damaged)
		if f.open(); f.countLostKeys() != expectedCount || len(f.listFiles(testPath, pebbledb.CorruptSuffix)) == 0 {
			t.Errorf("offset %d: %d keys are lost and the files are %q, expected %d and the damaged table", offset, f.countLostKeys(), f.listFiles(testPath, ""), expectedCount)
		}
		f.check(f.Close())
	}
}

func TestPebbleOfAnEarlierReleaseRefusesTheDirectory(t *testing.T) {
	f := newFilledFixture(t)
	if _, err := pebble.Open(testPath, &pebble.Options{FS: f.indexDisk}); err == nil || !strings.Contains(err.Error(), "format major version") {
		t.Errorf("the error is %v, expected an unknown format", err)
	}
	f.open()
	f.requireLatestVersion()
	f.check(f.Close())
}

// The runbook of release 0.3.0 moves database/ away if a node does not start.
func TestInterruptedMigrationIsRefusedWithoutItsLegacyDirectory(t *testing.T) {
	f, logger := newLegacyFixture(t, 2, 500), slog.New(slog.DiscardHandler)
	files := &hookedFileSystem{FileSystem: f.segmentDisk, onWrite: func(name string) {
		if written, _ := parseSegmentName(name); written.first == 3 {
			f.segmentDisk.FailAfter(0)
		}
	}}
	if _, err := openDatabase(f.indexDisk, files, testPath, testProfile, logger); !errors.Is(err, storage.ErrInjected) {
		t.Fatalf("the error is %v, expected the injected one", err)
	}
	f.segmentDisk = f.segmentDisk.Clone()
	if _, err := openDatabase(newClosedFixture(t, 1).indexDisk, f.segmentDisk, testPath, testProfile, logger); !errors.Is(err, errIncompleteMigration) {
		t.Fatalf("the error is %v, expected %v", err, errIncompleteMigration)
	}
	f.open()
	f.requireLatestVersion()
	f.check(f.Close())
	f.removeIndex()
	f.open()
	f.requireLatestVersion()
	f.check(f.Close())
}

// Pebble's Excise drops the rest of a table if the first block after the excised range is unreadable.
func TestDamagedBlockAfterAMigrationBatchLosesNoOther(t *testing.T) {
	f := newLegacyFixture(t, 1, 5000)
	// A start compacts the tables, and the next one then reads no data block.
	for range 2 {
		legacy, err := pebbledb.Open(f.indexDisk, testPath, legacyProfile, slog.New(slog.DiscardHandler))
		f.check(err)
		f.check(legacy.Close())
	}
	for _, path := range f.listFiles(testPath, ".sst") {
		content := f.readFile(path)
		if offset := bytes.Index(content, []byte(f.getModel()[string(getNumberedKey(4))])); offset >= 0 {
			content[offset] ^= 1
			f.replaceFile(path, content)
		}
	}
	if f.open(); f.countLostKeys() != 1 {
		t.Errorf("%d keys are lost, expected 1", f.countLostKeys())
	}
	f.check(f.Close())
}
