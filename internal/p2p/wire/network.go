// Package wire defines the messages between nodes and the network that carries them.
//
// A received message is well-formed but unverified, and its sender is authenticated but may be dishonest.
// Messages are immutable once sent: the simulator hands one value to every receiver.
package wire

// Peer is a node's dense handle in this process, which membership.Directory maps to its key and role, and
// membership.Epoch to its index. Its value may index a slice and means nothing else: it is never sent or stored.
type Peer int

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
