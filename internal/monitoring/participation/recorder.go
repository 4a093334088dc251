package participation

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// reportLifetime is how long a producer reuses its report.
	reportLifetime = 500 * time.Millisecond
	// absenceTimeout is the delay at which a host without a vote is absent, whatever the block interval.
	absenceTimeout = 2 * time.Second
	// maxSealCount bounds the blocks on which votes are counted. It covers absenceTimeout at the shortest block interval.
	maxSealCount = 512
)

// sealRecord outlives its block's certification, because with short blocks a healthy, distant host votes several heights late.
type sealRecord struct {
	height uint64
	// voters is indexed by handle.
	voters protocol.Bitmap
	// Votes are due once the block is sealed and its parent is final. dueTime is a value of Loop.Elapsed.
	isDue   bool
	dueTime time.Duration
}

// Recorder counts what a producer sees of votes and turns. GetReport is safe for concurrent use, and the other methods run on the loop.
type Recorder struct {
	*environment.Environment
	// epoch follows the current one. The counters and reports use its indexes.
	epoch *membership.Epoch
	// isFaulty reports whether a host is unresponsive or a producer is suspected.
	isFaulty                                                 func(wire.Peer) bool
	seals, votes, voteDelays                                 *window
	turns, missedTurns, lateTurns, proposals, proposalDelays *window
	report                                                   atomic.Pointer[wire.ParticipationReport]
	nextPeriod, nextReport                                   time.Duration
	// recentSeals has ascending heights. votedHeights holds each host's highest height with a vote.
	recentSeals  []sealRecord
	votedHeights []uint64
	baseHeight   uint64
}

// NewRecorder returns a recorder without events.
func NewRecorder(node *environment.Environment, isFaulty func(wire.Peer) bool) *Recorder {
	epoch := node.GetCurrentEpoch()
	hostCount, producerCount := len(epoch.Hosts), len(epoch.Producers)
	return &Recorder{
		Environment: node, epoch: epoch, isFaulty: isFaulty, seals: newWindow(1), votes: newWindow(hostCount), voteDelays: newWindow(hostCount), turns: newWindow(producerCount),
		missedTurns: newWindow(producerCount), lateTurns: newWindow(producerCount), proposals: newWindow(producerCount), proposalDelays: newWindow(producerCount),
		votedHeights: make([]uint64, hostCount),
	}
}

// followMembers keeps the counters of the members that stay. A new host owes no vote on earlier heights.
func (r *Recorder) followMembers() {
	epoch := r.GetCurrentEpoch()
	if epoch.Base == r.epoch.Base {
		return
	}
	hosts, producers := membership.MapIndexes(epoch.HostPeers, r.epoch.GetHostIndex), membership.MapIndexes(epoch.ProducerPeers, r.epoch.GetProducerIndex)
	r.epoch, r.votedHeights = epoch, membership.Reindex(r.votedHeights, hosts, r.baseHeight)
	r.votes.reindex(hosts)
	for host, previous := range hosts {
		if previous < 0 { // A report has one SealCount for all hosts, so the earlier blocks count as voted.
			r.votes.copyHistory(host, r.seals)
		}
	}
	r.voteDelays.reindex(hosts)
	for _, counters := range []*window{r.turns, r.missedTurns, r.lateTurns, r.proposals, r.proposalDelays} {
		counters.reindex(producers)
	}
}

func (r *Recorder) findSeal(height uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(r.recentSeals, height, func(seal sealRecord, height uint64) int { return cmp.Compare(seal.height, height) })
}

// RecordSeal takes a block on which hosts are asked to vote. It replaces a discarded block of that height.
func (r *Recorder) RecordSeal(height uint64) {
	index, exists := r.findSeal(height)
	if !exists {
		r.recentSeals = slices.Insert(r.recentSeals, index, sealRecord{})
	}
	r.recentSeals[index] = sealRecord{height: height, voters: protocol.NewBitmap(r.Directory.CountMembers())}
	r.recentSeals = r.recentSeals[max(0, len(r.recentSeals)-maxSealCount):]
	r.Advance(r.baseHeight)
}

// Advance runs when every lower height than baseHeight has ended. Hosts may sign a block only from then on.
func (r *Recorder) Advance(baseHeight uint64) {
	r.baseHeight = baseHeight
	r.followMembers()
	if index, exists := r.findSeal(baseHeight); exists && !r.recentSeals[index].isDue {
		r.recentSeals[index].isDue, r.recentSeals[index].dueTime = true, r.Loop.Elapsed()
		r.seals.totals[0]++
	}
}

// RecordVote counts a host's vote if it is its first one at a recorded height. It may be for another header, if producers sealed two.
func (r *Recorder) RecordVote(voter wire.Peer, height uint64) {
	host := r.epoch.GetHostIndex(voter)
	index, exists := r.findSeal(height)
	if !exists || host < 0 || int(voter) >= 8*len(r.recentSeals[index].voters) || r.recentSeals[index].voters.Has(uint32(voter)) {
		return
	}
	r.recentSeals[index].voters.Set(uint32(voter))
	r.votedHeights[host] = max(r.votedHeights[host], height)
	r.votes.totals[host]++
	r.voteDelays.totals[host] += uint64(r.getDelay(index).Milliseconds())
}

// getDelay returns for how long votes on a block have been due.
func (r *Recorder) getDelay(index int) time.Duration {
	if !r.recentSeals[index].isDue {
		return 0
	}
	return r.Loop.Elapsed() - r.recentSeals[index].dueTime
}

// IsSilent reports whether a host's vote on the block after its last one is over absenceTimeout late.
func (r *Recorder) IsSilent(peer wire.Peer) bool {
	host := r.epoch.GetHostIndex(peer)
	if host < 0 {
		return false
	}
	index, _ := r.findSeal(r.votedHeights[host] + 1)
	for index < len(r.recentSeals) && !r.recentSeals[index].isDue {
		index++
	}
	return index < len(r.recentSeals) && r.getDelay(index) > absenceTimeout
}

// RecordTurn counts a round of a finished height.
func (r *Recorder) RecordTurn(producer wire.Peer, isMissed bool) {
	leader := r.epoch.GetProducerIndex(producer)
	if leader < 0 {
		return
	}
	if r.turns.totals[leader]++; isMissed {
		r.missedTurns.totals[leader]++
	}
}

// RecordProposal counts a proposal that was validated delay after it was due.
func (r *Recorder) RecordProposal(proposer wire.Peer, delay time.Duration, isLate bool) {
	leader := r.epoch.GetProducerIndex(proposer)
	if leader < 0 {
		return
	}
	r.proposalDelays.totals[leader] += uint64(max(delay, 0).Milliseconds())
	if r.proposals.totals[leader]++; isLate {
		r.lateTurns.totals[leader]++
	}
}

// Tick renews the report and forgets old events.
func (r *Recorder) Tick() {
	r.followMembers()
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
		PoolNumber: r.epoch.PoolNumber, SealCount: r.seals.getCounts().Get(0), VoteCounts: r.votes.getCounts(), VoteDelaysMS: r.voteDelays.getCounts(),
		TurnCounts: r.turns.getCounts(), MissedTurnCounts: r.missedTurns.getCounts(), LateTurnCounts: r.lateTurns.getCounts(),
		ProposalCounts: r.proposals.getCounts(), ProposalDelaysMS: r.proposalDelays.getCounts(),
		IsUnresponsive: markFaulty(r.epoch.HostPeers), IsSuspected: markFaulty(r.epoch.ProducerPeers),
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
