package relay

import (
	"math"
	"slices"
	"time"
)

const (
	// Before the seal, a producer sends at prepositionRateFactor times Settings.UploadMbit, in steps of pacingInterval.
	// Its network interface has one queue, so a burst would delay its prevote and precommit (journal/prepositioned-buckets.md).
	prepositionRateFactor = 4
	pacingInterval        = 2 * time.Millisecond
	// minPrepositionGroupSize is the mean count of members in a group from which a relay outside the committee pays.
	minPrepositionGroupSize = 4
	// maxPrepositionAge leaves the header a second to reach the hosts within earlyLifetime.
	maxPrepositionAge = earlyLifetime - time.Second
)

// canPreposition reports whether the block's shards go out before the seal. Its relays are then mostly no members,
// which costs each group a copy and a hop, unless every host is a member. Leaves are reached through the router, and are no relays.
func (b *outgoingBlock) canPreposition() bool {
	return b.isFirstProposal && (b.copyCount*minPrepositionGroupSize <= b.committeeSize || b.committeeSize == b.hostCount) && !slices.Contains(b.isLeaf, true)
}

// sendUnsent starts the block's next push. They run one at a time, so that each knows the relays' loads from the earlier ones.
func (d *Distributor) sendUnsent(block *outgoingBlock) {
	isSealed := block.committees != nil
	if !block.IsProducer(d.Self) || block.sources == nil || block.isPushRunning || !isSealed && !block.canPreposition() {
		return
	}
	isFirst, backups := !block.isFirstDrawSent, block.backups[block.sentBackupCount:]
	isTakeover := !isFirst && isSealed && d.startTakeoverIfDue(block)
	var current *push
	switch {
	case isFirst:
		block.isFirstDrawSent, block.pushTime, block.subscriptions = true, d.Loop.Elapsed(), d.homes.CopySubscriptions(block.Epoch)
		current = d.newPush(block, d.startFirstPush(block), 0)
	case isTakeover:
		current, backups = d.newPush(block, block.notifiedProducers, block.presumedProducers), block.backups[:block.sentBackupCount]
	case isSealed && len(backups) > 0:
		current = d.newPush(block, d.findPushingProducers(block), 0)
	default:
		return
	}
	if !isSealed {
		backups = nil
	} else if !isTakeover {
		block.sentBackupCount = len(block.backups)
	}
	block.isPushRunning = true
	d.runPush(current, func() {
		if current.findOwnHosts(); isFirst || isTakeover {
			current.planFirstDraw()
		}
		current.planCommittees(backups)
		current.sendToLeaves(&d.Options)
		current.queueDeliveries()
	})
}

// runPush runs plan outside the loop, and sends what is due of the push: everything, once the block is sealed.
func (d *Distributor) runPush(current *push, plan func()) {
	block, maxSize := current.block, math.MaxInt
	if block.committees == nil {
		maxSize = int(prepositionRateFactor * d.settings.getUploadRate() * (d.Loop.Elapsed() - block.pushTime + pacingInterval).Seconds())
	}
	d.Loop.Go(func() func() {
		plan()
		current.sendQueued(d.Network, maxSize)
		return func() {
			if len(current.unsent) == 0 {
				block.isPushRunning = false
				d.sendUnsent(block)
			} else if d.findBlock(block.hash) == block {
				d.Loop.After(pacingInterval, func() { d.runPush(current, func() {}) })
			}
		}
	})
}
