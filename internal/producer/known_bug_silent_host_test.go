package producer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// A heartbeat clears the suspicion of a bond, and proves only that its host has the node key.
func TestKnownBugHostThatSendsHeartbeatsAndNoVoteStaysInThePool(t *testing.T) {
	const hostCount, lastEpochIndex = 8, 8
	n := newNetwork(t, 1, func(options *testchain.Options) {
		options.HostCount, options.CheckerCount, options.BucketCount = hostCount, hostCount, 1
		options.BlockIntervalMS, options.EpochDuration = 500, 8*time.Second
	})
	silent, stopped := positions.GetHostPeer(n.Chain, 0), positions.GetHostPeer(n.Chain, 1)
	dropMessages(n, func(sender, _ wire.Peer, _ *wire.Vote) bool { return sender == silent })
	n.startAll()
	n.crash(int(stopped))
	chain := n.nodes[0].producer.Chain
	n.waitUntil(5*time.Minute, "the last epoch", func() bool { return chain.GetLatestEpoch().Index >= lastEpochIndex })
	var violation error
	for _, host := range chain.GetLatestEpoch().Hosts {
		switch host.NodeKey {
		case n.NodeKeys[stopped].PublicKey():
			t.Fatalf("the stopped host is in the pool of epoch %d", lastEpochIndex)
		case n.NodeKeys[silent].PublicKey():
			violation = fmt.Errorf("a host that has never voted is in the pool of epoch %d, which a stopped host has left", lastEpochIndex)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
