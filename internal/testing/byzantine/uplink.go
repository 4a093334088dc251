package byzantine

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// The behaviors beneath the router.
const (
	DropEnvelopes     = "drop-envelopes"
	DelayEnvelopes    = "delay-envelopes"
	CorruptEnvelopes  = "corrupt-envelopes"
	ReplayEnvelopes   = "replay-envelopes"
	RedirectEnvelopes = "redirect-envelopes"
	DropHostEnvelopes = "drop-host-envelopes"
	FloodVotes        = "flood-votes"
)

const (
	maxEnvelopeDelay = 2 * time.Second
	maxReplayDelay   = 8 * time.Second
)

// Uplink holds what an UplinkFault uses of its node.
type Uplink struct {
	Chain  *protocol.Chain
	Self   wire.Peer
	Loop   eventloop.Loop
	Links  wire.Network
	Random *rand.Rand
}

// UplinkFault is one way to mishandle other nodes' envelopes.
type UplinkFault struct {
	Name, summary string
	// Forward replaces Links.Send for a message that Uplink.IsForwarded accepts. It must be called on the loop.
	Forward func(u *Uplink, message wire.Message, peers []wire.Peer)
}

// UplinkFaults holds every UplinkFault. Each is also a behavior.
var UplinkFaults = []UplinkFault{
	{DropEnvelopes, "forwards no envelope", func(*Uplink, wire.Message, []wire.Peer) {}},
	{DelayEnvelopes, "forwards each envelope up to 2 s late", func(u *Uplink, message wire.Message, peers []wire.Peer) {
		u.sendDelayedCopies(message, peers, maxEnvelopeDelay)
	}},
	{CorruptEnvelopes, "changes a signed field of each envelope that it forwards", (*Uplink).corruptEnvelope},
	{ReplayEnvelopes, "forwards each envelope late, and twice more within 8 s", func(u *Uplink, message wire.Message, peers []wire.Peer) {
		u.sendDelayedCopies(message, peers, maxEnvelopeDelay, maxReplayDelay, maxReplayDelay)
	}},
	{RedirectEnvelopes, "forwards each envelope to a random peer in place of its recipients", (*Uplink).redirectEnvelope},
}

func init() {
	for _, fault := range UplinkFaults {
		register(fault.Name, "", fault.summary, newUplinkHooks((*Uplink).IsForwarded, fault.Forward))
	}
	register(DropHostEnvelopes, api.RoleProducer, "forwards no envelope from a host to a host", newUplinkHooks(func(u *Uplink, message wire.Message) bool {
		return u.IsForwarded(message) && !positions.IsProducer(u.Chain, wire.Peer(getEnvelope(message).Origin))
	}, func(u *Uplink, message wire.Message, peers []wire.Peer) {
		u.Links.Send(message, filterPeers(peers, func(peer wire.Peer) bool { return positions.IsProducer(u.Chain, peer) })...)
	}))
	register(FloodVotes, api.RoleChecker, "sends each copy of its votes on every link", newUplinkHooks(func(u *Uplink, message wire.Message) bool {
		return !u.IsForwarded(message) && hasType[*wire.Vote](DecodePayload(message))
	}, func(u *Uplink, message wire.Message, _ []wire.Peer) { u.Links.Send(message, u.listConnectedPeers()...) }))
}

// newUplinkHooks returns the constructor of a behavior that calls send for the link messages that isMatch accepts.
func newUplinkHooks(isMatch func(*Uplink, wire.Message) bool, send func(*Uplink, wire.Message, []wire.Peer)) func(*instance) hooks {
	return func(b *instance) hooks {
		uplink := &Uplink{Chain: b.Chain, Self: b.Self, Loop: b.Loop, Links: b.injector.routerLinks, Random: b.Random}
		return hooks{sendOnLinks: func(message wire.Message, peers []wire.Peer) bool {
			if !isMatch(uplink, message) {
				return false
			}
			b.countAct()
			peers = slices.Clone(peers)
			b.Loop.Post(func() { send(uplink, message, peers) })
			return true
		}}
	}
}

