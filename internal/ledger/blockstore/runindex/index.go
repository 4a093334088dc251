// Package runindex maps 64-bit keys to values, in sorted files that each cover a range of block numbers.
//
// A lookup reads one page of each run, and merging keeps the count of runs logarithmic. The index is derived data:
// a run that a crash loses or that is damaged disappears, and the caller adds its range again.
// journal/transaction-index.md has the alternatives and measurements.
package runindex

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// ErrDamaged reports an unreadable run, which the index has removed.
var ErrDamaged = errors.New("damaged index file")

type damageError struct {
	run   *run
	cause error
}

func (e *damageError) Error() string {
	return fmt.Sprintf("%v %s: %v", ErrDamaged, e.run.getFileName(), e.cause)
}
func (e *damageError) Unwrap() error { return ErrDamaged }

// Range is an inclusive range of block numbers.
type Range struct{ First, Last uint64 }

// Entry is one value of a key.
type Entry struct{ Key, Value uint64 }

func (e Entry) isBefore(other Entry) bool {
	return e.Key < other.Key || e.Key == other.Key && e.Value < other.Value
}

// CompareEntries orders entries by key, then by value.
func CompareEntries(a, b Entry) int {
	if a.Key != b.Key {
		return cmp.Compare(a.Key, b.Key)
	}
	return cmp.Compare(a.Value, b.Value)
}

// Index is a set of runs. Find, ListRanges and GetDamageCount are safe for concurrent use with any method.
// The caller serializes the others.
type Index struct {
	fileSystem storage.FileSystem
	identity   string
	merge      *merge

	// mutex is held for reading during a lookup, so that its files stay open.
	mutex sync.RWMutex
	// runs are disjoint and in ascending order.
	runs        []*run
	damageCount uint64
}

// maxLoadedRunCount bounds the files that Open opens. The caller adds the ranges of the others again.
const maxLoadedRunCount = 80

// Open loads up to maxLoadedRunCount runs that were written under the same identity, and removes the other index files.
func Open(fileSystem storage.FileSystem, identity string) (*Index, error) {
	x := &Index{fileSystem: fileSystem, identity: identity}
	names, err := fileSystem.ListFiles()
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, namePrefix) {
			err = x.loadFile(name)
		}
	}
	return x, err
}

func (x *Index) loadFile(name string) error {
	var numbers Range
	_, _ = fmt.Sscanf(name, nameFormat, &numbers.First, &numbers.Last) // The name is compared below.
	isMerged := slices.ContainsFunc(x.runs, func(r *run) bool { return r.First <= numbers.First && numbers.Last <= r.Last })
	if name == numbers.getFileName() && !isMerged && len(x.runs) < maxLoadedRunCount {
		loaded := x.newRun(numbers)
		if err := loaded.open(x.fileSystem); err == nil {
			return x.insertRun(loaded)
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return x.fileSystem.Remove(name)
}

// Close closes the files.
func (x *Index) Close() error {
	err := x.cancelMerge()
	for _, r := range x.runs {
		err = errors.Join(err, r.file.Close())
	}
	return err
}

// ListRanges returns the range of each run, in ascending order.
func (x *Index) ListRanges() []Range {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	ranges := make([]Range, len(x.runs))
	for index, r := range x.runs {
		ranges[index] = r.Range
	}
	return ranges
}

// GetDamageCount returns a count that rises whenever a damaged run is removed.
func (x *Index) GetDamageCount() uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.damageCount
}

// Add writes the sorted entries of numbers, which no run may overlap.
func (x *Index) Add(numbers Range, entries []Entry) error {
	output, err := x.newWriter(numbers, len(entries))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		output.add(entry)
	}
	if err := output.finish(x.fileSystem); err != nil {
		return err
	}
	return x.insertRun(output.run)
}

// Find returns up to count values of start.Key from start.Value on, from the runs that overlap numbers.
// Later runs come first, and the values of one run ascend.
func (x *Index) Find(numbers Range, start Entry, count int) (values []uint64, err error) {
	x.mutex.RLock()
	for _, r := range slices.Backward(x.runs) {
		if err == nil && len(values) < count && r.overlaps(numbers) {
			values, err = r.appendValues(values, start, count)
		}
	}
	x.mutex.RUnlock()
	return values, x.removeDamagedRun(err)
}

// Prune removes the runs that end before firstNumber.
func (x *Index) Prune(firstNumber uint64) error {
	if x.merge != nil && x.merge.inputs[0].Last < firstNumber {
		return nil // The merge reads them.
	}
	return x.editRuns(func(r *run) bool { return r.Last < firstNumber }, func() {})
}

func (r Range) overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

// insertRun replaces the runs that added overlaps.
func (x *Index) insertRun(added *run) error {
	return x.editRuns(func(r *run) bool { return r.overlaps(added.Range) }, func() {
		x.runs = append(x.runs, added)
		slices.SortFunc(x.runs, func(a, b *run) int { return cmp.Compare(a.First, b.First) })
	})
}

// removeDamagedRun removes the run that err names, if any, and returns err.
func (x *Index) removeDamagedRun(err error) error {
	if damage, isDamage := errors.AsType[*damageError](err); isDamage {
		return cmp.Or(x.editRuns(func(r *run) bool { return r == damage.run }, func() { x.damageCount++ }), err)
	}
	return err
}

// editRuns atomically removes the matching runs and calls edit. It then deletes their files.
func (x *Index) editRuns(isRemoved func(*run) bool, edit func()) (err error) {
	x.mutex.Lock()
	previous := x.runs
	x.runs = slices.DeleteFunc(slices.Clone(previous), isRemoved)
	edit()
	x.mutex.Unlock()
	for _, r := range previous {
		if isRemoved(r) {
			err = errors.Join(err, x.fileSystem.Remove(r.getFileName()), r.file.Close())
		}
	}
	return err
}
