package producer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// One request is outstanding at a time, and only its timeout selects another source (journal/imposed-work.md).
func TestKnownBugIgnoredBlockRequestDelaysALaggingProducer(t *testing.T) {
	n := startIdleNetwork(t)
	n.crash(0)
	n.runWithLoad(1, 3)
	number, requestCount := n.getFinalNumber(), 0
	dropMessages(n, func(sender, _ wire.Peer, _ *wire.BlocksRequest) bool {
		if sender == 0 {
			requestCount++
		}
		return requestCount == 1
	})
	n.start(0)
	n.waitUntil(5*time.Second, "a block request", func() bool { return requestCount > 0 })
	start := n.scheduler.Elapsed()
	n.waitUntil(5*time.Second, "the missing blocks", func() bool { return n.nodes[0].producer.GetStatus().FinalNumber >= number })
	var violation error
	if delay := n.scheduler.Elapsed() - start; delay > n.Chain.GetGenesisEpoch().BlockInterval()/2 {
		violation = fmt.Errorf("the blocks took %s of simulated time, although two other producers have them", delay)
	}
	knownbug.ExpectFailure(t, violation)
}
