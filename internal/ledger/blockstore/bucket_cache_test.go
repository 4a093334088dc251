package blockstore

import (
	"sync"
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

func newProvableBucket(number uint64, start uint32, transferCount int) *provableBucket {
	certificate := &protocol.Certificate{Header: protocol.Header{Number: number}}
	return &provableBucket{certificate: certificate, start: start, transfers: make([]protocol.Transfer, transferCount)}
}

func TestBucketCacheFindsOnlyPositionsInsideABucket(t *testing.T) {
	var cache bucketCache
	first, second := newProvableBucket(5, 10, 3), newProvableBucket(5, 13, 1)
	cache.add(newProvableBucket(5, 10, 0))
	cache.add(first)
	cache.add(second)
	for position, expected := range map[Position]*provableBucket{
		{5, 9}: nil, {5, 10}: first, {5, 12}: first, {5, 13}: second, {5, 14}: nil, {4, 10}: nil, {6, 10}: nil,
	} {
		if found := cache.find(position); found != expected {
			t.Errorf("position %+v is in bucket %+v, expected %+v", position, found, expected)
		}
	}
}

func TestBucketCacheReplacesTheOldestBucket(t *testing.T) {
	var cache bucketCache
	for latest := range uint64(3 * cachedBucketCount) {
		cache.add(newProvableBucket(latest, 0, 1))
		for number := range latest + 1 {
			if expected := latest-number < cachedBucketCount; (cache.find(Position{Number: number}) != nil) != expected {
				t.Fatalf("after number %d, number %d is cached: %t, expected %t", latest, number, !expected, expected)
			}
		}
	}
}

// readCountingDatabase counts Get calls. It is not safe for concurrent use.
type readCountingDatabase struct {
	storage.Database
	readCount int
}

func (d *readCountingDatabase) Get(key []byte) ([]byte, error) {
	d.readCount++
	return d.Database.Get(key)
}

func TestCachedBucketProvesItsOtherTransactionsWithoutReads(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.commit(40)
	database := &readCountingDatabase{Database: f.database}
	f.store.Database = database
	descriptors := f.blocks[0].Block.Descriptors
	for index := range uint32(40) {
		position, previousCount := Position{1, index}, database.readCount
		transaction, err := f.store.readTransaction(position)
		f.check(err)
		if f.verify(transaction) != position || transaction.Proof.Transfer != f.blocks[0].Block.Transfers[index] {
			t.Fatalf("position %+v has the transaction %+v", position, transaction)
		}
		start, _ := getBucketRange(descriptors, FindBucket(descriptors, index))
		if readCount := database.readCount - previousCount; (readCount > 0) != (index == start) {
			t.Errorf("transaction %d of the bucket from index %d took %d reads", index, start, readCount)
		}
	}
}

func TestCachedBucketOfAPrunedBlockIsNotServed(t *testing.T) {
	f := newFixture(t, 1, func(config *Config) { config.RetentionBlocks = 2 })
	f.commit(40)
	position := Position{Number: 1}
	_, err := f.store.readTransaction(position)
	f.check(err)
	for range 20 {
		f.commit(40)
	}
	if transaction, err := f.store.readTransaction(position); f.store.bucketCache.find(position) == nil || transaction != nil || err != nil {
		t.Errorf("result is %+v with error %v, expected a cached bucket and no result", transaction, err)
	}
}

func TestConcurrentReadersGetTheirOwnTransactionsDuringEvictions(t *testing.T) {
	const blockCount, transferCount = 2 * cachedBucketCount, 8
	f := newFixture(t, 1, nil)
	for range blockCount {
		f.commit(transferCount)
	}
	var readers sync.WaitGroup
	for reader := range 4 {
		readers.Go(func() {
			for step := range blockCount * transferCount {
				position := Position{uint64((step/transferCount+3*reader)%blockCount + 1), uint32(step % transferCount)}
				transaction, err := f.store.readTransaction(position)
				if err != nil || transaction.Proof.Transfer != f.blocks[position.Number-1].Block.Transfers[position.Index] {
					t.Errorf("position %+v has the transaction %+v, with error %v", position, transaction, err)
				}
			}
		})
	}
	readers.Wait()
}
