package simulation

import (
	"reflect"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// faultKinds holds each fault's injection. A fault ends by itself after a seeded duration, or at healing.
var faultKinds = []func(*faultInjector){
	(*faultInjector).injectLoss,
	(*faultInjector).injectTypeLoss,
	(*faultInjector).injectDelay,
	(*faultInjector).injectDuplication,
	(*faultInjector).injectPartition,
	(*faultInjector).injectPause,
	(*faultInjector).injectSlowWork,
	(*faultInjector).injectClockSkew,
	(*faultInjector).injectCrash,
	(*faultInjector).injectCrashAfterSigning,
	(*faultInjector).injectRestartOfAll,
	(*faultInjector).injectWriteFailure,
	(*faultInjector).injectEmptyDisks,
	(*faultInjector).injectOldDisk,
	(*faultInjector).injectProducerClockStep,
}

// lossTargets are the messages whose selective loss splits the nodes' views.
var lossTargets = []wire.Message{
	&wire.Ordering{}, &wire.Ordering{}, &wire.SealShare{}, &wire.ProposalBody{}, &wire.Heartbeat{}, &wire.Transfers{}, &wire.SealedBlock{},
	&wire.Shards{}, &wire.Vote{}, &wire.VoidVote{}, &wire.Final{}, &wire.Void{}, &wire.CertifiedList{}, &wire.CertifiedList{},
	&wire.ListProposal{}, &wire.ListSignature{}, &wire.RecoveryAnswer{}, &wire.GossipRecord{},
}

// leafLossTargets are the further ones of a network with leaves.
var leafLossTargets = []wire.Message{&wire.SurveyQuery{}, &wire.SurveyAnswer{}, &wire.SurveyResult{}, &wire.SumRequest{}, &wire.Share{}, &wire.PartialSum{}}

// faultInjector starts a seed's network, process and disk faults, and ends them.
type faultInjector struct {
	simulation *simulation
	linkRules  []*linkRule
	// crashTrigger, if not nil, sees each message that one of the simulation's nodes sends.
	crashTrigger func(sender *node, message any)
}

func (f *faultInjector) scheduleFault() {
	s := f.simulation
	s.repeat(s.MeanFaultGap, func() {
		if !s.isHealed && len(s.FaultKinds) > 0 {
			faultKinds[choose(s.random, s.FaultKinds...)](f)
		}
	})
}

// scheduleUndo runs undo when a fault ends, unless healing comes first.
func (f *faultInjector) scheduleUndo(undo func()) {
	s := f.simulation
	duration := s.scheduler.DrawDuration(0, choose(s.random, 100*time.Millisecond, time.Second, time.Second, 4*time.Second))
	s.scheduler.After(duration, func() {
		if !s.isHealed {
			undo()
		}
	})
}

func (f *faultInjector) scheduleRestart(n *node) {
	s := f.simulation
	if s.isHealed {
		n.start()
	}
	f.scheduleUndo(func() {
		n.start()
		if s.adversary != nil {
			s.adversary.handleHostRestart(n)
		}
	})
}

// heal ends every fault. Clocks stay apart by up to a tenth of max_clock_drift_ms.
func (f *faultInjector) heal() {
	s := f.simulation
	s.writeTrace("healing")
	s.isHealed, f.linkRules, f.crashTrigger = true, nil, nil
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
func (f *faultInjector) injectTotalDiskLoss() {
	s := f.simulation
	for _, n := range s.nodes {
		if n.isProducer() || s.hasAdversary() {
			n.hasLostDisk = true
			f.replaceDisk(n, newEmptyDisk(), counterEmptyDisk)
			if s.adversary != nil {
				s.adversary.handleHostRestart(n)
			}
		}
	}
}

func (f *faultInjector) addLinkRule(rule *linkRule) {
	s := f.simulation
	rule.senders, rule.receivers = s.drawPeerSet(choose(s.random, 0.3, 1)), s.drawPeerSet(choose(s.random, 0.3, 0.6, 1))
	s.writeTrace("link rule %+v", *rule)
	f.linkRules = append(f.linkRules, rule)
	f.scheduleUndo(func() {
		f.linkRules = slices.DeleteFunc(f.linkRules, func(other *linkRule) bool { return other == rule })
	})
}

func (f *faultInjector) injectLoss() {
	f.addLinkRule(&linkRule{lossRate: choose(f.simulation.random, 0.02, 0.2, 0.6)})
}

func (f *faultInjector) injectTypeLoss() {
	targets := lossTargets
	if f.simulation.overlay != nil {
		targets = slices.Concat(lossTargets, leafLossTargets)
	}
	f.addLinkRule(&linkRule{lossRate: 1, messageType: reflect.TypeOf(choose(f.simulation.random, targets...))})
}

func (f *faultInjector) injectDelay() {
	f.addLinkRule(&linkRule{maxDelay: choose(f.simulation.random, 50*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond)})
}

func (f *faultInjector) injectDuplication() { f.addLinkRule(&linkRule{duplicationRate: 0.3}) }

// injectPartition cuts a seeded side, or all producers, from the rest, in one direction or both.
func (f *faultInjector) injectPartition() {
	s := f.simulation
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
	f.scheduleUndo(func() { setBlocked(false) })
}

func (f *faultInjector) injectPause() {
	s := f.simulation
	if n := choose(s.random, s.nodes...); n.process != nil {
		s.writeTrace("%s pauses", n.name)
		n.process.loop.Pause()
		f.scheduleUndo(n.process.loop.Resume)
	}
}

// injectSlowWork slows and reorders a node's disk writes and verifications.
func (f *faultInjector) injectSlowWork() {
	s := f.simulation
	if n := choose(s.random, s.nodes...); n.process != nil {
		s.writeTrace("%s has slow work", n.name)
		loop := n.process.loop
		loop.MaxWorkDelay, loop.stallRate = choose(s.random, s.MaxWorkDelay, 50*time.Millisecond, 400*time.Millisecond), 0.2
		f.scheduleUndo(func() { loop.MaxWorkDelay, loop.stallRate = s.MaxWorkDelay, 0 })
	}
}

func (f *faultInjector) injectClockSkew() {
	s := f.simulation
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

func (f *faultInjector) crashAndRestart(n *node) {
	n.crash(f.simulation.drawChance(0.8))
	f.scheduleRestart(n)
}

func (f *faultInjector) injectCrash() {
	f.crashAndRestart(choose(f.simulation.random, f.simulation.nodes...))
}

// injectCrashAfterSigning crashes a node just after a signature leaves it, when a missing sync matters.
func (f *faultInjector) injectCrashAfterSigning() {
	s := f.simulation
	target := reflect.TypeOf(choose[wire.Message](s.random, &wire.Vote{}, &wire.Vote{}, &wire.VoidVote{}, &wire.ListSignature{}, &wire.Ordering{}, &wire.SealShare{}))
	f.crashTrigger = func(sender *node, message any) {
		if p := sender.process; reflect.TypeOf(message) == target && s.drawChance(0.5) {
			f.crashTrigger = nil
			s.scheduler.After(s.scheduler.DrawDuration(0, choose(s.random, 0, s.MaxNetworkDelay)), func() {
				if sender.process == p && !s.isHealed {
					f.crashAndRestart(sender)
				}
			})
		}
	}
}

func (f *faultInjector) injectRestartOfAll() {
	s := f.simulation
	share := choose(s.random, 0.5, 1)
	for _, n := range s.nodes {
		if s.drawChance(share) {
			f.crashAndRestart(n)
		}
	}
}

func (f *faultInjector) injectWriteFailure() {
	s := f.simulation
	if n := choose(s.random, s.nodes...); n.process != nil {
		s.writeTrace("%s has a failing disk", n.name)
		n.failDiskAfter(8)
	}
}

func (f *faultInjector) mayLoseDisk(n *node) bool {
	s := f.simulation
	if n.isProducer() {
		return s.MayProducerLoseDisk[n.peer]
	}
	return s.MayHostLoseRecord[positions.GetHostIndex(s.chain, n.peer)]
}

func (f *faultInjector) injectEmptyDisks() {
	s := f.simulation
	share := choose(s.random, 0.2, 0.5, 1)
	for _, n := range s.nodes {
		if f.mayLoseDisk(n) && s.drawChance(share) {
			n.hasLostDisk = true
			f.replaceDisk(n, newEmptyDisk(), counterEmptyDisk)
		}
	}
}

// injectOldDisk restores a copy of a disk later. A rolled-back signing record counts as dishonest stake where
// producers seal twice, so there the copy leaves the record out, as a backup does.
func (f *faultInjector) injectOldDisk() {
	s := f.simulation
	n := choose(s.random, s.nodes...)
	keepsRecord := n.isProducer() || s.isProgressRequired()
	if n.isProducer() && !f.mayLoseDisk(n) {
		return
	}
	backup := n.disk.clone()
	f.scheduleUndo(func() {
		if n.hasOldDisk = keepsRecord; !keepsRecord {
			n.hasLostDisk, backup.files = true, newEmptyDisk().files
		}
		f.replaceDisk(n, backup, counterOldDisk)
		if !n.isProducer() {
			s.observer.recordForgottenLists(n, backup)
		}
	})
}

func (f *faultInjector) replaceDisk(n *node, replacement disk, counter Counter) {
	s := f.simulation
	s.countIf(counter == counterEmptyDisk && n.hasTwoOpenHeights(), counterPipelinedLogLoss)
	n.crash(true)
	s.writeTrace("%s gets an %s", n.name, counter)
	s.count(counter)
	n.disk = replacement
	n.diskGeneration++
	f.scheduleRestart(n)
}
