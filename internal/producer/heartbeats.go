package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// repairDelay is how long a producer may lag before it is sent what it lacks, and the time between such sends.
const repairDelay = 150 * time.Millisecond

// isVoting returns wire.Heartbeat.IsVoting.
func (p *Producer) isVoting() bool { return !p.backlog.IsBehind() && p.guard.WillVote(p.getBase()) }

func (p *Producer) newHeartbeat() *wire.Heartbeat {
	heartbeat := &wire.Heartbeat{
		FinalNumber: p.Ledger.Store.GetHead().Header.Number, Height: p.getBase().Height, LateProducers: p.liveness.GetLateProducers(),
		IsVoting: p.isVoting(), Missing: p.server.ListMissingBlocks(),
		ReferenceMS: p.clock.GetLocalReference(), DelaysMS: p.liveness.ListDelaysMS(),
	}
	for _, session := range p.sessions {
		if session.IsSealed() {
			heartbeat.SealCount++
		}
	}
	return heartbeat
}

func (p *Producer) sendHeartbeat() {
	p.reportedHeight = p.getBase().Height
	heartbeat := p.newHeartbeat()
	p.liveness.AddProbe(heartbeat)
	p.node.Network.Send(heartbeat, p.node.Producers...)
}

func (p *Producer) handleHeartbeat(sender wire.Peer, heartbeat *wire.Heartbeat) {
	p.liveness.HandleHeartbeat(sender, heartbeat)
	if heartbeat.Probe != 0 {
		answer := p.newHeartbeat()
		answer.Echo = heartbeat.Probe
		p.node.Network.Send(answer, sender)
	}
	if p.getBase().IsOpen() && !p.guard.IsFinished() {
		p.guard.Advance(p.sessions)
		p.publishStatus()
	}
	if message := p.findRepair(heartbeat); message != nil && p.node.IsTimerDue(p.nextRepairs.At(sender), repairDelay) {
		p.node.Network.Send(message, sender)
	}
	p.admission.ResendTransfersIfDue(sender, heartbeat)
}

// findRepair returns the proof of progress that the sender of heartbeat lacks, or nil.
func (p *Producer) findRepair(heartbeat *wire.Heartbeat) wire.Message {
	head, base := p.backlog.Get(p.backlog.GetNextNumber()-1), p.getBase()
	switch {
	case heartbeat.Height <= head.Header.Height:
		if heartbeat.Height < head.Header.Height || p.status.GetTimeSinceHead() >= repairDelay {
			return &wire.Final{Certificate: *head}
		}
	case heartbeat.Height < base.Height && base.Void != nil:
		return &wire.Void{Certificate: *base.Void}
	}
	for _, session := range p.sessions {
		if session.Height == heartbeat.Height+uint64(heartbeat.SealCount) {
			if message := p.certifier.GetSealedBlock(session.Instance, repairDelay); message != nil {
				return message
			}
		}
	}
	return nil
}
