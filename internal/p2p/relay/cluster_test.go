package relay

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// clusterOptions describes a simulated network.
type clusterOptions struct {
	seed                                                   uint64
	producerCount, hostCount, checkersPerHost, bucketCount int
	settings                                               Settings
	roundTrip, interval                                    time.Duration
	// siteRoundTripsMS, if set, replaces roundTrip. Producers and hosts are divided among the sites in ranges, but the last has no producer.
	siteRoundTripsMS [][]int
	hostMbit         int
	packetLossRate   float64
	// hostsPerTunnel, if not 0, replaces the links: each producer has a tunnel, and so many hosts share one.
	hostsPerTunnel int
	// isProcessorFree leaves only the network's delays.
	isProcessorFree bool
	// getPayloadSize returns 0 for an empty bucket.
	getPayloadSize func(bucket int) int
}

// newClusterOptions returns a network whose committees have about 65 of 150 hosts. Producers can afford one copy of a block.
func newClusterOptions() clusterOptions {
	return clusterOptions{
		seed: 1, producerCount: 8, hostCount: 150, checkersPerHost: 8, bucketCount: 15, settings: layoutSettings["shards"],
		roundTrip: 2 * time.Millisecond, interval: time.Second, hostMbit: 1000, getPayloadSize: func(int) int { return 20_000 },
	}
}

// layoutSettings gives each kind of layout with newClusterOptions.
var layoutSettings = map[string]Settings{"shards": {UploadMbit: 1}, "relayed": {UploadMbit: 12}, "direct": {UploadMbit: 150}}

// regionalRoundTripsMS holds the round trips between five cities of one region.
var regionalRoundTripsMS = [][]int{{3, 24, 13, 23, 43}, {24, 3, 25, 36, 63}, {13, 25, 3, 12, 72}, {23, 36, 12, 3, 67}, {43, 63, 72, 67, 3}}

type testCluster struct {
	clusterOptions
	t            testing.TB
	chain        *protocol.Chain
	scheduler    *looptest.Scheduler
	network      *wiretest.Network
	machines     []*machine // By peer.
	distributors []*Distributor
	receivers    []*Receiver // By host.
	// alter, if set, may replace a message that a node sends, or drop it by returning nil.
	alter func(sender wire.Peer, message wire.Message) wire.Message
	// editDescriptors, if set, may make a block invalid.
	editDescriptors func(descriptors []protocol.Descriptor)
	// isFaulty marks the peers whose fetches need not complete.
	isFaulty []bool

	header, parent protocol.Header
	committees     *protocol.Committees
	buckets        []protocol.BucketData
	// payloadSize and neededSize, which counts a payload once for each fetch, cover all blocks.
	payloadSize, neededSize int
	pendingCount            int
}

func newCluster(t testing.TB, options clusterOptions) *testCluster {
	spec := protocol.Spec{Parameters: protocol.NewDefaultParameters()}
	spec.Producers = slices.Grow(spec.Producers, options.producerCount)[:options.producerCount]
	spec.CheckerCount, spec.BucketCount = uint32(options.hostCount*options.checkersPerHost), uint32(options.bucketCount)
	hosts := slices.Repeat([]protocol.Host{{CheckerCount: uint32(options.checkersPerHost)}}, options.hostCount)
	for index := range hosts {
		hosts[index].NodeKey = protocol.PublicKey{0, byte(index), byte(index >> 8)}
	}
	for index := range spec.Producers {
		spec.Producers[index].NodeKey = protocol.PublicKey{1, byte(index)}
	}
	peerCount, scheduler := options.producerCount+options.hostCount, looptest.NewScheduler(options.seed)
	c := &testCluster{
		clusterOptions: options, t: t, chain: protocol.NewChain(spec, hosts, nil), scheduler: scheduler,
		network: wiretest.NewNetwork(scheduler, peerCount), isFaulty: make([]bool, peerCount),
	}
	c.network.MinDelay, c.network.MaxDelay = 0, 0
	for peer := range wire.Peer(peerCount) {
		m, loop := &machine{Endpoint: c.network.NewEndpoint(peer), cluster: c, self: peer, coreCount: 1, mbit: options.hostMbit}, scheduler.NewLoop()
		nodeOptions := Options{Chain: c.chain, Self: peer, Loop: loop, Network: m, Random: scheduler.Random()}
		if positions.IsProducer(c.chain, peer) {
			distributor := NewDistributor(nodeOptions, options.settings, nil)
			c.distributors, m.handle, m.coreCount, m.mbit = append(c.distributors, distributor), distributor.HandleMessage, producerCoreCount, producerMbit
		} else {
			receiver := NewReceiver(nodeOptions)
			c.receivers, m.handle = append(c.receivers, receiver), receiver.HandleMessage
		}
		if m.uplink, m.downlink = new(time.Duration), new(time.Duration); options.hostsPerTunnel > 0 {
			if host := int(peer) - options.producerCount; host > 0 && host%options.hostsPerTunnel != 0 {
				m.uplink = c.machines[peer-1].uplink
			}
			m.downlink = m.uplink
		}
		c.machines = append(c.machines, m)
		m.Attach(loop, m)
	}
	if options.siteRoundTripsMS != nil {
		c.tickSelectors()
	}
	scheduler.RunFor(time.Second)
	return c
}

