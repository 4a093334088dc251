package relay

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
)

// The costs of one core, kernel included, as measured on hosts with tunnelled networking.
const (
	packetCost      = 150 * time.Microsecond
	byteCost        = 3 * time.Nanosecond
	sealCost        = 2 * time.Millisecond
	certificateCost = 3 * time.Millisecond
	transferCost    = 8 * time.Microsecond
	// timeSlice is how long verification keeps the core from a packet.
	timeSlice         = 2 * time.Millisecond
	packetSize        = 60_000
	producerCoreCount = 4
	producerMbit      = 3000
	// A tunnel passes the packets of both directions in turn. Its costs fit the CPU time outside the nodes in three runs
	// at full size, and socketPacketCost is the part of packetCost that then remains on the node's core.
	tunnelPacketCost, socketPacketCost = 107 * time.Microsecond, 50 * time.Microsecond
	tunnelMbit                         = 4300
	// retransmissionTimeout delays a lost packet, in addition to a round trip.
	retransmissionTimeout = 200 * time.Millisecond
)

// machine is a node's wire.Network. Its processor, uplink and downlink are queues that each packet passes.
type machine struct {
	*wiretest.Endpoint
	cluster *testCluster
	self    wire.Peer
	handle  func(wire.Peer, wire.Message) bool

	coreCount, mbit int
	// extraDelay is added to what the machine sends.
	extraDelay time.Duration
	// These are the times at which each queue becomes idle.
	processor        time.Duration
	uplink, downlink *time.Duration

	// sentShardSize counts only the data and paths of shards.
	sentShardSize, sentSize, receivedSize, receivedCount int
	networkCPUTime                                       time.Duration
}

func (m *machine) HandleMessage(sender wire.Peer, message wire.Message) { m.handle(sender, message) }
func (m *machine) HandleConnect(wire.Peer)                              {}
func (m *machine) HandleDisconnect(wire.Peer)                           {}

func (m *machine) enqueue(queue *time.Duration, cost time.Duration, done func()) {
	now := m.cluster.scheduler.Elapsed()
	*queue = max(*queue, now) + cost
	m.cluster.scheduler.After(*queue-now, done)
}

// compute runs work of the given cost in time slices.
func (m *machine) compute(cost time.Duration, done func()) {
	if cost <= 0 {
		done()
		return
	}
	m.enqueue(&m.processor, min(cost, timeSlice), func() { m.compute(cost-timeSlice, done) })
}

func (m *machine) processPacket(size int, done func()) {
	cost := packetCost + time.Duration(size)*byteCost
	if m.cluster.isProcessorFree {
		cost = 0
	} else if m.cluster.hostsPerTunnel > 0 {
		cost -= packetCost - socketPacketCost
	}
	m.networkCPUTime += cost
	m.enqueue(&m.processor, cost/time.Duration(m.coreCount), done)
}

func (m *machine) getLinkTime(size int) time.Duration {
	if m.cluster.hostsPerTunnel > 0 {
		return tunnelPacketCost + time.Duration(8*size)*time.Microsecond/tunnelMbit
	}
	return time.Duration(8*size) * time.Microsecond / time.Duration(m.mbit)
}

func (m *machine) Send(message wire.Message, peers ...wire.Peer) {
	if m.cluster.alter != nil {
		message = m.cluster.alter(m.self, message)
	}
	if message == nil {
		return
	}
	size, shardSize := len(wire.Encode(message)), 0
	if shards, isShards := message.(*wire.Shards); isShards {
		for _, shard := range shards.Shards {
			shardSize += len(shard.Data) + len(shard.Path)*len(shards.HeaderHash)
		}
	}
	for _, peer := range peers {
		if !m.IsConnected(peer) {
			continue
		}
		target, pendingSize := m.cluster.machines[peer], size
		m.sentSize, target.receivedSize, target.receivedCount = m.sentSize+size, target.receivedSize+size, target.receivedCount+1
		m.sentShardSize += shardSize
		for offset := 0; offset < size; offset += packetSize {
			length := min(packetSize, size-offset)
			m.sendPacket(target, length, func() {
				if pendingSize -= length; pendingSize == 0 {
					m.Endpoint.Send(message, peer)
				}
			})
		}
	}
}

func (m *machine) sendPacket(target *machine, size int, done func()) {
	c := m.cluster
	roundTrip := c.getRoundTrip(m.self, target.self)
	delay := roundTrip/2 + m.extraDelay + c.scheduler.DrawDuration(0, roundTrip/8)
	if c.scheduler.Random().Float64() < c.packetLossRate {
		delay += retransmissionTimeout + roundTrip
	}
	receive := func() {
		target.enqueue(target.downlink, target.getLinkTime(size), func() { target.processPacket(size, done) })
	}
	m.processPacket(size, func() {
		m.enqueue(m.uplink, m.getLinkTime(size), func() { c.scheduler.After(delay, receive) })
	})
}
