// Package wire defines the messages between nodes and the network that carries them.
//
// A received message is well-formed but unverified, and its sender is authenticated but may be dishonest.
// Messages are immutable once sent: the simulator hands one value to every receiver.
package wire

import "github.com/sitarapay/bucketchain/protocol"

// Peer is a node's dense handle in this process, which membership.Directory maps to its key and role, and
// membership.Epoch to its index. Its value may index a slice and means nothing else: it is never sent or stored.
type Peer int

// The functions up to listPeers assume that handles are genesis positions. New code asks membership.Epoch.

// GetHostPeer returns the peer of the host with the given index.
func GetHostPeer(chain *protocol.Chain, host int) Peer { return Peer(len(chain.Producers) + host) }

// IsProducer reports whether the peer is a producer, in which case int(p) is its producer index.
func (p Peer) IsProducer(chain *protocol.Chain) bool { return int(p) < len(chain.Producers) }

// HostIndex returns the host index of a peer that is not a producer.
func (p Peer) HostIndex(chain *protocol.Chain) int { return int(p) - len(chain.Producers) }

// ListProducers returns the peer of every producer.
func ListProducers(chain *protocol.Chain) []Peer { return listPeers(0, len(chain.Producers)) }

// ListHosts returns the peer of every host.
func ListHosts(chain *protocol.Chain) []Peer {
	return listPeers(len(chain.Producers), len(chain.Hosts))
}

func listPeers(first, count int) []Peer {
	peers := make([]Peer, count)
	for index := range peers {
		peers[index] = Peer(first + index)
	}
	return peers
}

// Network sends messages to peers. It is safe for concurrent use.
type Network interface {
	// Send encodes message once and queues it for each peer but the sender itself. It never blocks.
	// A message may be lost, so every exchange needs a retry. Messages of one priority on one connection stay in order.
	Send(message Message, peers ...Peer)
	// IsConnected reports whether a connection to peer is open. A node is never connected to itself.
	IsConnected(peer Peer) bool
}

// Handler receives a node's network events on its event loop.
type Handler interface {
	HandleMessage(sender Peer, message Message)
	HandleConnect(peer Peer)
	HandleDisconnect(peer Peer)
}
