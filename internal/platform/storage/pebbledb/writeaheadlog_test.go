package pebbledb

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// crashAfterSyncedWrites returns the files after writeCount synced writes, and the name of their log.
func crashAfterSyncedWrites(t *testing.T, writeCount, valueSize int) (_ *vfs.MemFS, logName string) {
	running := vfs.NewCrashableMem()
	database := openTestDatabase(t, running)
	for index := range writeCount {
		requireNoError(t, database.Write(storage.Entry{Key: newTableEntry(index, 0).Key, Value: bytes.Repeat([]byte{1}, valueSize)}))
		requireNoError(t, database.Sync())
	}
	crashed := running.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, database.Close())
	names := listDatabaseFiles(t, crashed, ".log")
	return crashed, names[len(names)-1]
}

func TestDamagedWriteAheadLogIsRefused(t *testing.T) {
	for _, test := range []struct{ valueSize, offset int }{{1000, 0}, {1000, 100}, {1000, 2500}, {20_000, 4}, {20_000, 8}, {33_000, 40_000}} {
		crashed, logName := crashAfterSyncedWrites(t, 7, test.valueSize)
		getFileBuffer(t, crashed, logName)[test.offset] ^= 1
		if _, err := Open(crashed, "database", defaultProfile, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), logName+" is damaged") {
			t.Fatalf("after %+v the error is %v, expected one that names %s", test, err, logName)
		}
		requireNoError(t, crashed.Remove("database/"+logName))
		requireNoError(t, openTestDatabase(t, crashed).Close())
	}
}

// A crash keeps a random subset of the unsynced pages, while other writes pass a running sync and old logs are reused.
func TestTornWriteAheadLogIsNotDamaged(t *testing.T) {
	running, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	database := openTestDatabase(t, running)
	var syncs sync.WaitGroup
	for index := range 600 {
		requireNoError(t, database.Write(storage.Entry{Key: []byte("key"), Value: bytes.Repeat([]byte{byte(index)}, 1<<random.IntN(18))}))
		if index%3 == 0 {
			syncs.Go(func() {
				if err := database.Sync(); err != nil {
					t.Error(err)
				}
			})
		}
		if index%16 == 0 {
			requireNoError(t, checkWriteAheadLog(running.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: random}), "database"))
		}
	}
	syncs.Wait()
	requireNoError(t, database.Close())
}
