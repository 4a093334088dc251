package liveness

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// The timeout is timeoutFactor times the median of the last sampleCount proposals, which a minority of leaders cannot
// move. It is at least minTimeout, and 1/timeoutFactor block intervals.
// It is also at least orderingPercent of the median time to a seal. When blocks follow each other without a pause, most
// proposals arrive almost at once, and only that time shows how late a distant leader starts and how far it sends.
// Medians follow a sudden rise only after several terms, so two local measurements are lower bounds too: for latency, responseFactor
// times the response delay of the fastest quorum, and for load, timeoutFactor times this producer's own time to validate the last block.
const (
	orderingPercent = 150
	timeoutFactor   = 4
	responseFactor  = 2
	sampleCount     = 15
	minTimeout      = 50 * time.Millisecond
)

// proposalPercent of the median time to a seal is the least wait for a proposal. A proposal that arrives at about its
// timeout splits the prevotes, and the block is then sealed three such times later (journal/receipt-wait.md).
const proposalPercent = 200

type delaySample struct {
	leader wire.Peer
	delay  time.Duration
}

// delayWindow holds the last sampleCount delays, oldest first.
type delayWindow []delaySample

// addSample keeps so few samples of one leader that faultLimit leaders cannot supply half of a full window.
func (w *delayWindow) addSample(sample delaySample, faultLimit int) {
	isSameLeader := func(old delaySample) bool { return old.leader == sample.leader }
	otherCount := len(slices.DeleteFunc(slices.Clone(*w), isSameLeader))
	if len(*w)-otherCount >= max(sampleCount/(2*faultLimit+1), 1) {
		index := slices.IndexFunc(*w, isSameLeader)
		*w = slices.Delete(*w, index, index+1)
	}
	*w = append((*w)[max(0, len(*w)+1-sampleCount):], sample)
}

// getMedian returns 0 without a sample.
func (w delayWindow) getMedian() time.Duration {
	if len(w) == 0 {
		return 0
	}
	delays := make([]time.Duration, len(w))
	for index, sample := range w {
		delays[index] = sample.delay
	}
	slices.Sort(delays)
	return delays[len(w)/2]
}

// ObserveProposal records the time from a block being due to this producer having validated leader's proposal.
// It reports whether the proposal took over half of the timeout.
func (t *Table) ObserveProposal(leader wire.Peer, delay time.Duration) (isLate bool) {
	epoch, peer := t.GetCurrentEpoch(), t.peers.At(leader)
	if isLate, peer.lateProposalDelay = delay > t.timeout/2, 0; isLate {
		peer.lateProposalDelay = delay
	}
	t.proposalDelays.addSample(delaySample{leader, delay}, epoch.GetFaultLimit())
	t.updateTimeout()
	return isLate
}

// ObserveValidation records how long this producer took to execute and sync a valid block. duration must exclude
// every wait for another producer, which a faulty leader could extend.
func (t *Table) ObserveValidation(duration time.Duration) {
	t.validationTime = duration
	t.updateTimeout()
}

// updateTimeout keeps the initial timeout until the first proposal.
func (t *Table) updateTimeout() {
	if len(t.proposalDelays) > 0 {
		proposalDelay := max(t.proposalDelays.getMedian(), t.validationTime)
		measured := max(timeoutFactor*proposalDelay, t.sealDelays.getMedian()*orderingPercent/100, responseFactor*t.computeQuorumDelay(t.getResponseDelay))
		t.timeout = min(max(measured, minTimeout, t.GetCurrentEpoch().BlockInterval()/timeoutFactor), t.maxTimeout)
	}
}

// ObserveSeal records the time from a block being due to its seal in the first round, which leader led.
func (t *Table) ObserveSeal(leader wire.Peer, delay time.Duration) {
	t.sealDelays.addSample(delaySample{leader, delay}, t.GetCurrentEpoch().GetFaultLimit())
}

// GetTimeout returns the measured timeout, from which the waits for votes and the limit for late producers follow.
func (t *Table) GetTimeout() time.Duration { return t.timeout }

// GetProposalTimeout returns the longest wait for the proposal of a small block.
func (t *Table) GetProposalTimeout() time.Duration {
	return min(max(t.timeout, t.sealDelays.getMedian()*proposalPercent/100), t.maxTimeout)
}
