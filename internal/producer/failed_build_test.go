package producer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/protocol"
)

// misselectingPolicy selects extra with every pending transfer, as a faulty selection would.
type misselectingPolicy struct {
	proposal.HonestPolicy
	extra []*mempool.Entry
}

func (p misselectingPolicy) SelectTransfers(_ uint64, _ *protocol.Header, listed, pending []*mempool.Entry) []*mempool.Entry {
	if len(pending) == 0 {
		return listed
	}
	return slices.Concat(listed, p.extra, pending)
}

func TestFailedBuildDropsOnlyTheUnlistedTransfersThatAreSkipped(t *testing.T) {
	n := newNetwork(t, 4, nil)
	skipped := mempool.NewEntries(n.Chain.ID, []protocol.Transfer{n.NewTransfer(20, 1, 1, 7), n.NewTransfer(21, 1, 1, 7), n.NewTransfer(22, 1, 1, 7)})
	for _, machine := range n.getProducers() {
		machine.policy = misselectingPolicy{extra: skipped}
	}
	n.startAll()
	listed := n.NewTransfer(19, 1, 1, 0)
	listedID, err := n.nodes[4].host.SubmitForInclusion(&listed, nil, "wallet")
	n.check(err)
	for range 5 {
		n.waitForReceipts(0, n.submit(0, 10), 3*time.Second)
	}
	n.waitForReceipts(0, []protocol.Hash{listedID}, time.Second)
}
