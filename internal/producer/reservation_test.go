package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

// The log has no proposal or prevote of round 0, so only the reservation keeps a restart from signing them again.
func TestPowerLossAfterTheFirstPrevotesSignsNoSecondOne(t *testing.T) {
	n := newNetwork(t, 4, useShortInterval)
	n.forbidEquivocation()
	n.startAll()
	healedFilter, prevoters := n.links.Filter, map[wire.Peer]bool{}
	dropMessages(n, func(sender, _ wire.Peer, batch *wire.Ordering) bool {
		isPrevote := ordering.Step(batch.Messages[0].Step) == ordering.Prevote
		if isPrevote && batch.Messages[0].HeaderHash != (protocol.Hash{}) {
			prevoters[sender] = true
			healedFilter(sender, sender, batch) // It records the signature.
		}
		return isPrevote
	})
	n.waitUntil(time.Second, "the prevote of every producer", func() bool { return len(prevoters) == 4 })
	n.restart(0, 1, 2, 3)
	n.links.Filter = healedFilter
	n.waitForBlocks(2, 3*time.Second)
}

func TestPowerLossAfterThePrecommitsDoesNotSendTheReservation(t *testing.T) {
	n := newNetwork(t, 4, useShortInterval)
	n.forbidEquivocation()
	n.startAll()
	healedFilter, precommits := n.links.Filter, map[wire.Peer]protocol.Hash{}
	dropMessages(n, func(_, _ wire.Peer, _ *wire.SealShare) bool { return true })
	dropMessages(n, func(sender, _ wire.Peer, batch *wire.Ordering) bool {
		last := batch.Messages[len(batch.Messages)-1]
		if ordering.Step(last.Step) == ordering.Precommit {
			precommits[sender] = last.HeaderHash
			healedFilter(sender, sender, batch) // It records the signature.
		}
		return ordering.Step(last.Step) == ordering.Precommit
	})
	n.waitUntil(time.Second, "the precommit of every producer", func() bool { return len(precommits) == 4 })
	n.restart(0, 1, 2, 3)
	n.links.Filter = healedFilter
	n.waitForBlocks(2, 3*time.Second)
	if block, err := n.nodes[0].producer.GetBlock(2); err != nil || block.Header.Hash() != precommits[0] {
		t.Errorf("number 2 is not the precommitted header %s: %v", precommits[0], err)
	}
}
