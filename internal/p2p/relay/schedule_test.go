package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// orderingTime suffices for a paced push.
const orderingTime = 500 * time.Millisecond

// prepositionBlock gives the distributors a new block, and waits for sealDelay.
func (c *testCluster) prepositionBlock(distributors []*Distributor, sealDelay time.Duration) {
	c.createBlock()
	c.prepareBlock(distributors...)
	c.scheduler.RunFor(sealDelay)
}

func (c *testCluster) sealBlock(distributors []*Distributor) {
	c.distributeBlock(distributors)
	c.startFetches(c.roundTrip/2, c.listDraw(0))
}

func sumShardSizes(machines []*machine) float64 {
	return sumMachines(machines, func(m *machine) int { return m.sentShardSize })
}

func newRelayedCluster(t *testing.T) *testCluster {
	options := newClusterOptions()
	options.settings = layoutSettings["relayed"]
	return newCluster(t, options)
}

func TestOnlyTheRelaysSendAfterTheSeal(t *testing.T) {
	// The last network has every host in every committee, and no relay.
	for _, test := range []struct {
		layout    string
		hostCount int
	}{{"shards", 150}, {"relayed", 150}, {"shards", 10}, {"direct", 10}} {
		options := newClusterOptions()
		options.settings, options.hostCount, options.checkersPerHost = layoutSettings[test.layout], test.hostCount, 1200/test.hostCount
		cluster := newCluster(t, options)
		cluster.network.UseCodec = true
		producers, hosts := cluster.machines[:cluster.producerCount], cluster.machines[cluster.producerCount:]
		cluster.prepositionBlock(cluster.distributors, orderingTime)
		earlySize := sumShardSizes(producers)
		if size := sumShardSizes(hosts); size > 0 {
			t.Fatalf("%+v: hosts forwarded %.0f bytes before the seal", test, size)
		}
		cluster.sealBlock(cluster.distributors)
		cluster.waitForFetches()
		if size := sumShardSizes(producers); size != earlySize {
			t.Errorf("%+v: producers sent %.0f bytes after the seal, expected none", test, size-earlySize)
		}
		cluster.requireNoPulls()
		cluster.requireNoHeldShards()
		// Each producer rounds its count of groups.
		cluster.requireProducerRatio(1.2 * max(cluster.getBudgetRatio()+0.5, 1))
		cluster.requireHostRatio(1.06 + cluster.getProducerRatio()/float64(test.hostCount)*1.5)
	}
}

func TestUndecidedProposalsCostOnePacedPushForEachHeight(t *testing.T) {
	cluster := newRelayedCluster(t)
	const pacedTime = 10 * time.Millisecond
	cluster.prepositionBlock(cluster.distributors, pacedTime)
	limit := prepositionRateFactor*cluster.settings.getUploadRate()*(pacedTime+pacingInterval).Seconds() + maxBatchSize
	if size := float64(cluster.machines[0].sentSize); size == 0 || size > limit {
		t.Fatalf("a producer sent %.0f bytes in %s, expected 1 to %.0f", size, pacedTime, limit)
	}
	cluster.scheduler.RunFor(orderingTime)
	firstSize := sumShardSizes(cluster.machines)
	for range 2 * maxBlockCount {
		cluster.header.StateRoot[0]++
		cluster.prepareBlock(cluster.distributors...)
		cluster.scheduler.RunFor(orderingTime)
	}
	if size := sumShardSizes(cluster.machines); size != firstSize {
		t.Fatalf("later proposals of the height cost %.0f bytes, expected none", size-firstSize)
	}
	cluster.requireNoHeldShards()
	cluster.sealBlock(cluster.distributors)
	cluster.waitForFetches()
	cluster.requireNoPulls()
}

func TestSealAtAnyTimeNeedsNoPull(t *testing.T) {
	for _, sealDelay := range []time.Duration{10 * time.Millisecond, maxPrepositionAge - 10*time.Millisecond, 2 * earlyLifetime} {
		cluster := newRelayedCluster(t)
		cluster.prepositionBlock(cluster.distributors, sealDelay)
		cluster.sealBlock(cluster.distributors)
		cluster.waitForFetches()
		cluster.requireNoPulls()
	}
}

func TestRelaysOutsideTheCommitteeRepairFaultyOnes(t *testing.T) {
	for _, fault := range []string{"silent", "flipped byte"} {
		cluster := newCluster(t, newClusterOptions())
		cluster.markFaultyHosts(30)
		if cluster.silenceFaultyPeers(); fault != "silent" {
			cluster.alterFaultyShards(shardEdits[fault])
		}
		for range 3 {
			cluster.prepositionBlock(cluster.distributors, orderingTime)
			cluster.sealBlock(cluster.distributors)
			cluster.waitForFetches()
		}
		if cluster.sumStatistics().PeerPulls == 0 {
			t.Errorf("%s relays caused no pull", fault)
		}
		cluster.requireProducerRatio(3)
	}
}

