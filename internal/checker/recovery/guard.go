// Package recovery decides when a host may sign after a start. Its disk may be current, old or empty, and it cannot
// tell old from current. journal/host-recovery.md has the argument.
package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// queryBackoff spaces the repetitions of unanswered queries.
var queryBackoff = pool.Backoff{Initial: 400 * time.Millisecond, Max: time.Second, IsExtended: true}

const (
	// minTrustDelay is the least time without a new final block after which a host may trust its record.
	// It is two block intervals if that is longer.
	minTrustDelay = time.Second
	// maxQueryRoundCount is the count of query rounds, about 4 s, after which phaseQuerying counts as stalled.
	maxQueryRoundCount = 5
	// A forgotten confirmation has an anchor below Guard.number, so it binds only votes up to excludedNumberCount later.
	excludedNumberCount = 2
)

type phase int

const (
	// phaseQuerying waits for answers from a pool quorum of hosts that are not recovering.
	phaseQuerying phase = iota
	// phaseAwaitingHeight waits for a final block at Guard.uncertainHeight or above.
	phaseAwaitingHeight
	// phaseAwaitingNumber waits until the two numbers after Guard.number are final.
	phaseAwaitingNumber
	// phaseTrusting relies on the record. It checks each header up to Guard.uncertainHeight
	// against the answers, and enforces the lists that the record may lack.
	phaseTrusting
	phaseRecovered
)

// Headers is the part of blocks.Table that recovery uses.
type Headers interface {
	ListSealedHeaders() []*protocol.SealedHeader
	HandleSealedBlock(wire.Peer, *wire.SealedBlock)
}

// Finality is the part of finality.Tracker that recovery uses.
type Finality interface {
	survey.Finality
	FindCertificate(hash protocol.Hash) *protocol.Certificate
}

// Options are a Guard's dependencies.
type Options struct {
	*environment.Environment
	Signer   *signer.Signer
	Finality Finality
	Headers  Headers
	Lists    Lists
	// GetTimeSinceHead returns the time since the host learned a new final block, or started.
	GetTimeSinceHead func() time.Duration
	// HasDoubleSeal reports whether the host has evidence of two seals at a height.
	HasDoubleSeal func(height uint64) bool
	// AfterDecisionsSync runs callback once the head and the latest void certificate are durable.
	AfterDecisionsSync func(callback func())
}

// Guard enables the signer once it is safe, and answers other hosts' queries. Its methods run on the loop.
type Guard struct {
	Options
	// epoch has the pool that answers the queries: that of the number after the latest final one.
	epoch *membership.Epoch
	// needsNewPool is set in phaseTrusting from a change of the pool until a quorum of the new one has answered.
	needsNewPool bool
	phase        phase
	nonce        uint64
	// answers holds the other hosts' answers. It is nil in phaseRecovered.
	answers *pool.Answers[wire.RecoveryAnswer]
	// uncertainHeight is the highest height at which the host may have forgotten a signature.
	uncertainHeight uint64
	// number is the final number at which phaseAwaitingHeight ended or phaseTrusting began.
	number uint64

	// enforcedLists holds the lists that phaseTrusting has added to the record.
	enforcedLists map[protocol.Hash]bool
	// headCount is the count of heads since uncertainHeight is decided, and countedNumber is the last of them.
	headCount     int
	countedNumber uint64
	// examinedNumber is the latest head whose freshness was checked, and requestedNumber the latest whose named certificate was requested.
	examinedNumber, requestedNumber uint64

	queries     *pool.Collection
	limitCopies limitCopies
}

// NewGuard returns the guard of a host that has just started.
func NewGuard(options Options) *Guard {
	g := &Guard{Options: options, nonce: options.Random.Uint64()}
	g.startQueries()
	g.getLimitEpoch()
	return g
}

// startQueries forgets the answers of any earlier pool.
func (g *Guard) startQueries() {
	g.epoch = g.GetCurrentEpoch().Base
	g.answers = pool.NewAnswers[wire.RecoveryAnswer](g.epoch)
	g.queries = g.CollectQuorum(pool.Query{Epoch: g.epoch, BuildRequest: g.buildQuery, IsMissing: g.needsQuery, Backoff: queryBackoff})
}

// followPool queries again once the pool has changed: an earlier pool's answers do not bound what this host may have
// signed in a later one. Queries and answers name no epoch, so they count in every epoch with the same pool.
func (g *Guard) followPool() {
	if g.phase == phaseRecovered || g.phase == phaseAwaitingNumber || g.GetCurrentEpoch().Base == g.epoch {
		return
	}
	if g.startQueries(); g.phase == phaseTrusting {
		g.needsNewPool = true
	} else {
		g.phase = phaseQuerying
	}
}

