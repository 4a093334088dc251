package router

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func (c *cluster) countDelivered(peer, origin wire.Peer) (count int) {
	c.scheduler.RunFor(200 * time.Millisecond)
	for _, entry := range c.nodes[peer].delivered {
		if entry.sender == origin {
			count++
		}
	}
	c.nodes[peer].delivered = nil
	return count
}

func TestOriginsCannotFillAnHonestUplinksQueue(t *testing.T) {
	c, victim := newCluster(), firstLeaf
	uplinks := c.overlay.GetUplinks(victim)[:]
	others := slices.DeleteFunc(slices.Clone(c.peers[firstHost:firstLeaf]), func(peer wire.Peer) bool { return slices.Contains(uplinks, peer) })
	message := &wire.ShardPull{Buckets: []wire.BucketPull{{Indexes: make([]byte, 5000)}}}
	// The leaf's loop takes 4 ms to reach a completion, as on a saturated core. Each of 6 hosts sends 2.5 MB/s.
	c.nodes[victim].options.Loop.(*looptest.Loop).MinWorkDelay = 4 * time.Millisecond
	for range 20 {
		for range 25 {
			for _, flooder := range others[2:8] {
				c.nodes[flooder].Send(message, victim)
			}
			c.scheduler.RunFor(2 * time.Millisecond)
		}
		c.nodes[others[1]].Send(message, victim)
	}
	c.scheduler.RunFor(time.Second)
	if count := c.countDelivered(victim, others[1]); count != 20 {
		t.Fatalf("%d honest messages were delivered, expected 20", count)
	}
}

func TestLeafCannotForwardWithAProducersBudget(t *testing.T) {
	c, forwardedSize := newCluster(), 0
	c.Filter = func(sender, _ wire.Peer, message wire.Message) bool {
		if envelope, isEnvelope := message.(*wire.Envelope); isEnvelope && sender == pinnedHost {
			forwardedSize += len(envelope.Payload)
			return false
		}
		return true
	}
	for producer := range firstHost {
		envelope := c.nodes[producer].signEnvelope(&wire.Shards{Shards: wire.ShardList{{Data: make([]byte, 32<<10)}}}, c.peers[firstLeaf:firstLeaf+2])
		for _, leaf := range c.peers[firstLeaf+1:] {
			envelope.Recipients = append(envelope.Recipients, uint32(leaf))
		}
		for range 400 {
			c.nodes[firstLeaf].links.Send(envelope, pinnedHost)
			c.scheduler.RunFor(100 * time.Microsecond)
		}
	}
	c.scheduler.RunFor(200 * time.Millisecond)
	if limit := forwardBurstSize + hostForwardRate; forwardedSize > limit {
		t.Fatalf("one leaf made the pinned host send %d MiB of urgent frames, expected at most %d", forwardedSize>>20, limit>>20)
	}
}

func TestReplayCannotMuteAnOriginWithAnEarlierClock(t *testing.T) {
	c, deliveredCount := newCluster(), 0
	var old []*wire.Envelope
	for range windowSize {
		envelope := c.nodes[firstLeaf].signEnvelope(&wire.VoidVote{}, c.peers[:firstHost])
		envelope.Recipients = []uint32{uint32(firstLeaf + 1)}
		old = append(old, envelope)
	}
	c.startNode(firstLeaf, -time.Hour)
	for range 300 {
		for _, envelope := range old {
			c.nodes[c.overlay.GetUplinks(firstLeaf + 1)[firstHostIndex]].links.Send(envelope, firstLeaf+1)
		}
		c.scheduler.RunFor(100 * time.Millisecond)
		c.nodes[firstLeaf].Send(&wire.ListDemand{}, firstLeaf+1)
		c.scheduler.RunFor(100 * time.Millisecond)
	}
	for _, entry := range c.nodes[firstLeaf+1].delivered {
		if _, isNew := entry.message.(*wire.ListDemand); isNew {
			deliveredCount++
		}
	}
	if deliveredCount < 200 {
		t.Fatalf("%d of 300 new messages were delivered in 60 s", deliveredCount)
	}
}

