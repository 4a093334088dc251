package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

const stealWindow = time.Second

// StolenShares holds, for each second of a run, the share of this machine's CPU time that its hypervisor took.
// It is empty on a system without /proc/stat.
type StolenShares []float64

func (s StolenShares) String() string {
	if len(s) == 0 {
		return "stolen CPU time unknown"
	}
	var sum float64
	for _, share := range s {
		sum += share
	}
	worst := slices.Max(s)
	return fmt.Sprintf("stolen CPU time %.0f%%, and %.0f%% in second %d", 100*sum/float64(len(s)), 100*worst, slices.Index(s, worst))
}

// sampleStolenShares returns when ctx ends.
func sampleStolenShares(ctx context.Context) (shares StolenShares) {
	previous, err := readStolenSeconds()
	for ticks := time.Tick(stealWindow); err == nil; {
		select {
		case <-ctx.Done():
			return shares
		case <-ticks:
		}
		var current float64
		if current, err = readStolenSeconds(); err == nil {
			shares, previous = append(shares, (current-previous)/stealWindow.Seconds()), current
		}
	}
	return shares
}

// readStolenSeconds returns the mean over all cores, since the machine started.
func readStolenSeconds() (float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	return stat.CPUTotal.Steal / float64(max(len(stat.CPU), 1)), err
}
