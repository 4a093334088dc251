package relay

import (
	"cmp"
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

var (
	bucketTransfersFlag = flag.Int("bucket-transfers", 128, "the transfers for which BenchmarkRegimes uses one more bucket")
	blockCountFlag      = flag.Int("blocks", 6, "the blocks that BenchmarkRegimes measures")
	uploadMbitFlag      = flag.Int("upload-mbit", NewDefaultSettings().UploadMbit, "Settings.UploadMbit in BenchmarkRegimes")
)

// regime is a network of hosts with 20 checkers each, and its load in up to 100 buckets.
type regime struct {
	name                                 string
	hostCount, transferCount, intervalMS int
	// The zero values stand for 3 ms, 1 Gbit/s without loss, and the count that bucketTransfersFlag gives.
	roundTripMS, homeMbit, bucketCount int
	isRegional                         bool
	// hostMbit, if not 0, limits a host's link without loss.
	hostMbit, hostsPerTunnel int
	// validationMS holds the times from the seal at which the producers have validated, or nothing for 20 ms before it.
	validationMS []int
}

var regimes = []regime{
	{name: "100-hosts-30ms", hostCount: 100, transferCount: 150, intervalMS: 30},
	{name: "100-hosts-1s", hostCount: 100, transferCount: 5000, intervalMS: 1000},
	{name: "100-hosts-75000", hostCount: 100, transferCount: 15_000, intervalMS: 200},
	{name: "100-hosts-50Mbit", hostCount: 100, transferCount: 5000, intervalMS: 1000, roundTripMS: 50, homeMbit: 50},
	{name: "100-hosts-20Mbit", hostCount: 100, transferCount: 5000, intervalMS: 1000, roundTripMS: 50, homeMbit: 20},
	{name: "100-hosts-20Mbit-10000", hostCount: 100, transferCount: 10_000, intervalMS: 1000, roundTripMS: 50, homeMbit: 20},
	{name: "100-hosts-rtt80", hostCount: 100, transferCount: 800, intervalMS: 160, roundTripMS: 80},
	{name: "990-hosts-100ms", hostCount: 990, transferCount: 500, intervalMS: 100},
	{name: "990-hosts-1s", hostCount: 990, transferCount: 5000, intervalMS: 1000},
	{name: "990-hosts-75000", hostCount: 990, transferCount: 15_000, intervalMS: 200},
	{name: "990-hosts-20Mbit", hostCount: 990, transferCount: 5000, intervalMS: 1000, roundTripMS: 50, homeMbit: 20},
	{name: "990-hosts-rtt80", hostCount: 990, transferCount: 1000, intervalMS: 200, roundTripMS: 80},
	{name: "990-hosts-large", hostCount: 990, transferCount: 50_000, intervalMS: 1000, bucketCount: 10},
	{name: "992-regional-20000", hostCount: 992, transferCount: 2000, intervalMS: 100, isRegional: true},
	{name: "992-regional-50000", hostCount: 992, transferCount: 5000, intervalMS: 100, isRegional: true},
	{name: "992-regional-200000", hostCount: 992, transferCount: 40_000, intervalMS: 200, isRegional: true},
	// These have the validation times of the median block of a run on machines.
	{name: "tunnel-lan-5000", hostCount: 992, transferCount: 5000, intervalMS: 1000, hostsPerTunnel: 8, validationMS: lanValidationMS},
	{name: "tunnel-regional-5000", hostCount: 992, transferCount: 400, intervalMS: 80, isRegional: true, hostsPerTunnel: 8, validationMS: regionalValidationMS},
	{name: "tunnel-regional-20000", hostCount: 992, transferCount: 3000, intervalMS: 150, isRegional: true, hostsPerTunnel: 8, validationMS: regionalValidationMS},
	{name: "tunnel-lan-80000", hostCount: 992, transferCount: 80_000, intervalMS: 1000, hostsPerTunnel: 8, validationMS: largeValidationMS},
	{name: "links-regional-20000", hostCount: 992, transferCount: 3000, intervalMS: 150, isRegional: true, hostMbit: 300, validationMS: regionalValidationMS},
	{name: "links-lan-24000", hostCount: 992, transferCount: 24_000, intervalMS: 1000, hostMbit: 90, validationMS: largeValidationMS},
}

var (
	lanValidationMS      = []int{-28, -14, -13, -12, -10, -9, -5, 70}
	regionalValidationMS = []int{-75, -63, -50, -48, -42, -35, -25, -10}
	largeValidationMS    = []int{-350, -240, -180, -150, -110, -40, 50, 330}
)

var faultKinds = []struct {
	name   string
	inject func(*testCluster)
}{
	{"healthy", func(*testCluster) {}},
	{"paused-hosts", func(c *testCluster) { c.markFaultyHosts(30); c.silenceFaultyPeers() }},
	{"dropping-hosts", func(c *testCluster) { c.markFaultyHosts(30); c.dropFaultyShards() }},
	{"silent-producers", func(c *testCluster) { c.isFaulty[2], c.isFaulty[3] = true, true; c.silenceFaultyPeers() }},
	{"slow-hosts", func(c *testCluster) {
		for _, host := range c.markFaultyHosts(10) {
			c.machines[host].extraDelay = 300 * time.Millisecond
		}
	}},
}

// BenchmarkRegimes reports the simulated time from the seal until enough hosts have verified their buckets, and the
// traffic. Producers never learn of a fault, so each block is like the one in which it begins. Run it with -benchtime=1x.
func BenchmarkRegimes(b *testing.B) {
	blockCount := *blockCountFlag
	warmUpCount := blockCount / 2
	for _, r := range regimes {
		for _, fault := range faultKinds {
			b.Run(r.name+"/"+fault.name, func(b *testing.B) {
				c, transferCount := r.createCluster(b)
				for range warmUpCount {
					c.measureQuorumTime(transferCount, r.validationMS)
				}
				fault.inject(c)
				pullCount := c.sumStatistics().ProducerPulls
				c.resetTraffic()
				var durations []float64
				for range blockCount {
					durations = append(durations, c.measureQuorumTime(transferCount, r.validationMS).Seconds()*1000)
				}
				slices.Sort(durations)
				hosts, divisor := c.machines[c.producerCount:], float64(blockCount*c.hostCount)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(durations[blockCount/2], "median-ms")
				b.ReportMetric(durations[blockCount-1], "worst-ms")
				b.ReportMetric(c.getProducerRatio(), "producer-ratio")
				for name, machines := range map[string][]*machine{"producer": c.machines[:c.producerCount], "host": hosts} {
					busiest := slices.MaxFunc(machines, func(first, second *machine) int { return first.sentSize - second.sentSize })
					b.ReportMetric(float64(busiest.sentSize)*8/1000/float64(blockCount*r.intervalMS), "max-"+name+"-Mbit/s")
				}
				b.ReportMetric(c.getHostRatio(), "host-ratio")
				b.ReportMetric(sumMachines(hosts, func(m *machine) int { return m.receivedCount })/divisor, "messages/host")
				b.ReportMetric(sumMachines(hosts, func(m *machine) int { return int(m.networkCPUTime) })/divisor/1e6, "cpu-ms/host")
				b.ReportMetric(float64(c.sumStatistics().ProducerPulls-pullCount)/divisor, "pulls/host")
			})
		}
	}
}

// createCluster also returns the transfers in each bucket that is not empty.
func (r regime) createCluster(t testing.TB) (c *testCluster, transferCount int) {
	options := newClusterOptions()
	options.hostCount, options.checkersPerHost, options.bucketCount, options.settings.UploadMbit = r.hostCount, 20, 100, *uploadMbitFlag
	options.interval, options.roundTrip = time.Duration(r.intervalMS)*time.Millisecond, time.Duration(cmp.Or(r.roundTripMS, 3))*time.Millisecond
	if options.hostsPerTunnel = r.hostsPerTunnel; r.isRegional {
		options.siteRoundTripsMS = regionalRoundTripsMS
	}
	if options.hostMbit = cmp.Or(r.hostMbit, options.hostMbit); r.homeMbit > 0 {
		options.hostMbit, options.packetLossRate = r.homeMbit, 0.01
	}
	usedCount := cmp.Or(r.bucketCount, min((r.transferCount+*bucketTransfersFlag-1) / *bucketTransfersFlag, options.bucketCount))
	transferCount = r.transferCount / usedCount
	// With 3 million accounts, a key's proof has a sibling for each level below those that the block's senders, or the bucket's recipients, share.
	transferSize := 175 + 32*math.Log2(3e6/float64(r.transferCount)*3e6/float64(transferCount))*0.9
	options.getPayloadSize = func(bucket int) int {
		if bucket < options.bucketCount-usedCount {
			return 0
		}
		return int(transferSize * float64(r.transferCount) / float64(usedCount))
	}
	return newCluster(t, options), transferCount
}

// measureQuorumTime runs one block, and at least one interval. It returns the time until a pool quorum, and
// a quorum or 90% of the working checkers of each committee, have voted.
func (c *testCluster) measureQuorumTime(transferCount int, validationMS []int) time.Duration {
	c.createBlock()
	if validationMS == nil {
		validationMS = slices.Repeat([]int{-20}, c.producerCount)
	}
	orderingTime := -time.Duration(validationMS[0]) * time.Millisecond
	for index, distributor := range c.distributors {
		offset := time.Duration(validationMS[(index+int(c.header.Height))%c.producerCount]) * time.Millisecond
		header, parent, buckets, committees := c.header, c.parent, c.buckets, c.committees
		c.scheduler.After(orderingTime+offset, func() { distributor.Prepare(&header, &parent, buckets) })
		c.scheduler.After(orderingTime+max(offset, 0), func() {
			distributor.Prepare(&header, &parent, buckets)
			distributor.Distribute(header.Hash(), committees)
		})
	}
	c.scheduler.RunFor(orderingTime)
	draw, targets, missingCounts := c.committees.Draw(0), make([][]wire.Committee, c.hostCount), make([]int, c.bucketCount+1)
	for _, target := range c.listDraw(0) {
		for _, host := range c.listHosts(target) {
			targets[host] = append(targets[host], target)
		}
		checkers := draw.Committee(target.Bucket)
		working := slices.DeleteFunc(slices.Clone(checkers), func(checker uint32) bool {
			return c.isFaulty[c.producerCount+c.chain.GetGenesisEpoch().FindHost(checker)]
		})
		missingCounts[target.Bucket] = min(protocol.Quorum(len(checkers)), len(working)*9/10)
	}
	missingCounts[c.bucketCount] = c.chain.GetGenesisEpoch().PoolQuorum()
	start, isComplete := c.scheduler.Elapsed(), false
	for host := range c.hostCount {
		c.startHost(host, targets[host], transferCount, func(buckets []uint32) {
			for checker, end := c.chain.GetGenesisEpoch().CheckerRange(host); checker < end && !c.isFaulty[c.producerCount+host]; checker++ {
				if bucket, _ := draw.Locate(checker); slices.Contains(buckets, bucket) {
					missingCounts[bucket]--
					missingCounts[c.bucketCount]--
				}
			}
			isComplete = slices.Max(missingCounts) <= 0
		})
	}
	if !c.scheduler.RunUntil(time.Minute, func() bool { return isComplete }) {
		c.t.Fatalf("height %d has no quorum after a minute", c.header.Height)
	}
	duration := c.scheduler.Elapsed() - start
	c.scheduler.RunFor(max(0, c.interval-duration-orderingTime))
	return duration
}

// startHost makes a host receive the header, and verify the seal, the parent's certificate and its buckets. It votes
// for the verified buckets when all are, or when it has been idle for partialVoteDelay.
func (c *testCluster) startHost(host int, targets []wire.Committee, transferCount int, vote func(buckets []uint32)) {
	const partialVoteDelay = 50 * time.Millisecond
	m, pendingCount := c.machines[c.producerCount+host], len(targets)+1
	var queuedCosts []time.Duration
	var partialVoteTime time.Duration
	var received []uint32
	voteIfIdle := func() {
		if len(queuedCosts) == 0 {
			vote(received)
			received = nil
		}
	}
	var finishJob func()
	finishJob = func() {
		switch queuedCosts, pendingCount = queuedCosts[1:], pendingCount-1; {
		case len(queuedCosts) > 0:
			m.compute(queuedCosts[0], finishJob)
		case pendingCount == 0:
			voteIfIdle()
		case c.scheduler.Elapsed() >= partialVoteTime:
			partialVoteTime = c.scheduler.Elapsed() + partialVoteDelay
			c.scheduler.After(partialVoteDelay, voteIfIdle)
		}
	}
	addJob := func(cost time.Duration) {
		if queuedCosts = append(queuedCosts, cost); len(queuedCosts) == 1 {
			m.compute(cost, finishJob)
		}
	}
	var fetches []func()
	for _, target := range targets {
		cost := time.Duration(min(c.getPayloadSize(int(target.Bucket)), 1)*transferCount) * transferCost
		fetches = append(fetches, c.newFetch(host, target, func() {
			received = append(received, target.Bucket)
			addJob(cost)
		}))
	}
	handleSeal := func() {
		for _, start := range fetches {
			start()
		}
		addJob(certificateCost)
	}
	headerDelay := time.Hour
	for producer := range wire.Peer(c.producerCount) {
		headerDelay = min(headerDelay, c.getRoundTrip(producer, m.self)/2)
	}
	c.scheduler.After(headerDelay, func() { m.enqueue(m.downlink, 0, func() { m.compute(sealCost, handleSeal) }) })
}

type discardingNetwork struct{}

func (discardingNetwork) Send(message wire.Message, _ ...wire.Peer) { wire.Encode(message) }
func (discardingNetwork) IsConnected(wire.Peer) bool                { return true }

// BenchmarkDistribute measures a producer's time from the seal to the last encoded message, and the part on its loop.
func BenchmarkDistribute(b *testing.B) {
	for _, r := range []regime{regimes[7], regimes[8]} {
		b.Run(r.name, func(b *testing.B) {
			c, _ := r.createCluster(b)
			c.createBlock()
			distributor := c.distributors[0]
			distributor.Network = discardingNetwork{}
			c.prepareBlock(distributor)
			c.scheduler.RunFor(time.Second)
			var loopTime time.Duration
			for b.Loop() {
				distributor.blocks[0].isFirstDrawSent = false
				start := time.Now()
				distributor.Distribute(c.header.Hash(), c.committees)
				loopTime += time.Since(start)
				c.scheduler.RunFor(time.Second)
			}
			b.ReportMetric(float64(loopTime)/float64(b.N), "loop-ns/op")
		})
	}
}
