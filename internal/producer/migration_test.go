package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// The chain migrates after its genesis block, and its blocks are empty, so both versions execute them alike.
func TestProducerWithoutTheMigrationCommitsNoBlockOfVersion3(t *testing.T) {
	n := newNetwork(t, 4, func(options *testchain.Options) { options.EpochDuration = 0 })
	n.start(0)
	n.Network = n.Migrate(n.GenesisBlock, time.Hour)
	for index := 1; index < len(n.nodes); index++ {
		n.start(index)
	}
	n.waitForBlocks(10, time.Minute)
	if status := n.nodes[0].producer.GetStatus(); status.FinalNumber != 0 || status.Ready {
		t.Errorf("the producer has number %d and its readiness is %t, expected 0 and false", status.FinalNumber, status.Ready)
	}
}
