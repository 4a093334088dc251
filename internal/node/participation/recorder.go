package participation

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// reportLifetime is how long a producer reuses its report.
const reportLifetime = 500 * time.Millisecond

// Recorder counts what a producer sees of votes and turns. GetReport is safe for concurrent use, and the other methods run on the loop.
type Recorder struct {
	*environment.Environment
	// isFaulty reports whether a host is unresponsive or a producer is suspected.
	isFaulty                                                 func(wire.Peer) bool
	seals, votes, voteDelays                                 *window
	turns, missedTurns, lateTurns, proposals, proposalDelays *window
	report                                                   atomic.Pointer[wire.ParticipationReport]
	nextPeriod, nextReport                                   time.Duration
}

// NewRecorder returns a recorder without events.
func NewRecorder(node *environment.Environment, isFaulty func(wire.Peer) bool) *Recorder {
	hostCount, producerCount := len(node.Hosts), len(node.Chain.Producers)
	return &Recorder{
		Environment: node, isFaulty: isFaulty, seals: newWindow(1), votes: newWindow(hostCount), voteDelays: newWindow(hostCount), turns: newWindow(producerCount),
		missedTurns: newWindow(producerCount), lateTurns: newWindow(producerCount), proposals: newWindow(producerCount), proposalDelays: newWindow(producerCount),
	}
}

// RecordSeal counts a block on which hosts should vote.
func (r *Recorder) RecordSeal() { r.seals.totals[0]++ }

// RecordVote counts a host's first vote on a block, which arrived delay after the seal.
func (r *Recorder) RecordVote(host int, delay time.Duration) {
	r.votes.totals[host]++
	r.voteDelays.totals[host] += uint64(delay.Milliseconds())
}

// RecordTurn counts a round of a finished height.
func (r *Recorder) RecordTurn(leader int, isMissed bool) {
	if r.turns.totals[leader]++; isMissed {
		r.missedTurns.totals[leader]++
	}
}

// RecordProposal counts a proposal that was validated delay after it was due.
func (r *Recorder) RecordProposal(leader wire.Peer, delay time.Duration, isLate bool) {
	r.proposalDelays.totals[leader] += uint64(max(delay, 0).Milliseconds())
	if r.proposals.totals[leader]++; isLate {
		r.lateTurns.totals[leader]++
	}
}

// Tick renews the report and forgets old events.
func (r *Recorder) Tick() {
	if r.IsTimerDue(&r.nextReport, reportLifetime) {
		r.updateReport()
	}
	if r.IsTimerDue(&r.nextPeriod, period) {
		for _, counters := range []*window{r.seals, r.votes, r.voteDelays, r.turns, r.missedTurns, r.lateTurns, r.proposals, r.proposalDelays} {
			counters.startPeriod()
		}
	}
}

func (r *Recorder) updateReport() {
	markFaulty := func(peers []wire.Peer) protocol.Bitmap {
		flags := protocol.NewBitmap(len(peers))
		for index, peer := range peers {
			if r.isFaulty(peer) {
				flags.Set(uint32(index))
			}
		}
		return flags
	}
	r.report.Store(&wire.ParticipationReport{
		SealCount: r.seals.getCounts().Get(0), VoteCounts: r.votes.getCounts(), VoteDelaysMS: r.voteDelays.getCounts(),
		TurnCounts: r.turns.getCounts(), MissedTurnCounts: r.missedTurns.getCounts(), LateTurnCounts: r.lateTurns.getCounts(),
		ProposalCounts: r.proposals.getCounts(), ProposalDelaysMS: r.proposalDelays.getCounts(),
		IsUnresponsive: markFaulty(r.Hosts), IsSuspected: markFaulty(wire.ListProducers(r.Chain)),
	})
}

// GetReport returns the latest report, which is immutable.
func (r *Recorder) GetReport() *wire.ParticipationReport {
	return cmp.Or(r.report.Load(), &wire.ParticipationReport{})
}

// HandleRequest sends the report from outside the loop.
func (r *Recorder) HandleRequest(requester wire.Peer) {
	report := r.GetReport()
	r.Serve(requester, func() (wire.Message, error) { return report, nil })
}
