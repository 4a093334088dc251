package pebbledb

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func replaceDatabaseFile(t *testing.T, fileSystem vfs.FS, name string, content []byte) {
	file, err := fileSystem.Create("database/"+name, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(slices.Clone(content))
	requireNoError(t, err)
	requireNoError(t, file.Close())
}

// writeFlushedTables writes every table key, and flushes three times. The tables do not overlap, so none is rewritten.
func writeFlushedTables(t *testing.T, database *Database, onFlushed func()) {
	for index := range tableKeyCount {
		requireNoError(t, database.Write(newTableEntry(index, 0)))
		if index%30 == 29 {
			requireNoError(t, database.database.Flush())
			onFlushed()
		}
	}
}

func TestTruncatedManifestDeletesNoTable(t *testing.T) {
	original, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	database := openTestDatabase(t, original)
	writeFlushedTables(t, database, func() {})
	requireNoError(t, database.Close())
	name, tables := listDatabaseFiles(t, original, "MANIFEST-")[0], listDatabaseFiles(t, original, ".sst")
	manifest := getFileBuffer(t, original, name)
	for size := range len(manifest) {
		// The rest is missing, or reads as zeros.
		for _, content := range [][]byte{manifest[:size], slices.Concat(manifest[:size], make([]byte, len(manifest)-size))} {
			if slices.Equal(content, manifest) {
				continue
			}
			fileSystem := original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			replaceDatabaseFile(t, fileSystem, name, content)
			if database, err := Open(fileSystem, "database", defaultProfile, slog.New(slog.DiscardHandler)); err == nil {
				lostCount := len(listLostKeys(t, database))
				requireNoError(t, database.Close())
				t.Fatalf("with %d of %d bytes of the manifest, the database opens and lacks %d keys", size, len(manifest), lostCount)
			}
			if remaining := listDatabaseFiles(t, fileSystem, ".sst"); !slices.Equal(remaining, tables) {
				t.Fatalf("with %d of %d bytes of the manifest, the tables are %q, expected %q", size, len(manifest), remaining, tables)
			}
		}
	}
}

func TestSizeFileRefusesNoManifestAfterAPowerLoss(t *testing.T) {
	original, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 4))
	for range 3 {
		database := openTestDatabase(t, original)
		writeFlushedTables(t, database, func() {
			for _, percent := range []int{0, 50, 100} {
				crashed := original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
				requireNoError(t, checkManifest(crashed, "database"))
			}
		})
		requireNoError(t, database.Close())
		if names := listDatabaseFiles(t, original, sizeFilePrefix); len(names) != 1 {
			t.Fatalf("the size files are %q, expected one", names)
		}
	}
}
