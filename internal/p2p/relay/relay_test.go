package relay

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

func (c *testCluster) requireNoPulls() {
	c.t.Helper()
	if hosts := c.sumStatistics(); hosts != (Statistics{}) {
		c.t.Fatalf("host statistics = %+v, expected no pull and no rejected shard", hosts)
	}
}

func (c *testCluster) requireProducerRatio(limit float64) {
	c.t.Helper()
	if ratio := c.getProducerRatio(); ratio > limit {
		c.t.Fatalf("producers sent %.2f times the payload, expected at most %.2f", ratio, limit)
	}
}

func (c *testCluster) requireHostRatio(limit float64) {
	c.t.Helper()
	if ratio := c.getHostRatio(); ratio > limit {
		c.t.Fatalf("hosts received %.2f times their payloads, expected at most %.2f", ratio, limit)
	}
}

func (c *testCluster) requireNoHeldShards() {
	c.t.Helper()
	for host, receiver := range c.receivers {
		if len(receiver.early) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(receiver.heldSizes)), func(size int) bool { return size != 0 }) {
			c.t.Fatalf("host %d has %d early blocks and held sizes %v", host, len(receiver.early), receiver.heldSizes)
		}
	}
}

func runEachLayout(t *testing.T, test func(t *testing.T, options clusterOptions)) {
	for name, settings := range layoutSettings {
		options := newClusterOptions()
		options.settings = settings
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, options)
		})
	}
}

func TestEveryNetworkSizeAndLayoutDeliversEachByteOnce(t *testing.T) {
	runEachLayout(t, func(t *testing.T, options clusterOptions) {
		for _, sizes := range [][2]int{{1, 1}, {4, 2}, {8, 3}, {8, 4}, {1, 7}, {8, 10}, {7, 16}, {8, 150}} {
			t.Run(fmt.Sprint(sizes), func(t *testing.T) {
				options.producerCount, options.hostCount, options.checkersPerHost = sizes[0], sizes[1], 1200/sizes[1]
				cluster := newCluster(t, options)
				cluster.network.UseCodec = true
				cluster.runBlock()
				cluster.requireNoPulls()
				cluster.requireHostRatio(1.06)
				cluster.requireProducerRatio(1.05 * max(cluster.getBudgetRatio()+0.5, 1))
			})
		}
	})
}

// The tests of the forwarding quota derive it from the share, so this one fixes the share's values.
func TestShareFollowsTheBlockSize(t *testing.T) {
	full := topology{hostCount: 1000, receiverCount: 1000, committeeSize: 200}
	for blockSize, expected := range map[int]int{0: 256 << 10, 400_000: 256 << 10, 1_000_000: 600_000, 4_000_000: 1280 << 10, 50_000_000: 13_000_000} {
		if size := full.getShareSize(blockSize); size != expected {
			t.Errorf("the share of a block of %d bytes is %d bytes, expected %d", blockSize, size, expected)
		}
	}
}

func TestLayoutFollowsTheBlockSize(t *testing.T) {
	const shortBudget, longBudget = 15_000_000, 45_000_000
	small, full := topology{hostCount: 100, receiverCount: 100, committeeSize: 18}, topology{hostCount: 990, receiverCount: 990, committeeSize: 180}
	for _, test := range []struct {
		topology                topology
		size, blockSize, budget int
		expected                layout
	}{
		{small, 30_000, 150_000, shortBudget, layout{18, 1}},
		{small, 100_000, 400_000, shortBudget, layout{18, 1}},
		{full, 30_000, 500_000, shortBudget, layout{30, 1}},
		{full, 45_000, 4_500_000, longBudget, layout{10, 2}},
		{full, 600_000, 60_000_000, longBudget, layout{1, 11}},
		{full, 4_000_000, 4_000_000, longBudget, layout{2, 90}},
		{topology{1, 1, 1}, 4_000_000, 4_000_000, longBudget, layout{1, 1}},
		{full, 0, 0, shortBudget, layout{180, 1}},
	} {
		if actual := test.topology.chooseLayout(test.size, test.blockSize, test.budget); actual != test.expected {
			t.Errorf("%+v: the layout is %+v", test, actual)
		}
	}
}

