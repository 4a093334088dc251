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
