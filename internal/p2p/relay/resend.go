package relay

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// When many hosts fail at once, producers still choose them as relays of the next block, and up to half of its buckets
// lack a shard. Hosts notice that only after several times the relay's usual duration. A producer notices sooner,
// by comparing its relays with each other (journal/relay.md).
const (
	// minComparedRelayCount is the fewest relays whose median acknowledgement time is a useful deadline.
	minComparedRelayCount = 8
	// The deadline is acknowledgementSlack after the later of twice that median and 1.5 times Distributor.answerTime.
	acknowledgementSlack = 10 * time.Millisecond
	// Up to 1/toleratedSilenceDivisor of the relays are left to the code's redundancy, so that the slowest hosts of
	// a healthy network cause no traffic.
	toleratedSilenceDivisor = 8
	// Distributor.answerTime falls by at most 1/answerTimeDecayDivisor per block.
	answerTimeDecayDivisor = 16
)

// acknowledgements tracks the relays of one producer's draw 0 shards. A tree's relays are not tracked.
type acknowledgements struct {
	sendTime    time.Time
	assignments []assignment
	relays      map[wire.Peer]relayState
	// largestAcknowledgedSize is the largest size among the acknowledgedCount relays that have answered.
	acknowledgedCount, largestAcknowledgedSize int
	isResendScheduled                          bool
}

type assignment struct {
	shard wire.Shard
	relay wire.Peer
}

type relayState struct {
	// size is the bytes of the shards that were sent to the relay.
	size            int
	hasAcknowledged bool
}

func (a *acknowledgements) recordAssignment(shard wire.Shard, relay wire.Peer, now time.Time) {
	if a.relays == nil {
		a.sendTime, a.relays = now, map[wire.Peer]relayState{}
	}
	a.relays[relay] = relayState{size: a.relays[relay].size + getShardSize(&shard)}
	a.assignments = append(a.assignments, assignment{shard, relay})
}

// isSilent applies at the deadline. A relay with far more bytes than any that has answered may still be receiving them.
func (a *acknowledgements) isSilent(relay wire.Peer) bool {
	state := a.relays[relay]
	return !state.hasAcknowledged && state.size <= 2*a.largestAcknowledgedSize
}

// handleAcknowledgement updates answerTime, and schedules the block's only resend once half of the relays have answered.
func (d *Distributor) handleAcknowledgement(block *outgoingBlock, host wire.Peer) {
	state, isRelay := block.relays[host]
	if !isRelay || state.hasAcknowledged {
		return
	}
	block.relays[host] = relayState{size: state.size, hasAcknowledged: true}
	block.acknowledgedCount++
	block.largestAcknowledgedSize = max(block.largestAcknowledgedSize, state.size)
	relayCount, elapsed := len(block.relays), min(max(d.Loop.Now().Sub(block.sendTime), 0), maxStallTimeout)
	if relayCount-block.acknowledgedCount == relayCount/toleratedSilenceDivisor {
		d.answerTime = max(elapsed, d.answerTime-d.answerTime/answerTimeDecayDivisor)
	}
	if !block.isResendScheduled && relayCount >= minComparedRelayCount && 2*block.acknowledgedCount >= relayCount {
		block.isResendScheduled = true
		d.Loop.After(max(elapsed, 3*d.answerTime/2-elapsed)+acknowledgementSlack, func() { d.resendShards(block) })
	}
}

// resendShards gives each shard of a silent relay to a host of its committee that has acknowledged, if there is one.
func (d *Distributor) resendShards(block *outgoingBlock) {
	silentCount := 0
	for relay := range block.relays {
		if block.isSilent(relay) {
			silentCount++
		}
	}
	if d.findBlock(block.hash) != block || toleratedSilenceDivisor*silentCount <= len(block.relays) {
		return
	}
	planner := d.newPlanner(block)
	for _, assigned := range block.assignments {
		if !block.isSilent(assigned.relay) {
			continue
		}
		hosts := d.listCommitteeHosts(block.committees, wire.Committee{Bucket: assigned.shard.Bucket})
		candidates := slices.DeleteFunc(slices.Clone(hosts), func(host wire.Peer) bool { return !block.relays[host].hasAcknowledged })
		if len(candidates) > 0 {
			chosen := planner.chooseRelay(&assigned.shard, d.Self, candidates, make([]int, len(candidates)), 1)
			planner.assign(assigned.shard, candidates[chosen], len(hosts))
			d.statistics.ResentShards++
		}
	}
	d.statistics.PushedBytes += planner.outbox.flush(d.Network, block.hash)
}