// IsRecovering reports whether the signer is still disabled.
func (g *Guard) IsRecovering() bool { return g.phase < phaseTrusting }

// GetNotReadyReason returns what a recovering host waits for, or "".
func (g *Guard) GetNotReadyReason() string {
	state := "recovering"
	if !g.Signer.HasRecord() {
		state = "recovering without a signing record"
	}
	if g.Signer.IsSigningOnlyLists() {
		state += ", and signing only inclusion lists"
	}
	switch g.phase {
	case phaseQuerying:
		if stake, _ := g.tallyAnswers(g.mayHideLastNumber); stake > 0 {
			return fmt.Sprintf("%s: waiting for answers from %d checkers; those of %d do not count, because their hosts have signed stop statements and this host may have lost its own",
				state, g.epoch.PoolQuorum(), stake)
		}
		return fmt.Sprintf("%s: waiting for answers from %d checkers whose hosts are not recovering%s", state, g.epoch.PoolQuorum(), g.describeSilentHosts())
	case phaseAwaitingHeight:
		return fmt.Sprintf("%s: waiting for a final block at height %d or above", state, g.uncertainHeight)
	case phaseAwaitingNumber:
		return fmt.Sprintf("%s: waiting for number %d to be final", state, g.number+excludedNumberCount)
	}
	return ""
}