func TestSmallBlockTakesOneMessageForEachHost(t *testing.T) {
	for _, usedCount := range []int{0, 2} {
		options := newClusterOptions()
		options.settings = NewDefaultSettings()
		options.getPayloadSize = func(bucket int) int { return 30_000 * min(max(bucket+1+usedCount-options.bucketCount, 0), 1) }
		cluster := newCluster(t, options)
		cluster.runBlock()
		for _, m := range cluster.machines[cluster.producerCount:] {
			if m.receivedCount != 1 || m.sentSize != 0 {
				t.Fatalf("with %d used buckets, peer %d received %d messages and sent %d bytes, expected 1 and 0", usedCount, m.self, m.receivedCount, m.sentSize)
			}
		}
	}
}

func TestInvalidBucketsWithoutTransactionsAreDelivered(t *testing.T) {
	options := newClusterOptions()
	options.getPayloadSize = func(int) int { return 0 }
	cluster := newCluster(t, options)
	cluster.editDescriptors = func(descriptors []protocol.Descriptor) {
		descriptors[2].StateRoot[0], descriptors[4].EndIndex, descriptors[6].TransactionCount, descriptors[8].ResultRoot[0] = 1, 1, 1, 1
		descriptors[10].PayloadSize = cluster.chain.GetGenesisEpoch().MaxPayloadSize + 1
		descriptors[12].PayloadSize, descriptors[12].PayloadHash = 0, protocol.HashPayload(nil)
	}
	cluster.createBlock()
	cluster.buckets[10].Payload, cluster.buckets[12].Payload = nil, nil
	cluster.distributeBlock(cluster.distributors)
	cluster.startFetches(0, cluster.listDraw(0))
	cluster.waitForFetches()
	cluster.requireNoPulls()
}

func TestRelaysForwardSimilarAmounts(t *testing.T) {
	options := newClusterOptions()
	options.getPayloadSize = func(int) int { return 50_000 }
	cluster := newCluster(t, options)
	cluster.runBlock()
	hosts := cluster.machines[cluster.producerCount:]
	mean := int(sumMachines(hosts, func(m *machine) int { return m.sentSize })) / len(hosts)
	for _, m := range hosts {
		if m.sentSize > 2*mean {
			t.Errorf("peer %d forwarded %d bytes, and the mean is %d", m.self, m.sentSize, mean)
		}
	}
}

func TestLargeBucketsLeaveForwardingQuotaForSmallOnes(t *testing.T) {
	// The budget allows two copies of six large buckets. Of a single one, each of the 8 homes sends a copy to its hosts.
	for largeStride, copyCount := range map[int]float64{2: 2, 12: 8} {
		options := newClusterOptions()
		options.hostCount, options.checkersPerHost, options.bucketCount, options.settings = 64, 3, 12, NewDefaultSettings()
		options.getPayloadSize = func(bucket int) int {
			if bucket%largeStride == 0 {
				return 3_000_000
			}
			return 10_000
		}
		cluster := newCluster(t, options)
		cluster.runBlock()
		cluster.requireNoPulls()
		cluster.requireProducerRatio(1.05 * copyCount)
	}
}

func TestDisconnectedProducersAndHostsAreReplacedWithoutPulls(t *testing.T) {
	runEachLayout(t, func(t *testing.T, options clusterOptions) {
		cluster := newCluster(t, options)
		for _, peer := range append(cluster.markFaultyHosts(30), 0, 1, 5) {
			cluster.network.Detach(peer)
		}
		cluster.runBlock()
		cluster.requireNoPulls()
	})
}

func TestUnresponsiveHostsAreNotChosenAsRelays(t *testing.T) {
	runEachLayout(t, func(t *testing.T, options clusterOptions) {
		cluster := newCluster(t, options)
		cluster.markFaultyHosts(30)
		cluster.silenceFaultyPeers()
		for index, distributor := range cluster.distributors {
			// Each producer is also wrong about another host.
			distributor.isResponsive = func(peer wire.Peer) bool {
				return !cluster.isFaulty[peer] && peer != positions.GetHostPeer(cluster.chain, 19*index)
			}
		}
		cluster.runBlock()
		cluster.requireNoPulls()
	})
}

