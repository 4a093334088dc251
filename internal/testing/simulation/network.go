package simulation

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// linkRule impairs the messages from senders to receivers without closing a connection.
type linkRule struct {
	// senders and receivers are indexed by peer.
	senders, receivers []bool
	// messageType, if not nil, limits the rule to one type.
	messageType               reflect.Type
	lossRate, duplicationRate float64
	maxDelay                  time.Duration
}

func (r *linkRule) matches(sender, receiver wire.Peer, message wire.Message) bool {
	return r.senders[sender] && r.receivers[receiver] && (r.messageType == nil || r.messageType == reflect.TypeOf(byzantine.DecodePayload(message)))
}

func (s *simulation) getPeerCount() int {
	return s.ProducerCount + len(s.CheckerCounts) + s.JoinerCount
}

func (s *simulation) startNetwork() {
	s.network = wiretest.NewNetwork(s.scheduler, s.getPeerCount())
	s.network.MinDelay, s.network.MaxDelay, s.network.UseCodec = s.MaxNetworkDelay/4, s.MaxNetworkDelay, s.UsesCodec
	s.overlay = s.newOverlay(s.directory)
	s.ports, s.links = map[wire.Peer]*port{}, linkTable{make([]uint64, s.getPeerCount()), make([]uint64, s.getPeerCount())}
	s.network.Filter, s.network.HasLink = s.isDelivered, s.links.hasLink
	s.network.ExtraDelay = func(sender, receiver wire.Peer, message wire.Message) (delay time.Duration) {
		for _, rule := range s.faults.linkRules {
			if rule.maxDelay > 0 && rule.matches(sender, receiver, message) {
				delay += s.scheduler.DrawDuration(0, rule.maxDelay)
			}
		}
		return delay
	}
}

func (s *simulation) isHiddenSeal(sender wire.Peer, message wire.Message) bool {
	_, isSeal := message.(*wire.SealedBlock)
	return isSeal && s.HidesSeals && !s.isHealed && !positions.IsProducer(s.chain, sender)
}

func (s *simulation) isDelivered(sender, receiver wire.Peer, message wire.Message) bool {
	return !s.isHiddenSeal(sender, message) && !slices.ContainsFunc(s.faults.linkRules, func(rule *linkRule) bool {
		return rule.lossRate > 0 && rule.matches(sender, receiver, message) && s.drawChance(rule.lossRate)
	})
}

// port is the wire.Network of one process. It shows each message to the observer.
type port struct {
	// Network is the router, or without leaves the links.
	wire.Network
	simulation *simulation
	self       wire.Peer
	endpoint   *wiretest.Endpoint
	// node is nil for a dishonest sender.
	node *node
}

func (s *simulation) newPort(peer wire.Peer, n *node) *port {
	endpoint := s.network.NewEndpoint(peer)
	return &port{Network: duplicatingLinks{endpoint, s, peer}, simulation: s, self: peer, endpoint: endpoint, node: n}
}

func (p *port) attachHandler(loop eventloop.Loop, handler wire.Handler) {
	// The router has handles of its own. It knows the epochs that its node has, or all of them on a dishonest node.
	chain := p.simulation.chain
	if p.node != nil && p.node.process != nil {
		chain = p.node.process.records.Epochs.Chain
	}
	m := p.simulation.newHandleMap(chain)
	if p.followMembers(m); p.simulation.overlay != nil {
		handler = p.startRouter(m, loop, handler)
	}
	p.endpoint.Attach(loop, handler)
}

// attachPort connects a dishonest node, which never crashes.
func (s *simulation) attachPort(peer wire.Peer, handler wire.Handler) *port {
	p := s.newPort(peer, nil)
	p.attachHandler(s.scheduler.NewLoop(), handler)
	return p
}

func (p *port) Send(message wire.Message, peers ...wire.Peer) {
	s := p.simulation
	if _, isHeartbeat := message.(*wire.Heartbeat); s.trace != nil && !isHeartbeat {
		digest := sha256.Sum256(wire.Encode(message))
		s.writeTrace("%s -> %v %s #%x", s.getPeerName(p.self), peers, describeMessage(message), digest[:3])
	}
	if message = s.mishandleForLeaves(message); message == nil {
		return
	}
	s.observer.observeMessage(p.node, message)
	s.observer.recordReceivers(p.self, message, peers)
	if !s.isHiddenSeal(p.self, message) || s.overlay == nil { // isDelivered does not see a seal in an envelope
		p.Network.Send(message, peers...)
	}
	if s.faults.crashTrigger != nil && p.node != nil {
		s.faults.crashTrigger(p.node, message)
	}
}

