package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func (c *testCluster) requireNoPulls() {
	c.t.Helper()
	if _, hosts := c.sumStatistics(); hosts.PeerPulls+hosts.ProducerPulls+hosts.RejectedShards > 0 {
		c.t.Fatalf("host statistics = %+v, expected no pull and no rejected shard", hosts)
	}
}

func (c *testCluster) requireProducerRatio(limit float64) {
	c.t.Helper()
	if ratio := c.getProducerRatio(); ratio > limit {
		c.t.Fatalf("producers sent %.2f times the payload, expected at most %.2f", ratio, limit)
	}
}

func TestEveryNetworkSizeAndStrategyDeliversWithoutPulls(t *testing.T) {
	for _, settings := range []Settings{NewDefaultSettings(), {StrategyShards, 12, 16}, {StrategyShards, 12, 32}, {StrategyTree, 12, 16}, {StrategyDirect, 12, 16}} {
		for _, sizes := range [][2]int{{1, 1}, {4, 2}, {8, 3}, {8, 4}, {1, 7}, {8, 10}, {7, 16}, {8, 150}} {
			t.Run(fmt.Sprint(settings, sizes), func(t *testing.T) {
				options := newClusterOptions()
				options.settings, options.producerCount, options.hostCount, options.checkersPerHost = settings, sizes[0], sizes[1], 1200/sizes[1]
				cluster := newCluster(t, options)
				cluster.network.UseCodec = true
				cluster.runBlock()
				cluster.requireNoPulls()
				if settings.Strategy == StrategyShards {
					cluster.requireProducerRatio(3.1) // Three whole copies with their descriptor proofs.
				}
			})
		}
	}
}

func TestEmptyPayloadsAreDelivered(t *testing.T) {
	options := newClusterOptions()
	options.getPayloadSize = func(int) int { return 0 }
	cluster := newCluster(t, options)
	cluster.runBlock()
	cluster.requireNoPulls()
}

func TestRelaysForwardSimilarAmounts(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.runBlock()
	_, hosts := cluster.sumStatistics()
	for host, receiver := range cluster.receivers {
		if pushed, mean := receiver.GetStatistics().PushedBytes, hosts.PushedBytes/uint64(cluster.hostCount); pushed > 2*mean {
			t.Errorf("host %d forwarded %d bytes, and the mean is %d", host, pushed, mean)
		}
	}
}

func TestSlowLinksAndLargeBucketsCauseNoPullStorm(t *testing.T) {
	options := newClusterOptions()
	options.hostCount, options.checkersPerHost, options.bucketCount = 60, 10, 10
	options.roundTrip, options.hasSlowStart = 80*time.Millisecond, true
	options.getPayloadSize = func(bucket int) int { return max(60_000, (4<<20)*(1-bucket)) }
	cluster := newCluster(t, options)
	for range 3 {
		cluster.runBlock()
	}
	cluster.requireProducerRatio(1.5)
	if _, hosts := cluster.sumStatistics(); hosts.ServedBytes > hosts.PushedBytes/20 {
		t.Fatalf("host statistics = %+v, expected pulls to add under 5%%", hosts)
	}
}

func TestLargeBucketsLeaveForwardingQuotaForSmallOnes(t *testing.T) {
	for _, largeStride := range []int{2, 12} {
		options := newClusterOptions()
		options.hostCount, options.checkersPerHost, options.bucketCount = 64, 3, 12
		options.getPayloadSize = func(bucket int) int {
			if bucket%largeStride == 0 {
				return 3_000_000
			}
			return 10_000
		}
		cluster := newCluster(t, options)
		cluster.runBlock()
		cluster.requireNoPulls()
	}
}

func TestDisconnectedProducersAndHostsAreReplacedWithoutPulls(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	for _, peer := range append(cluster.markFaultyHosts(30), 0, 1, 5) {
		cluster.network.Detach(peer)
	}
	cluster.runBlock()
	cluster.requireNoPulls()
}

