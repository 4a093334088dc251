package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/node/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	probeInterval = time.Second
	// maxProbeAge is how long an answer shows that a host is running.
	maxProbeAge = 3 * probeInterval
)

// This file tells operators which hosts are missing. Votes show that, except in a stall without a seal, where a host that
// has returned has nothing to vote on. There the producer sends a clock query to the hosts that missed their last vote.

// isSealOverdue holds before finality counts as stalled, so that the first report of the stall has the answers.
func (p *Producer) isSealOverdue() bool {
	return !p.getBase().IsSealed() && p.status.GetTimeSinceHead() > health.GetMaxLag(p.Chain)
}

// hasMissedVote also holds for a disconnected mesh host. Only its votes show that a leaf is running.
func (p *Producer) hasMissedVote(host wire.Peer) bool {
	return !p.certifier.IsResponsive(host) || p.node.Overlay.IsLeaf(host) && p.certifier.IsAbsent(host)
}

func (p *Producer) probeHostsIfDue() {
	if p.isSealOverdue() && p.node.IsTimerDue(&p.nextProbe, probeInterval) {
		p.node.Network.Send(&wire.ClockQuery{}, p.node.FilterHosts(func(host int) bool {
			return p.hasMissedVote(p.node.Hosts[host]) || p.certifier.IsAbsent(p.node.Hosts[host])
		})...)
	}
}

func (p *Producer) hasAnsweredProbe(peer wire.Peer) bool {
	return !peer.IsProducer(p.Chain) && p.clock.HasAnsweredWithin(peer, maxProbeAge) && p.node.IsReachable(peer) && p.isSealOverdue()
}

// isAbsent reports whether a producer is suspected, or a host is disconnected or overdue with a vote.
func (p *Producer) isAbsent(peer wire.Peer) bool {
	return p.certifier.IsAbsent(peer) && !p.hasAnsweredProbe(peer)
}

// isReachable implements health.Options.IsReachable. A producer that catches up is reachable.
func (p *Producer) isReachable(peer wire.Peer) bool {
	if peer.IsProducer(p.Chain) {
		return p.liveness.GetHeartbeat(peer) != nil
	}
	return !p.hasMissedVote(peer) || p.hasAnsweredProbe(peer)
}