// duplicatingLinks applies the link rules that duplicate messages.
type duplicatingLinks struct {
	wire.Network
	simulation *simulation
	self       wire.Peer
}

func (l duplicatingLinks) Send(message wire.Message, peers ...wire.Peer) {
	s := l.simulation
	l.Network.Send(message, peers...)
	for _, rule := range s.faults.linkRules {
		for _, peer := range peers {
			if rule.duplicationRate > 0 && rule.matches(l.self, peer, message) && s.drawChance(rule.duplicationRate) {
				s.scheduler.After(s.scheduler.DrawDuration(0, 2*time.Second), func() { l.Network.Send(message, peer) })
			}
		}
	}
}

// messageHandler is a wire.Handler that ignores connection events.
type messageHandler func(sender wire.Peer, message wire.Message)

func (h messageHandler) HandleMessage(sender wire.Peer, message wire.Message) { h(sender, message) }
func (messageHandler) HandleConnect(wire.Peer)                                {}
func (messageHandler) HandleDisconnect(wire.Peer)                             {}

// drawPeerSet returns a set, indexed by peer, that holds each peer with the given probability.
func (s *simulation) drawPeerSet(probability float64) []bool {
	set := make([]bool, s.getPeerCount())
	for peer := range set {
		set[peer] = s.drawChance(probability)
	}
	return set
}

// filterPeers returns the peers that are in set.
func filterPeers(peers []wire.Peer, set []bool) []wire.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer wire.Peer) bool { return !set[peer] })
}

// describeMessage returns the type of message with the fields that identify it in a trace.
func describeMessage(message wire.Message) string {
	var fields string
	switch m := message.(type) {
	case *wire.SealedBlock:
		header := &m.Sealed.Header
		fields = fmt.Sprintf("height=%d number=%d hash=%.6s lists=%.6s named=%t void=%t", header.Height, header.Number, header.Hash(), m.ListSet, m.Named != nil, m.Void != nil)
	case *wire.Vote:
		fields = fmt.Sprintf("height=%d hash=%.6s set=%.6s draw=%d checkers=%d", m.Height, m.Vote.HeaderHash, m.Vote.ListSetHash, m.Vote.Draw, len(m.Vote.Checkers))
	case *wire.BackupRequest:
		fields = fmt.Sprintf("height=%d lists=%.6s %v", m.Height, m.ListSet, m.Committees)
	case *wire.VoidVote:
		fields = fmt.Sprintf("height=%d hash=%.6s", m.Height, m.HeaderHash)
	case *wire.Void:
		fields = fmt.Sprintf("height=%d", m.Certificate.Height)
	case *wire.Final:
		fields = fmt.Sprintf("number=%d lists=%.6s", m.Certificate.Header.Number, m.Certificate.ListSet)
	case *wire.ListProposal:
		fields = fmt.Sprintf("slot=%d author=%d hash=%.6s", m.Proposal.Slot, m.Proposal.Author, m.Proposal.Hash())
	case *wire.CertifiedList:
		fields = fmt.Sprintf("slot=%d author=%d hash=%.6s", m.List.Proposal.Slot, m.List.Proposal.Author, m.List.Proposal.Hash())
	case *wire.RecoveryAnswer:
		fields = fmt.Sprintf("recovering=%t signed=%d decided=%d headers=%d lists=%d", m.IsRecovering, m.SignedHeight, m.DecidedHeight, len(m.Headers), len(m.Confirmed))
	case *wire.ProposalBody:
		fields = fmt.Sprintf("height=%d hash=%.6s transactions=%d", m.Header.Height, m.Header.Hash(), m.Header.TransactionCount)
	case *wire.Ordering:
		fields = fmt.Sprintf("height=%d parent=%.6s", m.Height, m.ParentHash)
		for _, vote := range m.Messages {
			fields += fmt.Sprintf(" (round=%d step=%d signer=%d %.6s)", vote.Round, vote.Step, vote.Signer, vote.HeaderHash)
		}
	}
	return reflect.TypeOf(message).Elem().Name() + " " + fields
}
