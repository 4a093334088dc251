package relay

import (
	"testing"
	"time"
)

// measureFaultyBlocks applies injectFault with 30% of the hosts faulty, and returns the mean duration of the next blocks.
func (c *testCluster) measureFaultyBlocks(injectFault func()) time.Duration {
	const blockCount = 12
	for range 5 { // These train the latency estimate.
		c.runBlock()
	}
	c.markFaultyHosts(30)
	injectFault()
	var sum time.Duration
	for range blockCount {
		sum += c.runBlock()
	}
	return sum / blockCount
}

// The stall timeout is about 30 ms here and grows by half in each round. Shards should take no longer than one round,
// and a tree three.
func TestSilentRelaysAreRepairedInFewRounds(t *testing.T) {
	for _, expected := range []struct {
		settings      Settings
		meanDuration  time.Duration
		producerRatio float64
	}{{NewDefaultSettings(), 70 * time.Millisecond, 2}, {Settings{StrategyTree, 12, 16}, 200 * time.Millisecond, 16}} {
		t.Run(string(expected.settings.Strategy), func(t *testing.T) {
			options := newClusterOptions()
			options.settings = expected.settings
			cluster := newCluster(t, options)
			if mean := cluster.measureFaultyBlocks(cluster.silenceFaultyPeers); mean > expected.meanDuration {
				t.Errorf("a block took %s of simulated time on average, expected at most %s", mean, expected.meanDuration)
			}
			cluster.requireProducerRatio(expected.producerRatio)
		})
	}
}

// Producers do not replace a relay that acknowledges, so these blocks depend on the pulls alone.
func TestRelaysThatAcknowledgeWithoutForwardingAreRepairedInOneRound(t *testing.T) {
	const expectedMean = 70 * time.Millisecond
	cluster := newCluster(t, newClusterOptions())
	if mean := cluster.measureFaultyBlocks(cluster.dropFaultyShards); mean > expectedMean || cluster.getResentCount() > 0 {
		t.Errorf("a block took %s of simulated time on average and %d shards were resent, expected at most %s and none", mean, cluster.getResentCount(), expectedMean)
	}
	cluster.requireProducerRatio(2)
}