func TestUnresponsiveHostsAreNotChosenAsRelays(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.markFaultyHosts(30)
	cluster.silenceFaultyPeers()
	for _, distributor := range cluster.distributors {
		distributor.isResponsive = func(peer wire.Peer) bool { return !cluster.isFaulty[peer] }
	}
	cluster.runBlock()
	cluster.requireNoPulls()
}

func TestShardsThatPrecedeTheHeaderAreKeptAndForwarded(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.createBlock()
	cluster.distribute(cluster.distributors)
	cluster.fetch(500*time.Millisecond, cluster.listDraw(0))
	cluster.waitForFetches()
	cluster.requireNoPulls()
}

func TestBackupCommitteesAreServedByAnyNumberOfProducers(t *testing.T) {
	for _, producerCount := range []int{0, 1, 8} {
		cluster := newCluster(t, newClusterOptions())
		cluster.runBlock()
		targets := []wire.Committee{{Draw: 1, Bucket: 3}, {Draw: 2, Bucket: 3}, {Draw: 63, Bucket: 14}}
		for range 2 {
			cluster.distribute(cluster.distributors[:producerCount], targets...)
		}
		cluster.fetch(time.Millisecond, targets)
		cluster.waitForFetches()
		cluster.requireProducerRatio(2)
		if producerCount == 8 {
			cluster.requireNoPulls()
		}
	}
}

func TestWithheldBucketIsPulledAtBoundedRateUntilItAppears(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.createBlock()
	cluster.fetch(0, []wire.Committee{{Bucket: 2}})
	fetchCount := cluster.pendingCount
	cluster.scheduler.RunFor(10 * time.Minute)
	if _, hosts := cluster.sumStatistics(); cluster.pendingCount != fetchCount || hosts.PeerPulls+hosts.ProducerPulls > uint64(fetchCount)*2*610 {
		t.Fatalf("%d of %d fetches are pending after 600 s, with statistics %+v", cluster.pendingCount, fetchCount, hosts)
	}
	cluster.distributors[5].Prepare(&cluster.header, cluster.buckets)
	cluster.waitForFetches()
}

func TestReleaseEndsPullsAndCallbacks(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.createBlock()
	cluster.fetch(0, cluster.listDraw(0))
	fetchCount := cluster.pendingCount
	cluster.scheduler.RunFor(0)
	for _, receiver := range cluster.receivers {
		receiver.Release(cluster.height + 1)
	}
	cluster.distribute(cluster.distributors)
	cluster.scheduler.RunFor(time.Second)
	cluster.requireNoHeldShards()
	cluster.scheduler.RunFor(time.Minute)
	cluster.requireNoPulls()
	if cluster.pendingCount != fetchCount {
		t.Fatalf("%d callbacks ran after Release", fetchCount-cluster.pendingCount)
	}
}

func (c *testCluster) requireNoHeldShards() {
	c.t.Helper()
	for host, receiver := range c.receivers {
		if len(receiver.early) > 0 || slices.Max(receiver.heldSizes) != 0 || slices.Min(receiver.heldSizes) != 0 {
			c.t.Fatalf("host %d has %d early buckets and held sizes %v", host, len(receiver.early), receiver.heldSizes)
		}
	}
}

func TestSeedDeterminesTheExecution(t *testing.T) {
	getOutcome := func() string {
		cluster := newCluster(t, newClusterOptions())
		cluster.network.LossRate = 0.2
		duration := cluster.runBlock()
		producers, hosts := cluster.sumStatistics()
		return fmt.Sprint(duration, producers, hosts)
	}
	if first, second := getOutcome(), getOutcome(); first != second {
		t.Fatalf("one seed gave %s and %s", first, second)
	}
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for _, settings := range []Settings{{}, {"gossip", 12, 16}, {StrategyShards, 0, 16}, {StrategyShards, 17, 16}, {StrategyShards, 12, 129}} {
		if settings.Validate() == nil {
			t.Errorf("%+v is valid", settings)
		}
	}
	if err := NewDefaultSettings().Validate(); err != nil {
		t.Error(err)
	}
}
