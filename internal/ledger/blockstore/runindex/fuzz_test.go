package runindex

import (
	"errors"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func FuzzDamagedRunGivesNoWrongValue(f *testing.F) {
	original, numbers, entries := storage.NewMemoryFileSystem(), Range{1, 1}, make([]Entry, 2*groupEntryCount+1)
	for index := range entries {
		entries[index] = Entry{uint64(index), uint64(3 * index)}
	}
	requireValue(0, requireValue(Open(original, "chain")).Add(numbers, entries))
	content := requireValue(original.ReadFile(numbers.getFileName()))
	f.Add(uint(0), uint(0), []byte{1}, uint(0))
	f.Add(uint(len(content)-footerSize), uint(0), []byte{0xff}, uint(7))
	f.Fuzz(func(t *testing.T, offset, removedSize uint, replacement []byte, key uint) {
		damaged, fileSystem := slices.Clone(content), storage.NewMemoryFileSystem()
		copy(damaged[offset%uint(len(content)):], replacement)
		requireValue(requireValue(fileSystem.OpenFile(numbers.getFileName(), 0)).Write(damaged[:uint(len(content))-removedSize%uint(len(content))]))
		index, entry := requireValue(Open(fileSystem, "chain")), entries[key%uint(len(entries))]
		if len(index.ListRanges()) == 0 {
			return
		}
		if values, err := index.Find(numbers, Entry{Key: entry.Key}, 2); !errors.Is(err, ErrDamaged) && !slices.Equal(values, []uint64{entry.Value}) {
			t.Errorf("key %d has values %v and error %v, expected %d or ErrDamaged", entry.Key, values, err, entry.Value)
		}
	})
}
