package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/homes"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// newRegionalCluster returns five sites whose producers can afford a copy of a block each.
func newRegionalCluster(t *testing.T, uploadMbit int) *testCluster {
	options := newClusterOptions()
	options.siteRoundTripsMS, options.settings.UploadMbit, options.isProcessorFree = regionalRoundTripsMS, uploadMbit, true
	return newCluster(t, options)
}

func (c *testCluster) countPulls() uint64 {
	sum := c.sumStatistics()
	return sum.PeerPulls + sum.ProducerPulls
}

func (c *testCluster) listHomes() (homes []wire.Peer) {
	for _, receiver := range c.receivers {
		homes = append(homes, receiver.Homes.GetHome())
	}
	return homes
}

func TestBucketsCrossSitesAtMostOnce(t *testing.T) {
	// The longest one-way delay is 22 ms from a home and 36 from any producer. Jitter adds a quarter, and
	// a relay in another site would add at least 21 ms.
	for uploadMbit, maxDuration := range map[int]time.Duration{8: 36 * time.Millisecond, 1: 54 * time.Millisecond} {
		cluster := newRegionalCluster(t, uploadMbit)
		if duration := cluster.runBlocks(4); duration > maxDuration {
			t.Errorf("with upload_mbit %d a block took %s of simulated time, expected at most %s", uploadMbit, duration, maxDuration)
		}
		cluster.requireNoPulls()
		cluster.requireProducerRatio(1.3 * float64(uploadMbit))
	}
}

func TestFailingHomeIsReplacedWithinThreeBlocks(t *testing.T) {
	const faulty = 2
	editShards := func(edit func(*wire.Shards) wire.Message) func(*testCluster) {
		return func(c *testCluster) {
			c.alter = func(sender wire.Peer, message wire.Message) wire.Message {
				if shards, isShards := message.(*wire.Shards); isShards && sender == faulty {
					return edit(shards)
				}
				return message
			}
		}
	}
	for name, inject := range map[string]func(*testCluster){
		"silent":            func(c *testCluster) { c.isFaulty[faulty] = true; c.silenceFaultyPeers() },
		"slow":              func(c *testCluster) { c.machines[faulty].extraDelay = 60 * time.Millisecond },
		"answers to probes": editShards(func(*wire.Shards) wire.Message { return nil }),
		"manifests and repairs": editShards(func(shards *wire.Shards) wire.Message {
			if shards.IsRepair {
				return shards
			}
			return &wire.Shards{HeaderHash: shards.HeaderHash, Manifest: shards.Manifest}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newRegionalCluster(t, 8)
			cluster.runBlocks(2)
			cluster.requireNoPulls()
			before := cluster.listHomes()
			inject(cluster)
			cluster.runBlocks(3)
			pullCount := cluster.countPulls()
			if cluster.runBlocks(5); pullCount == 0 || cluster.countPulls() > pullCount {
				t.Errorf("%d pulls in the first three blocks and %d later, expected some and none", pullCount, cluster.countPulls()-pullCount)
			}
			for host, home := range cluster.listHomes() {
				if expected := map[bool]wire.Peer{false: before[host], true: faulty + 1}[before[host] == faulty]; home != expected {
					t.Errorf("host %d has moved from producer %d to %d, expected %d", host, before[host], home, expected)
				}
			}
		})
	}
}

func TestFaultyRelaysMoveNoHostToAnotherHome(t *testing.T) {
	cluster := newRegionalCluster(t, 8)
	cluster.runBlock()
	before := cluster.listHomes()
	cluster.markFaultyHosts(10)
	cluster.dropFaultyShards()
	if cluster.runBlocks(12); cluster.countPulls() == 0 || !slices.Equal(cluster.listHomes(), before) {
		t.Errorf("after %d pulls the homes are %v, expected pulls and %v", cluster.countPulls(), cluster.listHomes(), before)
	}
}

func TestLostRankingsCostOnlyPullsAndAreRepeatedAfterAMiss(t *testing.T) {
	options := newClusterOptions()
	options.settings, options.isProcessorFree = layoutSettings["relayed"], true
	cluster := newCluster(t, options)
	cluster.runBlock()
	// Each producer believes that every host prefers the next one.
	for index, distributor := range cluster.distributors {
		for _, host := range positions.ListHosts(cluster.chain) {
			distributor.HandleMessage(host, &wire.HomeProbe{Ranking: homes.NewDefaultRanking(index+1, cluster.producerCount)})
		}
	}
	cluster.runBlock()
	pullCount := cluster.countPulls()
	if cluster.runBlock(); pullCount == 0 || cluster.countPulls() > pullCount {
		t.Errorf("%d pulls in the first block and %d in the second, expected some and none", pullCount, cluster.countPulls()-pullCount)
	}
}

func TestHomeOfEveryHostSendsABoundedMultipleOfItsBudget(t *testing.T) {
	for _, uploadMbit := range []int{1, 8, 16} {
		options := newClusterOptions()
		options.settings.UploadMbit, options.isProcessorFree = uploadMbit, true
		cluster := newCluster(t, options)
		for _, distributor := range cluster.distributors {
			for _, host := range positions.ListHosts(cluster.chain) {
				distributor.HandleMessage(host, &wire.HomeProbe{Ranking: homes.NewDefaultRanking(0, cluster.producerCount)})
			}
		}
		for _, receiver := range cluster.receivers {
			receiver.Homes = cluster.receivers[0].Homes // Its home is producer 0.
		}
		cluster.runBlock()
		cluster.requireNoPulls()
		limit := 1.05 * maxBudgetFactor * options.settings.getUploadRate() * maxBudgetTime.Seconds()
		if size := cluster.machines[0].sentShardSize; float64(size) > limit {
			t.Errorf("with upload_mbit %d the home sent %d bytes, expected at most %.0f", uploadMbit, size, limit)
		}
	}
}

// The faulty hosts outnumber the others of three homes and state no round trip, so they are those homes' preferred relays.
func TestFaultyRelaysGainLittleByChoosingFewHomes(t *testing.T) {
	for _, uploadMbit := range []int{1, 8} {
		measureMean := func(isConcentrated bool) time.Duration {
			cluster := newRegionalCluster(t, uploadMbit)
			cluster.runBlocks(sampleCount)
			cluster.markFaultyHosts(30)
			cluster.dropFaultyShards()
			dropShards := cluster.alter
			cluster.alter = func(sender wire.Peer, message wire.Message) wire.Message {
				if _, isProbe := message.(*wire.HomeProbe); isProbe && isConcentrated && cluster.isFaulty[sender] {
					return &wire.HomeProbe{Ranking: homes.NewDefaultRanking(int(sender)%3, cluster.producerCount)}
				}
				return dropShards(sender, message)
			}
			cluster.scheduler.RunFor(3 * time.Second)
			return cluster.runBlocks(10)
		}
		if spread, concentrated := measureMean(false), measureMean(true); concentrated > spread*3/2 {
			t.Errorf("with upload_mbit %d a block took %s of simulated time, and %s with faulty relays in every home", uploadMbit, concentrated, spread)
		}
	}
}
