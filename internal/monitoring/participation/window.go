package participation

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// A window spans periodCount periods.
const (
	period      = 5 * time.Second
	periodCount = 6
)

// window holds counters over the recent periods.
type window struct {
	totals []uint64
	// snapshots holds totals at the start of each period, oldest first.
	snapshots [][]uint64
}

func newWindow(counterCount int) *window {
	w := &window{totals: make([]uint64, counterCount)}
	w.startPeriod()
	return w
}

func (w *window) startPeriod() {
	w.snapshots = append(w.snapshots[max(0, len(w.snapshots)+1-periodCount):], slices.Clone(w.totals))
}

func (w *window) getCounts() (counts wire.CounterList) {
	for index, oldest := range w.snapshots[0] {
		counts = binary.BigEndian.AppendUint64(counts, w.totals[index]-oldest)
	}
	return counts
}

// reindex gives each counter the history of the one at its element of previousIndexes, or none for -1.
func (w *window) reindex(previousIndexes []int) {
	w.totals = membership.Reindex(w.totals, previousIndexes, 0)
	for index, snapshot := range w.snapshots {
		w.snapshots[index] = membership.Reindex(snapshot, previousIndexes, 0)
	}
}

// copyHistory gives the counter at index the history of the first counter of source, whose periods start with those of w.
func (w *window) copyHistory(index int, source *window) {
	w.totals[index] = source.totals[0]
	for age, snapshot := range w.snapshots {
		snapshot[index] = source.snapshots[age][0]
	}
}
