package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestSimultaneousDialsGiveOneConnectionPerPair(t *testing.T) {
	var nodes []*testNode
	for _, config := range createConfigs(t, 12) {
		nodes = append(nodes, startNode(t, config))
	}
	for _, node := range nodes {
		for range len(nodes) - 1 {
			if event := receive(t, node.events); event.kind != "connect" {
				t.Fatalf("node %d: unexpected %s of peer %d", node.self, event.kind, event.peer)
			}
		}
	}
	for _, sender := range nodes {
		for _, receiver := range nodes {
			if sender != receiver {
				expectDelivery(t, sender, receiver)
			}
		}
	}
}

func TestNodesConnectAlthoughTheirHandlesDiffer(t *testing.T) {
	for ownHandle := range 2 { // Both nodes give themselves the same handle.
		var nodes []*testNode
		for index, config := range createConfigs(t, 2) {
			members := []membership.Member{createMember(index ^ ownHandle), createMember(index ^ ownHandle ^ 1)}
			config.Directory, _ = membership.NewDirectory(members)
			nodes = append(nodes, startNode(t, config))
		}
		peer := wire.Peer(1 - ownHandle)
		nodes[0].expectEvent(t, "connect", peer)
		nodes[1].expectEvent(t, "connect", peer)
		nodes[0].Send(peer, wire.Urgent, nil)
		nodes[1].expectEvent(t, "frame", peer)
	}
}

