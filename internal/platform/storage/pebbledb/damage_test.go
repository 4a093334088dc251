package pebbledb

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func listDatabaseFiles(t *testing.T, fileSystem *vfs.MemFS, substring string) []string {
	names, err := fileSystem.List("database")
	requireNoError(t, err)
	return slices.Sorted(slices.Values(slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, substring) })))
}

func getFileBuffer(t *testing.T, fileSystem *vfs.MemFS, name string) []byte {
	data, err := fileSystem.UnsafeGetFileDataBuffer("database/" + name)
	requireNoError(t, err)
	return data
}

// newLayeredDatabase returns a closed database. Its newest table has the first and the last 10 keys, so it spans the
// older table, which has the others.
func newLayeredDatabase(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	database := openTestDatabase(t, fileSystem)
	isOuter := func(index int) bool { return index < 10 || index >= tableKeyCount-10 }
	for _, isNewest := range []bool{false, true} {
		for index := range tableKeyCount {
			if isOuter(index) == isNewest {
				requireNoError(t, database.Write(newTableEntry(index, 0)))
			}
		}
		if !isNewest {
			requireNoError(t, database.database.Compact(t.Context(), []byte("a"), []byte("z"), false))
		}
	}
	requireNoError(t, database.Close())
	return fileSystem
}

func listLostKeys(t *testing.T, database storage.Database) (indexes []int) {
	for index := range tableKeyCount {
		expected := newTableEntry(index, 0)
		value, err := database.Get(expected.Key)
		if requireNoError(t, err); value == nil {
			indexes = append(indexes, index)
		} else if !bytes.Equal(value, expected.Value) {
			t.Fatalf("key %s has the value %.4x, expected %.4x", expected.Key, value, expected.Value)
		}
	}
	return indexes
}

func TestChangedBitInAnyDatabaseFileLosesAtMostOneDataBlock(t *testing.T) {
	const maxKeysPerBlock, metadataSize = 4, 1500
	original, random := newLayeredDatabase(t), rand.New(rand.NewPCG(1, 2))
	for _, name := range listDatabaseFiles(t, original, "") {
		size := len(getFileBuffer(t, original, name))
		for offset := size - 1; offset >= 0; {
			fileSystem := original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			getFileBuffer(t, fileSystem, name)[offset] ^= 1 << random.IntN(8)
			tables := listDatabaseFiles(t, fileSystem, ".sst")
			if database, err := Open(fileSystem, "database", defaultProfile, slog.New(slog.DiscardHandler)); err == nil {
				lost := listLostKeys(t, database)
				requireNoError(t, database.Close())
				if len(lost) > maxKeysPerBlock || len(lost) > 0 && !slices.Contains(listDatabaseFiles(t, fileSystem, CorruptSuffix), name+CorruptSuffix) {
					t.Errorf("offset %d of %d in %s: the keys %v are lost, and the files are %q", offset, size, name, lost, listDatabaseFiles(t, fileSystem, ""))
				}
			} else if remaining := listDatabaseFiles(t, fileSystem, ".sst"); strings.HasSuffix(name, ".sst") || !slices.Equal(remaining, tables) {
				t.Errorf("offset %d of %d in %s: open failed with %v, and left the tables %q of %q", offset, size, name, err, remaining, tables)
			}
			switch distance := size - offset; {
			case distance < 70:
				offset -= 1 + random.IntN(8)
			case distance < metadataSize:
				offset -= 1 + random.IntN(100)
			default:
				offset -= 1 + random.IntN(30_000)
			}
		}
	}
}

func TestBlocksBetweenTwoDamagedOnesAreKept(t *testing.T) {
	fileSystem := newLayeredDatabase(t)
	table := getFileBuffer(t, fileSystem, listDatabaseFiles(t, fileSystem, ".sst")[0])
	table[10_000] ^= 1
	table[70_000] ^= 1
	database := openTestDatabase(t, fileSystem)
	defer database.Close()
	if lost := listLostKeys(t, database); len(lost) == 0 || len(lost) > 8 {
		t.Errorf("the keys %v are lost, expected those of two data blocks", lost)
	}
}

func TestRepairDoesNotRevertTheMetadata(t *testing.T) {
	fileSystem := vfs.NewMem()
	database := openTestDatabase(t, fileSystem)
	requireNoError(t, database.Write(storage.Entry{Key: []byte(storage.MetadataKey), Value: []byte("old")}))
	requireNoError(t, database.database.Compact(t.Context(), []byte("a"), []byte("z"), false))
	requireNoError(t, database.Write(storage.Entry{Key: []byte(storage.MetadataKey), Value: []byte("new")}))
	requireNoError(t, database.Close())
	getFileBuffer(t, fileSystem, listDatabaseFiles(t, fileSystem, ".sst")[1])[10] ^= 1
	database = openTestDatabase(t, fileSystem)
	defer database.Close()
	if value, err := database.Get([]byte(storage.MetadataKey)); value != nil || err != nil {
		t.Errorf("the value is %q and the error is %v, expected neither", value, err)
	}
}

func TestMissingMarkerFilesDeleteNothing(t *testing.T) {
	for _, substring := range []string{"marker.manifest.", "marker."} {
		fileSystem := newLayeredDatabase(t)
		for _, name := range listDatabaseFiles(t, fileSystem, substring) {
			requireNoError(t, fileSystem.Remove("database/"+name))
		}
		if _, err := Open(fileSystem, "database", defaultProfile, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "marker.manifest") {
			t.Fatalf("without %s* the error is %v, expected one that names the marker", substring, err)
		}
		if substring == "marker.manifest." {
			marker, err := fileSystem.Create("database/marker.manifest.000001."+slices.Max(listDatabaseFiles(t, fileSystem, "MANIFEST-")), vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			requireNoError(t, marker.Close())
			database := openTestDatabase(t, fileSystem)
			if lost := listLostKeys(t, database); len(lost) > 0 {
				t.Errorf("with a new marker, the keys %v are lost", lost)
			}
			requireNoError(t, database.Close())
		}
	}
}

func TestTornManifestIsNotDamaged(t *testing.T) {
	fileSystem := newLayeredDatabase(t)
	file, err := fileSystem.Open("database/" + listDatabaseFiles(t, fileSystem, "MANIFEST-")[0])
	requireNoError(t, err)
	manifest, err := io.ReadAll(file)
	requireNoError(t, err)
	manifest = bytes.Repeat(manifest, 8)
	for size := range len(manifest) + 1 {
		torn := manifest[:size:size]
		if size%sectorSize == 0 {
			torn = append(torn, make([]byte, len(manifest)-size)...)
		}
		if offset, isDamaged := findManifestDamage(torn); isDamaged {
			t.Fatalf("a manifest that is torn at offset %d counts as damaged at offset %d", size, offset)
		}
	}
}

func TestCloseOnAFailingDiskReturnsTheCause(t *testing.T) {
	injector := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Writes)}
	database := openTestDatabase(t, errorfs.Wrap(vfs.NewMem(), injector))
	requireNoError(t, database.Write(newTableEntry(0, 0)))
	injector.On()
	if err := database.Close(); err == nil || !strings.Contains(err.Error(), errorfs.ErrInjected.Error()) {
		t.Errorf("the error is %v, expected the disk's", err)
	}
}
