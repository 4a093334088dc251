package producer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// A head counts as the latest until one block interval plus 500 ms after it arrived.
func TestKnownBugProducerThatWasJustCutOffServesThePreviousBlock(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.waitUntil(10*time.Second, "another next leader", func() bool {
		status := n.nodes[0].producer.GetStatus()
		return status.Ready && status.FinalNumber == n.getFinalNumber() && *status.Leader != 0
	})
	n.links.Filter = func(_, receiver wire.Peer, _ wire.Message) bool { return receiver != 0 }
	n.waitForBlocks(1, 5*time.Second)
	var violation error
	if account, err := n.nodes[0].producer.GetAccount(testchain.GetAddress(0)); err == nil && account.Certificate.Header.Number < n.getFinalNumber() {
		violation = fmt.Errorf("the producer serves number %d, and number %d is final", account.Certificate.Header.Number, n.getFinalNumber())
	}
	knownbug.ExpectFailure(t, violation)
}

// Hosts 0 to 2 are a pool quorum, but host 2 cannot vote. The votes of the other two left before the partition.
func TestKnownBugProducersWithAPoolQuorumThatCannotVoteServeThePreviousBlock(t *testing.T) {
	n := startIdleNetwork(t)
	n.links.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
		switch message.(type) {
		case *wire.Vote:
			return sender < 6 || sender == 7 && receiver == 3
		case *wire.Final, *wire.Announcement, *wire.SealedBlock:
			return sender != 3 || receiver == 7
		}
		return true
	}
	n.waitForBlocks(1, 5*time.Second)
	n.setPartition(0, 0, 0, 1, 0, 0, 0, 1)
	n.runFor(10 * time.Second)
	var violation error
	if n.readBalance(0) == nil {
		violation = fmt.Errorf("the producer serves number %d, and number %d is final", n.nodes[0].producer.GetStatus().FinalNumber, n.getFinalNumber())
	}
	knownbug.ExpectFailure(t, violation)
}