// describeSilentHosts names the hosts without an answer once the queries have stalled, and otherwise returns "".
func (g *Guard) describeSilentHosts() string {
	var names []string
	for host := 0; g.hasStalledQueries() && host < len(g.epoch.Hosts); host++ {
		if g.epoch.HostPeers[host] != g.Self && g.answers.IsMissing(host) {
			names = append(names, g.epoch.Hosts[host].Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return " (no answer from: " + health.JoinNames(names) + ")"
}

func (g *Guard) hasStalledQueries() bool {
	return g.phase == phaseQuerying && g.queries.GetRoundCount() > maxQueryRoundCount
}

// isProven reports whether verified certificates support the answer's heights, so that a dishonest host cannot inflate them.
func (g *Guard) isProven(answer *wire.RecoveryAnswer) bool {
	return answer != nil && g.Finality.IsDecided(answer.DecidedHeight) && answer.SignedHeight <= g.Finality.GetDecidedHeight()+1
}

// isEligible reports whether answer counts toward the quorum of phaseQuerying.
func (g *Guard) isEligible(answer *wire.RecoveryAnswer) bool {
	return isSenderRecovered(answer) && !g.mayHideLastNumber(answer) && !g.needsDirectAnswer(answer)
}

func isSenderRecovered(answer *wire.RecoveryAnswer) bool { return !answer.IsRecovering }

// mayHideLastNumber reports whether the sender stops at a lower number than this host, which has lost its record and
// may have agreed to that number too. A quorum of answers and a quorum of stop statements share an honest host.
func (g *Guard) mayHideLastNumber(answer *wire.RecoveryAnswer) bool {
	return !g.Signer.HasRecord() && answer.LastNumber != nil && g.Signer.IsLowerLastNumber(*answer.LastNumber)
}

// listOpenHashes returns the answer's confirmed lists whose last list set is not final yet.
func (g *Guard) listOpenHashes(answer *wire.RecoveryAnswer) protocol.ListSet {
	var hashes protocol.ListSet
	for _, reference := range answer.Confirmed {
		if g.isListOpen(reference.Slot) {
			hashes = append(hashes, reference.Hash)
		}
	}
	return hashes
}

func (g *Guard) hasConfirmedLists(answer *wire.RecoveryAnswer) bool {
	return len(g.Lists.FindUnknownLists(g.listOpenHashes(answer))) == 0
}

// tallyAnswers returns the stake of the other hosts whose proven answer matches, and their highest signed height.
func (g *Guard) tallyAnswers(isMatch func(*wire.RecoveryAnswer) bool) (stake int, signedHeight uint64) {
	stake = g.answers.CountStake(func(answer *wire.RecoveryAnswer) bool {
		isCounted := g.isProven(answer) && isMatch(answer)
		if isCounted {
			signedHeight = max(signedHeight, answer.SignedHeight)
		}
		return isCounted
	})
	return stake, signedHeight
}

// Advance takes every step that the answers and the certificates allow.
func (g *Guard) Advance() {
	final := &g.Finality.GetHead().Header
	if g.followPool(); g.phase == phaseQuerying {
		// A signature at height k needed a pool quorum's at k-1, and one honest host of that quorum is in this one.
		if stake, height := g.tallyAnswers(g.isEligible); stake >= g.epoch.PoolQuorum() {
			g.phase, g.uncertainHeight = phaseAwaitingHeight, height+1
		} else if !g.Signer.HasRecord() {
			g.enableListsIfHeadIsFresh()
		}
	}
	if g.phase == phaseAwaitingHeight && final.Height >= g.uncertainHeight {
		g.phase, g.number = phaseAwaitingNumber, final.Number
	}
	if g.phase == phaseAwaitingNumber && final.Number >= g.number+excludedNumberCount {
		g.enableSigner(signer.Floors{MinHeight: final.Height + 1, MinNumber: final.Number + 1, MinSlot: g.number + 1})
		g.Logger.Info("recovered", "final_number", final.Number)
		g.phase, g.answers = phaseRecovered, nil
	}
	if g.IsRecovering() && g.Signer.HasRecord() && g.isStalled() {
		g.trustRecord()
	}
	if g.needsNewPool {
		if stake, height := g.tallyAnswers(g.hasConfirmedLists); stake+g.epoch.GetStake(g.Self) >= g.epoch.PoolQuorum() {
			g.needsNewPool, g.uncertainHeight = false, max(g.uncertainHeight, height+1, g.Finality.GetDecidedHeight()+1)
		}
	}
	if g.phase == phaseTrusting && !g.needsNewPool {
		if g.enforceForgottenLists(); g.hasPassedForgottenDeadlines() {
			g.phase, g.answers, g.enforcedLists = phaseRecovered, nil, nil
		}
	}
}

// enableSigner waits for the certificates that justify floors. If every node lost those, the host would refuse an open height for good.
func (g *Guard) enableSigner(floors signer.Floors) {
	g.AfterDecisionsSync(func() { g.Signer.Enable(floors) })
}

// isStalled reports whether finality has stalled, by this host's timer or because the hosts without
// which there is no pool quorum are recovering or resuming at the same height.
// Unanswered queries count too: dishonest stake can keep finality going while it withholds its answers, and each
// host that then stays recovering is missing from the quorums of inclusion lists.
func (g *Guard) isStalled() bool {
	if g.hasStalledQueries() {
		return true
	}
	if g.GetTimeSinceHead() >= max(2*g.GetCurrentEpoch().BlockInterval(), minTrustDelay) {
		return true
	}
	stake, _ := g.tallyAnswers(func(answer *wire.RecoveryAnswer) bool {
		return (answer.IsRecovering || answer.IsResuming) && answer.DecidedHeight == g.Finality.GetDecidedHeight()
	})
	return int(g.epoch.CheckerCount)-stake-g.epoch.GetStake(g.Self) < g.epoch.PoolQuorum()
}

// trustRecord enables signing if a pool quorum, this host included, has answered. The record may be old, so the host
// signs for no slot that it may have seen before. Advance then enforces the lists that those hosts confirmed.
func (g *Guard) trustRecord() {
	stake, height := g.tallyAnswers(g.hasConfirmedLists)
	if stake+g.epoch.GetStake(g.Self) < g.epoch.PoolQuorum() {
		return
	}
	if signed := g.Signer.GetSignedHeader(); signed != nil {
		height = max(height, signed.Header.Height)
	}
	g.enforcedLists = map[protocol.Hash]bool{}
	g.phase, g.number, g.uncertainHeight = phaseTrusting, g.Finality.GetHead().Header.Number, max(height, g.Finality.GetDecidedHeight())+1
	g.enableSigner(signer.Floors{MinHeight: g.Finality.GetDecidedHeight() + 1, MinSlot: g.Finality.GetHead().Header.Number + 1})
	g.Logger.Info("finality is stalled and a pool quorum has answered, so the signing record is trusted", "final_number", g.Finality.GetHead().Header.Number)
}

// MaySign reports whether a signature on header cannot contradict one that the record lacks:
// the host has recovered, or the header is the recorded one, or neither this host nor a pool quorum knows another
// header at its height.
func (g *Guard) MaySign(header *protocol.Header) bool {
	if g.phase == phaseTrusting && (g.needsNewPool || g.GetCurrentEpoch().Base != g.epoch) {
		return false
	}
	if g.phase != phaseTrusting || header.Height > g.uncertainHeight {
		return !g.IsRecovering()
	}
	if signed := g.Signer.GetSignedHeader(); signed != nil && signed.Header == *header {
		return true
	}
	isConflict := func(other protocol.SealedHeader) bool {
		return g.Chain.GetInstanceID(&other.Header) == g.Chain.GetInstanceID(header) && other.Header != *header
	}
	if g.HasDoubleSeal(header.Height) ||
		slices.ContainsFunc(g.Headers.ListSealedHeaders(), func(other *protocol.SealedHeader) bool { return isConflict(*other) }) {
		return false
	}
	stake, _ := g.tallyAnswers(func(answer *wire.RecoveryAnswer) bool { return !slices.ContainsFunc(answer.Headers, isConflict) })
	return stake+g.epoch.GetStake(g.Self) >= g.epoch.PoolQuorum()
}