func TestRedirectedMulticastsCannotEvictAMessageInFlight(t *testing.T) {
	c, victim := newCluster(), firstLeaf
	delayed := c.nodes[0].signEnvelope(&wire.FinalRequest{}, []wire.Peer{victim})
	for range windowSize {
		envelope := c.nodes[0].signEnvelope(&wire.Shards{}, c.peers[firstLeaf+1:])
		envelope.Recipients = []uint32{uint32(victim)}
		c.nodes[c.overlay.GetUplinks(victim)[firstHostIndex]].links.Send(envelope, victim)
	}
	c.countDelivered(victim, 0)
	c.nodes[pinnedHost].links.Send(delayed, victim)
	if count := c.countDelivered(victim, 0); count != 1 {
		t.Fatalf("%d messages were delivered, expected 1", count)
	}
}

func TestManyOriginsCannotFillAnHonestUplinksQueue(t *testing.T) {
	const flooderCount = maxLinkBacklog/maxHostBacklog + 1
	options := testchain.NewOptions()
	options.HostCount = 10 * flooderCount / 3 // The flooders have 30% of the stake.
	options.CheckerCount = uint32(options.HostCount)
	keys, scheduler := testchain.New(options), looptest.NewScheduler(1)
	hosts := positions.ListHosts(keys.Chain)
	uplink, victim, honest, flooders := hosts[0], hosts[1], hosts[2], hosts[3:3+flooderCount]
	overlay := membership.NewChainDirectory(keys.Chain).NewOverlay(func(peer wire.Peer) bool { return peer <= uplink }, nil)
	network, nodes := wiretest.NewNetwork(scheduler, options.ProducerCount+options.HostCount), map[wire.Peer]*testNode{}
	network.HasLink = func(first, second wire.Peer) bool { return min(first, second) == uplink }
	for _, peer := range hosts[:3+flooderCount] {
		loop, endpoint, node := scheduler.NewLoop(), network.NewEndpoint(peer), &testNode{}
		node.Router = New(Options{Chain: keys.Chain, Self: peer, Key: keys.NodeKeys[peer], Overlay: overlay, Loop: loop, Links: endpoint})
		endpoint.Attach(loop, node.WrapHandler(node))
		nodes[peer] = node
	}
	scheduler.RunFor(time.Second)
	isHonestDelivered := func() bool {
		nodes[victim].delivered = nil
		nodes[honest].Send(&wire.ListDemand{}, victim)
		scheduler.RunFor(time.Minute)
		for _, entry := range nodes[victim].delivered {
			if entry.sender == honest {
				return true
			}
		}
		return false
	}
	// The leaf's loop takes 100 ms to reach a completion, as on a saturated core.
	nodes[victim].options.Loop.(*looptest.Loop).MinWorkDelay = 100 * time.Millisecond
	if !isHonestDelivered() {
		t.Fatal("the honest message was lost without a flood")
	}
	for _, flooder := range flooders {
		nodes[flooder].Send(&wire.ShardPull{Buckets: []wire.BucketPull{{Indexes: make([]byte, maxHostBacklog)}}}, victim)
	}
	scheduler.RunFor(50 * time.Millisecond)
	if !isHonestDelivered() {
		t.Fatal("the leaf dropped an honest host's message behind those of 30% of the hosts")
	}
}

func TestBanDropsTheBacklogOfItsLink(t *testing.T) {
	c, uplink := newCluster(), wire.Peer(1)
	c.nodes[0].options.Loop.(*looptest.Loop).MinWorkDelay = 100 * time.Millisecond
	for range 20 {
		forged := c.nodes[firstLeaf].signEnvelope(&wire.ListDemand{}, []wire.Peer{0})
		forged.Signature[0]++
		c.nodes[uplink].links.Send(forged, 0)
	}
	c.scheduler.RunFor(2 * time.Second)
	c.nodes[uplink].links.Send(c.nodes[firstLeaf].signEnvelope(&wire.ListDemand{}, []wire.Peer{0}), 0)
	c.scheduler.RunFor(time.Second)
	c.requireDelivered(t, 0, delivery{firstLeaf, &wire.ListDemand{}})
}
