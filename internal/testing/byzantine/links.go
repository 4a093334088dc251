package byzantine

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// Direction selects the messages of a link, as seen from the node that has the fault.
type Direction string

// The directions.
const (
	BothDirections Direction = ""
	Outbound       Direction = "outbound"
	Inbound        Direction = "inbound"
)

// LinkFault drops or delays the messages between a node and Peers. It does not affect the envelopes that the node forwards.
type LinkFault struct {
	Peers     []wire.Peer `json:"peers"`
	Direction Direction   `json:"direction,omitempty"`
	// LossRate is the probability that a message is dropped silently. 1 drops all.
	LossRate float64 `json:"loss_rate,omitempty"`
	// Delay keeps the order of messages.
	Delay time.Duration `json:"delay_ns,omitempty"`
	// Disconnect drops every message in both directions, and shows the node a closed connection.
	Disconnect bool `json:"disconnect,omitempty"`
}

func (f *LinkFault) validate(peerCount int) error {
	if !slices.Contains([]Direction{BothDirections, Outbound, Inbound}, f.Direction) || f.LossRate < 0 || f.LossRate > 1 || f.Delay < 0 {
		return fmt.Errorf("link fault has direction %q, loss_rate %g and delay %s, expected %q, %q or none, 0 to 1, and at least 0",
			f.Direction, f.LossRate, f.Delay, Outbound, Inbound)
	}
	for _, peer := range f.Peers {
		if peer < 0 || int(peer) >= peerCount {
			return fmt.Errorf("link fault names peer %d, expected 0 to %d", peer, peerCount-1)
		}
	}
	return nil
}

// link holds the faults of one peer. A nil fault is a healthy direction.
type link struct {
	outbound, inbound *LinkFault
}

func (l link) isDisconnected() bool { return l.outbound != nil && l.outbound.Disconnect }

func buildLinks(faults []LinkFault) map[wire.Peer]link {
	links := map[wire.Peer]link{}
	for index := range faults {
		fault := &faults[index]
		for _, peer := range fault.Peers {
			entry := links[peer]
			if fault.Direction != Inbound || fault.Disconnect {
				entry.outbound = fault
			}
			if fault.Direction != Outbound || fault.Disconnect {
				entry.inbound = fault
			}
			links[peer] = entry
		}
	}
	return links
}

// linkNetwork is the network below the behaviors. Its Send must be called on the loop.
type linkNetwork struct{ *Injector }

func (n linkNetwork) IsConnected(peer wire.Peer) bool {
	return !n.current.Load().links[peer].isDisconnected() && n.network.IsConnected(peer)
}

func (n linkNetwork) Send(message wire.Message, peers ...wire.Peer) {
	links := n.current.Load().links
	var delays []time.Duration
	peersByDelay := map[time.Duration][]wire.Peer{}
	for _, peer := range peers {
		if delay, isDelivered := n.decideDelivery(links[peer].outbound); isDelivered {
			if peersByDelay[delay] == nil {
				delays = append(delays, delay)
			}
			peersByDelay[delay] = append(peersByDelay[delay], peer)
		}
	}
	for _, delay := range delays {
		n.deliverAfter(delay, func() { n.network.Send(message, peersByDelay[delay]...) })
	}
}

func (i *Injector) decideDelivery(fault *LinkFault) (delay time.Duration, isDelivered bool) {
	if fault == nil {
		return 0, true
	}
	if fault.Disconnect || i.node.Random.Float64() < fault.LossRate {
		i.addCount(CountDroppedMessages)
		return 0, false
	}
	if fault.Delay > 0 {
		i.addCount(CountDelayedMessages)
	}
	return fault.Delay, true
}

// deliverAfter runs deliver after delay, in the order of the calls with that delay.
func (i *Injector) deliverAfter(delay time.Duration, deliver func()) {
	if delay == 0 {
		deliver()
		return
	}
	i.delayed[delay] = append(i.delayed[delay], deliver)
	i.node.Loop.After(delay, func() {
		oldest := i.delayed[delay][0]
		i.delayed[delay][0] = nil
		i.delayed[delay] = i.delayed[delay][1:]
		oldest()
	})
}

// updateConnection tells the state machine if a connection has opened or closed, in fact or through a link fault.
func (i *Injector) updateConnection(peer wire.Peer) {
	state := i.connections.At(peer)
	isVisible := state.isOpen && !i.current.Load().links[peer].isDisconnected()
	if isVisible == state.isVisible {
		return
	}
	if state.isVisible = isVisible; isVisible {
		i.handler.HandleConnect(peer)
	} else {
		i.handler.HandleDisconnect(peer)
	}
}
