package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// sealQueryDelay is how long after its due time a height that this producer sits out counts as stalled.
	sealQueryDelay = 750 * time.Millisecond
	// startQueryCount is the count of hosts that are asked for their latest certificate when they first connect.
	startQueryCount = 4
)

// recovery decides when a producer that has started may vote. Its log may be lost or old, so it may have forgotten
// votes at the height that the network is deciding. It votes on nothing until it has found that height, and sits that
// height out unless its disk is as new.
type recovery struct {
	// trustedHeight is the last height at which the log counts as current, or 0 if it is lost.
	// It is the height after the disk's, because a crash can precede the commit of a block that others finished.
	trustedHeight uint64
	// isSynchronized reports that a quorum of producers was seen at no later height than sitOutHeight.
	isSynchronized bool
	sitOutHeight   uint64
	isFinished     bool

	query           *sealQuery
	startQueryCount int
}

// sealQuery collects the hosts that know no seal at a stalled height.
type sealQuery struct {
	height, nonce uint64
	hasAnswered   []bool
	checkerCount  int
	nextSend      time.Duration
}

func (r *recovery) start(log *orderingLog, height uint64) {
	if log.file != nil {
		r.trustedHeight = height + 1
	}
}

// restart runs after catching up, which shows that the synchronized height was not the network's.
func (r *recovery) restart() { r.isSynchronized = r.isFinished }

// isVotingAllowed reports whether this producer may sign at the open height.
func (p *Producer) isVotingAllowed() bool {
	r, index := &p.recovery, p.height.index
	if r.isSynchronized && index > r.sitOutHeight {
		r.isFinished = true
	}
	// The log has only its last height's messages.
	return r.isFinished && index >= p.log.lastHeight && !p.isFinalAhead()
}

func (p *Producer) advanceRecovery() {
	r, h := &p.recovery, p.height
	if r.isFinished || !h.isOpen() || p.isFinalAhead() {
		return
	}
	if !r.isSynchronized {
		if 1+p.countLivePeers(func(heartbeat *wire.Heartbeat) bool { return heartbeat.Height <= h.index }) < p.chain.ProducerQuorum() {
			return
		}
		r.isSynchronized, r.sitOutHeight = true, h.index
		if h.index <= r.trustedHeight {
			p.finishRecovery()
		}
		p.logger.Info("synchronized with a quorum of producers", "height", h.index, "is_voting", r.isFinished)
		p.publishStatus()
	}
	if !r.isFinished && h.sealed == nil && p.uptime >= h.dueUptime+sealQueryDelay {
		p.querySeal()
	}
}

// querySeal asks the hosts for a sealed header. If there is one, any producer can finish that block. If a pool
// quorum knows none, no header of this height has a certificate, and this producer votes afresh.
func (p *Producer) querySeal() {
	r := &p.recovery
	if r.query == nil || r.query.height != p.height.index {
		r.query = &sealQuery{height: p.height.index, nonce: p.random.Uint64(), hasAnswered: make([]bool, len(p.hosts))}
	}
	if query := r.query; p.isTimerDue(&query.nextSend, pollInterval) {
		p.network.Send(&wire.SealQuery{Nonce: query.nonce}, p.filterHosts(func(host int) bool { return !query.hasAnswered[host] })...)
	}
}

func (p *Producer) handleSealAnswer(sender wire.Peer, answer *wire.SealAnswer) {
	h, query, host := p.height, p.recovery.query, sender.HostIndex(p.chain)
	if query == nil || query.nonce != answer.Nonce || query.height != h.index || !h.isOpen() || query.hasAnswered[host] {
		return
	}
	if answer.Sealed != nil && answer.Sealed.Header.Height >= h.index {
		p.followSealedHeader(sender, answer.Sealed)
		return
	}
	query.hasAnswered[host] = true
	query.checkerCount += int(p.chain.Hosts[host].CheckerCount)
	if query.checkerCount >= p.chain.PoolQuorum() && h.sealed == nil && !p.isFinalAhead() && h.index >= p.log.lastHeight {
		p.logger.Warn("ordering is stalled and the hosts know no seal, so this producer votes afresh", "height", h.index)
		p.finishRecovery()
	}
}

// finishRecovery starts to vote in the middle of the open height.
func (p *Producer) finishRecovery() {
	p.recovery.isSynchronized, p.recovery.isFinished, p.recovery.query = true, true, nil
	if p.isVotingAllowed() {
		p.perform(p.height.machine.Activate())
		p.releaseSealShare()
	}
}

// followSealedHeader verifies a host's seal and asks that host for the parent and void certificates behind it.
func (p *Producer) followSealedHeader(sender wire.Peer, sealed *protocol.SealedHeader) {
	p.handleSealedBlock(sender, &wire.SealedBlock{Sealed: *sealed})
	p.network.Send(&wire.SealedBlockRequest{HeaderHash: sealed.Header.Hash()}, sender)
}

// queryFinalityAtStart finds blocks that only hosts remember, after every producer lost its disk.
func (p *Producer) queryFinalityAtStart(host wire.Peer) {
	if p.recovery.startQueryCount < startQueryCount {
		p.recovery.startQueryCount++
		p.network.Send(&wire.FinalRequest{}, host)
	}
}
