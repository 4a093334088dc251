package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	probeInterval = 500 * time.Millisecond
	// maxProbeAge is how long a message shows that a host is running.
	maxProbeAge = 3 * time.Second
)

// This file tells which hosts are running. Votes show that, except in a stall, where a host may have nothing to vote on.
// There the producer sends a clock query to each silent host whose state matters to operators.

// isSealOverdue holds before finality counts as stalled, so that the first report of the stall has the answers.
// A producer that starts with a stored alarm has a closed loop and no session.
func (p *Producer) isSealOverdue() bool {
	return !p.node.Loop.IsClosed() && !p.getBase().IsSealed() && p.status.GetTimeSinceHead() > health.GetMaxLag(p.Chain)
}

// hasMissedVote also holds for a disconnected mesh host. Only its votes show that a leaf is running.
func (p *Producer) hasMissedVote(host wire.Peer) bool {
	return !p.certifier.IsResponsive(host) || p.node.Overlay.IsLeaf(host) && p.certifier.IsAbsent(host)
}

// isHeardWithin reports whether host is reachable, and its last message is at most maxAge old.
func (p *Producer) isHeardWithin(host wire.Peer, maxAge time.Duration) bool {
	lastMessageTime, exists := p.lastMessageTimes[host]
	return exists && p.node.Uptime-lastMessageTime <= maxAge && p.node.IsReachable(host)
}

func (p *Producer) probeHostsIfDue() {
	if !p.isSealOverdue() || !p.node.IsTimerDue(&p.nextProbe, probeInterval) {
		return
	}
	epoch := p.node.GetCurrentEpoch()
	p.node.Broadcast(epoch, &wire.ClockQuery{}, func(index int) bool {
		host := epoch.HostPeers[index]
		isNeeded := p.hasMissedVote(host) || p.certifier.IsAbsent(host)
		return isNeeded && !p.isHeardWithin(host, probeInterval)
	})
}

func (p *Producer) hasAnsweredProbe(peer wire.Peer) bool {
	return !p.node.Directory.IsProducer(peer) && p.isHeardWithin(peer, maxProbeAge) && p.isSealOverdue()
}

// isAbsent reports whether a producer is suspected, or a host is disconnected or overdue with a vote.
func (p *Producer) isAbsent(peer wire.Peer) bool {
	return p.certifier.IsAbsent(peer) && !p.hasAnsweredProbe(peer)
}

// isReachable implements health.Options.IsReachable. A producer that catches up is reachable.
func (p *Producer) isReachable(peer wire.Peer) bool {
	if p.node.Directory.IsProducer(peer) {
		return p.liveness.GetHeartbeat(peer) != nil
	}
	return !p.hasMissedVote(peer) || p.hasAnsweredProbe(peer)
}
