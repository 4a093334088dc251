package blockstore

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

const accountCount = 20

var testNetwork = testchain.New(testchain.NewOptions())

// fixture commits blocks to a store and to a naive model: the list of all blocks. Nothing in it is signed.
type fixture struct {
	t          rapid.TB
	config     Config
	database   *storage.MemoryDatabase
	fileSystem *storage.MemoryFileSystem
	store      *Store
	accounts   *state.State
	progress   Progress
	random     *rand.Rand
	keys       []protocol.PublicKey
	blocks     []Final
}

func newFixture(t rapid.TB, seed uint64, edit func(*Config)) *fixture {
	f := &fixture{t: t, database: storage.NewMemoryDatabase(), fileSystem: storage.NewMemoryFileSystem(), random: rand.New(rand.NewPCG(seed, 0))}
	f.config = Config{Chain: testNetwork.Chain, Database: f.database, FileSystem: f.fileSystem, Logger: slog.New(slog.DiscardHandler)}
	for index := range uint64(accountCount) {
		f.keys = append(f.keys, protocol.DeriveTestAccountKey(index).PublicKey())
	}
	if edit != nil {
		edit(&f.config)
	}
	f.open()
	return f
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) open() {
	f.t.Helper()
	var err error
	f.store, err = Open(f.config)
	f.check(err)
	f.accounts, f.progress, err = f.store.LoadState(func() (*state.State, error) {
		return state.Build(0, testNetwork.GenesisBlock.Accounts.ListLeaves())
	}, func(*protocol.Certificate) error { return nil }) // The model's certificates have no signatures.
	f.check(err)
	head := &f.store.GetHead().Header
	if number, root := f.accounts.GetHead(); number != head.Number || root != head.StateRoot {
		f.t.Fatalf("state has number %d and root %x, the head is %+v", number, root, head)
	}
}

// crash loses a random suffix of the unsynced writes, in the model too.
func (f *fixture) crash() {
	f.fileSystem.Crash(f.random)
	f.database.Crash(f.random.IntN(f.database.CountUnsyncedWrites() + 1))
	f.open()
	f.blocks = f.blocks[:f.store.GetHead().Header.Number]
}

// execute returns the next block. A fifth of its transfers repeat an earlier or a later one, and are skipped.
func (f *fixture) execute(transferCount int) (Final, *state.ChangeSet) {
	chain, parent := f.config.Chain, f.store.GetHead()
	transfers, offsets := make([]protocol.Transfer, transferCount), map[int]uint64{}
	for index := range transfers {
		sender := f.random.IntN(accountCount)
		nonce := f.accounts.GetAccount(f.keys[sender].Address().TrieKey()).Nonce + offsets[sender]
		if f.random.IntN(5) == 0 {
			nonce = max(nonce, 1) - 1 + 2*f.random.Uint64N(2)
		} else {
			offsets[sender]++
		}
		transfers[index] = protocol.Transfer{Sender: f.keys[sender], Recipient: f.keys[nonce%3].Address(), Amount: 1, Nonce: nonce, Expiry: 1 << 40}
	}
	execution, err := f.accounts.Execute(state.Block{
		Number: parent.Header.Number + 1, Transfers: transfers, IDs: protocol.ComputeTransferIDs(chain.ID, transfers),
		EndIndexes: state.CutBuckets(transferCount, int(chain.GetGenesisEpoch().BucketCount)), Epoch: chain.GetLatestEpoch(),
	})
	f.check(err)
	header := chain.NewHeader(&parent.Header, parent, parent.Header.Height+1+f.random.Uint64N(2), f.random.Uint64(), execution.Descriptors)
	block := &protocol.Block{Header: header, Descriptors: execution.Descriptors, Transfers: transfers, Results: execution.Results, PaidFees: execution.PaidFees}
	return Final{Certificate: &protocol.Certificate{Header: header}, Block: NewBlock(chain.ID, block, nil)}, execution.Changes
}

func getBody(final Final) *Body {
	return &Body{Header: final.Block.Header, Descriptors: final.Block.Descriptors, Transfers: final.Block.Transfers}
}

func (f *fixture) commit(transferCount int) {
	final, changes := f.execute(transferCount)
	hasBody := f.random.IntN(2) == 0
	if hasBody {
		f.check(f.store.PutBody(getBody(final)))
	}
	f.store.Publish(final)
	f.check(f.accounts.Commit(changes))
	f.check(f.store.WriteFinal(final, hasBody))
	f.blocks = append(f.blocks, final)
	f.progress.BlockCount++
	f.progress.TransferCount += uint64(transferCount)
	if f.store.IsSnapshotDue(f.progress, accountCount) {
		f.writeSnapshot(f.store)
		f.progress = Progress{}
	}
	f.maintain()
}

