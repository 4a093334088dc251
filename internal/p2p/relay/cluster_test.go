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
	"github.com/sitarapay/bucketchain/protocol"
)

// clusterOptions describes a simulated network with a model of each node's uplink.
type clusterOptions struct {
	seed                                                   uint64
	producerCount, hostCount, checkersPerHost, bucketCount int
	settings                                               Settings
	roundTrip                                              time.Duration
	getPayloadSize                                         func(bucket int) int
	// hasSlowStart adds the round trips that a message needs from a congestion window of 14 KB.
	hasSlowStart bool
}

// newClusterOptions returns a network whose committees have about 65 of 150 hosts.
func newClusterOptions() clusterOptions {
	return clusterOptions{
		seed: 1, producerCount: 8, hostCount: 150, checkersPerHost: 8, bucketCount: 15, settings: NewDefaultSettings(),
		roundTrip: 2 * time.Millisecond, getPayloadSize: func(int) int { return 20_000 },
	}
}

// Uplink rates in bytes per second.
const (
	hostUplinkRate     = 1e9 / 8
	producerUplinkRate = 4e9 / 8
)

type testCluster struct {
	clusterOptions
	t            testing.TB
	chain        *protocol.Chain
	scheduler    *looptest.Scheduler
	network      *wiretest.Network
	distributors []*Distributor
	receivers    []*Receiver // By host.
	// alter, if set, may replace a message that a node sends, or drop it by returning nil.
	alter func(sender wire.Peer, message wire.Message) wire.Message
	// isFaulty marks the peers whose fetches need not complete.
	isFaulty   []bool
	extraDelay []time.Duration // Added to what each peer sends.
	uplinkEnds []time.Duration

	height       uint64
	header       protocol.Header
	committees   *protocol.Committees
	buckets      []protocol.BucketData
	payloadSize  int
	pendingCount int
	messageCount int // Sent to hosts.
}

type testEndpoint struct {
	*wiretest.Endpoint
	cluster *testCluster
	self    wire.Peer
	handle  func(wire.Peer, wire.Message) bool
}

func (e *testEndpoint) Send(message wire.Message, peers ...wire.Peer) {
	if e.cluster.alter != nil {
		message = e.cluster.alter(e.self, message)
	}
	if message != nil {
		e.Endpoint.Send(message, peers...)
	}
}

func (e *testEndpoint) HandleMessage(sender wire.Peer, message wire.Message) {
	e.handle(sender, message)
}
func (e *testEndpoint) HandleConnect(wire.Peer)    {}
func (e *testEndpoint) HandleDisconnect(wire.Peer) {}

func newCluster(t testing.TB, options clusterOptions) *testCluster {
	spec := protocol.Spec{Parameters: protocol.NewDefaultParameters()}
	spec.Producers = slices.Grow(spec.Producers, options.producerCount)[:options.producerCount]
	spec.CheckerCount, spec.BucketCount = uint32(options.hostCount*options.checkersPerHost), uint32(options.bucketCount)
	hosts := slices.Repeat([]protocol.Host{{CheckerCount: uint32(options.checkersPerHost)}}, options.hostCount)
	peerCount, scheduler := options.producerCount+options.hostCount, looptest.NewScheduler(options.seed)
	c := &testCluster{
		clusterOptions: options, t: t, chain: protocol.NewChain(spec, hosts, nil), scheduler: scheduler,
		network: wiretest.NewNetwork(scheduler, peerCount), isFaulty: make([]bool, peerCount),
		extraDelay: make([]time.Duration, peerCount), uplinkEnds: make([]time.Duration, peerCount),
	}
	c.network.MinDelay, c.network.MaxDelay = options.roundTrip/2, options.roundTrip/2+time.Millisecond
	c.network.ExtraDelay = c.computeExtraDelay
	for peer := range wire.Peer(peerCount) {
		endpoint, loop := &testEndpoint{Endpoint: c.network.NewEndpoint(peer), cluster: c, self: peer}, scheduler.NewLoop()
		nodeOptions := Options{Chain: c.chain, Self: peer, Loop: loop, Network: endpoint, Random: scheduler.Random(), Settings: options.settings}
		if peer.IsProducer(c.chain) {
			distributor := NewDistributor(nodeOptions, nil)
			c.distributors, endpoint.handle = append(c.distributors, distributor), distributor.HandleMessage
		} else {
			receiver := NewReceiver(nodeOptions)
			c.receivers, endpoint.handle = append(c.receivers, receiver), receiver.HandleMessage
		}
		endpoint.Attach(loop, endpoint)
	}
	scheduler.RunFor(time.Second)
	return c
}

func (c *testCluster) computeExtraDelay(sender, receiver wire.Peer, message wire.Message) time.Duration {
	if !receiver.IsProducer(c.chain) {
		c.messageCount++
	}
	shards, isBulk := message.(*wire.Shards)
	if !isBulk {
		return c.extraDelay[sender]
	}
	size, rate, now := 0, hostUplinkRate, c.scheduler.Elapsed()
	for index := range shards.Shards {
		size += getShardSize(&shards.Shards[index])
	}
	if sender.IsProducer(c.chain) {
		rate = producerUplinkRate
	}
	c.uplinkEnds[sender] = max(c.uplinkEnds[sender], now) + time.Duration(float64(size)/rate*float64(time.Second))
	delay := c.uplinkEnds[sender] - now + c.extraDelay[sender]
	for window := initialWindowSize; c.hasSlowStart && size > window; size, window = size-window, 2*window {
		delay += c.roundTrip
	}
	return delay
}

