package relay

import (
	"testing"
	"time"
)

// The stall timeout is about 30 ms here and grows by half in each round. Shards should take no longer than one round,
// and a tree three.
func TestSilentRelaysAreRepairedInFewRounds(t *testing.T) {
	const blockCount = 12
	for _, expected := range []struct {
		settings      Settings
		meanDuration  time.Duration
		producerRatio float64
	}{{NewDefaultSettings(), 70 * time.Millisecond, 2}, {Settings{StrategyTree, 12, 16}, 200 * time.Millisecond, 16}} {
		t.Run(string(expected.settings.Strategy), func(t *testing.T) {
			options := newClusterOptions()
			options.settings = expected.settings
			cluster := newCluster(t, options)
			for range 5 { // These train the latency estimate.
				cluster.runBlock()
			}
			cluster.markFaultyHosts(30)
			cluster.silenceFaultyPeers()
			var sum time.Duration
			for range blockCount {
				sum += cluster.runBlock()
			}
			if mean := sum / blockCount; mean > expected.meanDuration {
				t.Errorf("a block took %s of simulated time on average, expected at most %s", mean, expected.meanDuration)
			}
			cluster.requireProducerRatio(expected.producerRatio)
		})
	}
}

// Producers do not replace a relay that acknowledges, so these blocks depend on the pulls alone.
func TestRelaysThatAcknowledgeWithoutForwardingAreRepairedInOneRound(t *testing.T) {
	const blockCount, expectedMean = 12, 70 * time.Millisecond
	cluster := newCluster(t, newClusterOptions())
	for range 5 { // These train the latency estimate.
		cluster.runBlock()
	}
	cluster.markFaultyHosts(30)
	cluster.dropFaultyShards()
	var sum time.Duration
	for range blockCount {
		sum += cluster.runBlock()
	}
	if mean := sum / blockCount; mean > expectedMean || cluster.getResentCount() > 0 {
		t.Errorf("a block took %s of simulated time on average and %d shards were resent, expected at most %s and none", mean, cluster.getResentCount(), expectedMean)
	}
	cluster.requireProducerRatio(2)
}
