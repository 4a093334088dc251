package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// repairDelay is how long a producer may lag before it is sent what it lacks, and the time between such sends.
const repairDelay = 150 * time.Millisecond

// isVoting returns wire.Heartbeat.IsVoting.
func (p *Producer) isVoting() bool { return !p.backlog.IsBehind() && p.guard.WillVote(p.getBase()) }

// heartbeatExchange reports the producer's progress to the others, and sends each of them the proofs that it lacks.
type heartbeatExchange struct {
	producer *Producer
	// nextHeartbeat is an uptime, like each producer's element of nextRepairs.
	nextHeartbeat time.Duration
	nextRepairs   wire.PeerTable[time.Duration]
	// reportedHeight is the Height of the last heartbeat.
	reportedHeight uint64
}

func (h *heartbeatExchange) newHeartbeat() *wire.Heartbeat {
	p := h.producer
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

func (h *heartbeatExchange) sendHeartbeat() {
	p := h.producer
	h.reportedHeight = p.getBase().Height
	heartbeat := h.newHeartbeat()
	p.liveness.AddProbe(heartbeat)
	p.node.Network.Send(heartbeat, p.node.Producers...)
}

func (h *heartbeatExchange) handleHeartbeat(sender wire.Peer, heartbeat *wire.Heartbeat) {
	p := h.producer
	p.liveness.HandleHeartbeat(sender, heartbeat)
	if heartbeat.Probe != 0 {
		answer := h.newHeartbeat()
		answer.Echo = heartbeat.Probe
		p.node.Network.Send(answer, sender)
	}
	if p.getBase().IsOpen() && !p.guard.IsFinished() {
		p.guard.Advance(p.sessions)
		p.publishStatus()
	}
	if message := h.findRepair(heartbeat); message != nil && p.node.IsTimerDue(h.nextRepairs.At(sender), repairDelay) {
		p.node.Network.Send(message, sender)
	}
	p.admission.ResendTransfersIfDue(sender, heartbeat)
}

// findRepair returns the proof of progress that the sender of heartbeat lacks, or nil.
func (h *heartbeatExchange) findRepair(heartbeat *wire.Heartbeat) wire.Message {
	p := h.producer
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
