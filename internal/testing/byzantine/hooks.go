package byzantine

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// tickInterval separates the calls of hooks.tick.
const tickInterval = 20 * time.Millisecond

// sendFunc passes a message to the next behavior, and finally to the network.
type sendFunc func(message wire.Message, peers ...wire.Peer)

// hooks are the points at which a behavior acts while it covers the node's current number. Each may be nil.
type hooks struct {
	// send, receive and tick run on the loop. send replaces the sending of the state machine's message,
	// which it must not modify. receive returns true to hide a message from the state machine.
	send    func(message wire.Message, peers []wire.Peer, send sendFunc)
	receive func(sender wire.Peer, message wire.Message) (isConsumed bool)
	tick    func()
	// sendOnLinks sees what the router sends, on any goroutine. It returns true to hide a message from the links.
	sendOnLinks func(message wire.Message, peers []wire.Peer) (isConsumed bool)
	PolicyHooks
	serviceHooks
}

// instance is a running behavior.
type instance struct {
	Instruction
	*node
	injector *Injector
	hooks    hooks
}

// recordEvent reports one act of this behavior. It is safe for concurrent use.
func (b *instance) recordEvent(height uint64, detail string) {
	b.injector.recordEvent(Event{Name: b.Name, Height: height, Detail: detail})
}

// countAct counts one act that is too frequent for an event. It is safe for concurrent use.
func (b *instance) countAct() { b.injector.addCount(b.Name) }

// newDropHooks returns the constructor of a behavior that drops the outgoing messages for which isDropped returns true.
func newDropHooks(isDropped func(wire.Message) bool) func(*instance) hooks {
	return func(b *instance) hooks {
		return hooks{send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
			if isDropped(message) {
				b.countAct()
				return
			}
			send(message, peers...)
		}}
	}
}

// newCorruptionHooks applies CorruptMessage to the outgoing messages for which isCorrupted returns true.
func newCorruptionHooks(b *instance, isCorrupted func(wire.Message) bool, wrongSignature protocol.Signature) hooks {
	return hooks{send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
		if isCorrupted(message) {
			b.countAct()
			message = CorruptMessage(message, wrongSignature, b.Random)
		}
		send(message, peers...)
	}}
}

func hasType[T wire.Message](message wire.Message) bool {
	_, isMatch := message.(T)
	return isMatch
}

// filterPeers returns a new slice of the peers for which isKept returns true.
func filterPeers(peers []wire.Peer, isKept func(wire.Peer) bool) []wire.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer wire.Peer) bool { return !isKept(peer) })
}

func (i *Injector) startTicking() {
	hasTick := slices.ContainsFunc(i.current.Load().instances, func(b *instance) bool { return b.hooks.tick != nil })
	if i.isTicking || !hasTick {
		return
	}
	i.isTicking = true
	i.node.Loop.After(tickInterval, func() {
		i.isTicking = false
		for _, active := range i.listActiveInstances() {
			if active.hooks.tick != nil {
				active.hooks.tick()
			}
		}
		i.startTicking()
	})
}

func (i *Injector) observeMessage(message wire.Message) {
	if block, ok := message.(*wire.SealedBlock); ok {
		i.sealedNumber.Store(max(i.sealedNumber.Load(), block.Sealed.Header.Number))
	}
}

// behaviorNetwork is the state machine's network.
type behaviorNetwork struct{ *Injector }

func (n behaviorNetwork) IsConnected(peer wire.Peer) bool { return n.node.Network.IsConnected(peer) }

// Send moves to the loop, where the hooks run, unless the node has no fault that concerns messages.
func (n behaviorNetwork) Send(message wire.Message, peers ...wire.Peer) {
	if current := n.current.Load(); len(current.instances) == 0 && len(current.links) == 0 {
		n.network.Send(message, peers...)
		return
	}
	peers, number := slices.Clone(peers), n.getCurrentNumber()
	n.node.Loop.Post(func() {
		n.observeMessage(message)
		n.sendThrough(n.listInstancesInFlight(max(number, n.sealedNumber.Load())), message, peers)
	})
}

func (i *Injector) sendThrough(instances []*instance, message wire.Message, peers []wire.Peer) {
	switch {
	case len(peers) == 0:
	case len(instances) == 0:
		i.node.Network.Send(message, peers...)
	case instances[0].hooks.send == nil:
		i.sendThrough(instances[1:], message, peers)
	default:
		instances[0].hooks.send(message, peers, func(message wire.Message, peers ...wire.Peer) {
			i.sendThrough(instances[1:], message, peers)
		})
	}
}

// behaviorHandler is the network's handler.
type behaviorHandler struct{ *Injector }

func (h behaviorHandler) HandleConnect(peer wire.Peer) {
	// A connection may be replaced without a disconnect, and the state machine must learn of it.
	*h.connections.At(peer) = connection{isOpen: true}
	h.updateConnection(peer)
}

func (h behaviorHandler) HandleDisconnect(peer wire.Peer) {
	h.connections.At(peer).isOpen = false
	h.updateConnection(peer)
}

func (h behaviorHandler) HandleMessage(sender wire.Peer, message wire.Message) {
	if delay, isDelivered := h.decideDelivery(h.current.Load().links[sender].inbound); isDelivered {
		h.deliverAfter(delay, func() { h.receiveMessage(sender, message) })
	}
}

func (i *Injector) receiveMessage(sender wire.Peer, message wire.Message) {
	i.observeMessage(message)
	for _, active := range i.listActiveInstances() {
		if active.hooks.receive != nil && active.hooks.receive(sender, message) {
			return
		}
	}
	i.handler.HandleMessage(sender, message)
}
