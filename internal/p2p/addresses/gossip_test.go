package addresses

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/protocol"
)

// lineNetwork links each node to the next. Its producer is node 0, and the hosts below listedCount are in the address book.
type lineNetwork struct {
	scheduler   *looptest.Scheduler
	chain       *protocol.Chain
	directory   *membership.Directory
	listedCount wire.Peer
	nodes       map[wire.Peer]*Gossip
	loops       map[wire.Peer]*looptest.Loop
	stored      map[wire.Peer][]wire.AddressRecord
	changeCount map[wire.Peer]int
}

type lineLinks struct {
	*lineNetwork
	self wire.Peer
}

func (l lineLinks) IsConnected(peer wire.Peer) bool {
	return (peer == l.self-1 || peer == l.self+1) && l.nodes[peer] != nil
}

func (l lineLinks) Send(message wire.Message, peers ...wire.Peer) {
	for _, peer := range peers {
		if node := l.nodes[peer]; l.IsConnected(peer) {
			l.loops[peer].After(time.Millisecond, func() { node.HandleMessage(l.self, message) })
		}
	}
}

type idleHandler struct{}

func (idleHandler) HandleMessage(wire.Peer, wire.Message) {}
func (idleHandler) HandleConnect(wire.Peer)               {}
func (idleHandler) HandleDisconnect(wire.Peer)            {}

func getKey(peer wire.Peer) protocol.PrivateKey { return protocol.DeriveTestAccountKey(uint64(peer)) }

func newLineNetwork(hostCount int, listedCount wire.Peer) *lineNetwork {
	spec := protocol.Spec{Parameters: protocol.NewDefaultParameters(), Producers: []protocol.Producer{{Name: "producer", NodeKey: getKey(0).PublicKey()}}}
	hosts := make([]protocol.Host, hostCount)
	for index := range hosts {
		hosts[index] = protocol.Host{Name: fmt.Sprint(index), NodeKey: getKey(wire.Peer(index + 1)).PublicKey(), CheckerCount: 1}
	}
	chain := protocol.NewChain(spec, hosts, nil)
	return &lineNetwork{
		scheduler: looptest.NewScheduler(1), chain: chain, directory: membership.NewChainDirectory(chain), listedCount: listedCount,
		nodes: map[wire.Peer]*Gossip{}, loops: map[wire.Peer]*looptest.Loop{}, stored: map[wire.Peer][]wire.AddressRecord{}, changeCount: map[wire.Peer]int{},
	}
}

func (n *lineNetwork) startNode(peer wire.Peer, address string) {
	links := lineLinks{n, peer}
	if n.loops[peer] != nil {
		n.loops[peer].Stop()
	}
	n.loops[peer] = n.scheduler.NewLoop()
	n.nodes[peer] = New(Options{
		ChainID: n.chain.ID, Directory: n.directory, Key: getKey(peer), Address: address, IsListed: func(other wire.Peer) bool { return other < n.listedCount },
		Stored: n.stored[peer], Loop: n.loops[peer], Random: rand.New(rand.NewPCG(1, uint64(peer))), Logger: slog.New(slog.DiscardHandler),
		OnChange: func() { n.changeCount[peer]++ }, OnRecords: func(records []wire.AddressRecord) { n.stored[peer] = records },
	})
	n.nodes[peer].Start(links, idleHandler{})
	for _, other := range []wire.Peer{peer - 1, peer + 1} {
		if links.IsConnected(other) {
			n.nodes[other].HandleDisconnect(peer)
			n.nodes[other].HandleConnect(peer)
			n.nodes[peer].HandleConnect(other)
		}
	}
}

func startLineNetwork() *lineNetwork {
	n := newLineNetwork(5, 4)
	for peer := range wire.Peer(4) {
		n.startNode(peer, "")
	}
	return n
}

func (n *lineNetwork) checkAddress(t *testing.T, delay time.Duration, owner wire.Peer, expected string) {
	t.Helper()
	n.scheduler.RunFor(delay)
	for peer, node := range n.nodes {
		if actual := node.GetAddress(getKey(owner).PublicKey()); actual != expected {
			t.Fatalf("node %d has the address %q for node %d, expected %q", peer, actual, owner, expected)
		}
	}
}

