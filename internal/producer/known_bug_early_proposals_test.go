package producer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// instance.EarlyMessages keeps one proposal and about 32 messages of each sender, so the leader's later heights evict the next one.
func TestKnownBugPausedProducerFetchesBlocksWhoseProposalsItHasReceived(t *testing.T) {
	n := newNetwork(t, 4, func(options *testchain.Options) { options.BlockIntervalMS = 10 })
	n.startAll()
	n.waitForBlocks(5, time.Second)
	paused, requestCount := (n.getLeader()+3)%4, 0
	n.links.Filter = func(sender, _ wire.Peer, message wire.Message) bool {
		switch message.(type) {
		case *wire.BlocksRequest, *wire.ProposalBodyRequest:
			if sender == wire.Peer(paused) {
				requestCount++
			}
		}
		return true
	}
	n.nodes[paused].loop.Pause()
	for range 6 {
		n.submit(n.getLeader(), 1)
		n.waitForBlocks(1, time.Second)
	}
	n.nodes[paused].loop.Resume()
	number, start := n.getFinalNumber(), n.scheduler.Elapsed()
	n.waitUntil(5*time.Second, "the blocks of the pause", func() bool { return n.nodes[paused].producer.GetStatus().FinalNumber >= number })
	var violation error
	if requestCount > 0 {
		violation = fmt.Errorf("the producer lost no message, but sent %d requests for blocks or proposals, and took %s to catch up", requestCount, n.scheduler.Elapsed()-start)
	}
	knownbug.ExpectFailure(t, violation)
}
