package simulation

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

var counterListWithoutRecord = newCounter("list_confirmed_without_signing_record")

var withheldAnswersScript = &script{
	counter: counterListWithoutRecord, mode: modeHonestQuorum, inject: (*simulation).injectWithheldAnswers,
	editScenario: func(s *scenario) {
		s.Parameters.MaxDraws, s.WithholdsAfterHealing, s.MaxFaultPhaseBlocks, s.ListRate = minLiveDraws, false, 14, 0.9
	},
}

// injectWithheldAnswers empties the disk of the smallest honest host. The hosts that keep it from a pool quorum of
// answers, the dishonest ones first, still vote.
func (s *simulation) injectWithheldAnswers() {
	if !s.runUntil(s.FaultDuration, func() bool { return s.observer.getFinalNumber() >= firstAttackedNumber }) {
		return
	}
	getStake := func(peer wire.Peer) int { return int(s.CheckerCounts[positions.GetHostIndex(s.chain, peer)]) }
	honest := slices.DeleteFunc(slices.Clone(s.nodes), (*node).isProducer)
	wiped := slices.MinFunc(honest, func(left, right *node) int { return cmp.Compare(getStake(left.peer), getStake(right.peer)) })
	isSilent, answeringStake := make([]bool, s.getPeerCount()), int(s.chain.GetGenesisEpoch().CheckerCount)-getStake(wiped.peer)
	if answeringStake < s.chain.GetGenesisEpoch().PoolQuorum() {
		return
	}
	for _, isDishonest := range []bool{true, false} {
		for host, peer := range positions.ListHosts(s.chain) {
			if s.IsHostDishonest[host] == isDishonest && peer != wiped.peer && answeringStake >= s.chain.GetGenesisEpoch().PoolQuorum() {
				isSilent[peer], answeringStake = true, answeringStake-getStake(peer)
			}
		}
	}
	for _, messageType := range []reflect.Type{reflect.TypeFor[*wire.RecoveryAnswer](), reflect.TypeFor[*wire.SurveyAnswer]()} {
		s.faults.linkRules = append(s.faults.linkRules, &linkRule{senders: isSilent, receivers: s.drawPeerSet(1), lossRate: 1, messageType: messageType})
	}
	wiped.hasLostDisk = true
	s.faults.replaceDisk(wiped, newEmptyDisk(), counterEmptyDisk)
}

// checkConfirmationWithoutRecord: a host without a signing record confirms no list of a slot that was final at its start,
// unless a final block has resolved it.
func (o *observer) checkConfirmationWithoutRecord(host *node, l *list) {
	if hasCompleteRecord(host.disk) {
		return
	}
	o.count(counterListWithoutRecord)
	if l.proposal.Slot <= host.startNumber && !slices.ContainsFunc(o.finalBlocks[1:], func(b *block) bool { return o.resolvesList(b, l) }) {
		o.reportViolation(PromiseInclusion, "%s has no signing record, started after number %d, and confirms a list of slot %d", host.name, host.startNumber, l.proposal.Slot)
	}
}
