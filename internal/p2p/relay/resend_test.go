package relay

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func (c *testCluster) getResentCount() uint64 {
	producers, _ := c.sumStatistics()
	return producers.ResentShards
}

// The hosts' stall timeout is still its initial 200 ms or more, as on hosts that are bound by their CPU.
func TestSilentRelaysAreReplacedBeforeAnyPull(t *testing.T) {
	for _, settings := range []Settings{NewDefaultSettings(), {StrategyShards, 12, 16}} {
		options := newClusterOptions()
		options.settings = settings
		cluster := newCluster(t, options)
		cluster.markFaultyHosts(30)
		cluster.silenceFaultyPeers()
		if duration := cluster.runBlock(); duration > 30*time.Millisecond || cluster.getResentCount() == 0 {
			t.Errorf("with %+v, the block took %s of simulated time and %d resent shards, expected at most 30ms and some", settings, duration, cluster.getResentCount())
		}
		cluster.requireNoPulls()
		cluster.requireProducerRatio(2)
	}
}

func TestRelaysThatAreAlwaysSlowCauseResendsInTheFirstBlockOnly(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	for _, host := range cluster.markFaultyHosts(40) {
		cluster.extraDelay[host] = 60 * time.Millisecond
	}
	cluster.runBlock()
	firstCount := cluster.getResentCount()
	for range 4 {
		cluster.runBlock()
	}
	if count := cluster.getResentCount(); firstCount == 0 || count != firstCount {
		t.Fatalf("%d shards were resent after one block and %d after five, expected the same positive count", firstCount, count)
	}
}

func TestOnlyTheFirstAcknowledgementOfARelayCounts(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.createBlock()
	cluster.distribute(cluster.distributors[:1])
	cluster.scheduler.RunFor(time.Second)
	distributor := cluster.distributors[0]
	block := distributor.blocks[0]
	firstRelay := block.assignments[0].relay
	for peer := range wire.Peer(cluster.producerCount + cluster.hostCount) {
		if _, isRelay := block.relays[peer]; isRelay && peer != firstRelay {
			continue
		}
		for range 20 {
			distributor.HandleMessage(peer, &wire.Shards{HeaderHash: block.hash})
		}
	}
	cluster.scheduler.RunFor(3 * time.Second)
	if block.acknowledgedCount != 1 || cluster.getResentCount() != 0 {
		t.Fatalf("%d acknowledgements counted and %d shards were resent, expected 1 and 0", block.acknowledgedCount, cluster.getResentCount())
	}
}
