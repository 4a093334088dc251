package blockstore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// fetchMissingBlocks does what block sync does, with the model as the peer.
func (f *fixture) fetchMissingBlocks() {
	for _, final := range f.blocks[f.store.GetHead().Header.Number:] {
		block := final.Block
		execution, err := f.accounts.Execute(state.Block{
			Number: block.Header.Number, Transfers: block.Transfers, IDs: block.GetIDs(), EndIndexes: state.CutBuckets(len(block.Transfers), len(block.Descriptors)),
			Epoch: f.config.Chain.GetEpoch(block.Header.Number),
		})
		f.check(err)
		f.store.Publish(final)
		f.check(errors.Join(f.accounts.Commit(execution.Changes), f.store.WriteFinal(final, false)))
	}
	for _, gap := range f.store.GetGaps() {
		f.check(f.store.Backfill(f.blocks[gap.First-1 : gap.Last]))
	}
}

func (f *fixture) commitBlocks(count int) {
	for range count {
		f.commit(3)
	}
}

func TestStoreRecoversFromAnyLostKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, rapid.Uint64().Draw(t, "seed"), nil)
		for round := range 2 {
			if f.commitBlocks(4); rapid.Bool().Draw(t, "snapshot") {
				f.writeSnapshot(f.store)
			}
			f.commitBlocks(2)
			var keys [][]byte
			f.check(f.database.Scan([]byte("p"), []byte("q"), func(key, _ []byte) bool { keys = append(keys, slices.Clone(key)); return true }))
			start := f.random.IntN(len(keys))
			for _, key := range keys[start:min(len(keys), start+rapid.IntRange(1, 20).Draw(t, "lost count"))] {
				f.check(f.database.Write(storage.Entry{Key: key}, storage.Entry{Key: []byte(storage.RepairKey), Value: fmt.Append(nil, round)}))
			}
			if rapid.Bool().Draw(t, "restart") {
				f.open()
			}
			f.maintain()
			f.fetchMissingBlocks()
			f.open()
			f.compareWithModel()
		}
	})
}

func TestDamagedIndexFileGivesNoWrongAnswerAndIsRebuilt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, rapid.Uint64().Draw(t, "seed"), nil)
		for range 3 {
			f.commitBlocks(2)
			f.open()
		}
		names, err := f.fileSystem.ListFiles()
		f.check(err)
		name := rapid.SampledFrom(names).Filter(func(name string) bool { return strings.HasPrefix(name, "index") }).Draw(t, "file")
		data, err := f.fileSystem.ReadFile(name)
		f.check(err)
		if offset := f.random.IntN(len(data)); rapid.Bool().Draw(t, "truncate") {
			data = data[:offset]
		} else {
			data[offset] ^= 1
		}
		file, err := f.fileSystem.OpenFile(name, 0)
		f.check(err)
		_, err = file.Write(data)
		f.check(err)
		f.open()
		if rapid.Bool().Draw(t, "merge first") {
			f.commitBlocks(2)
			f.check(f.store.indexer.indexEveryBlock())
			f.maintain()
		}
		for _, final := range f.blocks {
			if transaction, err := f.store.FindTransaction(final.Block.GetIDs()[0]); transaction == nil && !errors.Is(err, ErrCorrupt) {
				t.Fatalf("a transaction of number %d is missing, with the error %v", final.Block.Header.Number, err)
			}
		}
		f.maintain()
		f.compareWithModel()
	})
}
