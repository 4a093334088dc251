package liveness

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// A probe is a heartbeat with a nonce. Its delay at a producer is the time until that producer has returned the nonce and
// reached the probe's height. So the delay includes distance, stalls and lag, and no producer can understate its own.
const (
	// probeWindow is the age up to which probes count.
	probeWindow = 2500 * time.Millisecond
	// A producer's response delay is the longest delay in the window, without one of every outlierDivisor probes.
	outlierDivisor = 16
	minProbeCount  = 3
	// unknownDelay exceeds every measured delay, and is the most that wire.Heartbeat.DelaysMS holds.
	unknownDelay = math.MaxUint16 * time.Millisecond
	// minSkippedTime is how long the other producers skip this one before it reports that it is too slow.
	minSkippedTime = 6 * time.Second
)

type probe struct {
	nonce, height uint64
	// sendTime is a value of Loop.Elapsed. sendUptime does not count the time for which this process was stopped.
	sendTime, sendUptime time.Duration
	// delays holds the producers that have answered.
	delays map[wire.Peer]time.Duration
}

// AddProbe makes a heartbeat for all producers a probe, unless short blocks have just caused one.
// With long blocks, the heartbeat that announces a height must be a probe, or a lag would show only in some phases.
func (t *Table) AddProbe(heartbeat *wire.Heartbeat) {
	now := t.Loop.Elapsed()
	if now < t.nextProbeTime && t.GetCurrentEpoch().BlockInterval() <= HeartbeatInterval {
		return
	}
	t.probes = slices.DeleteFunc(t.probes, func(old probe) bool { return now-old.sendTime > probeWindow })
	for _, producer := range t.Producers {
		t.peers.At(producer).responseDelay = t.computeResponseDelay(producer)
	}
	heartbeat.Probe, t.nextProbeTime = t.Random.Uint64()|1, now+HeartbeatInterval*3/4
	t.probes = append(t.probes, probe{heartbeat.Probe, heartbeat.Height, now, t.Uptime, map[wire.Peer]time.Duration{}})
}

// recordAnswer takes any heartbeat. A returned nonce also stands for the earlier ones, which may have been lost.
func (t *Table) recordAnswer(producer wire.Peer, heartbeat *wire.Heartbeat) {
	peer := t.peers.At(producer)
	for _, probe := range slices.Backward(t.probes) {
		if probe.nonce == heartbeat.Echo {
			peer.echoedTime = max(peer.echoedTime, probe.sendTime)
		}
		if _, isAnswered := probe.delays[producer]; !isAnswered && probe.sendTime <= peer.echoedTime && probe.height <= heartbeat.Height {
			probe.delays[producer] = t.Loop.Elapsed() - probe.sendTime
		}
	}
}

// computeResponseDelay counts an unanswered probe with its age.
func (t *Table) computeResponseDelay(producer wire.Peer) time.Duration {
	var delays []time.Duration
	for _, probe := range t.probes {
		if delay, isAnswered := probe.delays[producer]; probe.sendTime <= t.peers.At(producer).absentTime {
			continue
		} else if isAnswered {
			delays = append(delays, delay)
		} else {
			delays = append(delays, t.Loop.Elapsed()-probe.sendTime)
		}
	}
	if slices.Sort(delays); len(delays) < minProbeCount {
		return unknownDelay
	}
	return delays[len(delays)-1-len(delays)/outlierDivisor]
}

// computePendingDelay returns the age of producer's oldest unanswered probe.
func (t *Table) computePendingDelay(producer wire.Peer) time.Duration {
	if t.IsAbsent(producer) {
		return unknownDelay
	}
	for _, probe := range t.probes {
		if _, isAnswered := probe.delays[producer]; !isAnswered && probe.sendTime > t.peers.At(producer).absentTime {
			return t.Uptime - probe.sendUptime
		}
	}
	return 0
}

func (t *Table) getResponseDelay(producer wire.Peer) time.Duration {
	return t.peers.At(producer).responseDelay
}

// computeQuorumDelay returns the longest delay within the fastest quorum, which includes this producer.
func (t *Table) computeQuorumDelay(getDelay func(wire.Peer) time.Duration) time.Duration {
	delays := make([]time.Duration, 1, 1+len(t.Producers))
	for _, producer := range t.ListOthers() {
		delays = append(delays, getDelay(producer))
	}
	slices.Sort(delays)
	return delays[t.GetCurrentEpoch().ProducerQuorum()-1]
}

// Tick finds the producers that answer one timeout later than a quorum does. So a slow network, or a stall of this
// producer, counts against nobody, nor does a delay that every quorum has.
// allowance extends the timeout for large blocks. isVoting is wire.Heartbeat.IsVoting of this producer.
func (t *Table) Tick(allowance time.Duration, isVoting bool) {
	t.updateTimeout()
	maxResponseDelay := t.computeQuorumDelay(t.getResponseDelay) + t.timeout + allowance
	maxPendingDelay := t.computeQuorumDelay(t.computePendingDelay) + t.timeout + allowance
	for _, producer := range t.Producers {
		peer := t.peers.At(producer)
		peer.isLate = peer.responseDelay != unknownDelay && peer.responseDelay > maxResponseDelay
		peer.isOverdue = t.computePendingDelay(producer) > maxPendingDelay
		// A producer that returns from an outage is measured afresh.
		if peer.heartbeat == nil || !peer.heartbeat.IsVoting || peer.isDisconnected || t.Uptime-peer.lastHeartbeatTime > probeWindow {
			peer.absentTime = t.Loop.Elapsed()
		}
	}
	epoch := t.GetCurrentEpoch()
	// A producer that skips more than the faulty ones has a fault itself. Ignoring it keeps some producer admitting.
	isSkipping := func(heartbeat *wire.Heartbeat) bool {
		return heartbeat.LateProducers>>epoch.GetProducerIndex(t.Self)&1 == 1 && bits.OnesCount64(heartbeat.LateProducers) <= epoch.GetFaultLimit()
	}
	if !isVoting || t.CountSelf() == 0 || t.CountMatches(isSkipping) <= epoch.GetFaultLimit() {
		t.skippedSince = t.Loop.Elapsed()
	}
	t.isTooSlow = t.Loop.Elapsed()-t.skippedSince >= minSkippedTime
}

// GetLateProducers returns wire.Heartbeat.LateProducers.
func (t *Table) GetLateProducers() (producers uint64) {
	for index, producer := range t.GetCurrentEpoch().ProducerPeers {
		if t.IsAbsent(producer) || t.peers.At(producer).isLate {
			producers |= 1 << index
		}
	}
	return producers
}

// ListDelaysMS returns wire.Heartbeat.DelaysMS.
func (t *Table) ListDelaysMS() []uint16 {
	producers := t.GetCurrentEpoch().ProducerPeers
	delays := make([]uint16, len(producers))
	for index, producer := range producers {
		peer := t.peers.At(producer)
		delays[index] = uint16(min(max(peer.responseDelay, peer.lateProposalDelay), unknownDelay).Milliseconds())
	}
	return delays
}

// IsTooSlow reports whether more producers than can be faulty have skipped this one as late for minSkippedTime.
func (t *Table) IsTooSlow() bool { return t.isTooSlow }
