package pebbledb

import (
	"errors"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

var defaultProfile = Profile{CacheSize: 4 << 20, MemTableSize: 4 << 20}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkContent(t *rapid.T, database storage.Database, model map[string]string) {
	var keys []string
	err := database.Scan([]byte("a"), []byte("z"), func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	if err != nil || !slices.Equal(keys, slices.Sorted(maps.Keys(model))) {
		t.Fatalf("Scan gave %q and error %v, expected the keys of %q", keys, err, model)
	}
	for _, key := range append(keys, "missing") {
		expected, exists := model[key]
		if value, err := database.Get([]byte(key)); err != nil || (value != nil) != exists || string(value) != expected {
			t.Fatalf("Get(%q) = %q, %v, expected %q", key, value, err, expected)
		}
		var visited []string
		err := database.View([]byte(key), func(value []byte) { visited = append(visited, string(value)) })
		if err != nil || (visited != nil) != exists || exists && !slices.Equal(visited, []string{expected}) {
			t.Fatalf("View(%q) visited %q with the error %v, expected %q", key, visited, err, expected)
		}
	}
}

func TestDatabasesMatchModelAcrossCrash(t *testing.T) {
	logger, keyGenerator := slog.New(slog.DiscardHandler), rapid.StringMatching("[a-c]{1,2}")
	rapid.Check(t, func(t *rapid.T) {
		fileSystem, memory := vfs.NewCrashableMem(), storage.NewMemoryDatabase()
		durable, err := Open(fileSystem, "database", defaultProfile, logger)
		if err != nil {
			t.Fatal(err)
		}
		defer durable.Close()
		versions := []map[string]string{{}} // The content after the last sync and after each later write.
		for range rapid.IntRange(1, 20).Draw(t, "writeCount") {
			model := maps.Clone(versions[len(versions)-1])
			var entries []storage.Entry
			for range 3 {
				key, other := keyGenerator.Draw(t, "key"), keyGenerator.Draw(t, "other")
				entry := storage.Entry{Key: []byte(key)}
				switch rapid.IntRange(0, 3).Draw(t, "kind") {
				case 0:
					delete(model, key)
				case 1:
					entry.End = []byte(other)
					maps.DeleteFunc(model, func(stored, _ string) bool { return key <= stored && stored < other })
				default:
					entry.Value, model[key] = []byte(other[1:]), other[1:]
				}
				entries = append(entries, entry)
			}
			versions = append(versions, model)
			err := errors.Join(memory.Write(entries...), durable.Write(entries...))
			if rapid.Bool().Draw(t, "sync") {
				err, versions = errors.Join(err, memory.Sync(), durable.Sync()), versions[len(versions)-1:]
			}
			if err != nil {
				t.Fatal(err)
			}
			checkContent(t, memory, model)
			checkContent(t, durable, model)
		}
		keptWriteCount := rapid.IntRange(0, memory.CountUnsyncedWrites()).Draw(t, "keptWriteCount")
		memory.Crash(keptWriteCount)
		checkContent(t, memory, versions[keptWriteCount])
		reopened, err := Open(fileSystem.CrashClone(vfs.CrashCloneCfg{}), "database", defaultProfile, logger)
		if err != nil {
			t.Fatal(err)
		}
		defer reopened.Close()
		checkContent(t, reopened, versions[0])
	})
}

func TestFullDiskExitsProcessWithCause(t *testing.T) {
	const variable = "STORAGE_TEST_FAULT"
	faults := map[string]struct {
		suffix string
		kind   errorfs.OpKind
		err    error
	}{
		"full log":         {".log", errorfs.OpFileWrite, syscall.ENOSPC},
		"full table":       {".sst", errorfs.OpFileWrite, syscall.ENOSPC},
		"quota of a table": {".sst", errorfs.OpFileWrite, syscall.EDQUOT},
		"quota of a log":   {".log", errorfs.OpFileWrite, syscall.EDQUOT},
		"next log":         {".log", errorfs.OpReuseForWrite, syscall.EIO},
		"directory":        {"database", errorfs.OpFileSync, syscall.EIO},
	}
	if fault, isChild := faults[os.Getenv(variable)]; isChild {
		var isFull atomic.Bool
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == fault.kind && strings.HasSuffix(operation.Path, fault.suffix) {
				return fault.err
			}
			return nil
		}))
		database, err := Open(fileSystem, "database", defaultProfile, slog.Default())
		requireNoError(t, err)
		isFull.Store(true)
		for index := range 1000 {
			requireNoError(t, database.Write(storage.Entry{Key: []byte{byte(index)}, Value: make([]byte, 1<<20)}))
			requireNoError(t, database.Sync())
		}
		return
	}
	for name := range faults {
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
		command.Env = append(os.Environ(), variable+"="+name)
		output, _ := command.CombinedOutput()
		if command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "exiting after a database failure") {
			t.Fatalf("%s: exit code %d, output %s", name, command.ProcessState.ExitCode(), output)
		}
	}
}
