package relay

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// A shard of a block that producers can afford only once has one source, which no host can avoid. The other producers
// trust its PushNotice (journal/lagging-sources.md).
func TestKnownBugProducerThatWithholdsItsPartCausesPullsInEveryBlock(t *testing.T) {
	options := newClusterOptions()
	options.settings, options.isProcessorFree = layoutSettings["shards"], true
	cluster := newCluster(t, options)
	if cluster.runBlocks(2); cluster.countPulls() > 0 {
		t.Fatalf("%d pulls without a fault", cluster.countPulls())
	}
	cluster.isFaulty[2] = true
	cluster.dropFaultyShards()
	cluster.runBlocks(8)
	earlierCount := cluster.countPulls()
	var violation error
	if cluster.runBlock(); cluster.countPulls() > earlierCount {
		violation = fmt.Errorf("the ninth block without the producer's part needed %d pulls", cluster.countPulls()-earlierCount)
	}
	knownbug.ExpectFailure(t, violation)
}