// createBlock releases the previous block and makes a new one with random payloads.
func (c *testCluster) createBlock() {
	c.height++
	for _, distributor := range c.distributors {
		distributor.Release(c.height)
	}
	for _, receiver := range c.receivers {
		receiver.Release(c.height)
	}
	descriptors, payloads := make([]protocol.Descriptor, c.bucketCount), make([][]byte, c.bucketCount)
	random := rand.NewChaCha8([32]byte{byte(c.height), byte(c.seed)})
	c.payloadSize, c.pendingCount = 0, 0
	for bucket := range payloads {
		payloads[bucket] = make([]byte, c.getPayloadSize(bucket))
		_, _ = random.Read(payloads[bucket])
		descriptors[bucket] = protocol.Descriptor{PayloadSize: uint32(len(payloads[bucket])), PayloadHash: protocol.HashPayload(payloads[bucket])}
		c.payloadSize += len(payloads[bucket])
	}
	c.header = protocol.Header{
		Height: c.height, TransactionCount: uint32(c.payloadSize / assumedTransactionSize),
		DescriptorRoot: protocol.NewDescriptorTree(descriptors).Root(),
	}
	c.buckets, c.committees = protocol.NewBucketData(descriptors, payloads), c.chain.NewCommittees(c.header.Hash())
}

func (c *testCluster) listDraw(draw uint32) (targets []wire.Committee) {
	for bucket := range c.chain.BucketCount {
		targets = append(targets, wire.Committee{Draw: draw, Bucket: bucket})
	}
	return targets
}

func (c *testCluster) distribute(distributors []*Distributor, targets ...wire.Committee) {
	for _, distributor := range distributors {
		distributor.Distribute(&c.header, c.committees, c.buckets, targets...)
	}
}

// fetch makes every host of the target committees call Fetch after delay.
func (c *testCluster) fetch(delay time.Duration, targets []wire.Committee) {
	for _, target := range targets {
		for _, host := range c.receivers[0].listCommitteeHosts(c.committees, target) {
			isCounted, expected := !c.isFaulty[host], c.buckets[target.Bucket].Payload
			if isCounted {
				c.pendingCount++
			}
			c.scheduler.After(delay, func() {
				c.receivers[host.HostIndex(c.chain)].Fetch(&c.header, c.committees, target, func(data *protocol.BucketData) {
					if data.Bucket != target.Bucket || !bytes.Equal(data.Payload, expected) {
						c.t.Errorf("host %d received wrong data for %+v", host, target)
					}
					if isCounted {
						c.pendingCount--
					}
				})
			})
		}
	}
}

// waitForFetches returns the simulated time that the pending fetches took.
func (c *testCluster) waitForFetches() time.Duration {
	c.t.Helper()
	start := c.scheduler.Elapsed()
	if !c.scheduler.RunUntil(time.Minute, func() bool { return c.pendingCount == 0 }) {
		c.t.Fatalf("%d fetches are pending at height %d", c.pendingCount, c.height)
	}
	duration := c.scheduler.Elapsed() - start
	c.scheduler.RunFor(max(100*time.Millisecond, time.Second-duration))
	return duration
}

// runBlock relays a new block to draw 0, with the header arriving one way after the producers start.
func (c *testCluster) runBlock() time.Duration {
	c.t.Helper()
	c.createBlock()
	c.distribute(c.distributors)
	c.fetch(c.roundTrip/2, c.listDraw(0))
	return c.waitForFetches()
}

// markFaultyHosts marks the given percentage of the hosts and returns them.
func (c *testCluster) markFaultyHosts(percent int) (hosts []wire.Peer) {
	for _, host := range c.scheduler.Random().Perm(c.hostCount)[:c.hostCount*percent/100] {
		hosts = append(hosts, wire.GetHostPeer(c.chain, host))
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

// dropFaultyShards silences the faulty peers, except for their acknowledgements.
func (c *testCluster) dropFaultyShards() {
	c.alter = func(sender wire.Peer, message wire.Message) wire.Message {
		if shards, isShards := message.(*wire.Shards); c.isFaulty[sender] && (!isShards || len(shards.Shards) > 0) {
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
		altered := &wire.Shards{HeaderHash: original.HeaderHash, Shards: slices.Clone(original.Shards)}
		for index := range altered.Shards {
			altered.Shards[index].Data = bytes.Clone(altered.Shards[index].Data)
			edit(&altered.Shards[index])
		}
		return altered
	}
}

func (c *testCluster) sumStatistics() (producers, hosts Statistics) {
	add := func(sum *Statistics, term Statistics) {
		sum.PushedBytes += term.PushedBytes
		sum.ServedBytes += term.ServedBytes
		sum.PeerPulls += term.PeerPulls
		sum.ProducerPulls += term.ProducerPulls
		sum.ResentShards += term.ResentShards
		sum.RejectedShards += term.RejectedShards
	}
	for _, distributor := range c.distributors {
		add(&producers, distributor.GetStatistics())
	}
	for _, receiver := range c.receivers {
		add(&hosts, receiver.GetStatistics())
	}
	return producers, hosts
}

// getProducerRatio returns the bytes that the producers sent per payload byte, if all blocks had the same size.
func (c *testCluster) getProducerRatio() float64 {
	producers, _ := c.sumStatistics()
	return float64(producers.PushedBytes+producers.ServedBytes) / float64(c.payloadSize) / float64(c.height)
}