func TestShardsThatPrecedeTheHeaderAreKeptAndForwarded(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.createBlock()
	cluster.distributeBlock(cluster.distributors)
	cluster.startFetches(500*time.Millisecond, cluster.listDraw(0))
	cluster.waitForFetches()
	cluster.requireNoPulls()
}

func TestBackupCommitteesAreServedByAnyNumberOfProducers(t *testing.T) {
	for _, producerCount := range []int{0, 1, 8} {
		cluster := newCluster(t, newClusterOptions())
		cluster.runBlock()
		targets := []wire.Committee{{Draw: 1, Bucket: 3}, {Draw: 2, Bucket: 3}, {Draw: 63, Bucket: 14}}
		for range 2 {
			cluster.distributeBlock(cluster.distributors[:producerCount], targets...)
		}
		cluster.startFetches(time.Millisecond, targets)
		cluster.waitForFetches()
		if producerCount > 0 {
			cluster.requireNoPulls()
		} else {
			cluster.machines[0].sentShardSize = 0 // The requester alone pays for the pulls.
		}
		cluster.requireProducerRatio(2)
	}
}

func TestWithheldBlockIsPulledAtBoundedRateUntilItAppears(t *testing.T) {
	for _, hasManifest := range []bool{false, true} {
		cluster := newCluster(t, newClusterOptions())
		cluster.createBlock()
		if hasManifest {
			cluster.machines[0].Send(&wire.Shards{HeaderHash: cluster.header.Hash(), Manifest: NewManifest(cluster.buckets)}, positions.ListHosts(cluster.chain)...)
		}
		cluster.startFetches(0, []wire.Committee{{Bucket: 2}})
		fetchCount := cluster.pendingCount
		cluster.scheduler.RunFor(10 * time.Minute)
		pullsPerSecond := map[bool]uint64{false: 3, true: 2}[hasManifest]
		if hosts := cluster.sumStatistics(); cluster.pendingCount != fetchCount || hosts.PeerPulls+hosts.ProducerPulls > uint64(fetchCount)*pullsPerSecond*610 {
			t.Fatalf("%d of %d fetches are pending after 600 s, with statistics %+v", cluster.pendingCount, fetchCount, hosts)
		}
		cluster.prepareBlock(cluster.distributors[5])
		cluster.waitForFetches()
	}
}

func TestReleaseEndsPullsAndCallbacks(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.createBlock()
	cluster.startFetches(0, cluster.listDraw(0))
	fetchCount := cluster.pendingCount
	cluster.scheduler.RunFor(0)
	cluster.releaseBlocks(cluster.header.Height + 1)
	cluster.distributeBlock(cluster.distributors)
	cluster.scheduler.RunFor(time.Second)
	cluster.requireNoHeldShards()
	cluster.scheduler.RunFor(time.Minute)
	cluster.requireNoPulls()
	if cluster.pendingCount != fetchCount {
		t.Fatalf("%d callbacks ran after Release", fetchCount-cluster.pendingCount)
	}
}

func TestSeedDeterminesTheExecution(t *testing.T) {
	getOutcome := func() string {
		cluster := newCluster(t, newClusterOptions())
		cluster.network.LossRate = 0.2
		return fmt.Sprint(cluster.runBlock(), cluster.sumStatistics(), cluster.getProducerRatio())
	}
	if first, second := getOutcome(), getOutcome(); first != second {
		t.Fatalf("one seed gave %s and %s", first, second)
	}
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for _, settings := range []Settings{{}, {-1}, {maxUploadMbit + 1}} {
		if settings.Validate() == nil {
			t.Errorf("%+v is valid", settings)
		}
	}
	if err := NewDefaultSettings().Validate(); err != nil {
		t.Error(err)
	}
}
