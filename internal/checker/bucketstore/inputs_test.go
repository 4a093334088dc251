package bucketstore_test

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestInputsStayUntilTheLastBlockThatNeedsThemHasAFinalChild(t *testing.T) {
	network, database := testchain.New(testchain.NewOptions()), storage.NewMemoryDatabase()
	chain, block := network.Chain, network.BuildBlock(network.GenesisBlock)
	lastListNumber := chain.GetGenesisEpoch().GetLastListVoteNumber(1) + chain.GetDepth()
	for finalNumber := uint64(1); finalNumber <= lastListNumber+2; finalNumber++ {
		store, err := bucketstore.Open(chain, database, bucketstore.Limits{})
		requireSuccess(t, err)
		inputs, err := store.LoadInputs()
		requireSuccess(t, err)
		if finalNumber == 1 {
			store.AddInputs(2, bucketstore.Inputs{
				Certificates: []*protocol.Certificate{block.Certificate, block.Certificate}, Voids: []*protocol.VoidCertificate{network.Void(&block.Header)},
				Lists: []*protocol.CertifiedList{network.CertifyList(network.ProposeList(1, 0, network.NewTransfer(0, 1, 1, 0)))},
			})
		} else if released := finalNumber - 1; (len(inputs.Certificates) == 1) != (released <= 1+chain.GetDepth()) ||
			(len(inputs.Voids) == 1) != (released <= 2) || (len(inputs.Lists) == 1) != (released <= lastListNumber) {
			t.Fatalf("after number %d the store has %d certificates, %d voids and %d lists", released, len(inputs.Certificates), len(inputs.Voids), len(inputs.Lists))
		}
		store.ReleaseInputs(finalNumber)
		_, err = store.Flush(&protocol.Header{})
		requireSuccess(t, err)
	}
}

func TestBackloggedStoreDropsNoBucket(t *testing.T) {
	network := testchain.New(testchain.NewOptions())
	store, err := bucketstore.Open(network.Chain, storage.NewMemoryDatabase(), bucketstore.Limits{CacheSize: 1, DiskSize: 1 << 30})
	requireSuccess(t, err)
	block := network.BuildBlock(network.GenesisBlock, network.NewTransfer(0, 1, 1, 0))
	result := protocol.VerifyBuckets(block.Context, []*protocol.BucketData{&block.Buckets[0]})[0]
	oversized, context := block.Buckets[0], *block.Context
	oversized.Payload, context.HeaderHash = make([]byte, 33<<20), protocol.Hash{1}
	if store.Add(&context, &oversized, result); !store.IsBacklogged() {
		t.Fatal("33 MiB of unwritten buckets are no backlog")
	}
	store.Add(block.Context, &block.Buckets[0], result)
	_, err = store.Flush(&protocol.Header{})
	requireSuccess(t, err)
	data, err := store.Get(bucketstore.Key{Height: 1, HeaderHash: block.Header.Hash()})
	if requireSuccess(t, err); data == nil || store.IsBacklogged() {
		t.Errorf("after a flush, the bucket is stored: %t, and the store is backlogged: %t", data != nil, store.IsBacklogged())
	}
}