func (n *lineNetwork) signRecord(signer, owner wire.Peer, sequence uint64, address string) wire.AddressRecord {
	record := wire.AddressRecord{NodeKey: getKey(owner).PublicKey(), Sequence: sequence, Address: []byte(address)}
	record.Signature = getKey(signer).Sign(buildRecordMessage(n.chain.ID, &record))
	return record
}

func TestAddressSpreadsMovesAndIsWithdrawn(t *testing.T) {
	n := startLineNetwork()
	n.startNode(4, "first:1")
	n.checkAddress(t, 2*time.Second, 4, "first:1")
	first := n.stored[0]
	n.startNode(5, "")
	n.checkAddress(t, 2*time.Second, 4, "first:1")
	n.startNode(0, "")
	n.checkAddress(t, 0, 4, "first:1")

	n.scheduler.RunFor(minChangeInterval)
	n.startNode(4, "second:2")
	n.checkAddress(t, 2*time.Second, 4, "second:2")

	// Without its disk, the node learns of its earlier record from a peer.
	delete(n.stored, 4)
	n.startNode(4, "")
	n.checkAddress(t, minChangeInterval+maxQueryInterval, 4, "")
	n.nodes[1].HandleMessage(2, &wire.AddressRecords{Records: first})
	n.checkAddress(t, 2*minChangeInterval, 4, "")
}

func TestInvalidRecordsHaveNoEffect(t *testing.T) {
	n := startLineNetwork()
	for sender, record := range []wire.AddressRecord{n.signRecord(3, 4, 1, "forged:1"), n.signRecord(4, 4, 1, "no port"), n.signRecord(9, 9, 1, "stranger:1")} {
		n.nodes[3].HandleMessage(wire.Peer(sender), &wire.AddressRecords{Records: []wire.AddressRecord{record}})
	}
	n.checkAddress(t, 2*time.Second, 4, "")
	n.checkAddress(t, 0, 9, "")
}

func TestRecordsOfOneNodeTakeEffectOnceAMinute(t *testing.T) {
	n := startLineNetwork()
	for sequence := range uint64(20) {
		n.nodes[3].HandleMessage(4, &wire.AddressRecords{Records: []wire.AddressRecord{n.signRecord(4, 4, sequence, fmt.Sprint("host:", sequence+1))}})
		n.scheduler.RunFor(time.Second)
	}
	if n.checkAddress(t, minChangeInterval, 4, "host:20"); n.changeCount[0] != 2 {
		t.Errorf("20 records made %d changes, expected 2", n.changeCount[0])
	}
}

func TestOldestHostsFillTheMesh(t *testing.T) {
	n := newLineNetwork(MaxMeshHostCount+1, MaxMeshHostCount)
	n.startNode(0, "")
	for _, owner := range []wire.Peer{MaxMeshHostCount + 1, MaxMeshHostCount} {
		n.nodes[0].HandleMessage(1, &wire.AddressRecords{Records: []wire.AddressRecord{n.signRecord(owner, owner, 1, "host:1")}})
		n.checkAddress(t, time.Second, owner, "host:1")
	}
	n.checkAddress(t, 0, MaxMeshHostCount+1, "")
}

func TestAnnouncedHostIsPinnedOnlyWithoutListedOnes(t *testing.T) {
	directory := newLineNetwork(20, 0).directory
	for listedCount, expected := range map[wire.Peer]int{1: 4, 2: 1} {
		overlay := directory.NewOpenOverlay(func(peer wire.Peer) bool { return peer < listedCount }, func(peer wire.Peer) bool { return peer < 15 }, nil)
		if pinned := overlay.ListPinnedHosts(); len(pinned) != expected || listedCount == 2 && pinned[0] != 1 {
			t.Errorf("with %d listed hosts the pinned ones are %v", listedCount-1, pinned)
		}
	}
}
