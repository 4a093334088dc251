package router

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestKnownBugManyOriginsFillAnHonestUplinksQueue(t *testing.T) {
	const flooderCount = maxLinkBacklog/maxHostBacklog + 1
	options := testchain.NewOptions()
	options.HostCount = 10 * flooderCount / 3 // The flooders have 30% of the stake.
	options.CheckerCount = uint32(options.HostCount)
	keys, scheduler := testchain.New(options), looptest.NewScheduler(1)
	hosts := wire.ListHosts(keys.Chain)
	uplink, victim, honest, flooders := hosts[0], hosts[1], hosts[2], hosts[3:3+flooderCount]
	overlay := membership.NewOverlay(keys.Chain, func(peer wire.Peer) bool { return peer <= uplink }, nil)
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
	var violation error
	if !isHonestDelivered() {
		violation = errors.New("the leaf dropped an honest host's message behind those of 30% of the hosts")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugRestartWithAnEarlierClockLimitsTheMessageRate(t *testing.T) {
	const messageCount = 200
	c := newCluster()
	sendMessages := func(count int) int {
		for range count {
			c.nodes[firstLeaf].Send(&wire.ListDemand{}, firstLeaf+1)
			c.scheduler.RunFor(10 * time.Millisecond)
		}
		return c.countDelivered(firstLeaf+1, firstLeaf)
	}
	if count := sendMessages(windowSize); count != windowSize {
		t.Fatalf("%d of %d messages were delivered before the restart", count, windowSize)
	}
	c.startNode(firstLeaf, -time.Hour)
	var violation error
	if count := sendMessages(messageCount); count < messageCount {
		violation = fmt.Errorf("%d of %d messages were delivered", count, messageCount)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugProducersDoNotReachALeafWhoseUnpinnedUplinksDropEnvelopes(t *testing.T) {
	c := newCluster()
	sender := c.findOtherProducer(firstLeaf)
	c.Filter = func(from, to wire.Peer, _ wire.Message) bool { return to != firstLeaf || from == pinnedHost }
	var violation error
	if c.countRepetitionsDelivered(&wire.FinalRequest{}, sender, firstLeaf) == 0 {
		violation = fmt.Errorf("none of %d messages took the pinned host's path", repetitionCount)
	}
	knownbug.ExpectFailure(t, violation)
}
