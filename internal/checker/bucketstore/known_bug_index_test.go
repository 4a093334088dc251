package bucketstore_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// A host searches only the transactions of its index in memory, although it keeps their buckets for hours.
func TestKnownBugStoredBucketHasNoReceiptOnceTheIndexHasMovedOn(t *testing.T) {
	const laterCount = 1_600_000
	network := testchain.New(testchain.NewOptions())
	store, err := bucketstore.Open(network.Chain, storage.NewMemoryDatabase(), bucketstore.Limits{CacheSize: 1 << 20})
	requireSuccess(t, err)
	first := addBlock(t, network, store, network.GenesisBlock, 1)
	second := network.BuildBlock(first, network.NewTransfer(20, 21, 1, 0))
	hasReceipt := func() bool {
		answers, err := store.ProveTransactions([]protocol.Hash{first.Transfers[0].ComputeID(network.Chain.ID)}, func(uint64) (*protocol.Certificate, error) {
			return first.Certificate, nil
		})
		requireSuccess(t, err)
		return len(answers) > 0
	}
	if !hasReceipt() {
		t.Fatal("the store has no receipt of its latest block")
	}
	// The result stands for many later buckets.
	later := protocol.BucketResult{IDs: make([]protocol.Hash, laterCount), Payload: &protocol.Payload{Results: slices.Repeat([]protocol.Result{protocol.ResultSkipped}, laterCount)}}
	store.Add(second.Context, &second.Buckets[0], later)
	var violation error
	if !hasReceipt() {
		violation = errors.New("the store has the bucket and no receipt")
	}
	knownbug.ExpectFailure(t, violation)
}