func (f *fixture) maintain() {
	for hasMoreWork, err := true, error(nil); hasMoreWork; f.check(err) {
		hasMoreWork, err = f.store.Maintain()
	}
}

func (f *fixture) writeSnapshot(target *Store) {
	f.check(f.database.Sync())
	snapshot := f.accounts.OpenSnapshot()
	defer snapshot.Close()
	f.check(target.WriteSnapshot(f.store.GetHead(), snapshot))
}

func (f *fixture) verify(transaction *Transaction) Position {
	_, err := f.config.Chain.VerifyTransactionProof(&f.blocks[transaction.Position.Number-1].Block.Header, transaction.Proof)
	f.check(err)
	return transaction.Position
}

// compareWithModel checks every block, every ID and the history of two accounts.
func (f *fixture) compareWithModel() {
	f.t.Helper()
	positions, histories := map[protocol.Hash]Position{}, map[protocol.Address][]Position{}
	isExecuted := map[protocol.Hash]bool{}
	for _, expected := range f.blocks {
		number := expected.Block.Header.Number
		final, err := f.store.GetFinal(number)
		if errors.Is(err, ErrPruned) && f.config.RetentionBlocks > 0 && number+f.config.RetentionBlocks <= uint64(len(f.blocks)) {
			continue
		}
		f.check(err)
		if !slices.Equal(protocol.Encode(&final.Block.Block), protocol.Encode(&expected.Block.Block)) {
			f.t.Fatalf("number %d differs from the model", number)
		}
		for index, id := range expected.Block.GetIDs() {
			position, transfer := Position{number, uint32(index)}, &expected.Block.Transfers[index]
			if !isExecuted[id] {
				positions[id], isExecuted[id] = position, expected.Block.Results[index] != protocol.ResultSkipped
			}
			for _, address := range slices.Compact([]protocol.Address{transfer.Sender.Address(), transfer.Recipient}) {
				if expected.Block.Results[index] != protocol.ResultSkipped {
					histories[address] = append(histories[address], position)
				}
			}
		}
	}
	for id, expected := range positions {
		transaction, err := f.store.FindTransaction(id)
		f.check(err)
		if transaction == nil || f.verify(transaction) != expected {
			f.t.Fatalf("transaction %s is %+v, expected at %+v", id, transaction, expected)
		}
	}
	for _, key := range []protocol.PublicKey{f.keys[0], f.keys[7]} {
		f.compareHistory(key.Address(), histories[key.Address()])
	}
}

func (f *fixture) compareHistory(address protocol.Address, expected []Position) {
	var listed []Position
	for limit := End; ; limit = listed[len(listed)-1] {
		page, _, err := f.store.ListAccountTransactions(address, 0, limit, 1+f.random.IntN(200))
		f.check(err)
		if len(page) == 0 {
			break
		}
		for _, transaction := range page {
			listed = append(listed, f.verify(transaction))
		}
	}
	if slices.Reverse(listed); !slices.Equal(listed, expected) {
		f.t.Fatalf("history of %s is %v, expected %v", address, listed, expected)
	}
}

func (f *fixture) countKeys(table table) (count int) {
	f.check(f.database.Scan(makeKey(table), makeKey(table+1), func(_, _ []byte) bool { count++; return true }))
	return count
}

func TestStoreMatchesModelAcrossCrashesAndPruning(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		retention := rapid.SampledFrom([]uint64{0, 1, 5, 20}).Draw(t, "retention")
		f := newFixture(t, rapid.Uint64().Draw(t, "seed"), func(config *Config) { config.RetentionBlocks = retention })
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				for range rapid.IntRange(1, 4).Draw(t, "block count") {
					f.commit(f.random.IntN(8))
				}
			},
			"index": func(*rapid.T) { f.check(f.store.indexer.indexEveryBlock()) },
			"crash": func(*rapid.T) { f.crash() },
		})
		f.compareWithModel()
	})
}

func TestIndexSpansRuns(t *testing.T) {
	f := newFixture(t, 1, nil)
	for range 8*runBlockCount + 100 {
		f.commit(f.random.IntN(3))
	}
	if _, recent := f.store.getView(); len(recent) > runBlockCount {
		t.Errorf("%d blocks are in memory, expected at most %d", len(recent), runBlockCount)
	}
	f.crash()
	f.compareWithModel()
	if transaction, err := f.store.FindTransaction(protocol.Hash{1}); transaction != nil || err != nil {
		t.Errorf("an unknown ID gives %v and %v", transaction, err)
	}
}

