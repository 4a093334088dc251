package simulation

import (
	"errors"
	"reflect"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
)

// schedulePipelineFaults makes half of the seeds at depth 2 stall a height, and fail producers that sign for its child.
func (s *simulation) schedulePipelineFaults() {
	if s.chain.GetDepth() == 1 || s.hasAdversary() || s.script != nil || s.drawChance(0.5) {
		return
	}
	s.repeat(2*s.MeanFaultGap, func() {
		if s.isHealed {
			return
		}
		s.faults.addLinkRule(&linkRule{lossRate: 1, messageType: reflect.TypeOf(choose[wire.Message](s.random, &wire.Vote{}, &wire.Final{}, &wire.SealedBlock{}))})
		s.faults.crashTrigger = func(sender *node, message any) {
			if _, isOrdering := message.(*wire.Ordering); isOrdering && sender.hasTwoOpenHeights() && s.drawChance(0.3) {
				s.faults.crashTrigger = nil
				s.scheduler.After(0, func() { s.failProducer(sender) })
			}
		}
	})
}

// failProducer crashes n, restarts many nodes, or removes the write-ahead log of n with or without its database.
func (s *simulation) failProducer(n *node) {
	switch {
	case s.isHealed || n.process == nil:
	case s.faults.mayLoseDisk(n) && s.drawChance(0.7):
		replacement := newEmptyDisk()
		if s.drawChance(0.5) {
			replacement = n.disk.clone()
			assertSuccess(errors.Join(replacement.files.Rename(agreement.LogFileName, "lost"), replacement.files.SyncDirectory()))
		}
		n.hasLostDisk = true
		s.faults.replaceDisk(n, replacement, counterEmptyDisk)
	case s.drawChance(0.3):
		s.faults.injectRestartOfAll()
	default:
		s.faults.crashAndRestart(n)
	}
}

// hasTwoOpenHeights reports whether a running producer has signed above the lowest height whose outcome it has not synced.
func (n *node) hasTwoOpenHeights() bool {
	return n.process != nil && n.process.orderingHeight > n.process.GetStatus().Height
}
