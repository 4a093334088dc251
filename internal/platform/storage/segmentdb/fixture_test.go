package segmentdb

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

const testPath = "database"

var testProfile = Profile{SegmentSize: 2 << 10, CacheSize: 1 << 20, MemTableSize: 64 << 10, MaxOpenFiles: 8}

// fixture writes to a database and to a model, a map.
type fixture struct {
	*Database
	t      *testing.T
	random *rand.Rand
	// indexDisk and segmentDisk lose their unsynced writes independently.
	indexDisk   *vfs.MemFS
	segmentDisk *storage.MemoryFileSystem
	// versions holds the content at the last sync and after each later write.
	versions []map[string]string
}

func newClosedFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), indexDisk: vfs.NewCrashableMem(), segmentDisk: storage.NewMemoryFileSystem(), versions: []map[string]string{{}},
	}
	f.check(errors.Join(f.indexDisk.MkdirAll(testPath, 0o700), syncDirectory(f.indexDisk, "")))
	return f
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := newClosedFixture(t, seed)
	f.open()
	return f
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) open() {
	f.t.Helper()
	var err error
	f.Database, err = openDatabase(f.indexDisk, f.segmentDisk, testPath, testProfile, slog.New(slog.DiscardHandler))
	f.check(err)
}

func (f *fixture) getModel() map[string]string { return f.versions[len(f.versions)-1] }

// write adds a version even if it fails, because a crash may keep it.
func (f *fixture) write(entries ...storage.Entry) error {
	model := maps.Clone(f.getModel())
	for _, entry := range entries {
		if entry.End != nil {
			maps.DeleteFunc(model, func(key, _ string) bool { return string(entry.Key) <= key && key < string(entry.End) })
		} else if delete(model, string(entry.Key)); entry.Value != nil {
			model[string(entry.Key)] = string(entry.Value)
		}
	}
	f.versions = append(f.versions, model)
	return f.Write(entries...)
}

func (f *fixture) sync() error {
	err := f.Sync()
	if err == nil {
		f.versions = f.versions[len(f.versions)-1:]
	}
	return err
}

func (f *fixture) newValue(size int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%016x", f.random.Uint64()), size/16+1)[:size]
}

func (f *fixture) writeRandomEntries() error {
	drawKey := func() []byte { return fmt.Appendf(nil, "%02d", f.random.IntN(40)) }
	entries := make([]storage.Entry, 1+f.random.IntN(4))
	for index := range entries {
		switch entries[index].Key = drawKey(); f.random.IntN(12) {
		case 0:
			entries[index].End = drawKey()
		case 1, 2:
		default:
			entries[index].Value = f.newValue(f.random.IntN(4) * f.random.IntN(100))
		}
	}
	return f.write(entries...)
}

func getNumberedKey(number int) []byte { return fmt.Appendf(nil, "key-%04d", number) }

// writeNumberedKeys syncs each of count values of 200 bytes.
func (f *fixture) writeNumberedKeys(count int) {
	for number := range count {
		f.check(errors.Join(f.write(storage.Entry{Key: getNumberedKey(number), Value: f.newValue(200)}), f.sync()))
	}
}

func (f *fixture) compact() error {
	_, err := f.compactSegments()
	return err
}

// crash ends the process. A power loss also drops unsynced writes.
func (f *fixture) crash(isPowerLoss bool) {
	keptPercent := 100
	if isPowerLoss {
		keptPercent = 50 * f.random.IntN(3)
	}
	// The index is cloned first, so that it is never newer than the segments.
	indexDisk := f.indexDisk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(f.random.Uint64(), 0))})
	f.log.failure.Store(&storage.ErrInjected)
	_ = f.closeFiles() // It reports that failure.
	if f.indexDisk = indexDisk; isPowerLoss {
		f.segmentDisk.Crash(f.random)
	} else {
		f.segmentDisk = f.segmentDisk.Clone()
	}
}

func (f *fixture) readContent() map[string]string {
	f.t.Helper()
	content, previous := map[string]string{}, ""
	f.check(f.Scan(nil, nil, func(key, value []byte) bool {
		if string(key) <= previous {
			f.t.Fatalf("Scan visited %q after %q", key, previous)
		}
		previous, content[string(key)] = string(key), string(value)
		return true
	}))
	for key := range f.getModel() {
		value, err := f.Get([]byte(key))
		if expected, exists := content[key]; err != nil || (value != nil) != exists || string(value) != expected {
			f.t.Fatalf("Get(%q) = %q, %v, and Scan visited %q", key, value, err, expected)
		}
	}
	return content
}

// requireVersion requires one of versions, which becomes the model. None of them has storage.RepairKey.
func (f *fixture) requireVersion() {
	f.t.Helper()
	content := f.readContent()
	if !slices.ContainsFunc(f.versions, func(version map[string]string) bool { return maps.Equal(version, content) }) {
		f.t.Fatalf("the content is %q, expected one of %q", content, f.versions)
	}
	f.versions = []map[string]string{content}
}

func (f *fixture) requireLatestVersion() {
	f.t.Helper()
	if content := f.readContent(); !maps.Equal(content, f.getModel()) {
		f.t.Fatalf("the content is %q, expected %q", content, f.getModel())
	}
}

// countLostKeys requires that no value is wrong, and that a loss is reported.
func (f *fixture) countLostKeys() (lostCount int) {
	f.t.Helper()
	content := f.readContent()
	for key, expected := range f.getModel() {
		if value, exists := content[key]; !exists {
			lostCount++
		} else if value != expected {
			f.t.Fatalf("%s is %q, expected %q", key, value, expected)
		}
	}
	if repair, err := f.Get([]byte(storage.RepairKey)); err != nil || lostCount > 0 && repair == nil {
		f.t.Fatalf("%d keys are lost without a report, and the error is %v", lostCount, err)
	}
	return lostCount
}

func (f *fixture) listSegmentNames() []string {
	names, err := f.segmentDisk.ListFiles()
	f.check(err)
	return names
}

func (f *fixture) readSegment(name string) []byte {
	content, err := f.segmentDisk.ReadFile(name)
	f.check(err)
	return content
}

func (f *fixture) replaceSegment(name string, content []byte) {
	file, err := f.segmentDisk.OpenFile(name, 0)
	f.check(err)
	_, err = file.Write(content)
	f.check(errors.Join(err, file.Sync(), f.segmentDisk.SyncDirectory()))
}

func (f *fixture) removeIndex() { f.check(f.indexDisk.RemoveAll(f.getIndexPath())) }

// listFiles returns the paths of the files in directory whose names contain substring.
func (f *fixture) listFiles(directory, substring string) (paths []string) {
	names, err := f.indexDisk.List(directory)
	f.check(err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, substring) {
			paths = append(paths, f.indexDisk.PathJoin(directory, name))
		}
	}
	return paths
}

// cloneClosed returns a fixture with a copy of the disks of a closed database.
func (f *fixture) cloneClosed() *fixture {
	clone := *f
	clone.indexDisk, clone.segmentDisk = f.indexDisk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: f.random}), f.segmentDisk.Clone()
	clone.versions = slices.Clone(f.versions)
	return &clone
}
