// Package wiretest is an in-memory wire.Network on simulated time, for unit tests and the simulator.
package wiretest

import (
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
)

// Network connects every pair of attached peers. Its exported fields may change between scheduler events.
type Network struct {
	// MinDelay and MaxDelay bound the seeded one-way delay. Messages of one priority on one link stay in order.
	MinDelay, MaxDelay time.Duration
	// LossRate is the probability that a message is dropped.
	LossRate float64
	// Filter, if not nil, sees each message once per receiver when it is sent, and drops it by returning false.
	Filter func(sender, receiver wire.Peer, message wire.Message) bool
	// ExtraDelay, if not nil, returns a delay that is added to the message's.
	ExtraDelay func(sender, receiver wire.Peer, message wire.Message) time.Duration
	// UseCodec passes each message through wire.Encode and wire.Decode, and panics if that fails.
	UseCodec bool
	// HasLink, if not nil, limits the pairs that connect. It must be symmetric, and change only within UpdateLinks.
	HasLink func(first, second wire.Peer) bool

	scheduler *looptest.Scheduler
	endpoints []*Endpoint
	links     []link // indexed by sender*len(endpoints) + receiver
}

// link is one direction of a connection.
type link struct {
	isBlocked bool
	// generation counts disconnections. A message in flight during one is lost.
	generation  uint64
	lastArrival [2]time.Duration // by wire.Priority
}

// NewNetwork returns a network of peerCount detached peers with a delay of 1 to 3 ms.
func NewNetwork(scheduler *looptest.Scheduler, peerCount int) *Network {
	return &Network{
		MinDelay: time.Millisecond, MaxDelay: 3 * time.Millisecond, scheduler: scheduler,
		endpoints: make([]*Endpoint, peerCount), links: make([]link, peerCount*peerCount),
	}
}

// Endpoint is the wire.Network of one process. A restarted node gets a new Endpoint.
type Endpoint struct {
	network *Network
	self    wire.Peer
	loop    eventloop.Loop
	handler wire.Handler
}

// NewEndpoint returns a detached endpoint, which neither sends nor receives until Attach.
func (n *Network) NewEndpoint(self wire.Peer) *Endpoint { return &Endpoint{network: n, self: self} }

// Attach connects the endpoint, in place of any earlier one of its peer. handler runs on loop.
func (e *Endpoint) Attach(loop eventloop.Loop, handler wire.Handler) {
	e.network.Detach(e.self)
	e.loop, e.handler = loop, handler
	e.network.UpdateLinks(e.self, func() { e.network.endpoints[e.self] = e })
}

// Detach closes the connections of peer, as a crash does.
func (n *Network) Detach(peer wire.Peer) { n.UpdateLinks(peer, func() { n.endpoints[peer] = nil }) }

// SetBlocked blocks or unblocks the direction from sender to receiver. The two peers are disconnected while
// both directions are blocked; a one-way block loses messages silently.
func (n *Network) SetBlocked(sender, receiver wire.Peer, isBlocked bool) {
	wasConnected := n.isConnected(sender, receiver)
	n.getLink(sender, receiver).isBlocked = isBlocked
	n.notifyChange(sender, receiver, wasConnected)
}

// Partition blocks both directions between peers of different sides. Earlier blocks remain.
func (n *Network) Partition(sides ...[]wire.Peer) {
	for firstIndex, first := range sides {
		for _, second := range sides[firstIndex+1:] {
			for _, left := range first {
				for _, right := range second {
					n.SetBlocked(left, right, true)
					n.SetBlocked(right, left, true)
				}
			}
		}
	}
}

// Heal removes every block.
func (n *Network) Heal() {
	for index := range n.links {
		n.SetBlocked(wire.Peer(index/len(n.endpoints)), wire.Peer(index%len(n.endpoints)), false)
	}
}

func (n *Network) getLink(sender, receiver wire.Peer) *link {
	return &n.links[int(sender)*len(n.endpoints)+int(receiver)]
}

func (n *Network) isConnected(first, second wire.Peer) bool {
	return first != second && n.endpoints[first] != nil && n.endpoints[second] != nil && (n.HasLink == nil || n.HasLink(first, second)) &&
		(!n.getLink(first, second).isBlocked || !n.getLink(second, first).isBlocked)
}

// UpdateLinks applies change and reports the connections of peer that it opened or closed.
func (n *Network) UpdateLinks(peer wire.Peer, change func()) {
	wasConnected := make([]bool, len(n.endpoints))
	for other := range wasConnected {
		wasConnected[other] = n.isConnected(peer, wire.Peer(other))
	}
	change()
	for other := range wasConnected {
		n.notifyChange(peer, wire.Peer(other), wasConnected[other])
	}
}

func (n *Network) notifyChange(first, second wire.Peer, wasConnected bool) {
	if n.isConnected(first, second) == wasConnected {
		return
	}
	for _, pair := range [2][2]wire.Peer{{first, second}, {second, first}} {
		n.getLink(pair[0], pair[1]).generation++
		switch endpoint := n.endpoints[pair[0]]; {
		case endpoint == nil:
		case wasConnected:
			endpoint.loop.Post(func() { endpoint.handler.HandleDisconnect(pair[1]) })
		default:
			endpoint.loop.Post(func() { endpoint.handler.HandleConnect(pair[1]) })
		}
	}
}

// IsConnected implements wire.Network.
func (e *Endpoint) IsConnected(peer wire.Peer) bool {
	return e.network.endpoints[e.self] == e && e.network.isConnected(e.self, peer)
}

// Send implements wire.Network, except that it is not safe for concurrent use.
func (e *Endpoint) Send(message wire.Message, peers ...wire.Peer) {
	if e.network.UseCodec {
		decoded, err := wire.Decode(wire.Encode(message))
		if err != nil {
			panic(fmt.Sprintf("peer %d sent an undecodable %T: %v", e.self, message, err))
		}
		message = decoded
	}
	for _, peer := range peers {
		if e.IsConnected(peer) {
			e.network.transmit(e.self, peer, message)
		}
	}
}

func (n *Network) transmit(sender, receiver wire.Peer, message wire.Message) {
	link := n.getLink(sender, receiver)
	if n.Filter != nil && !n.Filter(sender, receiver, message) || link.isBlocked || n.LossRate > 0 && n.scheduler.Random().Float64() < n.LossRate {
		return
	}
	delay := n.scheduler.DrawDuration(n.MinDelay, max(n.MinDelay, n.MaxDelay))
	if n.ExtraDelay != nil {
		delay += n.ExtraDelay(sender, receiver, message)
	}
	arrival := &link.lastArrival[wire.GetPriority(message)]
	*arrival = max(*arrival, n.scheduler.Elapsed()+delay)
	generation, endpoint := link.generation, n.endpoints[receiver]
	n.scheduler.After(*arrival-n.scheduler.Elapsed(), func() {
		if link.generation == generation {
			endpoint.loop.Post(func() { endpoint.handler.HandleMessage(sender, message) })
		}
	})
}
