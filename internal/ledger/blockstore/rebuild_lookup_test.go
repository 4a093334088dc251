package blockstore

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/protocol"
)

// Admission accepts a repeat of every transfer that FindRecentTransaction has, and the answer takes its receipt from FindTransaction.
func TestRecentTransactionIsFoundDuringAnIndexRebuild(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, rapid.Uint64().Draw(t, "seed"), nil)
		f.commitBlocks(2)
		f.check(f.store.indexer.indexEveryBlock())
		f.store.indexer.repairedDamageCount.Add(1) // It differs from the index's count during a rebuild.
		if _, err := f.store.FindTransaction(protocol.Hash{}); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("the error for an unknown ID is %v, expected %v", err, ErrCorrupt)
		}
		for _, final := range f.blocks {
			id := final.Block.GetIDs()[0]
			if transaction, err := f.store.FindTransaction(id); f.store.FindRecentTransaction(id) != nil && (transaction == nil || err != nil) {
				t.Fatalf("a recent transaction of number %d is missing, with the error %v", final.Block.Header.Number, err)
			}
		}
	})
}
