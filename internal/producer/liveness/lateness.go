package liveness

import (
	"math/bits"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// A proposal is late after timeoutFactor times the median of the last sampleCount proposals, which a minority of
	// leaders cannot move. It is never late within minTimeout, or within 1/timeoutFactor block intervals.
	// Nor is it within orderingPercent of the median time to a seal. When blocks follow each other without a pause, most
	// proposals arrive almost at once, and only that time shows how late a distant leader starts and how far it sends.
	orderingPercent = 150
	timeoutFactor   = 4
	sampleCount     = 15
	minTimeout      = 50 * time.Millisecond
	// A producer is skipped for penaltyFactor times as long as it was late, but for at most maxPenalty after it last was.
	// A late height counts as at least one block interval, so that the penalty lasts until the next height is measured.
	penaltyFactor = 4
	maxPenalty    = 3 * time.Second
	// minSkippedTime is how long the other producers skip this one before it reports that it is too slow.
	minSkippedTime = 2 * maxPenalty
)

// checkpoint is a height that a quorum of producers had reached at an uptime.
type checkpoint struct {
	height uint64
	uptime time.Duration
}

// delayWindow holds the last sampleCount delays.
type delayWindow []time.Duration

func (w *delayWindow) addSample(delay time.Duration) {
	*w = append((*w)[max(0, len(*w)+1-sampleCount):], delay)
}

// getMedian returns 0 without a sample.
func (w delayWindow) getMedian() time.Duration {
	if len(w) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(w))[len(w)/2]
}

// ObserveProposal records the time from a block being due to this producer having validated it.
func (t *Table) ObserveProposal(delay time.Duration) {
	t.proposalDelays.addSample(delay)
	measured := max(timeoutFactor*t.proposalDelays.getMedian(), t.sealDelays.getMedian()*orderingPercent/100)
	t.timeout = min(max(measured, minTimeout, t.GetCurrentEpoch().BlockInterval()/timeoutFactor), t.maxTimeout)
}

// ObserveSeal records the time from a block being due to its seal in the first round.
func (t *Table) ObserveSeal(delay time.Duration) { t.sealDelays.addSample(delay) }

// ResetTimeout discards the samples, as at the start. After a sudden rise of latency, their median would fail rounds for several heights.
func (t *Table) ResetTimeout() { t.proposalDelays, t.sealDelays, t.timeout = nil, nil, t.maxTimeout }

// GetTimeout returns the time after which the proposal of a small block is late.
func (t *Table) GetTimeout() time.Duration { return t.timeout }

// Tick penalizes each producer that has not reached a height one timeout after a quorum had. Such a producer would
// start its own round late. Only its own heartbeats count against it, so no other producer can get it skipped.
// height is this producer's, and allowance extends the timeout for large blocks.
func (t *Table) Tick(height uint64, allowance time.Duration) {
	epoch := t.GetCurrentEpoch()
	// A producer that skips more than the faulty ones sees a slow network. Ignoring it keeps some producer admitting.
	isSkipping := func(heartbeat *wire.Heartbeat) bool {
		return heartbeat.LateProducers>>epoch.GetProducerIndex(t.Self)&1 == 1 && bits.OnesCount64(heartbeat.LateProducers) <= epoch.GetFaultLimit()
	}
	if t.allowance = allowance; t.CountMatches(isSkipping) <= epoch.GetFaultLimit() {
		t.skippedSince = t.Loop.Elapsed()
	}
	t.isTooSlow = t.Loop.Elapsed()-t.skippedSince >= minSkippedTime
	isBehind := func(heartbeat *wire.Heartbeat) bool {
		return heartbeat.IsVoting && heartbeat.Height < t.checkpoint.height
	}
	// A checkpoint that every producer has reached is replaced at once, so the timeout starts when the quorum advances.
	age := t.Uptime - t.checkpoint.uptime
	if age < t.timeout+allowance && t.CountMatches(isBehind) > 0 {
		return
	}
	heights := []uint64{height}
	for _, producer := range t.Producers {
		if heartbeat := t.GetHeartbeat(producer); heartbeat != nil {
			if heights = append(heights, min(heartbeat.Height, height)); isBehind(heartbeat) {
				t.Penalize(producer, penaltyFactor*max(age, epoch.BlockInterval()))
			}
		}
	}
	if slices.Sort(heights); len(heights) >= epoch.ProducerQuorum() {
		t.checkpoint.height = heights[len(heights)-epoch.ProducerQuorum()]
	}
	t.checkpoint.uptime = t.Uptime
}

// observeHeartbeatGap penalizes a producer whose heartbeat arrives one timeout late, while those of a quorum are on
// time. Between long blocks, only this shows a producer that stalls often.
func (t *Table) observeHeartbeatGap(producer wire.Peer) {
	getGap := func(peer wire.Peer) time.Duration { return t.Uptime - t.peers[peer].lastHeard }
	isLate := func(peer wire.Peer) bool {
		return t.GetHeartbeat(peer) == nil || getGap(peer) > HeartbeatInterval+t.timeout+t.allowance
	}
	if t.GetHeartbeat(producer) != nil && isLate(producer) && 1+len(slices.DeleteFunc(slices.Clone(t.Producers), isLate)) >= t.GetCurrentEpoch().ProducerQuorum() {
		t.Penalize(producer, penaltyFactor*getGap(producer))
	}
}

// Penalize extends the time for which producer is skipped by duration, within the limit.
func (t *Table) Penalize(producer wire.Peer, duration time.Duration) {
	peer := &t.peers[producer]
	peer.lateUntil = min(max(peer.lateUntil, t.Uptime)+duration, t.Uptime+maxPenalty)
}

// GetLateProducers returns wire.Heartbeat.LateProducers.
func (t *Table) GetLateProducers() (producers uint64) {
	for index, producer := range t.GetCurrentEpoch().ProducerPeers {
		if producer != t.Self && t.Uptime < t.peers[producer].lateUntil {
			producers |= 1 << index
		}
	}
	return producers
}

// IsTooSlow reports whether more producers than can be faulty have skipped this one as late for minSkippedTime.
func (t *Table) IsTooSlow() bool { return t.isTooSlow }
