package simulation

import (
	"reflect"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// faultKinds holds each fault's injection. A fault ends by itself after a seeded duration, or at healing.
var faultKinds = []func(*simulation){
	(*simulation).injectLoss,
	(*simulation).injectTypeLoss,
	(*simulation).injectDelay,
	(*simulation).injectDuplication,
	(*simulation).injectPartition,
	(*simulation).injectPause,
	(*simulation).injectSlowWork,
	(*simulation).injectClockSkew,
	(*simulation).injectCrash,
	(*simulation).injectCrashAfterSigning,
	(*simulation).injectRestartOfAll,
	(*simulation).injectWriteFailure,
	(*simulation).injectEmptyDisks,
	(*simulation).injectOldDisk,
	(*simulation).injectProducerClockStep,
}

// lossTargets are the messages whose selective loss splits the nodes' views.
var lossTargets = []wire.Message{
	&wire.Ordering{}, &wire.Ordering{}, &wire.SealShare{}, &wire.ProposalBody{}, &wire.Heartbeat{}, &wire.Transfers{}, &wire.SealedBlock{},
	&wire.Shards{}, &wire.Vote{}, &wire.VoidVote{}, &wire.Final{}, &wire.Void{}, &wire.CertifiedList{}, &wire.CertifiedList{},
	&wire.ListProposal{}, &wire.ListSignature{}, &wire.RecoveryAnswer{}, &wire.GossipRecord{},
}

// leafLossTargets are the further ones of a network with leaves.
var leafLossTargets = []wire.Message{&wire.SurveyQuery{}, &wire.SurveyAnswer{}, &wire.SurveyResult{}, &wire.SumRequest{}, &wire.Share{}, &wire.PartialSum{}}

func (s *simulation) scheduleFault() {
	s.repeat(s.MeanFaultGap, func() {
		if !s.isHealed && len(s.FaultKinds) > 0 {
			faultKinds[choose(s.random, s.FaultKinds...)](s)
		}
	})
}

// scheduleUndo runs undo when a fault ends, unless healing comes first.
func (s *simulation) scheduleUndo(undo func()) {
	duration := s.scheduler.DrawDuration(0, choose(s.random, 100*time.Millisecond, time.Second, time.Second, 4*time.Second))
	s.scheduler.After(duration, func() {
		if !s.isHealed {
			undo()
		}
	})
}

func (s *simulation) scheduleRestart(n *node) {
	if s.isHealed {
		n.start()
	}
	s.scheduleUndo(func() {
		n.start()
		if s.adversary != nil {
			s.adversary.handleHostRestart(n)
		}
	})
}

// heal ends every fault. Clocks stay apart by up to a tenth of max_clock_drift_ms.
func (s *simulation) heal() {
	s.writeTrace("healing")
	s.isHealed, s.linkRules, s.crashTrigger = true, nil, nil
	s.healedEpoch = s.chain.GetLatestEpoch().Index
	s.network.Heal()
	for _, n := range s.nodes {
		if n.isDiskFailing {
			n.crash(true)
		}
		n.start()
		n.setClockOffset(n.clockOffset % (s.chain.GetGenesisEpoch().MaxClockDrift() / 20))
		if n.process != nil {
			n.process.loop.MaxWorkDelay, n.process.loop.stallRate = s.MaxWorkDelay, 0
			n.process.loop.Resume()
		}
	}
}

// injectTotalDiskLoss empties the disks of all producers, or of all hosts if the adversary replaces those. During an open
// height that can halt finality for good, so a seed without a script has it only if it checks only safety.
func (s *simulation) injectTotalDiskLoss() {
	for _, n := range s.nodes {
		if n.isProducer() || s.hasAdversary() {
			n.hasLostDisk = true
			s.replaceDisk(n, newEmptyDisk(), counterEmptyDisk)
			if s.adversary != nil {
				s.adversary.handleHostRestart(n)
			}
		}
	}
}

func (s *simulation) addLinkRule(rule *linkRule) {
	rule.senders, rule.receivers = s.drawPeerSet(choose(s.random, 0.3, 1)), s.drawPeerSet(choose(s.random, 0.3, 0.6, 1))
	s.writeTrace("link rule %+v", *rule)
	s.linkRules = append(s.linkRules, rule)
	s.scheduleUndo(func() {
		s.linkRules = slices.DeleteFunc(s.linkRules, func(other *linkRule) bool { return other == rule })
	})
}

func (s *simulation) injectLoss() {
	s.addLinkRule(&linkRule{lossRate: choose(s.random, 0.02, 0.2, 0.6)})
}

func (s *simulation) injectTypeLoss() {
	targets := lossTargets
	if s.overlay != nil {
		targets = slices.Concat(lossTargets, leafLossTargets)
	}
	s.addLinkRule(&linkRule{lossRate: 1, messageType: reflect.TypeOf(choose(s.random, targets...))})
}

func (s *simulation) injectDelay() {
	s.addLinkRule(&linkRule{maxDelay: choose(s.random, 50*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond)})
}

func (s *simulation) injectDuplication() { s.addLinkRule(&linkRule{duplicationRate: 0.3}) }

// injectPartition cuts a seeded side, or all producers, from the rest, in one direction or both.
func (s *simulation) injectPartition() {
	side, isOneWay := s.drawPeerSet(choose(s.random, 0.2, 0.5)), s.drawChance(0.4)
	if isProducerSide := s.drawChance(0.5); s.drawChance(0.2) {
		for peer := range side {
			side[peer] = positions.IsProducer(s.chain, wire.Peer(peer)) == isProducerSide
		}
	}
	setBlocked := func(isBlocked bool) {
		s.writeTrace("partition %v, one-way %t, blocked %t", side, isOneWay, isBlocked)
		for sender := range side {
			for receiver := range side {
				if side[sender] != side[receiver] && (side[sender] || !isOneWay) {
					s.network.SetBlocked(wire.Peer(sender), wire.Peer(receiver), isBlocked)
				}
			}
		}
	}
	setBlocked(true)
	s.scheduleUndo(func() { setBlocked(false) })
}

func (s *simulation) injectPause() {
	if n := choose(s.random, s.nodes...); n.process != nil {
		s.writeTrace("%s pauses", n.name)
		n.process.loop.Pause()
		s.scheduleUndo(n.process.loop.Resume)
	}
}

// injectSlowWork slows and reorders a node's disk writes and verifications.
func (s *simulation) injectSlowWork() {
	if n := choose(s.random, s.nodes...); n.process != nil {
		s.writeTrace("%s has slow work", n.name)
		loop := n.process.loop
		loop.MaxWorkDelay, loop.stallRate = choose(s.random, s.MaxWorkDelay, 50*time.Millisecond, 400*time.Millisecond), 0.2
		s.scheduleUndo(func() { loop.MaxWorkDelay, loop.stallRate = s.MaxWorkDelay, 0 })
	}
}

func (s *simulation) injectClockSkew() {
	limit := 3 * s.chain.GetGenesisEpoch().MaxClockDrift() / 2
	n := choose(s.random, s.nodes...)
	n.setClockOffset(s.scheduler.DrawDuration(-limit, limit))
	s.writeTrace("%s has clock offset %v", n.name, n.clockOffset)
}

func (n *node) setClockOffset(offset time.Duration) {
	if n.clockOffset = offset; n.process != nil {
		n.process.loop.ClockOffset = offset
	}
}

func (s *simulation) crashAndRestart(n *node) {
	n.crash(s.drawChance(0.8))
	s.scheduleRestart(n)
}

func (s *simulation) injectCrash() { s.crashAndRestart(choose(s.random, s.nodes...)) }

// injectCrashAfterSigning crashes a node just after a signature leaves it, when a missing sync matters.
func (s *simulation) injectCrashAfterSigning() {
	target := reflect.TypeOf(choose[wire.Message](s.random, &wire.Vote{}, &wire.Vote{}, &wire.VoidVote{}, &wire.ListSignature{}, &wire.Ordering{}, &wire.SealShare{}))
	s.crashTrigger = func(sender *node, message any) {
		if p := sender.process; reflect.TypeOf(message) == target && s.drawChance(0.5) {
			s.crashTrigger = nil
			s.scheduler.After(s.scheduler.DrawDuration(0, choose(s.random, 0, s.MaxNetworkDelay)), func() {
				if sender.process == p && !s.isHealed {
					s.crashAndRestart(sender)
				}
			})
		}
	}
}

func (s *simulation) injectRestartOfAll() {
	share := choose(s.random, 0.5, 1)
	for _, n := range s.nodes {
		if s.drawChance(share) {
			s.crashAndRestart(n)
		}
	}
}

func (s *simulation) injectWriteFailure() {
	if n := choose(s.random, s.nodes...); n.process != nil {
		s.writeTrace("%s has a failing disk", n.name)
		n.failDiskAfter(8)
	}
}

func (s *simulation) mayLoseDisk(n *node) bool {
	if n.isProducer() {
		return s.MayProducerLoseDisk[n.peer]
	}
	return s.MayHostLoseRecord[positions.GetHostIndex(s.chain, n.peer)]
}

func (s *simulation) injectEmptyDisks() {
	share := choose(s.random, 0.2, 0.5, 1)
	for _, n := range s.nodes {
		if s.mayLoseDisk(n) && s.drawChance(share) {
			n.hasLostDisk = true
			s.replaceDisk(n, newEmptyDisk(), counterEmptyDisk)
		}
	}
}

// injectOldDisk restores a copy of a disk later. A rolled-back signing record counts as dishonest stake where
// producers seal twice, so there the copy leaves the record out, as a backup does.
func (s *simulation) injectOldDisk() {
	n := choose(s.random, s.nodes...)
	keepsRecord := n.isProducer() || s.isProgressRequired()
	if n.isProducer() && !s.mayLoseDisk(n) {
		return
	}
	backup := n.disk.clone()
	s.scheduleUndo(func() {
		if n.hasOldDisk = keepsRecord; !keepsRecord {
			n.hasLostDisk, backup.files = true, newEmptyDisk().files
		}
		s.replaceDisk(n, backup, counterOldDisk)
		if !n.isProducer() {
			s.observer.recordForgottenLists(n, backup)
		}
	})
}

func (s *simulation) replaceDisk(n *node, replacement disk, counter Counter) {
	s.countIf(counter == counterEmptyDisk && n.hasTwoOpenHeights(), counterPipelinedLogLoss)
	n.crash(true)
	s.writeTrace("%s gets an %s", n.name, counter)
	s.count(counter)
	n.disk = replacement
	n.diskGeneration++
	s.scheduleRestart(n)
}