func (c *testCluster) tickSelectors() {
	c.scheduler.After(100*time.Millisecond, c.tickSelectors)
	for _, receiver := range c.receivers {
		receiver.Homes.Tick()
	}
}

func (c *testCluster) getSite(peer wire.Peer) int {
	if int(peer) < c.producerCount {
		return int(peer) * (len(c.siteRoundTripsMS) - 1) / c.producerCount
	}
	// The last site has half as many hosts as each other.
	return (int(peer) - c.producerCount) * (2*len(c.siteRoundTripsMS) - 1) / c.hostCount / 2
}

func (c *testCluster) getRoundTrip(first, second wire.Peer) time.Duration {
	if c.siteRoundTripsMS == nil {
		return c.roundTrip
	}
	return time.Duration(c.siteRoundTripsMS[c.getSite(first)][c.getSite(second)]) * time.Millisecond
}

// createBlock makes the next block, with random payloads. Nodes keep its parent, as they do in the product.
func (c *testCluster) createBlock() {
	c.parent = c.header
	c.releaseBlocks(c.parent.Height)
	descriptors, payloads := make([]protocol.Descriptor, c.bucketCount), make([][]byte, c.bucketCount)
	random, blockSize := rand.NewChaCha8([32]byte{byte(c.parent.Height), byte(c.seed)}), 0
	for bucket := range payloads {
		payloads[bucket] = new(protocol.Payload).Encode()
		if size := c.getPayloadSize(bucket); size > 0 {
			payloads[bucket], blockSize = make([]byte, size), blockSize+size
			_, _ = random.Read(payloads[bucket])
		}
		descriptors[bucket] = protocol.Descriptor{PayloadSize: uint32(len(payloads[bucket])), PayloadHash: protocol.HashPayload(payloads[bucket])}
	}
	if c.editDescriptors != nil {
		c.editDescriptors(descriptors)
	}
	c.header = protocol.Header{
		Height: c.parent.Height + 1, TimestampMS: c.parent.TimestampMS + uint64(c.interval.Milliseconds()),
		TransactionCount: uint32(blockSize / assumedTransactionSize), DescriptorRoot: protocol.NewDescriptorTree(descriptors).Root(),
	}
	c.buckets, c.committees, c.payloadSize = protocol.NewBucketData(descriptors, payloads), c.chain.GetGenesisEpoch().NewCommittees(c.header.Hash()), c.payloadSize+blockSize
}

func (c *testCluster) releaseBlocks(height uint64) {
	for _, distributor := range c.distributors {
		distributor.Release(height)
	}
	for _, receiver := range c.receivers {
		receiver.Release(height)
	}
}

func (c *testCluster) listDraw(draw uint32) (targets []wire.Committee) {
	for bucket := range c.chain.GetGenesisEpoch().BucketCount {
		targets = append(targets, wire.Committee{Draw: draw, Bucket: bucket})
	}
	return targets
}

