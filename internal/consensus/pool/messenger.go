// Package pool carries the traffic between one node and the whole checker pool, in two operations: Broadcast sends a
// message to an epoch's hosts, and CollectQuorum repeats a request until their answers reach a quorum of the stake.
//
// Callers name an epoch, host indexes and answers, and never a path. Mesh hosts add up their leaves' signatures (sum.go).
// For a block those are the active hosts, which also have its buckets (attachment.go). For any other request they are
// the uplinks that the collector names in each round (partial_sums.go, summing_host.go).
// Everything runs on the loop.
package pool

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
)

// Messenger is one node's access to the pool.
type Messenger struct {
	self     wire.Peer
	network  wire.Network
	loop     eventloop.Loop
	handlers []func(wire.Peer, wire.Message) bool
	route    AnswerRoute

	topology Topology
	// rounds holds this node's own rounds of sums, by ID.
	rounds      map[uint64]*sumRound
	summingHost *summingHost
}

// NewMessenger returns the messenger of self.
func NewMessenger(self wire.Peer, network wire.Network, loop eventloop.Loop) *Messenger {
	return &Messenger{self: self, network: network, loop: loop}
}

// AddHandler adds a receiver of the messages that this node sends to itself. handle reports whether it took the message.
func (m *Messenger) AddHandler(handle func(sender wire.Peer, message wire.Message) bool) {
	m.handlers = append(m.handlers, handle)
}

// Broadcast sends message once to producers, and to each host of epoch, this one too, for whose index isIncluded holds.
// A nil isIncluded selects every host.
func (m *Messenger) Broadcast(epoch *membership.Epoch, message wire.Message, isIncluded func(host int) bool, producers ...wire.Peer) {
	peers := append(make([]wire.Peer, 0, len(producers)+len(epoch.HostPeers)), producers...)
	for host, peer := range epoch.HostPeers {
		if isIncluded == nil || isIncluded(host) {
			peers = append(peers, peer)
		}
	}
	m.BroadcastInOrder(message, peers)
}

// BroadcastInOrder is Broadcast to a list of members, of which the earlier ones get message first.
func (m *Messenger) BroadcastInOrder(message wire.Message, members []wire.Peer) {
	m.SendOrDeliver(message, members...)
}

// SendAnswer is a host's half of CollectQuorum: it sends a vote, signature or answer to the nodes that collect it.
func (m *Messenger) SendAnswer(answer wire.Message, collectors ...wire.Peer) {
	m.SendOrDeliver(answer, collectors...)
}

// SendOrDeliver is wire.Network.Send, and also posts message to this node if it is among peers.
func (m *Messenger) SendOrDeliver(message wire.Message, peers ...wire.Peer) {
	m.network.Send(message, peers...)
	if len(m.handlers) > 0 && slices.Contains(peers, m.self) {
		m.loop.Post(func() {
			for _, handle := range m.handlers {
				if handle(m.self, message) {
					return
				}
			}
		})
	}
}
