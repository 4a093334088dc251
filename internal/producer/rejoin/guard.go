// Package rejoin decides when a producer that has started may vote.
//
// Its log may be lost or old, so it may have forgotten votes at the height that the network is deciding. It votes on
// nothing until it has found that height, and abstains at that height unless its disk is as new.
package rejoin

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/blocksync"
	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/liveness"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// sealQueryDelay is how long after its due time a height at which this producer abstains counts as stalled.
	sealQueryDelay    = 750 * time.Millisecond
	sealQueryInterval = 500 * time.Millisecond
)

// Guard is the state of one start. Its methods run on the loop.
type Guard struct {
	*environment.Environment
	log      *agreement.Log
	liveness *liveness.Table
	backlog  *blocksync.Backlog
	// trustedHeight is the last height at which the log counts as current, or 0 if it is lost.
	// It is the height after the disk's, because a crash can precede the commit of a block that others finished.
	trustedHeight uint64
	// isSynchronized reports that a quorum of producers was seen at no later height than nonVotingHeight.
	isSynchronized  bool
	nonVotingHeight uint64
	isFinished      bool
	query           *sealQuery
}

// sealQuery collects the hosts that know no seal at a stalled height.
type sealQuery struct {
	session      *agreement.Session
	nonce        uint64
	hasAnswered  []bool
	checkerCount int
	nextSend     time.Duration
}

// NewGuard returns the guard of a producer whose disk lacks the outcome of height.
func NewGuard(environment *environment.Environment, log *agreement.Log, liveness *liveness.Table, backlog *blocksync.Backlog, height uint64) *Guard {
	g := &Guard{Environment: environment, log: log, liveness: liveness, backlog: backlog}
	if !log.IsLost() {
		g.trustedHeight = height + 1
	}
	return g
}

// IsSynchronized reports whether this producer has found the height that the network is deciding.
func (g *Guard) IsSynchronized() bool { return g.isSynchronized }

// IsFinished reports whether this producer has passed every height at which it may have forgotten a vote.
func (g *Guard) IsFinished() bool { return g.isFinished }

// WillVote reports whether this producer votes at height once it hears from a quorum, so that its round is not skipped.
func (g *Guard) WillVote(height uint64) bool { return g.isFinished || height <= g.trustedHeight }

// HandleCatchUp runs after a block was fetched, which shows that the synchronized height was not the network's.
func (g *Guard) HandleCatchUp() { g.isSynchronized = g.isFinished }

// IsVotingAllowed reports whether this producer may sign at height, which is open.
func (g *Guard) IsVotingAllowed(height uint64) bool {
	if g.isSynchronized && height > g.nonVotingHeight {
		g.isFinished, g.query = true, nil
	}
	return g.isFinished && height >= g.log.GetLastHeight() && g.backlog.IsEmpty()
}

// Advance takes the next step for the open session. It runs on each tick and heartbeat.
func (g *Guard) Advance(session *agreement.Session) {
	if g.isFinished || !g.backlog.IsEmpty() {
		return
	}
	if !g.isSynchronized {
		if 1+g.liveness.CountMatches(func(heartbeat *wire.Heartbeat) bool { return heartbeat.Height <= session.Height }) < g.Chain.ProducerQuorum() {
			return
		}
		g.isSynchronized, g.nonVotingHeight = true, session.Height
		if session.Height <= g.trustedHeight {
			g.finish(session)
		}
		g.Logger.Info("synchronized with a quorum of producers", "height", session.Height, "is_voting", g.isFinished)
	}
	if !g.isFinished && !session.IsSealed() && g.Uptime >= session.DueUptime+sealQueryDelay {
		g.querySeal(session)
	}
}

// querySeal asks the hosts for a sealed header. If there is one, any producer can finish that block. If a pool
// quorum knows none, no header of this height has a certificate, and this producer votes afresh.
func (g *Guard) querySeal(session *agreement.Session) {
	if g.query == nil || g.query.session != session {
		g.query = &sealQuery{session: session, nonce: g.Random.Uint64(), hasAnswered: make([]bool, len(g.Hosts))}
	}
	if query := g.query; g.IsTimerDue(&query.nextSend, sealQueryInterval) {
		g.Network.Send(&wire.SealQuery{Nonce: query.nonce}, g.FilterHosts(func(host int) bool { return !query.hasAnswered[host] })...)
	}
}

// HandleSealAnswer takes a host's answer. It returns an unverified seal that this producer should follow, or nil.
func (g *Guard) HandleSealAnswer(sender wire.Peer, answer *wire.SealAnswer) *protocol.SealedHeader {
	query, host := g.query, sender.HostIndex(g.Chain)
	if query == nil || query.nonce != answer.Nonce || !query.session.IsOpen() || query.hasAnswered[host] {
		return nil
	}
	session := query.session
	if answer.Sealed != nil && answer.Sealed.Header.Height >= session.Height {
		return answer.Sealed
	}
	query.hasAnswered[host] = true
	query.checkerCount += int(g.Chain.Hosts[host].CheckerCount)
	if query.checkerCount >= g.Chain.PoolQuorum() && !session.IsSealed() && g.backlog.IsEmpty() && session.Height >= g.log.GetLastHeight() {
		g.Logger.Warn("ordering is stalled and the hosts know no seal, so this producer votes afresh", "height", session.Height)
		g.finish(session)
	}
	return nil
}

// finish starts to vote in the middle of session.
func (g *Guard) finish(session *agreement.Session) {
	g.isSynchronized, g.isFinished, g.query = true, true, nil
	if g.IsVotingAllowed(session.Height) {
		session.Activate()
	}
}
