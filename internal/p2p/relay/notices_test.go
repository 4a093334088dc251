package relay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// newSlowCluster returns hosts whose timeouts are much longer than the takeover deadline, as they are for large blocks.
func newSlowCluster(t *testing.T, options clusterOptions) *testCluster {
	options.isProcessorFree = true
	cluster := newCluster(t, options)
	for _, m := range cluster.machines[cluster.producerCount:] {
		m.extraDelay = 100 * time.Millisecond
	}
	cluster.runBlocks(2)
	cluster.requireNoPulls()
	return cluster
}

func TestLaggingProducerCostsNoPullAndThenNoMoreThanADeadOne(t *testing.T) {
	const dead, lagging = 3, 4
	runEachLayout(t, func(t *testing.T, options clusterOptions) {
		measure := func(isSuspectedBy func(producer int) bool) time.Duration {
			options.hostMbit, options.isProcessorFree = 10, true
			cluster := newCluster(t, options)
			cluster.runBlocks(2)
			cluster.network.Detach(dead)
			cluster.isFaulty[lagging] = true
			cluster.silenceFaultyPeers()
			for index, distributor := range cluster.distributors {
				distributor.isResponsive = func(peer wire.Peer) bool { return peer != lagging || !isSuspectedBy(index) }
			}
			cluster.runBlocks(maxLateCount)
			duration := cluster.runBlock()
			cluster.requireNoPulls()
			return duration
		}
		deadDuration := measure(func(int) bool { return true })
		if duration := measure(func(producer int) bool { return producer%2 == 0 }); duration > deadDuration*21/20 {
			t.Errorf("a block took %s of simulated time with a lagging producer, and %s with a dead one", duration, deadDuration)
		}
	})
}

func TestTakeoverCoversBackupsWithoutDuplicatesAndEndsOnRecovery(t *testing.T) {
	cluster := newSlowCluster(t, newClusterOptions())
	for _, isLagging := range []bool{true, true, true, false, false} {
		wasLagging := cluster.isFaulty[4]
		cluster.isFaulty[4] = isLagging
		cluster.silenceFaultyPeers()
		cluster.resetTraffic()
		cluster.createBlock()
		backups := cluster.listDraw(1)[:4]
		cluster.distributeBlock(cluster.distributors)
		cluster.distributeBlock(cluster.distributors[:1], backups...)
		cluster.startFetches(0, append(cluster.listDraw(0), backups...))
		cluster.waitForFetches()
		cluster.requireNoPulls()
		if isLagging || !wasLagging {
			cluster.requireProducerRatio(1.5)
		}
	}
	if counts := cluster.distributors[0].lateCounts; slices.Max(slices.Collect(maps.Values(counts))) > 0 {
		t.Errorf("lateCounts = %v, expected zeros", counts)
	}
}

func TestNoticesThatPrecedeTheBlockAreKeptWithinALimit(t *testing.T) {
	cluster := newSlowCluster(t, newClusterOptions())
	cluster.createBlock()
	late, backups := cluster.distributors[7], cluster.listDraw(1)[:4]
	cluster.distributeBlock(cluster.distributors[:7], backups...)
	cluster.startFetches(0, append(cluster.listDraw(0), backups...))
	cluster.scheduler.RunFor(takeoverDelay / 2)
	cluster.distributeBlock([]*Distributor{late})
	cluster.waitForFetches()
	cluster.requireNoPulls()
	if notified := late.findBlock(cluster.header.Hash()).notifiedProducers; notified != 0xff {
		t.Errorf("notifiedProducers = %b, expected all 8", notified)
	}
	for range 100 {
		late.HandleMessage(0, &wire.PushNotice{})
		late.HandleMessage(10, &wire.PushNotice{})
	}
	if producerCount, hostCount := len(late.earlyNotices[0]), len(late.earlyNotices[10]); producerCount != maxEarlyNoticeCount || hostCount != 0 {
		t.Errorf("%d notices of a producer and %d of a host are held, expected %d and 0", producerCount, hostCount, maxEarlyNoticeCount)
	}
}

func TestSuccessiveBackupsStayWithinTheRelaysForwardingQuota(t *testing.T) {
	options := newClusterOptions()
	options.getPayloadSize, options.isProcessorFree = func(int) int { return 50_000 }, true
	cluster := newCluster(t, options)
	cluster.markFaultyHosts(30)
	for host := range cluster.hostCount {
		if peer := wire.Peer(cluster.producerCount + host); cluster.isFaulty[peer] {
			cluster.network.Detach(peer)
		}
	}
	cluster.network.Detach(3)
	cluster.network.Detach(4)
	cluster.createBlock()
	cluster.distributeBlock(cluster.distributors)
	backups := append(cluster.listDraw(1), cluster.listDraw(2)...)
	cluster.startFetches(0, append(cluster.listDraw(0), backups...))
	for _, backup := range backups {
		cluster.scheduler.RunFor(time.Millisecond)
		cluster.distributeBlock(cluster.distributors, backup)
	}
	cluster.waitForFetches()
	if count := cluster.sumStatistics().RejectedShards; count > 0 {
		t.Errorf("relays rejected %d shards of honest producers", count)
	}
}
