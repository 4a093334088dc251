package blockstore

import (
	"errors"
	"sync"
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// readCountingDatabase counts View calls. It is not safe for concurrent use.
type readCountingDatabase struct {
	storage.Database
	readCount int
}

func (d *readCountingDatabase) View(key []byte, visit func(value []byte)) error {
	d.readCount++
	return d.Database.View(key, visit)
}

func TestCachedBucketProvesItsOtherTransactionsWithoutReads(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.commit(40)
	f.open()
	database := &readCountingDatabase{Database: f.database}
	f.store.tables = tables{database}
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
	f.open()
	position := Position{Number: 1}
	_, err := f.store.readTransaction(position)
	f.check(err)
	for range 20 {
		f.commit(40)
	}
	if transaction, err := f.store.readTransaction(position); !f.store.proofs.buckets.Contains(position) || transaction != nil || !errors.Is(err, ErrPruned) {
		t.Errorf("result is %+v with error %v, expected a cached bucket and no result", transaction, err)
	}
}

func TestConcurrentReadersGetTheirOwnTransactionsDuringEvictions(t *testing.T) {
	const blockCount, transferCount = 2 * cachedBucketCount, 8
	f := newFixture(t, 1, nil)
	for range blockCount {
		f.commit(transferCount)
	}
	f.open()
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
