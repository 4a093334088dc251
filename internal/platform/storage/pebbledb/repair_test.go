package pebbledb

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

const (
	tableKeyCount = 100
	// overwrittenKeyStep selects the keys that have a newer value outside the damaged table.
	overwrittenKeyStep = 3
)

func newTableEntry(index int, version byte) storage.Entry {
	return storage.Entry{Key: fmt.Appendf(nil, "k%03d", index), Value: bytes.Repeat([]byte{byte(index), version}, 500)}
}

// openDamagedDatabase flips a bit at offset of the database's only table. A negative offset counts from the end.
func openDamagedDatabase(t *testing.T, offset int64) (*Database, *vfs.MemFS) {
	fileSystem := vfs.NewCrashableMem()
	database := openTestDatabase(t, fileSystem)
	for index := range tableKeyCount {
		requireNoError(t, database.Write(newTableEntry(index, 0)))
	}
	requireNoError(t, database.database.Flush())
	for index := 0; index < tableKeyCount; index += overwrittenKeyStep {
		requireNoError(t, database.Write(newTableEntry(index, 1)))
	}
	requireNoError(t, database.database.Close()) // The newer values stay in the write-ahead log.
	flipBitOfEachTable(t, fileSystem, offset)
	return openTestDatabase(t, fileSystem), fileSystem
}

func flipBitOfEachTable(t *testing.T, fileSystem *vfs.MemFS, offset int64) {
	names, err := fileSystem.List("database")
	requireNoError(t, err)
	for _, name := range names {
		if data, err := fileSystem.UnsafeGetFileDataBuffer("database/" + name); err == nil && strings.HasSuffix(name, ".sst") {
			data[(offset+int64(len(data)))%int64(len(data))] ^= 4
		}
	}
}

func openTestDatabase(t *testing.T, fileSystem vfs.FS) *Database {
	database, err := Open(fileSystem, "database", defaultProfile, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	return database
}

// countIntactKeys requires that every value is current, and that no key outside the damaged table is lost.
func countIntactKeys(t *testing.T, database storage.Database) (count int) {
	for index := range tableKeyCount {
		expected, isOverwritten := newTableEntry(index, 0), index%overwrittenKeyStep == 0
		if isOverwritten {
			expected = newTableEntry(index, 1)
		}
		value, err := database.Get(expected.Key)
		if requireNoError(t, err); bytes.Equal(value, expected.Value) {
			count++
		} else if value != nil || isOverwritten {
			t.Fatalf("key %s has the value %.4x, expected %.4x", expected.Key, value, expected.Value)
		}
	}
	return count
}

func TestOverlappingDamagedTablesAreRepairedTogether(t *testing.T) {
	fileSystem := vfs.NewMem()
	database := openTestDatabase(t, fileSystem)
	for index := range 2 {
		requireNoError(t, database.Write(newTableEntry(index, 0), newTableEntry(index+2, 0)))
		requireNoError(t, database.database.Flush())
	}
	requireNoError(t, database.Close())
	flipBitOfEachTable(t, fileSystem, -1)
	database = openTestDatabase(t, fileSystem)
	defer database.Close()
	if value, err := database.Get(newTableEntry(1, 0).Key); !bytes.Equal(value, newTableEntry(1, 0).Value) || err != nil {
		t.Errorf("a key in an intact data block has the value %.4x and the error %v", value, err)
	}
}

func TestDamagedTableLosesOnlyUnreadableKeys(t *testing.T) {
	compact := func(t *testing.T, database *Database) error {
		return database.database.Compact(t.Context(), []byte("a"), []byte("z"), false)
	}
	findDamage := map[string]func(*testing.T, *Database){
		"get": func(t *testing.T, database *Database) { countIntactKeys(t, database) },
		"scan": func(t *testing.T, database *Database) {
			count := 0
			requireNoError(t, database.Scan([]byte("k"), []byte("l"), func(_, _ []byte) bool { count++; return true }))
			if expected := countIntactKeys(t, database); count != expected {
				t.Errorf("Scan visited %d keys, expected %d", count, expected)
			}
		},
		"compaction": func(*testing.T, *Database) {},
	}
	// The last 1,700 bytes hold the table's filter, index, properties and footer.
	offsets := []int64{10, 50_000, 99_000}
	for offset := int64(-1); offset > -1700; offset -= 83 {
		offsets = append(offsets, offset)
	}
	for name, find := range findDamage {
		for _, offset := range offsets {
			t.Run(fmt.Sprint(name, offset), func(t *testing.T) {
				database, fileSystem := openDamagedDatabase(t, offset)
				find(t, database)
				for attempt := 0; compact(t, database) != nil; attempt++ {
					if attempt == 100_000 {
						t.Fatalf("compaction keeps failing: %v", compact(t, database))
					}
				}
				requireNoError(t, database.Close())
				database = openTestDatabase(t, fileSystem)
				defer database.Close()
				marker, err := database.Get([]byte(storage.RepairKey))
				requireNoError(t, err)
				if lostCount := tableKeyCount - countIntactKeys(t, database); lostCount > 4 || lostCount > 0 && marker == nil {
					t.Errorf("%d keys are lost, and storage.RepairKey is %q", lostCount, marker)
				}
			})
		}
	}
}

func TestIntactKeyStaysReadableDuringARepair(t *testing.T) {
	for range 100 {
		database, _ := openDamagedDatabase(t, 99_000)
		intact := newTableEntry(0, 1)
		var isRepaired atomic.Bool
		var reader sync.WaitGroup
		reader.Go(func() {
			for !isRepaired.Load() {
				if value, err := database.Get(intact.Key); !bytes.Equal(value, intact.Value) {
					t.Errorf("an intact key has the value %.4x and the error %v", value, err)
					return
				}
			}
		})
		countIntactKeys(t, database)
		isRepaired.Store(true)
		reader.Wait()
		requireNoError(t, database.Close())
	}
}
