package liveness

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
)

// Heights are divided into terms, which the producers own in rotation. A term's first height is its owner's turn. At every
// other height, round 0 has the leader that the previous height's leader nominated. journal/stable-leader.md has the argument.
const (
	// termDuration is a term's length in block intervals. Blocks may take twice their interval, and a term still lasts a second.
	termDuration = 500 * time.Millisecond
	// skipGracePeriod is how long a producer may still lose its turn after the reports that it is late have ended.
	// It covers the time from a nomination to the start of its height.
	skipGracePeriod = time.Second
	// incumbentPercent scales the nominator's own delay, so that noise does not move the leadership.
	incumbentPercent = 75
	// nominationCount exceeds the count of heights from the lowest open one to the highest nominated one.
	nominationCount = 8
)

// Nomination is the proposed leader of round 0 at Height. Leader and Nominator are producer indexes.
type Nomination struct {
	Height            uint64
	Leader, Nominator int
}

// getTerm returns the number of the term of height, and whether height is its first.
func getTerm(epoch *membership.Epoch, height uint64) (term uint64, isTurn bool) {
	length := uint64(max(termDuration/epoch.BlockInterval(), 1))
	return height / length, height%length == 0
}

// SetNomination records the nomination that the producers of the previous height have passed on.
func (t *Table) SetNomination(nomination Nomination) {
	t.nominations[nomination.Height%nominationCount] = nomination
}

func (t *Table) findNomination(epoch *membership.Epoch, height uint64) *Nomination {
	if nomination := &t.nominations[height%nominationCount]; height > 0 && nomination.Height == height && max(nomination.Leader, nomination.Nominator) < len(epoch.Producers) {
		return nomination
	}
	return nil
}

// GetSchedule returns the leaders of height. A nomination takes a turn only from producers that a correct one reports as late.
func (t *Table) GetSchedule(epoch *membership.Epoch, height uint64) ordering.Schedule {
	term, _ := getTerm(epoch, height)
	owner := int(term % uint64(len(epoch.Producers)))
	schedule := ordering.Schedule{FirstLeader: owner, TermOwner: owner}
	if nomination := t.findNomination(epoch, height); nomination != nil {
		nominated := ordering.Schedule{FirstLeader: nomination.Leader, TermOwner: owner}
		hasRightToTurn := func(index int) bool { return t.Uptime >= t.peers.At(epoch.ProducerPeers[index]).skippableUntil }
		if !slices.ContainsFunc(ListSkippedProducers(epoch, height, nominated), hasRightToTurn) {
			return nominated
		}
	}
	return schedule
}

// ListSkippedProducers returns the indexes of the producers that lose their turn at height under schedule.
func ListSkippedProducers(epoch *membership.Epoch, height uint64, schedule ordering.Schedule) (indexes []int) {
	_, isTurn := getTerm(epoch, height)
	for index := schedule.TermOwner; isTurn && index != schedule.FirstLeader; index = (index + 1) % len(epoch.Producers) {
		indexes = append(indexes, index)
	}
	return indexes
}

// countLateReports returns the count of producers, this one included, that report the producer with index as late.
func (t *Table) countLateReports(index int) int {
	return int(t.GetLateProducers()>>index&1) + t.CountMatches(func(heartbeat *wire.Heartbeat) bool { return heartbeat.LateProducers>>index&1 == 1 })
}

// updateSkippableProducers runs after each heartbeat that reports a late producer.
func (t *Table) updateSkippableProducers(lateProducers uint64) {
	epoch := t.GetCurrentEpoch()
	for index, producer := range epoch.ProducerPeers {
		if lateProducers>>index&1 == 1 && t.countLateReports(index) > epoch.GetFaultLimit() {
			t.peers.At(producer).skippableUntil = t.Uptime + skipGracePeriod
		}
	}
}

// Nominate returns the index of the producer that should lead height, which follows a height that incumbent leads.
//
// A turn passes over a producer only if so many report it as late that every correct producer accepts that in GetSchedule.
// The rest of a term goes to the fastest member of the term's class. There is one class more than there can be faulty producers,
// and the classes are disjoint, so fast faulty producers cannot win every term.
func (t *Table) Nominate(epoch *membership.Epoch, height uint64, incumbent int) int {
	term, isTurn := getTerm(epoch, height)
	count, classCount := len(epoch.Producers), epoch.GetFaultLimit()+1
	owner := int(term % uint64(count))
	best, bestCost := owner, time.Duration(-1)
	for offset := range count {
		index := (owner + offset) % count
		if isTurn {
			if t.countLateReports(index) <= 2*epoch.GetFaultLimit() {
				return index
			}
			continue
		}
		producer := epoch.ProducerPeers[index]
		cost := t.computeReportedDelay(epoch, index)
		// Each of these two conditions outweighs everything after it.
		isUnfit := cost == unknownDelay || t.IsSuspected(producer) || t.peers.At(producer).lateProposalDelay == unknownDelay
		isInOtherClass := uint64(index%classCount) != term%uint64(classCount)
		if index == incumbent {
			cost = cost * incumbentPercent / 100
		}
		if isInOtherClass {
			cost += 2 * unknownDelay
		}
		if isUnfit {
			cost += 4 * unknownDelay
		}
		if bestCost < 0 || cost < bestCost {
			best, bestCost = index, cost
		}
	}
	return best
}

// computeReportedDelay returns the delay at which the others measure the producer with index, without the longest reports,
// which faulty producers may have made. With all producers running, a quorum is within that delay.
func (t *Table) computeReportedDelay(epoch *membership.Epoch, index int) time.Duration {
	var reports []uint16
	for reporter, producer := range epoch.ProducerPeers {
		var delays []uint16
		if producer == t.Self {
			delays = t.ListDelaysMS()
		} else if heartbeat := t.GetHeartbeat(producer); heartbeat != nil {
			delays = heartbeat.DelaysMS
		}
		if reporter != index && index < len(delays) {
			reports = append(reports, delays[index])
		}
	}
	if slices.Sort(reports); len(reports) <= epoch.GetFaultLimit() {
		return unknownDelay
	}
	return time.Duration(reports[len(reports)-1-epoch.GetFaultLimit()]) * time.Millisecond
}

// ObserveFailedRound keeps the leader of a round that decided nothing from being nominated, until it next proposes in a turn.
// For round 0 that includes the nominator, which may have nominated a faulty leader, or several.
func (t *Table) ObserveFailedRound(epoch *membership.Epoch, height uint64, round int32, leader int) {
	indexes := []int{leader}
	if nomination := t.findNomination(epoch, height); round == 0 && nomination != nil {
		indexes = append(indexes, nomination.Nominator)
	}
	for _, index := range indexes {
		if producer := epoch.ProducerPeers[index]; producer != t.Self {
			t.peers.At(producer).lateProposalDelay = unknownDelay
		}
	}
}

// PredictLeader returns the producer that is expected to propose the block of height.
func (t *Table) PredictLeader(height uint64) wire.Peer {
	epoch := t.GetCurrentEpoch()
	schedule := t.GetSchedule(epoch, height)
	if t.findNomination(epoch, height) == nil {
		schedule.FirstLeader = t.Nominate(epoch, height, t.GetSchedule(epoch, height-1).FirstLeader)
	}
	for round := range int32(len(epoch.Producers) + 1) {
		if leader := epoch.ProducerPeers[schedule.GetLeader(round, len(epoch.Producers))]; !t.IsSuspected(leader) {
			return leader
		}
	}
	return epoch.ProducerPeers[schedule.FirstLeader]
}
