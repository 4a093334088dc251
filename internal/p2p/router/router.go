// Package router carries messages to and from leaves, which connect only to their uplinks (membership.Overlay).
//
// The origin signs a message once (envelope.go) and sends it over one or more paths (paths.go) of at most three hops:
// to its own uplink if it is a leaf, to the recipient's uplink if that is a leaf, and to the recipient. Every node on
// a path verifies the signature (queue.go), and a recipient drops copies and replays (replay.go). So an uplink can
// only lose or delay a message. Routed messages may arrive out of order. journal/leaf-hosts.md has the alternatives.
package router

import (
	"cmp"
	"log/slog"
	"math"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// Options are a Router's dependencies.
type Options struct {
	Chain *protocol.Chain
	// Directory assigns the handles. If it is nil, they are the genesis positions.
	Directory *membership.Directory
	Self      wire.Peer
	// Key is the node key of Self.
	Key protocol.PrivateKey
	// Overlay must not be nil.
	Overlay *membership.Overlay
	Loop    eventloop.Loop
	// Links holds the node's direct connections.
	Links wire.Network
	// Seed determines the choice of paths.
	Seed uint64
	// Logger may be nil.
	Logger *slog.Logger
}

// Router implements wire.Network.
type Router struct {
	options Options
	// sequence starts at the time in nanoseconds, so that it also increases across restarts. sequence.go covers an earlier clock.
	sequence    atomic.Uint64
	repetitions *repetitionDetector
}

// New returns a router that sends at once, and receives through WrapHandler.
func New(options Options) *Router {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Directory = options.Directory.Bind(options.Chain)
	r := &Router{options: options, repetitions: newRepetitionDetector()}
	r.sequence.Store(uint64(options.Loop.Now().UnixNano()))
	return r
}

// IsConnected implements wire.Network. It reports direct connections only.
func (r *Router) IsConnected(peer wire.Peer) bool { return r.options.Links.IsConnected(peer) }

// GetArrivedSize implements wire.ArrivalReporter, for direct connections only.
func (r *Router) GetArrivedSize(peer wire.Peer, message wire.Message) uint64 {
	return wire.GetArrivedSize(r.options.Links, peer, message)
}

func (r *Router) isLeaf(peer wire.Peer) bool { return r.options.Overlay.IsLeaf(peer) }

// getNodeID returns the ID of a peer for which isRoutable has held, or else one that names no node.
func (r *Router) getNodeID(peer wire.Peer) uint32 {
	if id, exists := r.options.Directory.GetNodeID(peer); exists {
		return id
	}
	return math.MaxUint32
}

// isRoutable reports whether other nodes would accept an envelope from this one to peer.
func (r *Router) isRoutable(peer wire.Peer) bool {
	return r.options.Directory.IsAdmitted(r.options.Self) && r.options.Directory.IsAdmitted(peer)
}

// Send implements wire.Network. A bulk message for several peers is routed even to connected ones, so that its
// origin uploads it once.
func (r *Router) Send(message wire.Message, peers ...wire.Peer) {
	self, priority := r.options.Self, wire.GetPriority(message)
	if wire.IsDelegated(message) {
		peers = r.sendDelegated(message, peers)
	}
	var direct, routed []wire.Peer
	for _, peer := range peers {
		switch {
		case peer == self:
		case !r.isLeaf(self) && !r.isLeaf(peer), r.IsConnected(peer) && (priority == wire.Urgent || len(peers) == 1):
			direct = append(direct, peer)
		case r.isRoutable(peer):
			routed = append(routed, peer)
		}
	}
	if len(direct) > 0 {
		r.options.Links.Send(message, direct...)
	}
	if len(routed) > 0 {
		envelope := r.signEnvelope(message, routed)
		r.sendCopies(envelope, priority, r.planFirstHops(envelope, priority, routed))
	}
}

// sendDelegated sends one envelope to each mesh host of peers, for it and for the leaves that follow it.
// It returns the leaves that have no such host.
func (r *Router) sendDelegated(message wire.Message, peers []wire.Peer) (remaining []wire.Peer) {
	plan, next := newHopPlan(), hop{r.options.Self, firstHostIndex}
	var routed []wire.Peer
	for _, peer := range peers {
		if !r.isLeaf(peer) {
			next.peer = peer
		}
		if r.IsConnected(next.peer) {
			plan.addRecipient(next, r.getNodeID(peer))
			routed = append(routed, peer)
		} else {
			remaining = append(remaining, peer)
		}
	}
	if len(routed) > 0 {
		r.sendCopies(r.signEnvelope(message, routed), wire.Urgent, plan)
	}
	return remaining
}

func (r *Router) sendCopies(envelope *wire.Envelope, priority wire.Priority, plan *hopPlan) {
	for _, next := range plan.hops {
		copied := *envelope
		copied.UplinkIndex, copied.Recipients = uint8(next.uplinkIndex), plan.recipients[next]
		if priority == wire.Bulk {
			r.options.Links.Send((*wire.BulkEnvelope)(&copied), next.peer)
		} else {
			r.options.Links.Send(&copied, next.peer)
		}
	}
}