func TestRelayOfABucketCanBecomeItsBackup(t *testing.T) {
	cluster := newRelayedCluster(t)
	cluster.prepositionBlock(cluster.distributors, orderingTime)
	cluster.sealBlock(cluster.distributors)
	cluster.waitForFetches()
	cluster.distributeBlock(cluster.distributors, cluster.listDraw(1)...)
	cluster.startFetches(cluster.roundTrip/2, cluster.listDraw(1))
	cluster.waitForFetches()
	cluster.requireNoPulls()
	for host, receiver := range cluster.receivers {
		if size := receiver.blocks[0].progress.missingSize; size != 0 {
			t.Fatalf("host %d has all buckets and missingSize %d", host, size)
		}
	}
}

func TestProducerThatValidatesLateIsReplacedAtTheSealAndSendsNoDuplicates(t *testing.T) {
	for _, uploadMbit := range []int{1, 3, 12} {
		options := newClusterOptions()
		options.settings.UploadMbit, options.isProcessorFree = uploadMbit, true
		cluster := newCluster(t, options)
		cluster.prepositionBlock(cluster.distributors[1:], orderingTime)
		cluster.sealBlock(cluster.distributors[1:])
		if duration := cluster.waitForFetches(); duration >= takeoverDelay {
			t.Errorf("with upload_mbit %d the block took %s of simulated time, expected under %s", uploadMbit, duration, takeoverDelay)
		}
		cluster.distributeBlock(cluster.distributors[:1])
		cluster.scheduler.RunFor(time.Second)
		if size := cluster.machines[0].sentShardSize; size > 0 {
			t.Errorf("with upload_mbit %d the replaced producer sent %d bytes", uploadMbit, size)
		}
		cluster.requireNoPulls()
		cluster.requireHostRatio(1.06 + cluster.getProducerRatio()/float64(cluster.hostCount)*1.5)
	}
}

func TestPrepositionedShardsAreForwardedOnlyToMembersAndWithinQuota(t *testing.T) {
	cluster, receiver, _ := startSingleFetch(t, 20_000)
	// The host has called Fetch for bucket 0 only.
	shard := cutShards(&cluster.buckets[1], 1)[0]
	shard.Recipients, shard.IsPrepositioned = slices.Repeat(protocol.Bitmap{0xff}, cluster.hostCount/8), true
	outside := shard
	outside.Bucket = uint32(cluster.bucketCount)
	receiver.HandleMessage(10, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: []wire.Shard{shard}})
	receiver.HandleMessage(0, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: []wire.Shard{outside}})
	if size := sumShardSizes(cluster.machines); size > 0 {
		t.Fatalf("a host's route, or a bucket out of range, caused %.0f bytes", size)
	}
	receiver.HandleMessage(0, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: slices.Repeat([]wire.Shard{shard}, 100)})
	members := cluster.listHosts(wire.Committee{Bucket: 1})
	quota := forwardQuotaFactor * receiver.pool.getShareSize(cluster.payloadSize) / (len(members) * (len(shard.Data) + shardOverhead))
	for host := 1; host < cluster.hostCount; host++ {
		expected := map[bool]int{true: quota}[slices.Contains(members, host)]
		if count := cluster.machines[positions.GetHostPeer(cluster.chain, host)].receivedCount; count != expected {
			t.Errorf("host %d received %d shards, expected %d", host, count, expected)
		}
	}
}

func TestForwardingOrderDependsOnTheBucketAndNotOnTheShard(t *testing.T) {
	_, receiver, _ := startSingleFetch(t, 20_000)
	listRecipients := func(bucket uint32, index uint8) []wire.Peer {
		return receiver.blocks[0].listRecipients(&wire.Shard{Bucket: bucket, Index: index, Recipients: protocol.Bitmap{0xff, 0xff}})
	}
	if first := listRecipients(0, 0); len(first) != 16 || !slices.Equal(first, listRecipients(0, 1)) || slices.Equal(first, listRecipients(1, 0)) {
		t.Errorf("the orders are %v and %v for two shards of a bucket, and %v for another bucket", first, listRecipients(0, 1), listRecipients(1, 0))
	}
}

func TestAllProducersAndHostsTakeTurnsWithBlocksOfFewShards(t *testing.T) {
	options := newClusterOptions()
	options.hostCount, options.checkersPerHost = 8, 150
	options.getPayloadSize = func(bucket int) int { return map[int]int{0: 50_000, 1: 50_000, 2: 50_000}[bucket] }
	cluster := newCluster(t, options)
	for range 2 * cluster.producerCount {
		cluster.prepositionBlock(cluster.distributors, orderingTime)
		cluster.sealBlock(cluster.distributors)
		cluster.waitForFetches()
	}
	for _, m := range cluster.machines {
		if m.sentShardSize == 0 {
			t.Errorf("peer %d has sent no shard", m.self)
		}
	}
}
