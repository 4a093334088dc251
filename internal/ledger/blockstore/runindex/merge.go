package runindex

import (
	"errors"
	"math"
	"slices"
)

const (
	// Adjacent runs are merged once they total mergeFactor times their largest, so each rewrite of an entry moves it to
	// a run that is at least that many times larger.
	mergeFactor = 4
	// blockWeight is the count of entries that a block adds to its run's size. New runs then have similar sizes at any
	// load, and no small ones are left between large ones.
	blockWeight = 1024
	// mergeStepEntryCount makes one step write 4 MB.
	mergeStepEntryCount = 1 << 18
	readAheadPageCount  = 32
)

// merge is a merge in progress.
type merge struct {
	inputs []*run
	// cursors holds the inputs with remaining entries, and heads the next entry of each.
	cursors []*cursor
	heads   []Entry
	output  *writer
}

// selectMergeInputs returns the oldest adjacent runs that are due to be merged into at most maxBlockCount numbers.
func selectMergeInputs(runs []*run, maxBlockCount uint64, phase float64) []*run {
	factor := mergeFactor + phase - math.Round(phase)
	for start := range runs {
		total, largest := 0, 0
		for end := start; end < len(runs) && runs[end].Last-runs[start].First < maxBlockCount; end++ {
			if end > start && runs[end].First != runs[end-1].Last+1 {
				break
			}
			size := runs[end].entryCount + blockWeight*int(runs[end].Last+1-runs[end].First)
			if total, largest = total+size, max(largest, size); float64(total) >= factor*float64(largest) {
				return runs[start : end+1]
			}
		}
	}
	return nil
}

// Merge does a bounded step of merging, and reports whether one was due. No merged run exceeds maxBlockCount numbers.
// phase, in [0, 1), changes mergeFactor by up to a half, so that equal indexes do their large merges at different times.
func (x *Index) Merge(maxBlockCount uint64, phase float64) (wasDue bool, err error) {
	if x.merge == nil {
		x.mutex.RLock()
		inputs := selectMergeInputs(x.runs, maxBlockCount, phase)
		x.mutex.RUnlock()
		if inputs == nil {
			return false, nil
		}
		err = x.startMerge(inputs)
	}
	if err == nil {
		err = x.advanceMerge()
	}
	if err != nil {
		err = errors.Join(x.removeDamagedRun(err), x.cancelMerge())
	}
	return true, err
}

func (x *Index) startMerge(inputs []*run) error {
	output, err := x.newWriter(Range{inputs[0].First, inputs[len(inputs)-1].Last}, min(mergeFactor*inputs[0].entryCount, mergeStepEntryCount))
	if err != nil {
		return err
	}
	m := &merge{inputs: inputs, output: output}
	x.merge = m
	for _, input := range inputs {
		m.cursors = append(m.cursors, &cursor{run: input, buffer: make([]byte, min(len(input.firstEntries), readAheadPageCount)*pageSize)})
		m.heads = append(m.heads, Entry{})
		if err := m.loadHead(len(m.cursors) - 1); err != nil {
			return err
		}
	}
	return nil
}

// loadHead reads the next entry of the cursor at index, or removes that cursor at its end.
func (m *merge) loadHead(index int) error {
	c := m.cursors[index]
	if len(c.entries) == 0 {
		if err := c.loadPage(); len(c.entries) == 0 {
			m.cursors, m.heads = slices.Delete(m.cursors, index, index+1), slices.Delete(m.heads, index, index+1)
			return err
		}
	}
	m.heads[index], c.entries = decodeEntry(c.entries), c.entries[entrySize:]
	return nil
}

func (x *Index) advanceMerge() error {
	m := x.merge
	for count := 0; len(m.heads) > 0; count++ {
		if count == mergeStepEntryCount {
			return m.output.flush()
		}
		lowest := 0
		for index, head := range m.heads {
			if head.isBefore(m.heads[lowest]) {
				lowest = index
			}
		}
		m.output.add(m.heads[lowest])
		if err := m.loadHead(lowest); err != nil {
			return err
		}
	}
	x.merge = nil
	// Without the sync, a crash could keep only the removal of the inputs, and the next start would index them again.
	if err := errors.Join(m.output.finish(x.fileSystem), x.fileSystem.SyncDirectory()); err != nil {
		return err
	}
	return x.insertRun(m.output.run)
}

func (x *Index) cancelMerge() error {
	if x.merge == nil {
		return nil
	}
	output := x.merge.output
	x.merge = nil
	return errors.Join(output.file.Close(), x.fileSystem.Remove(output.run.getFileName()+temporarySuffix))
}
