package transport

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// testTimeout only turns a hang into a failure.
const testTimeout = time.Minute

func receive[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("received no %T within %v", value, testTimeout)
	}
	return value
}

func deriveKey(index int) protocol.PrivateKey {
	return protocol.NewPrivateKey(sha256.Sum256(fmt.Append(nil, index)))
}

func createMember(index int) membership.Member {
	return membership.Member{Key: deriveKey(index).PublicKey(), Role: membership.RoleHost, Name: fmt.Sprint("node-", index)}
}

// createDirectory returns a directory of nodeCount nodes, of which the first producerCount are producers.
func createDirectory(nodeCount, producerCount int) *membership.Directory {
	members := make([]membership.Member, nodeCount)
	for index := range members {
		if members[index] = createMember(index); index < producerCount {
			members[index].Role = membership.RoleProducer
		}
	}
	directory, _ := membership.NewDirectory(members) // The keys are distinct.
	return directory
}

// removeAddress keeps the node of c from dialing the node with the given index.
func (c *Config) removeAddress(index int) {
	c.Addresses = maps.Clone(c.Addresses)
	delete(c.Addresses, deriveKey(index).PublicKey())
}

func listen(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func dialAddress(t testing.TB, address string) net.Conn {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// createConfigs returns the configurations of nodeCount hosts on loopback. Their chain ID is random, because a node
// of another test has the same keys and may still dial one of these ports.
func createConfigs(t testing.TB, nodeCount int) []Config {
	chainID := sha256.Sum256([]byte(rand.Text()))
	configs, directory, addresses := make([]Config, nodeCount), createDirectory(nodeCount, 0), map[protocol.PublicKey]string{}
	for index := range configs {
		key, listener := deriveKey(index), listen(t, "127.0.0.1:0")
		addresses[key.PublicKey()] = listener.Addr().String()
		configs[index] = Config{ChainID: chainID, Key: key, Directory: directory, Addresses: addresses, Listener: listener, Logger: slog.New(slog.DiscardHandler)}
	}
	return configs
}

type testEvent struct {
	kind  string
	peer  wire.Peer
	frame []byte
}

type testNode struct {
	*Mesh
	events chan testEvent
	result chan error
	stop   func()
}

func (n *testNode) HandleConnect(peer wire.Peer) { n.events <- testEvent{kind: "connect", peer: peer} }
func (n *testNode) HandleDisconnect(peer wire.Peer) {
	n.events <- testEvent{kind: "disconnect", peer: peer}
}
func (n *testNode) HandleFrame(peer wire.Peer, frame []byte) error {
	n.events <- testEvent{kind: "frame", peer: peer, frame: slices.Clone(frame)}
	return nil
}

func createMesh(t testing.TB, config Config) *Mesh {
	mesh, err := NewMesh(config)
	if err != nil {
		t.Fatal(err)
	}
	return mesh
}

func startNode(t testing.TB, config Config) *testNode {
	node := &testNode{Mesh: createMesh(t, config), events: make(chan testEvent, 4096), result: make(chan error, 1)}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { node.result <- node.Run(ctx, node) })
	node.stop = func() { cancel(); running.Wait() }
	t.Cleanup(node.stop)
	return node
}

func (n *testNode) expectEvent(t testing.TB, kind string, peer wire.Peer) []byte {
	t.Helper()
	event := receive(t, n.events)
	if event.kind != kind || event.peer != peer {
		t.Fatalf("node %d: event is %s of peer %d, expected %s of peer %d", n.self, event.kind, event.peer, kind, peer)
	}
	return event.frame
}

func expectConnection(t testing.TB, first, second *testNode) {
	t.Helper()
	first.expectEvent(t, "connect", second.self)
	second.expectEvent(t, "connect", first.self)
	expectDelivery(t, first, second)
	expectDelivery(t, second, first)
}

func expectDelivery(t testing.TB, sender, receiver *testNode) {
	t.Helper()
	sender.Send(receiver.self, wire.Urgent, []byte("frame"))
	if frame := receiver.expectEvent(t, "frame", sender.self); string(frame) != "frame" {
		t.Fatalf("frame = %q", frame)
	}
}

// gate is a TCP proxy that discards traffic while isCut is set.
type gate struct {
	address string
	isCut   atomic.Bool
}

func startGate(t testing.TB, targetAddress string) *gate {
	listener := listen(t, "127.0.0.1:0")
	g := &gate{address: listener.Addr().String()}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			target, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = client.Close()
				continue
			}
			go g.forwardBytes(client, target)
			go g.forwardBytes(target, client)
		}
	}()
	return g
}

func (g *gate) forwardBytes(source, destination net.Conn) {
	buffer := make([]byte, 4096)
	for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
		if !g.isCut.Load() {
			_, _ = destination.Write(buffer[:size])
		}
	}
	if _ = source.Close(); !g.isCut.Load() {
		_ = destination.Close()
	}
}
