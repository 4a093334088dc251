package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

func TestOverloadKeepsBlocksOnTime(t *testing.T) {
	const latency = 90 * time.Millisecond
	forEachChain(func(interval time.Duration, depth int) {
		// The last cost is that of hosts with 20 Mbit/s, which cannot carry the smallest block within a period.
		for _, transferDuration := range []time.Duration{12 * time.Microsecond, 60 * time.Microsecond, 200 * time.Microsecond} {
			m, peakRate := newNetworkModel(interval, depth, latency, transferDuration), int(time.Second/transferDuration)
			m.offerLoad(2*peakRate, 10*time.Second)
			// A block in flight occupies one period. At depth 1 the bottleneck is idle during the latency. The model advances by 1 ms.
			maxDuration := time.Duration(depth)*max(m.period, latency+minCapacity*transferDuration) + time.Millisecond
			minFinalCount := int(99*(m.period-latency)/m.period) * peakRate
			if result := m.offerLoad(2*peakRate, 100*time.Second); result.finalCount < minFinalCount || result.maxDuration > maxDuration {
				t.Errorf("interval %s, depth %d, %s a transfer: result is %+v, expected %d final transfers and blocks within %s", interval, depth, transferDuration, result, minFinalCount, maxDuration)
			}
		}
	})
}

// Without a recent large block, the capacity is assumedRate, so that a sustainable step in the load is not refused.
func TestKnownBugFirstFloodOfASlowNetworkMakesALongBlock(t *testing.T) {
	m := newNetworkModel(time.Second, 1, 100*time.Millisecond, 60*time.Microsecond)
	m.offerLoad(0, 200*time.Second)
	var violation error
	if result := m.offerLoad(200_000, 10*time.Second); result.maxDuration > time.Second {
		violation = fmt.Errorf("a block takes %s, expected at most 1s", result.maxDuration)
	}
	knownbug.ExpectFailure(t, violation)
}
