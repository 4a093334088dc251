package runindex

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestIndexMatchesModelAcrossMergesAndCrashes(t *testing.T) {
	random, fileSystem := rand.New(rand.NewPCG(1, 0)), storage.NewMemoryFileSystem()
	index := requireValue(Open(fileSystem, "chain"))
	// A key has many pages of values, and the last merge takes more than one step.
	const keyCount, numberCount = 50, 40
	valuesByKey, value := map[uint64][]uint64{}, uint64(math.MaxUint32)
	for number := range uint64(numberCount) {
		entries := make([]Entry, []int{0, pageEntryCount, 20_000, 20_001}[random.IntN(4)])
		for position := range entries {
			value--
			entries[position] = Entry{2 * random.Uint64N(keyCount), value}
			valuesByKey[entries[position].Key] = append(valuesByKey[entries[position].Key], value)
		}
		slices.SortFunc(entries, CompareEntries)
		requireValue(0, index.Add(Range{number, number}, entries))
		requireValue(0, fileSystem.SyncDirectory())
		if requireValue(index.Merge(numberCount, 0)); number%3 == 0 {
			fileSystem.Crash(random)
			index = requireValue(Open(fileSystem, "chain"))
		}
	}
	for wasDue := true; wasDue; {
		wasDue = requireValue(index.Merge(numberCount, 0))
	}
	if names := requireValue(fileSystem.ListFiles()); len(names) != len(index.runs) || index.runs[0].entryCount <= mergeStepEntryCount {
		t.Errorf("files are %v for %d runs, of which the first has %d entries", names, len(index.runs), index.runs[0].entryCount)
	}
	for key := range uint64(2 * keyCount) {
		start, count := value+random.Uint64N(math.MaxUint32-value), 1+random.IntN(10_000)
		expected := slices.DeleteFunc(slices.Sorted(slices.Values(valuesByKey[key])), func(value uint64) bool { return value < start })
		if found := requireValue(index.Find(Range{0, numberCount}, Entry{key, start}, count)); !slices.Equal(found, expected[:min(count, len(expected))]) {
			t.Fatalf("key %d has %d values from %d on, expected %d of %d", key, len(found), start, count, len(expected))
		}
	}
	if ranges := requireValue(Open(fileSystem, "another chain")).ListRanges(); len(ranges) > 0 {
		t.Errorf("another identity has the runs %v", ranges)
	}
}

func TestMergingBoundsRunsAndRewrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	const addedCount = 10_000
	for name, getSize := range map[string]func(int) int{
		"steady": func(int) int { return 300_000 + random.IntN(10_000) },
		"uneven": func(int) int { return 300_000 >> random.IntN(12) },
		"daily":  func(step int) int { return int(150_000 * (1 + math.Sin(float64(step)/50))) },
	} {
		for _, isBackfill := range []bool{false, true} {
			for _, phase := range []float64{0, 0.49, 0.5} {
				maxRunCount, rewriteCount, _ := simulateMerges(addedCount, getSize, isBackfill, phase)
				if maxRunCount > 30 || rewriteCount > 7 {
					t.Errorf("%s sizes, backfill %t, phase %g: up to %d runs and %g rewrites of an entry", name, isBackfill, phase, maxRunCount, rewriteCount)
				}
			}
		}
	}
}

// simulateMerges adds addedCount runs. largeSteps holds the steps with a merge of at least 50 of them.
func simulateMerges(addedCount int, getSize func(step int) int, isBackfill bool, phase float64) (maxRunCount int, rewriteCount float64, largeSteps []int) {
	var runs []*run
	var addedEntries, rewrittenEntries int
	for step := range addedCount {
		position, number := len(runs), uint64(step)
		if isBackfill {
			position, number = 0, uint64(addedCount-step)
		}
		runs = slices.Insert(runs, position, &run{Range: Range{256 * number, 256*number + 255}, entryCount: getSize(step)})
		addedEntries += runs[position].entryCount
		for inputs := selectMergeInputs(runs, math.MaxUint64, phase); inputs != nil; inputs = selectMergeInputs(runs, math.MaxUint64, phase) {
			merged, start := &run{Range: Range{inputs[0].First, inputs[len(inputs)-1].Last}}, slices.Index(runs, inputs[0])
			for _, input := range inputs {
				merged.entryCount += input.entryCount
			}
			if merged.Last-merged.First >= 50*256 {
				largeSteps = append(largeSteps, step)
			}
			runs, rewrittenEntries = slices.Replace(runs, start, start+len(inputs), merged), rewrittenEntries+merged.entryCount
		}
		maxRunCount = max(maxRunCount, len(runs))
	}
	return maxRunCount, float64(rewrittenEntries) / float64(addedEntries), largeSteps
}

// A quorum of 8 producers tolerates 2 slow ones.
func TestAtMostTwoOfEightPhasesStartALargeMergeTogether(t *testing.T) {
	producerCounts := map[int]int{}
	for producer := range 8 {
		maxRunCount, rewriteCount, steps := simulateMerges(1000, func(int) int { return 300_000 }, false, float64(producer)/8)
		t.Logf("producer %d: %d runs, %.2f rewrites, large merges at %v", producer, maxRunCount, rewriteCount, steps)
		for _, step := range steps {
			if producerCounts[step]++; producerCounts[step] > 2 {
				t.Errorf("%d producers merge at step %d", producerCounts[step], step)
			}
		}
	}
	if len(producerCounts) == 0 {
		t.Error("no merge was large")
	}
}

func TestFiltersPassEveryStoredKeyAndFewOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, entryCount := range []int{groupEntryCount, 2*groupEntryCount - 1, 2*groupEntryCount + 1} {
		index, entries := requireValue(Open(storage.NewMemoryFileSystem(), "chain")), make([]Entry, entryCount)
		for position := range entries {
			entries[position] = Entry{random.Uint64(), 1 + uint64(position)}
		}
		slices.SortFunc(entries, CompareEntries)
		requireValue(0, index.Add(Range{}, entries))
		falsePositiveCount, buffer := 0, make([]byte, pageSize)
		for _, entry := range entries {
			if found := requireValue(index.Find(Range{}, Entry{Key: entry.Key}, 2)); !slices.Equal(found, []uint64{entry.Value}) {
				t.Fatalf("entry %v of %d is found as %v", entry, entryCount, found)
			}
			if requireValue(index.runs[0].mayContain(0, entry.Key+1, buffer)) {
				falsePositiveCount++
			}
		}
		if falsePositiveCount > entryCount*3/100 {
			t.Errorf("%d of %d absent keys pass a filter, expected at most 3%%", falsePositiveCount, entryCount)
		}
	}
}
