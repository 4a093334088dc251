package bucketstore_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// addBlock adds and flushes a child of parent with two transfers in each bucket.
func addBlock(t testing.TB, network *testchain.Network, store *bucketstore.Store, parent *testchain.Block, amount uint64) *testchain.Block {
	var transfers []protocol.Transfer
	for sender := range uint64(8) {
		transfers = append(transfers, network.NewTransfer(sender, 100+sender, amount, parent.Header.Number))
	}
	block := network.BuildBlock(parent, transfers...)
	for index := range block.Buckets {
		result := protocol.VerifyBuckets(block.Context, []*protocol.BucketData{&block.Buckets[index]})[0]
		requireSuccess(t, result.Err)
		store.Add(block.Context, &block.Buckets[index], result)
	}
	_, err := store.Flush(&parent.Header)
	requireSuccess(t, err)
	return block
}

// addListingBlock adds a block whose first bucket holds two listed transfers.
func addListingBlock(t *testing.T, network *testchain.Network, store *bucketstore.Store, parent *testchain.Block) *testchain.Block {
	nonce := parent.Header.Number
	network.SetLists(parent, network.ProposeList(0, 0, network.NewTransfer(0, 100, 1, nonce), network.NewTransfer(1, 101, 1, nonce)))
	return addBlock(t, network, store, parent, 1)
}

func TestOnlyListedBucketsEvictListedOnes(t *testing.T) {
	network := testchain.New(testchain.NewOptions())
	store, err := bucketstore.Open(network.Chain, storage.NewMemoryDatabase(), bucketstore.Limits{CacheSize: 8000})
	requireSuccess(t, err)
	expectCached := func(block *testchain.Block, bucket uint32, expected bool) {
		t.Helper()
		data, err := store.Get(bucketstore.Key{Height: block.Header.Height, HeaderHash: block.Header.Hash(), Bucket: bucket})
		if requireSuccess(t, err); (data != nil) != expected {
			t.Fatalf("bucket %d of number %d is cached: %t, expected %t", bucket, block.Header.Number, data != nil, expected)
		}
	}
	listing := addListingBlock(t, network, store, addBlock(t, network, store, network.GenesisBlock, 1))
	head := listing
	for range 10 {
		head = addBlock(t, network, store, head, 1)
	}
	expectCached(listing, 0, true)
	expectCached(listing, 1, false)
	for range 10 {
		head = addListingBlock(t, network, store, head)
	}
	expectCached(listing, 0, false)
	expectCached(head, 0, true)
	expectCached(head, network.Chain.GetGenesisEpoch().BucketCount-1, true)
}

func TestDiskUseStaysBoundedAcrossRestarts(t *testing.T) {
	const diskLimit = 20_000
	network, database := testchain.New(testchain.NewOptions()), storage.NewMemoryDatabase()
	blocks := []*testchain.Block{network.GenesisBlock}
	for range 20 {
		store, err := bucketstore.Open(network.Chain, database, bucketstore.Limits{CacheSize: 1, Retention: time.Hour, DiskSize: diskLimit})
		requireSuccess(t, err)
		blocks = append(blocks, addBlock(t, network, store, blocks[len(blocks)-1], 1))
		size := 0
		requireSuccess(t, database.Scan([]byte{0}, []byte{255}, func(_, value []byte) bool { size += len(value); return true }))
		if size > diskLimit {
			t.Fatalf("the database holds %d bytes, the limit is %d", size, diskLimit)
		}
		for age := 0; age < len(blocks)-1; age++ {
			header := &blocks[len(blocks)-1-age].Header
			data, err := store.Get(bucketstore.Key{Height: header.Height, HeaderHash: header.Hash(), Bucket: 1})
			if requireSuccess(t, err); age < 3 && data == nil || age > 10 && data != nil {
				t.Fatalf("the bucket of %d blocks ago is stored: %t", age, data != nil)
			}
		}
	}
}

func TestProofsCoverOnlyFinalBucketsAndAccountsOnlyRecentOnes(t *testing.T) {
	network := testchain.New(testchain.NewOptions())
	store, err := bucketstore.Open(network.Chain, storage.NewMemoryDatabase(), bucketstore.Limits{CacheSize: 7000, Retention: time.Hour, DiskSize: 1 << 20})
	requireSuccess(t, err)
	old := addBlock(t, network, store, network.GenesisBlock, 1)
	abandoned := addBlock(t, network, store, old, 2)
	recent := addBlock(t, network, store, old, 3)
	transfers := []protocol.Transfer{old.Transfers[5], abandoned.Transfers[5], recent.Transfers[0], recent.Transfers[5]}
	answers, err := store.ProveTransactions(protocol.ComputeTransferIDs(network.Chain.ID, transfers), func(number uint64) (*protocol.Certificate, error) {
		return []*protocol.Certificate{nil, old.Certificate, recent.Certificate}[number], nil
	})
	requireSuccess(t, err)
	if len(answers) != 2 || len(answers[0].Transactions) != 2 || len(answers[0].Accounts) != 4 || len(answers[1].Transactions) != 1 || len(answers[1].Accounts) != 0 {
		t.Fatalf("answers are %+v", answers)
	}
	for _, answer := range answers {
		for _, proof := range answer.Transactions {
			_, err := network.Chain.VerifyReceipt(&protocol.Receipt{Certificate: answer.Certificate, Proof: proof})
			requireSuccess(t, err)
		}
		for _, proof := range answer.Accounts {
			slot, err := network.Chain.VerifyAccountProof(&answer.Certificate.Header, &proof)
			if requireSuccess(t, err); slot.Account != recent.Accounts[proof.Address.TrieKey()] {
				t.Errorf("account %s is %+v", proof.Address, slot)
			}
		}
	}
}

