package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// repairDelay is how long a producer may lag before it is sent what it lacks, and the time between such sends.
const repairDelay = 150 * time.Millisecond

// HandleMessage implements wire.Handler.
func (p *Producer) HandleMessage(sender wire.Peer, message wire.Message) {
	if p.gossip.HandleMessage(sender, message) || p.node.Loop.IsClosed() || p.certifier.HandleMessage(sender, message) || p.lists.HandleMessage(sender, message) {
		return
	}
	switch message := message.(type) {
	case *wire.Final:
		p.handleFinal(sender, &message.Certificate)
	case *wire.FinalRequest:
		p.server.HandleFinalRequest(sender, message)
	case *wire.Void:
		p.tracker.HandleVoid(sender, &message.Certificate)
	case *wire.SealedBlock:
		p.handleSealedBlock(sender, message)
	default:
		if !sender.IsProducer(p.Chain) {
			p.handleHostMessage(sender, message)
		} else if !p.syncer.HandleMessage(sender, message) && !p.server.HandleMessage(sender, message) {
			p.handleProducerMessage(sender, message)
		}
	}
}

func (p *Producer) handleHostMessage(sender wire.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.StoredBucket:
		p.syncer.Rebuilder.HandleStoredBucket(sender, message)
	case *wire.SealAnswer:
		if sealed := p.guard.HandleSealAnswer(sender, message); sealed != nil {
			// The host also has the parent and void certificates behind the seal.
			p.handleSealedBlock(sender, &wire.SealedBlock{Sealed: *sealed})
			p.node.Network.Send(&wire.SealedBlockRequest{HeaderHash: sealed.Header.Hash()}, sender)
		}
	}
}

func (p *Producer) handleProducerMessage(sender wire.Peer, message wire.Message) {
	height := p.session.Height
	switch message := message.(type) {
	case *wire.Heartbeat:
		p.handleHeartbeat(sender, message)
		return
	case *wire.Transfers:
		p.admission.HandleForwardedTransfers(sender, message.Transfers)
		return
	case *wire.ProposalBodyRequest:
		block := p.session.Blocks.GetExecuted(message.HeaderHash)
		p.node.Serve(sender, func() (wire.Message, error) { return p.agreement.Proposals.ReadBody(message, block) })
		return
	case *wire.Ordering:
		height = message.Height
	case *wire.SealShare:
		height = message.Height
	case *wire.ProposalBody:
		height = message.Header.Height
	}
	if height > p.session.Height {
		p.early.Add(sender, height, message)
	} else if height == p.session.Height && p.session.IsOpen() {
		p.session.HandleMessage(sender, message)
	}
}

// HandleConnect implements wire.Handler. It sends the peer what it may have missed.
func (p *Producer) HandleConnect(peer wire.Peer) {
	p.gossip.HandleConnect(peer)
	p.tracker.SendEvidence(peer)
	switch {
	case p.node.Loop.IsClosed():
	case peer.IsProducer(p.Chain):
		p.liveness.SetConnected(peer, true)
		p.admission.HandleConnect(peer)
		p.node.Network.Send(p.newHeartbeat(), peer)
		if p.session.IsOpen() {
			p.session.Resend(peer)
		}
	default:
		p.certifier.SetConnected(peer, true)
		p.announcer.handleConnect(peer)
		if message := p.certifier.GetSealedBlock(p.session.Instance, 0); message != nil {
			p.node.Network.Send(message, peer)
		}
	}
}

// HandleDisconnect implements wire.Handler.
func (p *Producer) HandleDisconnect(peer wire.Peer) {
	if !peer.IsProducer(p.Chain) {
		p.certifier.SetConnected(peer, false)
		return
	}
	p.liveness.SetConnected(peer, false)
	if !p.node.Loop.IsClosed() && p.session.IsOpen() {
		p.session.SuspectLeader()
	}
}

func (p *Producer) newHeartbeat() *wire.Heartbeat {
	return &wire.Heartbeat{
		FinalNumber: p.Ledger.Store.GetHead().Header.Number, Height: p.session.Height, HasSeal: p.session.IsSealed(),
		IsVoting: !p.backlog.IsBehind() && p.guard.WillVote(p.session.Height), Missing: p.server.ListMissingBlocks(),
	}
}

func (p *Producer) handleHeartbeat(sender wire.Peer, heartbeat *wire.Heartbeat) {
	p.liveness.HandleHeartbeat(sender, heartbeat)
	if p.session.IsOpen() && !p.guard.IsFinished() {
		p.guard.Advance(p.session)
		p.publishStatus()
	}
	if message := p.findRepair(heartbeat); message != nil && p.node.IsTimerDue(&p.nextRepairs[sender], repairDelay) {
		p.node.Network.Send(message, sender)
	}
	p.admission.ResendTransfersIfDue(sender, heartbeat)
}

// findRepair returns the proof of progress that the sender of heartbeat lacks, or nil.
func (p *Producer) findRepair(heartbeat *wire.Heartbeat) wire.Message {
	session := p.session
	finalNumber := session.Parent.Header.Number
	switch {
	case heartbeat.FinalNumber < finalNumber:
		if heartbeat.FinalNumber+1 < finalNumber || p.status.GetTimeSinceHead() >= repairDelay {
			return &wire.Final{Certificate: *session.Parent}
		}
	case heartbeat.FinalNumber > finalNumber:
	case heartbeat.Height < session.Height && session.Void != nil:
		return &wire.Void{Certificate: *session.Void}
	case heartbeat.Height == session.Height && !heartbeat.HasSeal:
		if message := p.certifier.GetSealedBlock(session.Instance, repairDelay); message != nil {
			return message
		}
	}
	return nil
}
