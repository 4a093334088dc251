package relay

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// The other producers replace only one that is disconnected (journal/imposed-work.md).
func TestKnownBugProducerThatWithholdsItsPartCausesPullsInEveryBlock(t *testing.T) {
	options := newClusterOptions()
	options.settings, options.isProcessorFree = layoutSettings["direct"], true
	cluster := newCluster(t, options)
	countPulls := func() uint64 { sum := cluster.sumStatistics(); return sum.PeerPulls + sum.ProducerPulls }
	if cluster.runBlocks(2); countPulls() > 0 {
		t.Fatalf("%d pulls without a fault", countPulls())
	}
	cluster.isFaulty[2] = true
	cluster.silenceFaultyPeers()
	cluster.runBlocks(8)
	earlierCount := countPulls()
	var violation error
	if cluster.runBlock(); countPulls() > earlierCount {
		violation = fmt.Errorf("the ninth block without the producer's part needed %d pulls", countPulls()-earlierCount)
	}
	knownbug.ExpectFailure(t, violation)
}