// Producers may resolve one list in every block of its window, and each later entry is skipped.
func TestExecutionIsProvenAfterAnyCountOfSkippedEntries(t *testing.T) {
	options := testchain.NewOptions()
	options.BucketCount = 1
	network := testchain.New(options)
	store, err := bucketstore.Open(network.Chain, storage.NewMemoryDatabase(), bucketstore.Limits{CacheSize: 1 << 20})
	requireSuccess(t, err)
	transfer, blocks := network.NewTransfer(0, 1, 1, 0), []*testchain.Block{nil, network.BuildBlock(network.GenesisBlock)}
	for list := network.ProposeList(0, 0, transfer); len(blocks) < 140; {
		network.SetLists(blocks[len(blocks)-1], list)
		block := network.BuildBlock(blocks[len(blocks)-1], transfer)
		store.Add(block.Context, &block.Buckets[0], protocol.VerifyBuckets(block.Context, []*protocol.BucketData{&block.Buckets[0]})[0])
		blocks = append(blocks, block)
	}
	answers, err := store.ProveTransactions([]protocol.Hash{transfer.ComputeID(network.Chain.ID)}, func(number uint64) (*protocol.Certificate, error) {
		return blocks[number].Certificate, nil
	})
	if requireSuccess(t, err); answers[len(answers)-1].Transactions[0].Result != protocol.ResultExecuted {
		t.Errorf("the last of %d answers is not the execution", len(answers))
	}
}

func TestBucketsStayForTheRetentionTimeWithOrWithoutAStoredTimestamp(t *testing.T) {
	const retentionSeconds, upgradeNumber, lastNumber = 192, 20, 230
	network, database := testchain.New(testchain.NewOptions()), storage.NewMemoryDatabase()
	block := network.BuildBlock(network.GenesisBlock)
	result, context := protocol.VerifyBuckets(block.Context, []*protocol.BucketData{&block.Buckets[0]})[0], *block.Context
	for number := uint64(1); number <= lastNumber; number++ {
		if number == upgradeNumber {
			// Version 0.1 stored only the size.
			var entries []storage.Entry
			requireSuccess(t, database.Scan([]byte("c\x01s"), []byte("c\x01t"), func(key, value []byte) bool {
				_, length := binary.Uvarint(value)
				entries = append(entries, storage.Entry{Key: slices.Clone(key), Value: slices.Clone(value[:length])})
				return true
			}))
			requireSuccess(t, database.Write(entries...))
		}
		store, err := bucketstore.Open(network.Chain, database, bucketstore.Limits{CacheSize: 1, Retention: retentionSeconds * time.Second, DiskSize: 1 << 30})
		requireSuccess(t, err)
		context.Header.Height, context.Header.TimestampMS = number, network.Chain.TimestampMS+1000*number
		store.Add(&context, &block.Buckets[0], result)
		if isEarly, err := store.Flush(&context.Header); isEarly || err != nil {
			t.Fatalf("Flush returned %t, %v", isEarly, err)
		}
		for age := range number {
			data, err := store.Get(bucketstore.Key{Height: number - age, HeaderHash: context.HeaderHash})
			isExpired := min(age, number-min(number, upgradeNumber)) > retentionSeconds+3
			if requireSuccess(t, err); age <= retentionSeconds && data == nil || isExpired && data != nil {
				t.Fatalf("at number %d the bucket of %d s ago is stored: %t", number, age, data != nil)
			}
		}
	}
}

func TestHaltDoesNotCountAsRetainedTime(t *testing.T) {
	const retentionSeconds, haltNumber = 64, 100
	network := testchain.New(testchain.NewOptions())
	block := network.BuildBlock(network.GenesisBlock)
	result, context := protocol.VerifyBuckets(block.Context, []*protocol.BucketData{&block.Buckets[0]})[0], *block.Context
	store, err := bucketstore.Open(network.Chain, storage.NewMemoryDatabase(), bucketstore.Limits{CacheSize: 1, Retention: retentionSeconds * time.Second, DiskSize: 1 << 30})
	requireSuccess(t, err)
	for number := uint64(1); number < 2*haltNumber; number++ {
		context.Header.Number, context.Header.Height = number, number
		context.Header.TimestampMS = network.Chain.TimestampMS + 1000*number + number/haltNumber*3_600_000
		store.Add(&context, &block.Buckets[0], result)
		_, err := store.Flush(&context.Header)
		requireSuccess(t, err)
		for age := range number {
			data, err := store.Get(bucketstore.Key{Height: number - age, HeaderHash: context.HeaderHash})
			if requireSuccess(t, err); age < retentionSeconds && data == nil || age > retentionSeconds+3 && data != nil {
				t.Fatalf("at number %d the bucket of %d blocks ago is stored: %t", number, age, data != nil)
			}
		}
	}
}