// WrapLinks returns the network that the node's router must use in place of links. Call it before the Edit methods.
func (i *Injector) WrapLinks(links wire.Network) wire.Network {
	i.routerLinks = links
	return behaviorLinks{links, i}
}

type behaviorLinks struct {
	wire.Network
	injector *Injector
}

func (l behaviorLinks) Send(message wire.Message, peers ...wire.Peer) {
	for _, active := range l.injector.listActiveInstances() {
		if active.hooks.sendOnLinks != nil && active.hooks.sendOnLinks(message, peers) {
			return
		}
	}
	l.Network.Send(message, peers...)
}

// getEnvelope returns nil unless message is an envelope of either priority.
func getEnvelope(message wire.Message) *wire.Envelope {
	if bulk, isBulk := message.(*wire.BulkEnvelope); isBulk {
		return (*wire.Envelope)(bulk)
	}
	urgent, _ := message.(*wire.Envelope)
	return urgent
}

// editEnvelope is editCopy for an envelope of either priority.
func editEnvelope(message wire.Message, edit func(*wire.Envelope)) wire.Message {
	edited := editCopy(getEnvelope(message), edit)
	if wire.GetPriority(message) == wire.Bulk {
		return (*wire.BulkEnvelope)(edited)
	}
	return edited
}

// DecodePayload returns the message in an envelope, or message itself if it is no envelope or its payload is malformed.
func DecodePayload(message wire.Message) wire.Message {
	if envelope := getEnvelope(message); envelope != nil {
		if payload, err := wire.Decode(envelope.Payload); err == nil {
			return payload
		}
	}
	return message
}

// IsForwarded reports whether message is another node's envelope.
func (u *Uplink) IsForwarded(message wire.Message) bool {
	envelope := getEnvelope(message)
	return envelope != nil && wire.Peer(envelope.Origin) != u.Self
}

func (u *Uplink) listConnectedPeers() []wire.Peer {
	return filterPeers(append(positions.ListProducers(u.Chain), positions.ListHosts(u.Chain)...), u.Links.IsConnected)
}

// sendDelayedCopies sends one copy after a random delay below each of maxDelays.
func (u *Uplink) sendDelayedCopies(message wire.Message, peers []wire.Peer, maxDelays ...time.Duration) {
	for _, maxDelay := range maxDelays {
		u.Loop.After(time.Duration(u.Random.Int64N(int64(maxDelay))), func() { u.Links.Send(message, peers...) })
	}
}

func (u *Uplink) corruptEnvelope(message wire.Message, peers []wire.Peer) {
	message = editEnvelope(message, func(envelope *wire.Envelope) {
		switch variant := u.Random.IntN(4); {
		case variant == 0:
			envelope.Origin = (envelope.Origin + 1) % uint32(len(u.Chain.GetGenesisEpoch().Producers)+len(u.Chain.GetGenesisEpoch().Hosts))
		case variant == 1:
			envelope.Sequence += 1 << 62
		case variant == 2 && !envelope.IsMulticast:
			peers = []wire.Peer{u.chooseConnectedPeer()}
			envelope.Recipients, envelope.IsMulticast = []uint32{uint32(peers[0])}, u.Random.IntN(2) == 0
		default:
			envelope.Payload = slices.Clone(envelope.Payload)
			envelope.Payload[u.Random.IntN(len(envelope.Payload))] ^= 1
		}
	})
	u.Links.Send(message, peers...)
}

// redirectEnvelope keeps the signature valid, so that the receiver does not ban this node.
func (u *Uplink) redirectEnvelope(message wire.Message, _ []wire.Peer) {
	receiver := u.chooseConnectedPeer()
	if getEnvelope(message).IsMulticast {
		message = editEnvelope(message, func(envelope *wire.Envelope) { envelope.Recipients = []uint32{uint32(receiver)} })
	}
	u.Links.Send(message, receiver)
}

// chooseConnectedPeer may also return Self, to which Links sends nothing.
func (u *Uplink) chooseConnectedPeer() wire.Peer {
	peers := append(u.listConnectedPeers(), u.Self)
	return peers[u.Random.IntN(len(peers))]
}
