package checker_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestNextSlotListsATransferWhoseOpenSlotFails(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newFullNetwork(t, &censorPolicy{}, nil)
		host := n.hosts[0]
		slot := host.GetStatus().FinalNumber + 1
		n.waitUntil(2*time.Second, "a new slot", func() bool { return host.GetStatus().FinalNumber == slot })
		n.scheduler.RunFor(800 * time.Millisecond)
		n.isDropped = func(entry envelope) bool {
			message, isProposal := entry.message.(*wire.ListProposal)
			return isProposal && message.Proposal.Slot == slot
		}
		startTime := n.scheduler.Elapsed()
		n.obtainList(host, n.NewTransfer(5, 6, 7, 0), nil)
		if delay, maxDelay := n.scheduler.Elapsed()-startTime, 400*time.Millisecond+n.Chain.GetGenesisEpoch().GetDueDelay(); delay > maxDelay {
			t.Fatalf("the list took %s, expected at most %s", delay, maxDelay)
		}
	})
}
