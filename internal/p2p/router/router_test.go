package router

import (
	"reflect"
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

// The peers below firstHost are producers, and those from firstLeaf on are leaves.
const (
	firstHost, pinnedHost, firstLeaf wire.Peer = 8, 27, 28
	peerCount                                  = 48
)

type delivery struct {
	sender  wire.Peer
	message wire.Message
}

type testNode struct {
	*Router
	links     wire.Network
	delivered []delivery
}

func (n *testNode) HandleMessage(sender wire.Peer, message wire.Message) {
	n.delivered = append(n.delivered, delivery{sender, message})
}
func (*testNode) HandleConnect(wire.Peer)    {}
func (*testNode) HandleDisconnect(wire.Peer) {}

type cluster struct {
	*wiretest.Network
	scheduler *looptest.Scheduler
	keys      *testchain.Network
	overlay   *membership.Overlay
	peers     []wire.Peer
	nodes     [peerCount]*testNode
}

func newCluster() *cluster {
	options := testchain.NewOptions()
	options.ProducerCount, options.HostCount = int(firstHost), peerCount-int(firstHost)
	c := &cluster{scheduler: looptest.NewScheduler(1), keys: testchain.New(options)}
	c.overlay = membership.NewChainDirectory(c.keys.Chain).NewOverlay(func(peer wire.Peer) bool { return peer < firstLeaf }, []wire.Peer{pinnedHost})
	c.peers = append(positions.ListProducers(c.keys.Chain), positions.ListHosts(c.keys.Chain)...)
	c.Network = wiretest.NewNetwork(c.scheduler, peerCount)
	c.UseCodec, c.HasLink = true, func(first, second wire.Peer) bool {
		return max(first, second) < firstLeaf || slices.Contains(c.overlay.GetUplinks(max(first, second))[:], min(first, second))
	}
	for _, peer := range c.peers {
		c.startNode(peer, 0)
	}
	return c
}

func (c *cluster) startNode(peer wire.Peer, clockOffset time.Duration) {
	loop, endpoint := c.scheduler.NewLoop(), c.NewEndpoint(peer)
	loop.ClockOffset = clockOffset
	node := &testNode{links: endpoint}
	node.Router = New(Options{Chain: c.keys.Chain, Self: peer, Key: c.keys.NodeKeys[peer], Overlay: c.overlay, Loop: loop, Links: endpoint})
	endpoint.Attach(loop, node.WrapHandler(node))
	c.nodes[peer] = node
}

// requireDelivered lets the messages in flight arrive, and checks those of peer since the last call.
func (c *cluster) requireDelivered(t *testing.T, peer wire.Peer, expected ...delivery) {
	t.Helper()
	c.scheduler.RunFor(200 * time.Millisecond)
	if actual := c.nodes[peer].delivered; !reflect.DeepEqual(actual, expected) {
		t.Fatalf("peer %d received %v, expected %v", peer, actual, expected)
	}
	c.nodes[peer].delivered = nil
}

func (c *cluster) checkEveryPair(t *testing.T, message wire.Message, peers []wire.Peer) {
	t.Helper()
	for _, sender := range peers {
		c.nodes[sender].Send(message, peers...)
		for _, recipient := range peers {
			var expected []delivery
			if recipient != sender {
				expected = []delivery{{sender, message}}
			}
			c.requireDelivered(t, recipient, expected...)
			c.nodes[sender].Send(message, recipient)
			c.requireDelivered(t, recipient, expected...)
		}
	}
}

func TestEveryNodeReachesEveryOtherExactlyOnce(t *testing.T) {
	c := newCluster()
	peers := []wire.Peer{0, 1, 2, firstHost, firstHost + 1, pinnedHost, firstLeaf, firstLeaf + 1, firstLeaf + 2}
	c.checkEveryPair(t, &wire.FinalRequest{Number: 7}, peers)
	c.checkEveryPair(t, &wire.Shards{IsRepair: true}, peers)
	for _, peer := range c.peers {
		c.requireDelivered(t, peer)
	}
}

func TestHostsReachEachOtherThroughThePinnedHostAlone(t *testing.T) {
	c := newCluster()
	c.Filter = func(sender, _ wire.Peer, _ wire.Message) bool { return sender >= pinnedHost }
	c.checkEveryPair(t, &wire.ListDemand{}, c.peers[pinnedHost:firstLeaf+6])
}

func TestPathsAvoidDisconnectedUplinks(t *testing.T) {
	c := newCluster()
	for _, peer := range c.peers[firstHost:firstLeaf] {
		c.Detach(peer)
	}
	c.checkEveryPair(t, &wire.Shards{}, slices.Concat(c.peers[:4], c.peers[firstLeaf:firstLeaf+4]))
}

func TestVoteArrivesIfEitherKindOfUplinkDropsIt(t *testing.T) {
	for _, areProducersSilent := range []bool{true, false} {
		c := newCluster()
		c.Filter = func(sender, _ wire.Peer, _ wire.Message) bool {
			return sender >= firstLeaf || (sender < firstHost) != areProducersSilent
		}
		c.nodes[firstLeaf].Send(&wire.VoidVote{}, c.peers[:firstHost]...)
		for producer := range firstHost {
			c.requireDelivered(t, producer, delivery{firstLeaf, &wire.VoidVote{}})
		}
	}
}

func TestOriginUploadsABulkMulticastOnce(t *testing.T) {
	c, uploadCount := newCluster(), 0
	c.Filter = func(sender, _ wire.Peer, _ wire.Message) bool {
		if sender < firstHost {
			uploadCount++
		}
		return true
	}
	c.nodes[0].Send(&wire.Shards{}, c.peers[firstLeaf:]...)
	for _, leaf := range c.peers[firstLeaf:] {
		c.requireDelivered(t, leaf, delivery{0, &wire.Shards{}})
	}
	if uploadCount != 1 {
		t.Fatalf("producers sent %d copies, expected 1", uploadCount)
	}
}

func TestUplinkCannotAlterOrRedirectAMessage(t *testing.T) {
	for name, alter := range map[string]func(*wire.Envelope){
		"origin":            func(e *wire.Envelope) { e.Origin++ },
		"unknown origin":    func(e *wire.Envelope) { e.Origin = peerCount },
		"sequence":          func(e *wire.Envelope) { e.Sequence++ },
		"payload":           func(e *wire.Envelope) { e.Payload = wire.Encode(&wire.FinalRequest{Number: 8}) },
		"recipient":         func(e *wire.Envelope) { e.Recipients = []uint32{1} },
		"second recipient":  func(e *wire.Envelope) { e.Recipients = []uint32{0, 1} },
		"multicast":         func(e *wire.Envelope) { e.IsMulticast, e.Recipients = true, []uint32{0, 1} },
		"no recipient":      func(e *wire.Envelope) { e.Recipients = nil },
		"unknown recipient": func(e *wire.Envelope) { e.Recipients = []uint32{peerCount} },
		"unknown uplink":    func(e *wire.Envelope) { e.UplinkIndex = membership.UplinkCount },
	} {
		t.Run(name, func(t *testing.T) {
			c, message := newCluster(), &wire.FinalRequest{Number: 7}
			genuine := c.nodes[firstLeaf].signEnvelope(message, []wire.Peer{0})
			altered := *genuine
			alter(&altered)
			c.nodes[firstHost].links.Send(&altered, 0, 1)
			c.requireDelivered(t, 0)
			c.requireDelivered(t, 1)
			c.nodes[pinnedHost].links.Send(genuine, 0)
			c.requireDelivered(t, 0, delivery{firstLeaf, message})
		})
	}
}

func TestReplaysAreDroppedWithinTheWindowAndRateLimitedBelowIt(t *testing.T) {
	c, expected := newCluster(), delivery{firstLeaf, &wire.ListDemand{}}
	var old [100]*wire.Envelope
	for index := range old {
		old[index] = c.nodes[firstLeaf].signEnvelope(expected.message, []wire.Peer{0})
	}
	for range windowSize {
		c.nodes[firstHost].links.Send(old[0], 0)
		c.nodes[firstHost].links.Send(c.nodes[firstLeaf].signEnvelope(expected.message, []wire.Peer{0}), 0)
		c.scheduler.RunFor(100 * time.Millisecond)
	}
	c.requireDelivered(t, 0, slices.Repeat([]delivery{expected}, 1+windowSize)...)
	for _, envelope := range old {
		c.nodes[firstHost].links.Send(envelope, 0)
	}
	c.requireDelivered(t, 0, slices.Repeat([]delivery{expected}, oldMessageRate)...)
}

func TestLeafIsHeardAfterARestartWithAnEarlierClock(t *testing.T) {
	c := newCluster()
	for range windowSize {
		c.nodes[firstLeaf].Send(&wire.Shards{}, firstLeaf+1)
		c.requireDelivered(t, firstLeaf+1, delivery{firstLeaf, &wire.Shards{}})
	}
	c.startNode(firstLeaf, -time.Hour)
	c.nodes[firstLeaf].Send(&wire.Shards{}, firstLeaf+1)
	c.requireDelivered(t, firstLeaf+1, delivery{firstLeaf, &wire.Shards{}})
}

func TestOneLeafCannotUseAnotherLeafsForwardingBudget(t *testing.T) {
	c := newCluster()
	uplink := c.overlay.GetUplinks(firstLeaf)[pinnedIndex]
	message := &wire.Shards{Shards: wire.ShardList{{Data: make([]byte, 1<<20)}}}
	sendToProducers := func(leaf wire.Peer) {
		envelope := c.nodes[leaf].signEnvelope(message, c.peers[:firstHost])
		envelope.Recipients = []uint32{0, 1, 2, 3, 4, 5, 6, 7}
		c.nodes[leaf].links.Send((*wire.BulkEnvelope)(envelope), uplink)
	}
	for range forwardBurstSize / (8 << 20) {
		sendToProducers(firstLeaf)
		c.requireDelivered(t, 0, delivery{firstLeaf, message})
	}
	sendToProducers(firstLeaf)
	sendToProducers(firstLeaf + 1)
	c.requireDelivered(t, 0, delivery{firstLeaf + 1, message})
}

func TestMessagesBetweenHostsTakeAProducersPathOnlyInASmallPool(t *testing.T) {
	for leafCount, expected := range map[int]bool{membership.MaxSmallLeafCount: true, membership.MaxSmallLeafCount + 1: false} {
		options := testchain.NewOptions()
		options.ProducerCount, options.HostCount = int(firstHost), int(firstLeaf-firstHost)+leafCount
		options.CheckerCount = uint32(options.HostCount)
		chain := testchain.New(options).Chain
		overlay := membership.NewChainDirectory(chain).NewOverlay(func(peer wire.Peer) bool { return peer < firstLeaf }, nil)
		r := New(Options{Chain: chain, Self: firstLeaf, Overlay: overlay, Loop: looptest.NewScheduler(1).NewLoop()})
		if indexes := r.chooseUplinkIndexes(&wire.Envelope{}, wire.Urgent, []wire.Peer{firstLeaf + 1}); (slices.Min(indexes) < firstHostIndex) != expected {
			t.Errorf("with %d leaves the uplink indexes are %v, expected a producer's: %t", leafCount, indexes, expected)
		}
	}
}
