package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// suspicionTimeout is the silence after which a producer's rounds are skipped.
	suspicionTimeout = 600 * time.Millisecond
	// repairDelay is how long a peer may lag before it is sent what it lacks, and the time between such sends.
	repairDelay = 150 * time.Millisecond
)

// peerState is what this producer knows of another.
type peerState struct {
	// heartbeat is the latest one, or nil. lastHeard is the uptime of its arrival.
	heartbeat      *wire.Heartbeat
	lastHeard      time.Duration
	isDisconnected bool
	nextRepair     time.Duration
	// signatureCount is the count of the peer's ordering signatures that were verified at signatureUptime.
	signatureCount  int
	signatureUptime time.Duration
	// hasSentBadShare makes the peer's seal shares be verified before they are combined.
	hasSentBadShare bool
	// mayLackTransfers is set from a new connection until resendTransfersIfDue has run, at nextTransferResend or later.
	mayLackTransfers   bool
	nextTransferResend time.Duration
	// queuedTransfers counts the peer's forwarded transfers that wait for verification.
	queuedTransfers int
	// ignoreTransfersUntil and avoidAsSourceUntil are uptimes that follow bad or missing data.
	ignoreTransfersUntil, avoidAsSourceUntil time.Duration
	// prunedNumber is the last number that the peer said it no longer stores.
	prunedNumber uint64
	snapshot     *servedSnapshot
}

func (p *Producer) newHeartbeat() *wire.Heartbeat {
	h := p.height
	return &wire.Heartbeat{
		FinalNumber: p.store.GetHead().Header.Number, Height: h.index, HasSeal: h.sealed != nil,
		// A producer with a current disk votes as soon as it hears from a quorum, so its round is not skipped.
		IsVoting: !p.isBehind() && (p.recovery.isFinished || h.index <= p.recovery.trustedHeight),
	}
}

func (p *Producer) sendHeartbeatIfDue() {
	if p.isTimerDue(&p.health.nextHeartbeat, heartbeatInterval) {
		p.network.Send(p.newHeartbeat(), p.others...)
	}
}

func (p *Producer) handleHeartbeat(sender wire.Peer, heartbeat *wire.Heartbeat) {
	peer := &p.peers[sender]
	peer.heartbeat, peer.lastHeard = heartbeat, p.uptime
	p.advanceRecovery()
	if message := p.findRepair(heartbeat); message != nil && p.isTimerDue(&peer.nextRepair, repairDelay) {
		p.network.Send(message, sender)
	}
	p.resendTransfersIfDue(sender)
}

// findRepair returns the proof of progress that the sender of heartbeat lacks, or nil.
func (p *Producer) findRepair(heartbeat *wire.Heartbeat) wire.Message {
	h := p.height
	finalNumber := h.parent.Header.Number
	switch {
	case heartbeat.FinalNumber < finalNumber:
		if heartbeat.FinalNumber+1 < finalNumber || p.uptime >= p.finality.advancedAt+repairDelay {
			return &wire.Final{Certificate: *h.parent}
		}
	case heartbeat.FinalNumber > finalNumber:
	case heartbeat.Height < h.index && h.void != nil:
		return &wire.Void{Certificate: *h.void}
	case heartbeat.Height == h.index && !heartbeat.HasSeal && h.sealed != nil && p.uptime >= h.sealed.uptime+repairDelay:
		return p.newSealedBlockMessage(h.sealed, true)
	}
	return nil
}

// getLiveHeartbeat returns the peer's latest heartbeat if it is connected and not silent, and otherwise nil.
func (p *Producer) getLiveHeartbeat(producer wire.Peer) *wire.Heartbeat {
	if peer := &p.peers[producer]; !peer.isDisconnected && p.uptime-peer.lastHeard <= suspicionTimeout {
		return peer.heartbeat
	}
	return nil
}

// countLivePeers returns the count of other producers whose live heartbeat matches.
func (p *Producer) countLivePeers(matches func(*wire.Heartbeat) bool) int {
	count := 0
	for _, producer := range p.others {
		if heartbeat := p.getLiveHeartbeat(producer); heartbeat != nil && matches(heartbeat) {
			count++
		}
	}
	return count
}

// isSuspected reports whether another producer is unlikely to propose. At the start, one that has not connected yet
// gets suspicionTimeout.
func (p *Producer) isSuspected(producer int) bool {
	if producer == p.options.Index || p.peers[producer].heartbeat == nil && p.uptime <= suspicionTimeout {
		return false
	}
	heartbeat := p.getLiveHeartbeat(wire.Peer(producer))
	return heartbeat == nil || !heartbeat.IsVoting
}

func (p *Producer) isResponsive(peer wire.Peer) bool {
	if peer.IsProducer(p.chain) {
		return !p.isSuspected(int(peer))
	}
	host, block := peer.HostIndex(p.chain), p.height.sealed
	// The backups of the block during which hosts fail must not be relayed through those hosts.
	return p.responsiveness.IsResponsive(host) && (block == nil || !block.aggregator.IsOverdue(host))
}

// suspectLeader skips the round of a suspected leader, usually long before the block is due. After one turn of
// every producer only timeouts end a round, so that inconsistent suspicions cannot prevent a decision.
func (p *Producer) suspectLeader() {
	if machine := p.height.machine; int(machine.Round()) < len(p.peers) && p.isSuspected(machine.Leader()) {
		p.perform(machine.SuspectLeader(machine.Round()))
	}
}

// predictLeader returns the producer that is expected to propose the block of height.
func (p *Producer) predictLeader(height uint64) int {
	for round := int32(0); ; round++ {
		if leader := ordering.GetLeader(height, round, len(p.peers)); !p.isSuspected(leader) {
			return leader
		}
	}
}
