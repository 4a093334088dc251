package transport

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// sendHandshake sends data after TLS as the node of config, and returns once the node at address has closed the connection.
func sendHandshake(t *testing.T, config Config, address string, data []byte) error {
	socket := dialAddress(t, address)
	stream := tls.Client(socket, createMesh(t, config).tlsConfig)
	if err := stream.Handshake(); err != nil {
		return err
	}
	_, _ = stream.Write(data) // The node may close the connection at any byte.
	_ = socket.(*net.TCPConn).CloseWrite()
	_, _ = io.Copy(io.Discard, socket)
	return nil
}

func FuzzHandshakeOfAMemberNeverStopsANode(f *testing.F) {
	for _, kind := range []uint8{verdictAccept, verdictRedundant, verdictDuplicate, 255} {
		for _, class := range []nodeClass{0, classLeaf, 255} {
			encoded, _ := binary.Append(nil, binary.BigEndian, hello{instanceID{1}, class})
			encoded, _ = binary.Append(encoded, binary.BigEndian, verdict{Kind: kind, Sequence: 1<<64 - 1})
			f.Add(encoded, class == 0)
		}
	}
	f.Add([]byte{1}, true)
	// The order of the two keys decides which end sends the first verdict.
	f.Fuzz(func(t *testing.T, data []byte, isFirstNode bool) {
		configs := createConfigs(t, 2)
		target, member := configs[0], configs[1]
		if !isFirstNode {
			target, member = member, target
		}
		target.Addresses = nil
		node := startNode(t, target)
		if err := sendHandshake(t, member, target.Listener.Addr().String(), data); err != nil {
			t.Fatal(err)
		}
		// The member's real process must still connect. Earlier events belong to data.
		honest := startNode(t, member)
		honest.expectEvent(t, "connect", node.self)
		honest.Send(node.self, wire.Urgent, []byte("honest"))
		for string(receive(t, node.events).frame) != "honest" {
			continue
		}
	})
}

// A stopped node's port may go to a test of another process, which has the same keys.
func TestNodeOfAnotherTestCannotConnect(t *testing.T) {
	own, other := createConfigs(t, 2), createConfigs(t, 2)
	startNode(t, own[0])
	if err := sendHandshake(t, other[1], own[0].Listener.Addr().String(), nil); err == nil {
		t.Error("a node of other configurations completed TLS")
	}
}
