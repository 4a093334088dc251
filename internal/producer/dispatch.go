package producer

import (
	"cmp"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// HandleMessage implements wire.Handler.
func (p *Producer) HandleMessage(sender wire.Peer, message wire.Message) {
	p.prober.lastMessageTimes[sender] = p.node.Uptime
	if p.gossip.HandleMessage(sender, message) || p.node.Loop.IsClosed() || p.certifier.HandleMessage(sender, message) || p.lists.HandleMessage(sender, message) ||
		p.node.HandleSumMessage(sender, message) || p.surveys.HandleMessage(sender, message) || p.epochs.HandleMessage(sender, message) || p.updates.HandleMessage(sender, message) ||
		p.notices.HandleMessage(sender, message) {
		return
	}
	switch message := message.(type) {
	case *wire.Final:
		p.handleFinal(sender, &message.Certificate)
	case *wire.ParticipationRequest:
		p.recorder.HandleRequest(sender)
	case *wire.ParticipationReport:
		p.observer.HandleReport(sender, message)
	case *wire.Void:
		p.tracker.HandleVoid(sender, &message.Certificate)
	case *wire.MissedDeadline:
		p.tracker.HandleMissedDeadline(sender, message)
	case *wire.SealedBlock:
		p.handleSealedBlock(sender, message)
	case *wire.ClockAnswer:
		p.clock.HandleAnswer(sender, message)
	case *wire.SealAnswer:
		p.handleSealAnswer(sender, message)
	default:
		if !p.syncer.HandleMessage(sender, message) && !p.server.HandleMessage(sender, message) && p.node.Directory.IsProducer(sender) {
			p.handleProducerMessage(sender, message)
		}
	}
}

func (p *Producer) handleSealAnswer(sender wire.Peer, answer *wire.SealAnswer) {
	if p.node.Directory.IsProducer(sender) {
		return
	}
	if sealed := p.guard.HandleSealAnswer(sender, answer); sealed != nil {
		// The host also has the parent and void certificates behind the seal.
		p.handleSealedBlock(sender, &wire.SealedBlock{Sealed: *sealed})
		p.node.Network.Send(&wire.SealedBlockRequest{HeaderHash: sealed.Header.Hash()}, sender)
	}
}

func (p *Producer) handleProducerMessage(sender wire.Peer, message wire.Message) {
	switch typed := message.(type) {
	case *wire.Heartbeat:
		p.heartbeats.handleHeartbeat(sender, typed)
	case *wire.Announcement:
		p.handleAnnouncement(sender, &typed.Certificate)
	case *wire.Transfers:
		p.admission.HandleForwardedTransfers(sender, typed.Transfers)
	case *wire.ProposalBodyRequest:
		block := cmp.Or(p.getBase().Blocks.GetExecuted(typed.HeaderHash), p.sessions[len(p.sessions)-1].Blocks.GetExecuted(typed.HeaderHash))
		p.node.Serve(sender, func() (wire.Message, error) { return p.agreement.Proposals.ReadBody(typed, block) })
	case *wire.Ordering:
		p.handleInstanceMessage(sender, typed.GetInstanceID(), message)
	case *wire.SealShare:
		p.handleInstanceMessage(sender, protocol.InstanceID{Height: typed.Height, ParentHash: typed.ParentHash}, message)
	case *wire.ProposalSelection:
		p.handleInstanceMessage(sender, protocol.InstanceID{Height: typed.Height, ParentHash: typed.ParentHash}, message)
	case *wire.ProposalBody:
		p.handleInstanceMessage(sender, p.Chain.GetInstanceID(&typed.Header), message)
	default:
		for _, session := range p.sessions {
			if session.IsAmongProducers(sender) {
				session.Blocks.HandleMessage(sender, message)
			}
		}
	}
}

func (p *Producer) handleInstanceMessage(sender wire.Peer, instanceID protocol.InstanceID, message wire.Message) {
	if session := p.findSession(instanceID); session != nil {
		session.HandleMessage(sender, message)
	} else if p.isEarly(instanceID) {
		p.early.Add(sender, instanceID.Height, message)
	}
}

// HandleConnect implements wire.Handler. It sends the peer what it may have missed.
func (p *Producer) HandleConnect(peer wire.Peer) {
	p.gossip.HandleConnect(peer)
	p.tracker.SendEvidence(peer)
	p.notices.Compare(peer)
	switch {
	case p.node.Loop.IsClosed():
	case p.node.Directory.IsProducer(peer):
		p.liveness.SetConnected(peer, true)
		p.admission.HandleConnect(peer)
		p.node.Network.Send(p.heartbeats.newHeartbeat(), peer)
		for _, session := range p.sessions {
			session.Resend(peer)
		}
	default:
		p.certifier.SetConnected(peer, true)
		p.announcer.handleConnect(peer)
		p.clock.HandleConnect(peer)
		for _, session := range p.sessions {
			if message := p.certifier.GetSealedBlock(session.Instance, 0); message != nil {
				p.node.Network.Send(message, peer)
			}
		}
	}
}

// HandleDisconnect implements wire.Handler.
func (p *Producer) HandleDisconnect(peer wire.Peer) {
	if !p.node.Directory.IsProducer(peer) {
		p.certifier.SetConnected(peer, false)
		return
	}
	p.liveness.SetConnected(peer, false)
	if !p.node.Loop.IsClosed() && p.getBase().IsOpen() {
		p.sessions[len(p.sessions)-1].SuspectLeader()
	}
}
