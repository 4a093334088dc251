package bucketstore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func FuzzDamagedValueLeavesOtherBucketsReadable(f *testing.F) {
	network, original := testchain.New(testchain.NewOptions()), storage.NewMemoryDatabase()
	limits := bucketstore.Limits{CacheSize: 1, Retention: time.Hour, DiskSize: 1 << 20}
	store, err := bucketstore.Open(network.Chain, original, limits)
	requireSuccess(f, err)
	block := addBlock(f, network, store, network.GenesisBlock, 1)
	var keys [][]byte
	requireSuccess(f, original.Scan([]byte{'c'}, []byte{'c' + 1}, func(key, value []byte) bool {
		f.Add(uint(len(keys)), slices.Clone(value))
		keys = append(keys, slices.Clone(key))
		return true
	}))
	f.Fuzz(func(t *testing.T, keyIndex uint, value []byte) {
		database := original.Clone()
		keyIndex %= uint(len(keys)) // The first keys are those of the buckets, in order.
		requireSuccess(t, database.Write(storage.Entry{Key: keys[keyIndex], Value: value}))
		store, err := bucketstore.Open(network.Chain, database, limits)
		requireSuccess(t, err)
		otherBucket := uint32(keyIndex+1) % network.Chain.GetGenesisEpoch().BucketCount
		if data, err := store.Get(bucketstore.Key{Height: 1, HeaderHash: block.Header.Hash(), Bucket: otherBucket}); data == nil {
			t.Fatalf("bucket %d is missing, error %v", otherBucket, err)
		}
		_, _, _ = store.ReadBuckets(&wire.StoredBucketsRequest{Height: 1, HeaderHash: block.Header.Hash(), Buckets: protocol.Bitmap{0xff}})
		_, _ = store.ProveTransactions(protocol.ComputeTransferIDs(network.Chain.ID, block.Transfers), func(uint64) (*protocol.Certificate, error) { return block.Certificate, nil })
		_, err = store.Flush(&block.Header)
		requireSuccess(t, err)
	})
}
