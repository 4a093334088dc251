package relay

import (
	"testing"
	"time"
)

// A healthy block takes a few milliseconds here, and the timeout is about 20.
func TestFaultsDelayBlocksByFewTimeouts(t *testing.T) {
	for _, fault := range faultKinds[1:] {
		t.Run(fault.name, func(t *testing.T) {
			runEachLayout(t, func(t *testing.T, options clusterOptions) {
				const expectedMean = 70 * time.Millisecond
				if options.settings == layoutSettings["direct"] && fault.name != "silent-producers" {
					return // No host forwards.
				}
				options.isProcessorFree = true
				cluster := newCluster(t, options)
				cluster.runBlocks(sampleCount)
				fault.inject(cluster)
				if mean := cluster.runBlocks(12); mean > expectedMean {
					t.Errorf("a block took %s of simulated time on average, expected at most %s", mean, expectedMean)
				}
				if options.settings == layoutSettings["shards"] {
					// A slow host repeats its own pulls before the first is answered.
					cluster.requireProducerRatio(map[bool]float64{false: 2, true: 3}[fault.name == "slow-hosts"])
				}
			})
		})
	}
}

// Hosts have measured one block. Without any sample they wait for the timeout of the slowest link.
func TestBlockInWhichRelaysFailIsRepairedAfterOneTimeout(t *testing.T) {
	for _, fault := range faultKinds[1:3] {
		t.Run(fault.name, func(t *testing.T) {
			runEachLayout(t, func(t *testing.T, options clusterOptions) {
				const maxDuration = 30 * time.Millisecond
				options.isProcessorFree = true
				cluster := newCluster(t, options)
				cluster.runBlock()
				cluster.resetTraffic()
				fault.inject(cluster)
				if duration := cluster.runBlock(); duration > maxDuration {
					t.Errorf("the block took %s of simulated time, expected at most %s", duration, maxDuration)
				}
				if options.settings == layoutSettings["shards"] {
					cluster.requireProducerRatio(2)
				}
			})
		})
	}
}

// Without a sample, the timeout is 2.5 times maxBaseLatency and the block's time at minRate, about 440 ms here.
func TestFirstBlockInWhichRelaysFailIsRepairedAfterOneTimeout(t *testing.T) {
	for _, fault := range faultKinds[1:4] {
		t.Run(fault.name, func(t *testing.T) {
			const maxDuration = 450 * time.Millisecond
			options := newClusterOptions()
			options.isProcessorFree = true
			cluster := newCluster(t, options)
			fault.inject(cluster)
			if duration := cluster.runBlock(); duration > maxDuration {
				t.Errorf("the block took %s of simulated time, expected at most %s", duration, maxDuration)
			}
			cluster.requireProducerRatio(2)
		})
	}
}

func TestShardsOfTwoFaultyProducersAreRepairedAfterOneTimeout(t *testing.T) {
	const maxDuration = 30 * time.Millisecond
	options := newClusterOptions()
	options.isProcessorFree = true
	cluster := newCluster(t, options)
	cluster.runBlock()
	cluster.resetTraffic()
	cluster.isFaulty[2], cluster.isFaulty[7] = true, true
	cluster.alterFaultyShards(shardEdits["another index"])
	if duration, hosts := cluster.runBlock(), cluster.sumStatistics(); duration > maxDuration || hosts.RejectedShards == 0 {
		t.Errorf("the block took %s of simulated time with the statistics %+v, expected at most %s and rejected shards", duration, hosts, maxDuration)
	}
	cluster.requireProducerRatio(2)
}

func TestSlowLinksAndLargeBucketsCauseNoPullStorm(t *testing.T) {
	options := newClusterOptions()
	options.hostCount, options.checkersPerHost, options.bucketCount, options.roundTrip = 60, 10, 10, 80*time.Millisecond
	options.getPayloadSize = func(bucket int) int { return max(60_000, (4<<20)*(1-bucket)) }
	cluster := newCluster(t, options)
	cluster.runBlocks(3)
	cluster.requireProducerRatio(1.5)
	cluster.requireHostRatio(1.05)
}

func newHomeCluster(t *testing.T, payloadSize *int) *testCluster {
	options := newClusterOptions()
	options.hostCount, options.checkersPerHost, options.bucketCount, options.settings.UploadMbit = 40, 10, 40, 40
	options.roundTrip, options.hostMbit, options.packetLossRate = 50*time.Millisecond, 20, 0.01
	options.getPayloadSize = func(int) int { return *payloadSize }
	return newCluster(t, options)
}

func TestSuddenLoadOnHomeLinksCausesNoPullStorm(t *testing.T) {
	for _, payloadSize := range []int{0, 100, 10_000} {
		cluster := newHomeCluster(t, &payloadSize)
		cluster.runBlocks(sampleCount)
		payloadSize = 200_000
		cluster.runBlocks(3)
		cluster.requireHostRatio(1.05)
	}
}

func TestTimeoutAdaptsWithinOneBlockToLinksThatSlowDown(t *testing.T) {
	payloadSize := 100_000
	cluster := newHomeCluster(t, &payloadSize)
	for _, mbit := range []int{1000, 1000, 1000, 1000, 1000, 20} {
		for _, m := range cluster.machines[cluster.producerCount:] {
			m.mbit = mbit
		}
		cluster.resetTraffic()
		cluster.runBlock()
	}
	cluster.requireHostRatio(1.5)
	cluster.resetTraffic()
	cluster.runBlocks(3)
	cluster.requireHostRatio(1.05)
}

// The hosts predict a timeout of over two seconds from a slow block. Some of their pulls go to the faulty producers.
func TestWithheldShardsOfALargeBlockAreRepairedWithinFewIdleTimes(t *testing.T) {
	options := newClusterOptions()
	options.hostCount, options.bucketCount, options.isProcessorFree = 60, 8, true
	options.getPayloadSize = func(int) int { return 400_000 }
	cluster := newCluster(t, options)
	setHostDelay := func(delay time.Duration) {
		for _, m := range cluster.machines[cluster.producerCount:] {
			m.extraDelay = delay
		}
	}
	setHostDelay(time.Second)
	cluster.runBlock()
	setHostDelay(0)
	cluster.isFaulty[3], cluster.isFaulty[4] = true, true
	cluster.dropFaultyShards()
	if duration, limit := cluster.runBlock(), 5*maxIdleTime; duration > limit {
		t.Errorf("the block took %s of simulated time, expected at most %s", duration, limit)
	}
}
