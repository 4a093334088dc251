// Package rejoin decides when a producer that has started may vote.
//
// Its log may be lost or old, so it may have forgotten votes at the heights that the network is deciding. It votes on
// nothing until it has found those heights, and abstains at them unless its disk is as new.
package rejoin

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/ledger/blocksync"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/liveness"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// sealQueryDelay is how long after its due time an instance from before the start counts as stalled.
	sealQueryDelay    = 750 * time.Millisecond
	sealQueryInterval = 500 * time.Millisecond
)

// Guard is the state of one start. Its methods run on the loop.
type Guard struct {
	*environment.Environment
	log      *agreement.Log
	liveness *liveness.Table
	backlog  *blocksync.Backlog
	// trustedHeight is the last height of the network at which the log counts as current, or 0 if it is lost.
	// It is above the disk's, because a crash can precede the commit of blocks that others finished.
	trustedHeight uint64
	// loggedHeight is the log's last height at the start. Up to it, the log may name a block that the store has lost.
	loggedHeight uint64
	// isSynchronized reports that log.NonVotingHeight covers every forgotten vote.
	isSynchronized, isFinished bool
	// isRetired is set by a graceful stop.
	isRetired bool
	query     *sealQuery
	// queryDelay is 0 once a stall has shown that the other producers need this one.
	queryDelay time.Duration
}

// sealQuery collects the hosts that know no seal of a stalled instance.
type sealQuery struct {
	session  *agreement.Session
	nonce    uint64
	answers  *pool.Answers[struct{}]
	requests *pool.Collection
}

// NewGuard returns the guard of a producer whose disk lacks the outcome of height.
func NewGuard(environment *environment.Environment, log *agreement.Log, liveness *liveness.Table, backlog *blocksync.Backlog, height uint64) *Guard {
	g := &Guard{Environment: environment, log: log, liveness: liveness, backlog: backlog, loggedHeight: log.GetLastHeight(), queryDelay: sealQueryDelay}
	if !log.IsLost() { // An earlier start may have fetched blocks, which does not make an old log current.
		g.trustedHeight = min(height, g.loggedHeight+1) + g.Chain.GetDepth()
	}
	return g
}

// IsSynchronized reports whether this producer has found the height that the network is deciding.
func (g *Guard) IsSynchronized() bool { return g.isSynchronized }

// IsFinished reports whether this producer has passed every height at which it may have forgotten a vote.
func (g *Guard) IsFinished() bool { return g.isFinished }

// WillVote reports whether this producer votes in session once it hears from a quorum, so that its round is not skipped.
func (g *Guard) WillVote(session *agreement.Session) bool {
	// A log that begins above the session is ahead of the store, so later blocks are final.
	return session.IsVoting() || !g.isRetired && session.CanVote() && session.Height >= g.log.GetFirstHeight() && (g.isFinished || !g.isSynchronized && session.Height <= g.trustedHeight)
}

// Retire makes this producer abstain in every instance in which it does not vote yet.
func (g *Guard) Retire() { g.isRetired = true }

// HandleCatchUp runs after a block of epoch was fetched, which shows that the synchronized height was not the network's.
// A node outside the producer set fetches every block.
func (g *Guard) HandleCatchUp(epoch *membership.Epoch) {
	if epoch.IsProducer(g.Self) {
		g.isSynchronized = g.isFinished
	}
}

// Advance activates the open sessions in which this producer may vote. sessions is ascending by height.
// It runs when a session starts, and on each tick and heartbeat.
func (g *Guard) Advance(sessions []*agreement.Session) {
	base := sessions[0]
	if !g.isSynchronized && !g.synchronize(base.Height) {
		return
	}
	g.isFinished = base.Height > g.log.NonVotingHeight
	for _, session := range sessions {
		if session.Height > g.log.NonVotingHeight {
			g.activate(session)
		}
	}
	mayHaveLostSeal := !g.isFinished && !base.IsVoting() || base.Height <= g.loggedHeight
	if mayHaveLostSeal && base.CanVote() && !base.IsSealed() && g.backlog.IsEmpty() && g.Uptime >= base.DueUptime+g.queryDelay {
		g.querySeal(base)
	}
}

// synchronize waits for a quorum that has synced no outcome from height on. A producer signs at a height only after
// it has synced the outcome of the height one pipeline depth lower, so no height from height + depth on has a seal, and
// no later one has a vote.
func (g *Guard) synchronize(height uint64) bool {
	isNotAhead := func(heartbeat *wire.Heartbeat) bool { return heartbeat.Height <= height }
	if !g.backlog.IsEmpty() || g.liveness.CountSelf()+g.liveness.CountMatches(isNotAhead) < g.GetCurrentEpoch().ProducerQuorum() {
		return false
	}
	if g.isSynchronized = true; height > g.trustedHeight {
		g.log.NonVotingHeight = max(g.log.NonVotingHeight, height+g.Chain.GetDepth())
	}
	g.Logger.Info("synchronized with a quorum of producers", "height", height, "is_voting", height > g.log.NonVotingHeight)
	return true
}

func (g *Guard) activate(session *agreement.Session) {
	if !g.isRetired && session.CanVote() && !session.IsVoting() && session.Height >= g.log.GetFirstHeight() && session.GetNumber() > g.backlog.GetHighestNumber() {
		session.Activate()
	}
}

// querySeal asks the hosts for a sealed header. If there is one, any producer can finish that block. If a pool
// quorum knows none, no header of this instance has a certificate, and this producer votes afresh.
func (g *Guard) querySeal(session *agreement.Session) {
	if g.query == nil || g.query.session != session {
		nonce, answers := g.Random.Uint64(), pool.NewAnswers[struct{}](session.Epoch)
		g.query = &sealQuery{session: session, nonce: nonce, answers: answers, requests: g.CollectQuorum(pool.Query{
			Epoch: session.Epoch, BuildRequest: func() wire.Message { return &wire.SealQuery{Nonce: nonce, Instance: session.ID} },
			IsMissing: answers.IsMissing, Backoff: pool.Backoff{Initial: sealQueryInterval, Max: sealQueryInterval},
		})}
	}
	g.query.requests.Poll(g.Uptime)
}

// HandleSealAnswer takes a host's answer. It returns an unverified seal that this producer should follow, or nil.
func (g *Guard) HandleSealAnswer(sender wire.Peer, answer *wire.SealAnswer) *protocol.SealedHeader {
	query := g.query
	if query == nil || query.nonce != answer.Nonce || !query.session.IsOpen() {
		return nil
	}
	session := query.session
	if host := session.Epoch.GetHostIndex(sender); host < 0 || !query.answers.IsMissing(host) {
		return nil
	}
	if answer.Sealed != nil && answer.Sealed.Header.Height >= session.Height {
		return answer.Sealed
	}
	query.answers.SetAnswer(sender, &struct{}{})
	if query.answers.HasQuorum() && !session.IsSealed() && !session.IsVoting() {
		g.Logger.Warn("ordering is stalled and the hosts know no seal, so this producer votes afresh", "height", session.Height)
		g.query, g.queryDelay = nil, 0
		g.activate(session)
	}
	return nil
}