func TestPruningBoundsEveryTable(t *testing.T) {
	for name, edit := range map[string]func(*Config){
		"blocks": func(config *Config) { config.RetentionBlocks = 30 },
		"bytes":  func(config *Config) { config.RetentionBytes = 200 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, edit)
			for range 4*runBlockCount + 100 {
				f.commit(1)
				f.check(f.store.indexer.indexEveryBlock())
			}
			if ranges := f.store.indexer.index.ListRanges(); ranges[0].First < 4*runBlockCount {
				t.Errorf("the index covers %v, expected at most the last 100 numbers", ranges)
			}
			for table, limit := range map[table]int{tableFinals: 70, tableBodies: 140} {
				if count := f.countKeys(table); count == 0 || count > limit {
					t.Errorf("table %c has %d keys, expected 1 to %d", table, count, limit)
				}
			}
		})
	}
}

func TestFinalityDeletesOtherBodiesAndProtectsItsOwn(t *testing.T) {
	f := newFixture(t, 1, nil)
	abandoned, _ := f.execute(8)
	f.check(f.store.PutBody(getBody(abandoned)))
	f.crash()
	if hashes := f.store.ListBodies(abandoned.Block.Header.Height); !slices.Equal(hashes, []protocol.Hash{abandoned.Block.Header.Hash()}) {
		t.Fatalf("bodies after a crash are %v", hashes)
	}
	f.commit(4)
	f.commit(4)
	late := getBody(f.blocks[1])
	late.Transfers = make([]protocol.Transfer, 4)
	f.check(f.store.PutBody(late))
	if count := f.countKeys(tableBodies); count != 10 {
		t.Errorf("%d body keys remain, expected 10", count)
	}
	f.crash()
	f.compareWithModel()
}

func TestSnapshotRebaseAndBackfill(t *testing.T) {
	source, target := newFixture(t, 1, nil), newFixture(t, 1, nil)
	for number := range 30 {
		if source.commit(5); number < 3 {
			target.commit(5)
		}
	}
	// The process ends between WriteSnapshot and Rebase.
	source.writeSnapshot(target.store)
	target.open()
	target.blocks = source.blocks
	target.commit(5)
	if _, err := target.store.GetFinal(10); !errors.Is(err, ErrPruned) || !slices.Equal(target.store.GetGaps(), []Range{{First: 4, Last: 30}}) {
		t.Fatalf("gaps are %v and the error is %v", target.store.GetGaps(), err)
	}
	for index, filled := range []Range{{First: 10, Last: 20}, {First: 15, Last: 25}, {First: 21, Last: 30}, {First: 4, Last: 9}} {
		target.check(target.store.Backfill(source.blocks[filled.First-1 : filled.Last]))
		expected := []uint64{31, 31, 10, 1}[index]
		page, firstNumber, err := target.store.ListAccountTransactions(target.keys[0].Address(), 0, End, 1000)
		if target.check(err); firstNumber != expected || len(page) > 0 && page[len(page)-1].Position.Number < expected {
			t.Errorf("after backfilling %v, %d transactions cover the blocks from %d on, expected from %d", filled, len(page), firstNumber, expected)
		}
	}
	target.check(target.database.Sync())
	target.crash()
	target.compareWithModel()
}

func TestFailedSnapshotWriteKeepsEarlierState(t *testing.T) {
	for operationCount := range 6 {
		f := newFixture(t, uint64(operationCount), nil)
		f.commit(5)
		f.writeSnapshot(f.store)
		f.commit(5)
		f.check(f.database.Sync())
		f.fileSystem.FailAfter(operationCount)
		if err := f.store.WriteSnapshot(f.store.GetHead(), f.accounts.OpenSnapshot()); err != nil && !errors.Is(err, storage.ErrInjected) {
			t.Fatal(err)
		}
		if f.crash(); len(f.blocks) != 2 {
			t.Errorf("head is %d after a failure of operation %d, expected 2", len(f.blocks), operationCount)
		}
	}
}

func FuzzDecodeSnapshotFile(f *testing.F) {
	source := newFixture(f, 1, nil)
	source.commit(3)
	source.writeSnapshot(source.store)
	data, err := source.fileSystem.ReadFile(snapshotFileName)
	source.check(err)
	f.Add(data)
	f.Add(data[:100])
	f.Fuzz(func(t *testing.T, data []byte) {
		if certificate, accounts, err := decodeSnapshotFile(bytes.NewReader(data), math.MaxUint64); err == nil && (certificate == nil || accounts == nil) {
			t.Error("a decoded snapshot lacks its certificate or state")
		}
	})
}
