package blockstore

import (
	"errors"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// writeLayout1Buckets replaces the buckets of final with plain transfer lists.
func (f *fixture) writeLayout1Buckets(final Final) {
	block := final.Block
	for bucket := range block.Descriptors {
		if start, end := getBucketRange(block.Descriptors, bucket); start < end {
			value := protocol.Encode(new(protocol.TransferList(block.Transfers[start:end])))
			f.check(f.database.Write(storage.Entry{Key: getBodyKey(&block.Header).encodeBucket(bucket), Value: value}))
		}
	}
}

// writeLayout1Record replaces the final record of final with one that has no EndIndexes key.
func (f *fixture) writeLayout1Record(final Final) {
	var record struct {
		Certificate protocol.Certificate
		Results     []byte
		Size        uint64
	}
	key := makeKey(tableFinals, final.Block.Header.Number)
	f.check(f.store.requireRecord(key, &record))
	f.check(f.database.Write(newRecordEntry(key, &record)))
}

// An upgrade between PutBody and WriteFinal leaves a block with values of both layouts.
func TestLayout1ValuesAreServedInEveryCombinationWithCurrentOnes(t *testing.T) {
	f := newFixture(t, 1, nil)
	for index := range 16 {
		f.commit([]int{0, 2, 4*minProofTransferCount - 2, 100}[index/4])
		if index&1 != 0 {
			f.writeLayout1Buckets(f.blocks[index])
		}
		if index&2 != 0 {
			f.writeLayout1Record(f.blocks[index])
		}
	}
	f.open()
	f.compareWithModel()
}

func TestReceiptReadsDescriptorsOnlyForASmallBucket(t *testing.T) {
	for bucketSize, expectedReadCount := range map[int]int{minProofTransferCount - 1: 3, minProofTransferCount: 2} {
		f := newFixture(t, 1, nil)
		f.commit(bucketSize * int(f.config.Chain.GetGenesisEpoch().BucketCount))
		f.open()
		database := &readCountingDatabase{Database: f.database}
		f.store.tables = tables{database}
		// The second bucket of the block takes one more read.
		for bucket := range 2 {
			transaction, err := f.store.readTransaction(Position{1, uint32(bucket * bucketSize)})
			f.check(err)
			if f.verify(transaction); database.readCount != expectedReadCount+bucket {
				t.Errorf("%d buckets of %d transfers took %d reads, expected %d", bucket+1, bucketSize, database.readCount, expectedReadCount+bucket)
			}
		}
	}
}

func TestTruncatedBucketDoesNotDecode(t *testing.T) {
	final, _ := newFixture(t, 1, nil).execute(80)
	value := getBody(final).encode()[1].Value
	for size := range len(value) + 1 {
		if err := new(storedBucket).decode(value[:size:size]); (err == nil) != (size == len(value)) {
			t.Errorf("decoding %d of %d bytes gives the error %v", size, len(value), err)
		}
	}
}

func TestReceiptFromInconsistentValuesMakesAGap(t *testing.T) {
	setEndIndexes := func(f *fixture, endIndexes ...uint32) {
		record, err := f.store.readFinalRecord(1)
		record.EndIndexes = endIndexes
		f.check(errors.Join(err, f.database.Write(newRecordEntry(makeKey(tableFinals, 1), record))))
	}
	for name, damage := range map[string]func(f *fixture, buckets []storage.Entry){
		"missing bucket": func(f *fixture, buckets []storage.Entry) {
			f.check(f.database.Write(storage.Entry{Key: buckets[3].Key}))
		},
		"another bucket's value": func(f *fixture, buckets []storage.Entry) {
			f.check(f.database.Write(storage.Entry{Key: buckets[3].Key, Value: buckets[2].Value}))
		},
		"missing end index":   func(f *fixture, _ []storage.Entry) { setEndIndexes(f, 20, 40, 60) },
		"shifted end indexes": func(f *fixture, _ []storage.Entry) { setEndIndexes(f, 40, 60, 80, 80) },
	} {
		f := newFixture(t, 1, nil)
		f.commit(80)
		f.open()
		damage(f, getBody(f.blocks[0]).encode()[1:])
		if transaction, err := f.store.readTransaction(Position{1, 70}); transaction != nil || !errors.Is(err, ErrCorrupt) || !slices.Equal(f.store.GetGaps(), []Range{{First: 1, Last: 1}}) {
			t.Errorf("%s: result is %+v with the error %v and the gaps %v", name, transaction, err, f.store.GetGaps())
		}
	}
}
