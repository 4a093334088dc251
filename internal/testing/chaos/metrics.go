package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
)

const (
	residentMemoryMetric = "process_resident_memory_bytes"
	samplingInterval     = time.Second
)

// peaks holds the highest value of a metric on each node.
type peaks map[wire.Peer]float64

// fetchMetric returns the sum of a gauge or counter over its labels.
func (n *nodeSet) fetchMetric(ctx context.Context, name string, peer wire.Peer) (float64, error) {
	sums, err := bench.ReadMetrics(ctx, n.GetEndpoint(peer))
	if _, exists := sums[name]; err == nil && !exists {
		err = fmt.Errorf("%s has no metric %s", n.GetName(peer), name)
	}
	return sums[name], err
}

// samplePeaks reads a metric of each peer every samplingInterval. Its last sample is taken after isDone returned true.
func (n *nodeSet) samplePeaks(ctx context.Context, name string, peers []wire.Peer, isDone func() bool) (peaks, error) {
	var mutex sync.Mutex
	highest := peaks{}
	return highest, runForEach(peers, func(peer wire.Peer) error {
		for {
			isLast := isDone()
			value, err := n.fetchMetric(ctx, name, peer)
			mutex.Lock()
			highest[peer] = max(highest[peer], value)
			mutex.Unlock()
			if err != nil || isLast {
				return err
			}
			if err := Sleep(ctx, samplingInterval); err != nil {
				return err
			}
		}
	})
}

// newDeadlineCheck returns a function that reports whether deadline has passed.
func newDeadlineCheck(deadline time.Time) func() bool {
	return func() bool { return !time.Now().Before(deadline) }
}

// fetchMaxMetric returns the highest current value of a metric on any of the peers.
func (n *nodeSet) fetchMaxMetric(ctx context.Context, name string, peers []wire.Peer) (float64, error) {
	current, err := n.samplePeaks(ctx, name, peers, func() bool { return true })
	return current.computeMaxGrowth(nil, peers), err
}

// computeMaxGrowth returns the most by which any of peers exceeds its own value in baseline, which may be nil.
func (p peaks) computeMaxGrowth(baseline peaks, peers []wire.Peer) (growth float64) {
	for _, peer := range peers {
		growth = max(growth, p[peer]-baseline[peer])
	}
	return growth
}