func TestFramesOfAnySizeArriveInOrder(t *testing.T) {
	configs := createConfigs(t, 2)
	sender, receiver := startNode(t, configs[0]), startNode(t, configs[1])
	expectConnection(t, sender, receiver)
	data := make([]byte, 5<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	sizes := []int{0, 1, maxChunkSize, maxChunkSize + 1, len(data), 2 * maxChunkSize, 7}
	for priority := range priorityCount {
		for _, size := range sizes {
			sender.Send(1, priority, data[:size])
		}
		for _, size := range sizes {
			if frame := receiver.expectEvent(t, "frame", 0); !bytes.Equal(frame, data[:size]) {
				t.Fatalf("received %d bytes that differ from the %d sent", len(frame), size)
			}
		}
	}
	if statistics := receiver.GetStatistics(); statistics.ReceivedBytes < 2*uint64(len(data)) {
		t.Fatalf("statistics = %+v", statistics)
	}
}

func TestRestartedNodeReconnectsWithoutBeingDialed(t *testing.T) {
	for restarted := range 2 {
		configs := createConfigs(t, 2)
		configs[1-restarted].removeAddress(restarted)
		survivor := startNode(t, configs[1-restarted])
		for range 3 {
			configs[restarted].Listener = listen(t, "127.0.0.1:0")
			node := startNode(t, configs[restarted])
			expectConnection(t, survivor, node)
			node.stop()
			survivor.expectEvent(t, "disconnect", node.self)
			if err := receive(t, node.result); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestHostFrameAboveTheLargestHostMessageClosesTheConnection(t *testing.T) {
	configs := createConfigs(t, 2)
	sender, receiver := startNode(t, configs[0]), startNode(t, configs[1])
	expectConnection(t, sender, receiver)
	sender.Send(1, wire.Bulk, make([]byte, wire.MaxHostMessageSize))
	receiver.expectEvent(t, "frame", 0)
	sender.Send(1, wire.Bulk, make([]byte, wire.MaxHostMessageSize+1))
	receiver.expectEvent(t, "disconnect", 0)
}

func TestOnlyAProducerAcceptsAProducersFrameAboveTheLargestHostMessage(t *testing.T) {
	for producerCount, expectedEvent := range map[int]string{1: "disconnect", 2: "frame"} {
		configs, directory := createConfigs(t, 2), createDirectory(2, producerCount)
		configs[0].Directory, configs[1].Directory = directory, directory
		sender, receiver := startNode(t, configs[0]), startNode(t, configs[1])
		expectConnection(t, sender, receiver)
		sender.Send(1, wire.Bulk, make([]byte, wire.MaxHostMessageSize))
		receiver.expectEvent(t, "frame", 0)
		sender.Send(1, wire.Bulk, make([]byte, wire.MaxHostMessageSize+1))
		receiver.expectEvent(t, expectedEvent, 0)
	}
}

func TestStoppingNodeDeliversItsQueuedFrames(t *testing.T) {
	configs := createConfigs(t, 2)
	sender, receiver := startNode(t, configs[0]), startNode(t, configs[1])
	expectConnection(t, sender, receiver)
	const frameCount = 100
	frame := make([]byte, 10_000)
	for range frameCount {
		sender.Send(1, wire.Bulk, frame)
		receiver.Send(0, wire.Bulk, frame) // Closing with unread input would reset the connection.
	}
	sender.stop()
	for range frameCount {
		receiver.expectEvent(t, "frame", 0)
	}
	receiver.expectEvent(t, "disconnect", 0)
}

// startGatedPair connects node 0 to node 1 through the returned gate.
func startGatedPair(t *testing.T) (configs []Config, first, second *testNode, gate *gate) {
	configs = createConfigs(t, 2)
	gate = startGate(t, configs[1].Listener.Addr().String())
	gatedConfig := configs[1]
	gatedConfig.Addresses, configs[0].Addresses = nil, map[protocol.PublicKey]string{gatedConfig.Key.PublicKey(): gate.address}
	first, second = startNode(t, configs[0]), startNode(t, gatedConfig)
	expectConnection(t, first, second)
	return configs, first, second, gate
}

func TestSilentLinkIsDetectedAndReconnectsAfterHealing(t *testing.T) {
	t.Parallel()
	_, first, second, gate := startGatedPair(t)
	gate.isCut.Store(true)
	second.expectEvent(t, "disconnect", 0)
	first.expectEvent(t, "disconnect", 1)
	gate.isCut.Store(false)
	expectConnection(t, first, second)
}

func TestRestartBehindHalfOpenConnectionIsNotDuplicate(t *testing.T) {
	t.Parallel()
	configs, first, _, gate := startGatedPair(t)
	gate.isCut.Store(true)
	configs[1].Listener = listen(t, "127.0.0.1:0")
	restarted := startNode(t, configs[1])
	first.expectEvent(t, "disconnect", 1)
	expectConnection(t, first, restarted)
}

func TestSecondInstanceWithSameKeyIsStopped(t *testing.T) {
	for duplicated := range 2 {
		configs := createConfigs(t, 2)
		original, witness := startNode(t, configs[duplicated]), startNode(t, configs[1-duplicated])
		expectConnection(t, original, witness)
		configs[duplicated].Listener = listen(t, "127.0.0.1:0")
		second := startNode(t, configs[duplicated])
		if err := receive(t, second.result); !errors.Is(err, ErrDuplicateInstance) || len(second.events) != 0 {
			t.Fatalf("Run returned %v after %d events, expected ErrDuplicateInstance and none", err, len(second.events))
		}
		expectDelivery(t, original, witness)
		expectDelivery(t, witness, original)
	}
}

func TestPeerCannotForgeDuplicateProof(t *testing.T) {
	configs := createConfigs(t, 2)
	earlier, node, peer := createMesh(t, configs[0]), createMesh(t, configs[0]), createMesh(t, configs[1])
	for name, test := range map[string]struct {
		signer, challenger *Mesh
		isValid            bool
	}{
		"live duplicate":   {earlier, node, true},
		"replayed answer":  {earlier, peer, false},
		"reflected answer": {node, node, false},
		"another key":      {peer, node, false},
	} {
		proof := instanceProof{Signer: test.signer.instance, Signature: [64]byte(test.signer.signChallenge(test.challenger.instance))}
		if node.verifyProof(proof, node.self, node.instance) != test.isValid {
			t.Errorf("%s: expected validity %v", name, test.isValid)
		}
	}
}

func TestHandshakeRefusesOutsiders(t *testing.T) {
	configs := createConfigs(t, 3)
	otherChain, outsider, member := configs[1], configs[2], configs[1]
	otherChain.ChainID, configs[0].Directory = protocol.Hash{1}, createDirectory(2, 0)
	configs[0].removeAddress(1)
	node := startNode(t, configs[0])
	dial := func() net.Conn { return dialAddress(t, node.getAddress(0)) }
	for name, config := range map[string]Config{"another chain": otherChain, "unknown key": outsider} {
		if _, err := createMesh(t, config).authenticate(dial(), 0); err == nil {
			t.Errorf("%s: the handshake succeeded", name)
		}
	}
	if _, err := createMesh(t, member).authenticate(dial(), 2); err == nil {
		t.Error("the handshake accepted peer 0 at the address of peer 2")
	}
	plaintext := dial()
	_, _ = plaintext.Write([]byte("GET / HTTP/1.1\r\n\r\n"))
	_, _ = io.Copy(io.Discard, plaintext) // Returns once the node closes the socket.
	expectConnection(t, node, startNode(t, member))
}

// blockedHandler stops reading at the first frame.
type blockedHandler struct {
	*testNode
	release <-chan struct{}
}

func (h blockedHandler) HandleFrame(wire.Peer, []byte) error { <-h.release; return nil }

func TestSlowPeerHasBoundedQueueAndBlocksNoOther(t *testing.T) {
	configs := createConfigs(t, 3)
	configs[1].removeAddress(2)
	configs[2].removeAddress(1)
	sender, healthy := startNode(t, configs[0]), startNode(t, configs[1])
	expectConnection(t, sender, healthy)
	handler := blockedHandler{&testNode{events: make(chan testEvent, 100)}, t.Context().Done()}
	slow := createMesh(t, configs[2])
	go func() { _ = slow.Run(t.Context(), handler) }()
	sender.expectEvent(t, "connect", 2)
	frame := make([]byte, 1<<20)
	for priority := range priorityCount {
		for count := 0; sender.Send(2, wire.Bulk-priority, frame); count++ {
			if count > 2*maxQueueSize>>20 {
				t.Fatalf("queued %d MiB for a peer that does not read", count)
			}
		}
		expectDelivery(t, sender, healthy)
	}
	sender.expectEvent(t, "disconnect", 2)
}

func TestEnvelopesForASlowPeerAreDroppedAndKeepItsConnection(t *testing.T) {
	configs := createConfigs(t, 2)
	sender, slow := startNode(t, configs[0]), createMesh(t, configs[1])
	go func() {
		_ = slow.Run(t.Context(), blockedHandler{&testNode{events: make(chan testEvent, 100)}, t.Context().Done()})
	}()
	sender.expectEvent(t, "connect", 1)
	network, envelope := &Network{mesh: sender.Mesh}, &wire.Envelope{Payload: make([]byte, 1<<20)}
	for range 2 * maxQueueSize >> 20 {
		network.Send(envelope, 1)
	}
	if !sender.Send(1, wire.Urgent, []byte{1}) {
		t.Fatal("the envelopes left no room for the node's own urgent frame")
	}
}

func TestFullSocketsOccupyNoWriterOfOtherHosts(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The pool has one worker.
	TestSlowPeerHasBoundedQueueAndBlocksNoOther(t)
}

func TestTLSReaderCannotWriteToAnEstablishedSocket(t *testing.T) {
	configs := createConfigs(t, 2)
	first, second := startNode(t, configs[0]), startNode(t, configs[1])
	expectConnection(t, first, second)
	for socket := first.links.At(1).current.Load().socket; ; { // A concurrent batch accepts the write.
		if _, err := socket.Write(nil); errors.Is(err, errUnbatchedWrite) {
			return
		} else if !socket.isEstablished {
			t.Fatal("isEstablished is false after the handshake")
		}
	}
}

func TestPeerThatDoesNotReadCannotPreventAStop(t *testing.T) {
	t.Parallel()
	configs := createConfigs(t, 2)
	sender, slow := startNode(t, configs[0]), createMesh(t, configs[1])
	go func() {
		_ = slow.Run(t.Context(), blockedHandler{&testNode{events: make(chan testEvent, 100)}, t.Context().Done()})
	}()
	sender.expectEvent(t, "connect", 1)
	sender.Send(1, wire.Urgent, nil) // The peer blocks on it, and still sends keepalives.
	go sender.stop()
	if err := receive(t, sender.result); err != nil {
		t.Fatal(err)
	}
}

func TestLargeMeshStaggersOnlyDialsToHosts(t *testing.T) {
	directory := createDirectory(1000, 1)
	for peer := 1; peer < 1000; peer++ {
		if delay := newTopology(directory, nil, 1).drawDialDelay(0, peer); delay > fastDialWindow {
			t.Fatalf("the delay before dialing a producer is %v after %d failures", delay, peer)
		}
	}
	for _, self := range []wire.Peer{0, 500, 999} {
		node := newTopology(directory, nil, self)
		for failureCount := range 2 {
			var dialCounts [maxDialWindow / time.Second]int
			for peer := wire.Peer(1); peer < 1000; peer++ {
				dialCounts[max(0, node.drawDialDelay(peer, failureCount))/time.Second]++
			}
			if busiest := slices.Max(dialCounts[:]); busiest > 150 {
				t.Fatalf("%d of node %d's dials after %d failures fall in one second", busiest, self, failureCount)
			}
		}
	}
	if timing := getLinkTiming(classLargeMesh, true); timing.readTimeout >= getLinkTiming(classLargeMesh, false).readTimeout {
		t.Fatalf("a producer link's timing %+v is no shorter than a host link's", timing)
	}
}

func TestRestartedLargeMeshLinksEveryHostToTwoThirdsOfTheNodesWithinThreeSeconds(t *testing.T) {
	for _, nodeCount := range []int{smallMeshSize + 1, 136, 1000} {
		directory, nodes := createDirectory(nodeCount, 0), make([]*topology, nodeCount)
		for self := range nodes {
			nodes[self] = newTopology(directory, nil, wire.Peer(self))
		}
		for self := range wire.Peer(nodeCount) {
			linkCount := 0
			for peer := range wire.Peer(nodeCount) {
				if peer != self && min(nodes[self].drawDialDelay(peer, 0), nodes[peer].drawDialDelay(self, 0)) <= 3*time.Second {
					linkCount++
				}
			}
			if 3*linkCount <= 2*nodeCount {
				t.Fatalf("node %d of %d has %d links after 3 s", self, nodeCount, linkCount)
			}
		}
	}
}
