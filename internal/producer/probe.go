package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	probeInterval = 500 * time.Millisecond
	// maxProbedLeafCount bounds the leaves of one round, because a probe is only a diagnosis and must not prolong the stall.
	maxProbedLeafCount = 256
	// maxProbeAge is how long a message shows that a host is running. A leaf's also lasts until its next turn.
	maxProbeAge = 3 * time.Second
)

// prober tells which hosts are running. Votes show that, except in a stall, where a host may have nothing to vote on.
// There the producer sends a clock query to each silent host whose state matters to operators.
type prober struct {
	producer *Producer
	// probes is the query of the hosts of epoch, or nil.
	epoch  *membership.Epoch
	probes *pool.Collection
	// lastMessageTimes holds the uptime of each peer's latest message.
	lastMessageTimes map[wire.Peer]time.Duration
}

// isSealOverdue holds before finality counts as stalled, so that the first report of the stall has the answers.
// A producer that starts with a stored alarm has a closed loop and no session.
func (r *prober) isSealOverdue() bool {
	p := r.producer
	return !p.node.Loop.IsClosed() && !p.getBase().IsSealed() && p.status.GetTimeSinceHead() > health.GetMaxLag(p.Chain, p.Ledger.Store.GetHead().Header.Number)
}

// hasMissedVote also holds for a disconnected mesh host. Only its votes show that a leaf is running.
func (r *prober) hasMissedVote(host wire.Peer) bool {
	p := r.producer
	return !p.certifier.IsResponsive(host) || p.node.Overlay.IsLeaf(host) && p.certifier.IsAbsent(host)
}

// isHeardWithin reports whether host is reachable, and its last message is at most maxAge old.
func (r *prober) isHeardWithin(host wire.Peer, maxAge time.Duration) bool {
	lastMessageTime, exists := r.lastMessageTimes[host]
	return exists && r.producer.node.Uptime-lastMessageTime <= maxAge && r.producer.node.IsReachable(host)
}

func (r *prober) probeHostsIfDue() {
	p := r.producer
	if !r.isSealOverdue() {
		return
	}
	if epoch := p.node.GetCurrentEpoch(); epoch != r.epoch {
		r.epoch, r.probes = epoch, p.node.CollectQuorum(pool.Query{
			Epoch: epoch, BuildRequest: func() wire.Message { return &wire.ClockQuery{} },
			Backoff: pool.Backoff{Initial: probeInterval, Max: probeInterval}, MaxLeafCount: maxProbedLeafCount,
			IsMissing: func(index int) bool {
				host := epoch.HostPeers[index]
				isNeeded := r.hasMissedVote(host) || p.certifier.IsAbsent(host)
				return isNeeded && !r.isHeardWithin(host, probeInterval)
			},
		})
	}
	r.probes.Poll(p.node.Uptime)
}

func (r *prober) hasAnsweredProbe(peer wire.Peer) bool {
	node, maxAge := r.producer.node, maxProbeAge
	if node.Overlay.IsLeaf(peer) {
		maxAge += time.Duration(len(node.GetCurrentEpoch().Hosts)/maxProbedLeafCount) * probeInterval
	}
	return !node.Directory.IsProducer(peer) && r.isHeardWithin(peer, maxAge) && r.isSealOverdue()
}

// isAbsent reports whether a producer is suspected, or a host is disconnected or overdue with a vote.
func (r *prober) isAbsent(peer wire.Peer) bool {
	return r.producer.certifier.IsAbsent(peer) && !r.hasAnsweredProbe(peer)
}

// isReachable implements health.Options.IsReachable. A producer that catches up is reachable.
func (r *prober) isReachable(peer wire.Peer) bool {
	if r.producer.node.Directory.IsProducer(peer) {
		return r.producer.liveness.GetHeartbeat(peer) != nil
	}
	return !r.hasMissedVote(peer) || r.hasAnsweredProbe(peer)
}