// listHosts returns the indexes of a committee's distinct hosts.
func (c *testCluster) listHosts(committee wire.Committee) (hosts []int) {
	for _, checker := range c.committees.Draw(committee.Draw).Committee(committee.Bucket) {
		hosts = append(hosts, c.chain.GetGenesisEpoch().FindHost(checker))
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func (c *testCluster) prepareBlock(distributors ...*Distributor) {
	for _, distributor := range distributors {
		distributor.Prepare(&c.header, &c.parent, c.buckets)
	}
}

func (c *testCluster) distributeBlock(distributors []*Distributor, backups ...wire.Committee) {
	c.prepareBlock(distributors...)
	for _, distributor := range distributors {
		distributor.Distribute(c.header.Hash(), c.committees, backups...)
	}
}

// newFetch returns a function that makes host fetch the current block's bucket, check it and call done.
func (c *testCluster) newFetch(host int, target wire.Committee, done func()) func() {
	header, committees, expected := c.header, c.committees, &c.buckets[target.Bucket]
	// Only producer 0 is known to have requested a backup.
	isSource := func(producer wire.Peer) bool { return target.Draw == 0 || producer == 0 }
	c.neededSize += len(expected.Payload)
	return func() {
		c.receivers[host].Fetch(&header, committees, target.Bucket, isSource, func(data *protocol.BucketData) {
			isEqual := func(first, second *protocol.DescriptorProof) bool {
				return first.Descriptor == second.Descriptor && slices.Equal(first.Path, second.Path)
			}
			if data.Bucket != expected.Bucket || !bytes.Equal(data.Payload, expected.Payload) || !isEqual(&data.Current, &expected.Current) || !isEqual(&data.Previous, &expected.Previous) {
				c.t.Errorf("host %d received wrong data for %+v", host, target)
			}
			done()
		})
	}
}

// startFetches makes every host of the target committees call Fetch after delay.
func (c *testCluster) startFetches(delay time.Duration, targets []wire.Committee) {
	var fetches []func()
	for _, target := range targets {
		for _, host := range c.listHosts(target) {
			done := func() {}
			if !c.isFaulty[c.producerCount+host] {
				c.pendingCount, done = c.pendingCount+1, func() { c.pendingCount-- }
			}
			fetches = append(fetches, c.newFetch(host, target, done))
		}
	}
	c.scheduler.After(delay, func() {
		for _, start := range fetches {
			start()
		}
	})
}

// waitForFetches returns the simulated time that the pending fetches took.
func (c *testCluster) waitForFetches() time.Duration {
	c.t.Helper()
	start := c.scheduler.Elapsed()
	if !c.scheduler.RunUntil(time.Minute, func() bool { return c.pendingCount == 0 }) {
		c.t.Fatalf("%d fetches are pending at height %d", c.pendingCount, c.header.Height)
	}
	duration := c.scheduler.Elapsed() - start
	c.scheduler.RunFor(max(100*time.Millisecond, c.interval-duration))
	return duration
}

// runBlock relays a new block to draw 0, with the header arriving one way after the producers start.
func (c *testCluster) runBlock() time.Duration {
	c.t.Helper()
	c.createBlock()
	c.distributeBlock(c.distributors)
	c.startFetches(c.roundTrip/2, c.listDraw(0))
	return c.waitForFetches()
}

// runBlocks returns the mean duration of count blocks.
func (c *testCluster) runBlocks(count int) (mean time.Duration) {
	c.t.Helper()
	for range count {
		mean += c.runBlock() / time.Duration(count)
	}
	return mean
}

// markFaultyHosts marks the given percentage of the hosts and returns them.
func (c *testCluster) markFaultyHosts(percent int) (hosts []wire.Peer) {
	for _, host := range c.scheduler.Random().Perm(c.hostCount)[:c.hostCount*percent/100] {
		hosts = append(hosts, positions.GetHostPeer(c.chain, host))
		c.isFaulty[hosts[len(hosts)-1]] = true
	}
	return hosts
}

func (c *testCluster) silenceFaultyPeers() {
	c.alter = func(sender wire.Peer, message wire.Message) wire.Message {
		if c.isFaulty[sender] {
			return nil
		}
		return message
	}
}

// dropFaultyShards lets the faulty hosts pull, so that they also become relays of repairs.
func (c *testCluster) dropFaultyShards() {
	c.alter = func(sender wire.Peer, message wire.Message) wire.Message {
		if _, isShards := message.(*wire.Shards); isShards && c.isFaulty[sender] {
			return nil
		}
		return message
	}
}

// alterFaultyShards applies edit to a copy of each shard that a faulty peer sends.
func (c *testCluster) alterFaultyShards(edit func(shard *wire.Shard)) {
	c.alter = func(sender wire.Peer, message wire.Message) wire.Message {
		original, isShards := message.(*wire.Shards)
		if !isShards || !c.isFaulty[sender] {
			return message
		}
		altered := *original
		altered.Shards = slices.Clone(original.Shards)
		for index := range altered.Shards {
			altered.Shards[index].Data = bytes.Clone(altered.Shards[index].Data)
			edit(&altered.Shards[index])
		}
		return &altered
	}
}

func (c *testCluster) sumStatistics() (sum Statistics) {
	for _, receiver := range c.receivers {
		sum.PeerPulls += receiver.GetStatistics().PeerPulls
		sum.ProducerPulls += receiver.GetStatistics().ProducerPulls
		sum.RejectedShards += receiver.GetStatistics().RejectedShards
	}
	return sum
}

func (c *testCluster) resetTraffic() {
	c.payloadSize, c.neededSize = 0, 0
	for _, m := range c.machines {
		m.sentShardSize, m.sentSize, m.receivedSize, m.receivedCount, m.networkCPUTime = 0, 0, 0, 0, 0
	}
}

func sumMachines(machines []*machine, getValue func(*machine) int) (sum float64) {
	for _, m := range machines {
		sum += float64(getValue(m))
	}
	return sum
}

// getProducerRatio returns the bytes of shards that the producers sent per payload byte.
func (c *testCluster) getProducerRatio() float64 {
	return sumMachines(c.machines[:c.producerCount], func(m *machine) int { return m.sentShardSize }) / float64(c.payloadSize)
}

// getBudgetRatio returns the producers' budget for one block of a second per payload byte.
func (c *testCluster) getBudgetRatio() float64 {
	return float64(c.producerCount) * c.settings.getUploadRate() * maxBudgetTime.Seconds() / float64(c.payloadSize)
}

// getHostRatio returns the bytes that the hosts received per byte that they needed.
func (c *testCluster) getHostRatio() float64 {
	return sumMachines(c.machines[c.producerCount:], func(m *machine) int { return m.receivedSize }) / float64(c.neededSize)
}
