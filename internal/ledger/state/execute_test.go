package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// makePublicKey returns a key for unsigned transfers. Execute does not check signatures.
func makePublicKey(index int) (key protocol.PublicKey) {
	binary.BigEndian.PutUint64(key[:], uint64(index))
	return key
}

func makeAccounts(count int, balance uint64) []trie.Leaf {
	leaves := make([]trie.Leaf, count)
	parallel.Run(getWorkerCount(count), 64, func(part int) {
		for i := part * count / 64; i < (part+1)*count/64; i++ {
			leaves[i] = trie.Leaf{Key: makePublicKey(i).Address().TrieKey(), Account: trie.Account{Balance: balance}}
		}
	})
	return leaves
}

func makeModel(leaves []trie.Leaf) model {
	accounts := model{}
	for _, leaf := range leaves {
		accounts[leaf.Key] = leaf.Account
	}
	return accounts
}

var testEpoch = protocol.NewChain(protocol.Spec{}, nil, nil).GetGenesisEpoch()

func makeBlock(number uint64, transfers []protocol.Transfer, bucketCount int) Block {
	return Block{number, transfers, protocol.ComputeTransferIDs(protocol.Hash{}, transfers), CutBuckets(len(transfers), bucketCount), testEpoch}
}

// workload makes transfers with valid nonces. 2% of them create their recipient.
type workload struct {
	random      *rand.Rand
	pickAccount func() int
	nonces      map[int]uint64
}

// newWorkload picks accounts uniformly, or from a Zipf distribution if isSkewed.
func newWorkload(accountCount int, isSkewed bool) *workload {
	w := &workload{random: rand.New(rand.NewPCG(1, 2)), nonces: map[int]uint64{}}
	w.pickAccount = func() int { return w.random.IntN(accountCount) }
	if isSkewed {
		zipf := rand.NewZipf(w.random, 1.01, 10, uint64(accountCount-1))
		w.pickAccount = func() int { return int(zipf.Uint64()) }
	}
	return w
}

func (w *workload) makeTransfers(count int) []protocol.Transfer {
	transfers := make([]protocol.Transfer, count)
	for i := range transfers {
		sender, recipient := w.pickAccount(), w.pickAccount()
		if w.random.IntN(50) == 0 {
			recipient = w.random.Int()
		}
		transfers[i] = protocol.Transfer{
			Sender: makePublicKey(sender), Recipient: makePublicKey(recipient).Address(),
			Amount: 1 + w.random.Uint64N(100), Nonce: w.nonces[sender], Expiry: math.MaxUint64,
		}
		w.nonces[sender]++
	}
	return transfers
}

// applyTransfer is a second implementation of the execution rules.
func (m model) applyTransfer(transfer protocol.Transfer, number uint64) protocol.Result {
	senderKey, recipientKey := transfer.Sender.Address().TrieKey(), transfer.Recipient.TrieKey()
	sender, exists := m[senderKey]
	if !exists || sender.Nonce != transfer.Nonce || number > transfer.Expiry {
		return protocol.ResultSkipped
	}
	if sender.Balance < transfer.Amount+transfer.Fee {
		m[senderKey] = trie.Account{Balance: sender.Balance - min(sender.Balance, transfer.Fee), Nonce: sender.Nonce + 1}
		return protocol.ResultFailed
	}
	m[senderKey] = trie.Account{Balance: sender.Balance - transfer.Amount - transfer.Fee, Nonce: sender.Nonce + 1}
	m[recipientKey] = trie.Account{Balance: m[recipientKey].Balance + transfer.Amount, Nonce: m[recipientKey].Nonce}
	return protocol.ResultExecuted
}

// checkBlock executes and commits block on s and on accounts, and compares every payload and root.
func checkBlock(t rapid.TB, s *State, accounts model, block Block) {
	before := encodeState(s)
	execution := checkExecution(t, s.NewView(nil), accounts, block)
	if !bytes.Equal(encodeState(s), before) {
		t.Fatal("Execute changed the state")
	}
	if err := s.Commit(execution.Changes); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(encodeState(s), encodeState(must(Build(block.Number, accounts.getLeaves())))) || s.root != execution.StateRoot {
		t.Fatalf("block %d: the committed state differs from the model", block.Number)
	}
}

// checkExecution executes block on parent and on accounts, and compares every payload and root.
func checkExecution(t rapid.TB, parent View, accounts model, block Block) *Execution {
	execution := must(parent.Execute(block))
	for index, descriptor := range execution.Descriptors {
		start, end := block.getRange(index)
		payload := protocol.Payload{Transfers: block.Transfers[start:end]}
		payload.Multiproof = trie.BuildMultiproof(accounts.getLeaves(), protocol.GetTouchedKeys(payload.Transfers).Keys)
		for _, transfer := range payload.Transfers {
			payload.Results = append(payload.Results, accounts.applyTransfer(transfer, block.Number))
		}
		if !bytes.Equal(execution.Payloads[index], payload.Encode()) || !slices.Equal(execution.Results[start:end], payload.Results) ||
			descriptor.StateRoot != trie.HashSubtree(accounts.getLeaves(), 0) {
			t.Fatalf("block %d, bucket %d: the payload, results or root differ from the model's", block.Number, index)
		}
	}
	return execution
}

var transferGenerator = rapid.Custom(func(t *rapid.T) protocol.Transfer {
	account, small := rapid.IntRange(0, 7), rapid.Uint64Range(0, 3)
	return protocol.Transfer{
		Sender: makePublicKey(account.Draw(t, "sender")), Recipient: makePublicKey(account.Draw(t, "recipient")).Address(),
		Amount: 1 + 3*small.Draw(t, "amount"), Fee: small.Draw(t, "fee"), Nonce: small.Draw(t, "nonce"), Expiry: 1 + small.Draw(t, "expiry"),
	}
})

func TestSmallBlocksMatchTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leaves := makeAccounts(rapid.IntRange(0, 6).Draw(t, "accountCount"), 10)
		accounts, s := makeModel(leaves), must(Build(0, leaves))
		for number := range uint64(3) {
			transfers := rapid.SliceOfN(transferGenerator, 0, 30).Draw(t, "transfers")
			checkBlock(t, s, accounts, makeBlock(number+1, transfers, rapid.IntRange(1, 6).Draw(t, "bucketCount")))
		}
	})
}

func TestParallelBlocksMatchTheModel(t *testing.T) {
	leaves := makeAccounts(2*maxChunkAccounts-50, 300)
	accounts, s, load := makeModel(leaves), must(Build(0, leaves)), newWorkload(len(leaves), true)
	for number, count := range []int{3000, 400, 9000} {
		checkBlock(t, s, accounts, makeBlock(uint64(number+1), load.makeTransfers(count), 4))
	}
	for _, key := range append(slices.Collect(maps.Keys(accounts)), trie.Key{1}) {
		if slot, expected := s.GetAccount(key), accounts.getSlot(key); slot != expected {
			t.Fatalf("key %x is %+v, expected %+v", key, slot, expected)
		}
	}
	addresses := make([]protocol.Address, len(leaves)+1)
	for i := range addresses {
		addresses[i] = makePublicKey(i).Address()
	}
	for i, slot := range s.NewView(nil).GetAccounts(addresses) {
		if expected := accounts.getSlot(addresses[i].TrieKey()); slot != expected {
			t.Fatalf("account %d is %+v, expected %+v", i, slot, expected)
		}
	}
}

func TestPayloadsPassVerifyBucket(t *testing.T) {
	var leaves []trie.Leaf
	var transfers []protocol.Transfer
	parameters := protocol.NewDefaultParameters()
	parameters.PipelineDepth = 1
	chain := protocol.NewChain(protocol.Spec{Parameters: parameters}, nil, nil)
	for index := range 400 {
		key := protocol.DeriveTestAccountKey(uint64(index % 150))
		transfer := protocol.Transfer{Recipient: protocol.Address{byte(index)}, Amount: 40, Nonce: uint64(index / 150), Expiry: 1}
		transfer.Sign(chain.ID, key)
		if transfers = append(transfers, transfer); index < 150 {
			leaves = append(leaves, trie.Leaf{Key: key.PublicKey().Address().TrieKey(), Account: trie.Account{Balance: 100}})
		}
	}
	s := must(Build(0, leaves))
	parent := &protocol.Certificate{}
	parent.Header.StateRoot = s.root
	for _, count := range []int{0, 30, 400} {
		execution := must(s.Execute(Block{1, transfers[:count], protocol.ComputeTransferIDs(chain.ID, transfers[:count]), CutBuckets(count, 100), testEpoch}))
		header := chain.NewHeader(&parent.Header, parent, 1, 1, execution.Descriptors)
		context := must(chain.NewBlockContext(&header, nil, parent, nil))
		for index, data := range protocol.NewBucketData(execution.Descriptors, execution.Payloads) {
			if _, err := protocol.VerifyBucket(context, &data); err != nil {
				t.Fatalf("%d transfers, bucket %d: %v", count, index, err)
			}
		}
	}
}

func TestMalformedAndStaleInputsAreRefused(t *testing.T) {
	s, other, load := must(Build(0, makeAccounts(20, 100))), must(Build(0, makeAccounts(20, 100))), newWorkload(20, false)
	valid := makeBlock(1, load.makeTransfers(4), 2)
	for _, endIndexes := range [][]uint32{nil, {3}, {5}, {5, 4}, {2, 1, 4}, {math.MaxUint32, 4}} {
		if _, err := s.Execute(Block{1, valid.Transfers, valid.IDs, endIndexes, testEpoch}); !errors.Is(err, ErrInvalidBlock) {
			t.Errorf("end indexes %v: error is %v, expected ErrInvalidBlock", endIndexes, err)
		}
	}
	if _, err := s.Execute(Block{1, valid.Transfers, nil, valid.EndIndexes, testEpoch}); !errors.Is(err, ErrInvalidBlock) {
		t.Errorf("missing IDs: error is %v, expected ErrInvalidBlock", err)
	}
	first, second := must(s.Execute(valid)), must(s.Execute(makeBlock(1, nil, 2)))
	if err := s.Commit(first.Changes); err != nil {
		t.Fatal(err)
	}
	_, oldErr := s.Execute(valid)
	_, futureErr := s.Execute(makeBlock(3, nil, 2))
	for index, err := range []error{oldErr, futureErr, s.Commit(first.Changes), s.Commit(second.Changes), other.Commit(first.Changes)} {
		if !errors.Is(err, ErrStale) {
			t.Errorf("case %d: error is %v, expected ErrStale", index, err)
		}
	}
}

func TestCutBucketsIsEvenAndComplete(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count, bucketCount := rapid.IntRange(0, 200_000).Draw(t, "count"), rapid.IntRange(1, 4096).Draw(t, "bucketCount")
		block := Block{EndIndexes: CutBuckets(count, bucketCount)}
		for index := range bucketCount {
			if start, end := block.getRange(index); end-start < count/bucketCount || end-start > (count+bucketCount-1)/bucketCount {
				t.Fatalf("bucket %d has %d transfers", index, end-start)
			}
		}
		if end := block.EndIndexes[bucketCount-1]; int(end) != count {
			t.Fatalf("the last end index is %d", end)
		}
	})
}

func TestReadersCandidatesAndSnapshotsAreConsistentDuringCommits(t *testing.T) {
	leaves := makeAccounts(pageSize-20, 1000) // The commits cross a page boundary.
	key := leaves[0].Key
	s, load := must(Build(0, leaves)), newWorkload(len(leaves), true)
	snapshot, genesis := s.OpenSnapshot(), encodeState(s)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		if !bytes.Equal(encodeFile(snapshot), genesis) {
			t.Error("a commit changed an open snapshot")
		}
	})
	for number := range uint64(6) {
		block := makeBlock(number+1, load.makeTransfers(1000), 10)
		execution := must(s.Execute(block))
		group.Go(func() {
			if again, err := s.Execute(block); !errors.Is(err, ErrStale) && !reflect.DeepEqual(again.Descriptors, execution.Descriptors) {
				t.Errorf("block %d: a concurrent execution differs", block.Number)
			}
			if proof := s.Prove(key); must(trie.VerifyProof(proof.Root, key, proof.Proof)) != proof.Slot {
				t.Errorf("the proof at number %d does not give its slot", proof.Number)
			}
		})
		if err := s.Commit(execution.Changes); err != nil {
			t.Fatal(err)
		}
	}
	if loaded := must(ReadSnapshot(bytes.NewReader(encodeState(s)))); loaded.root != s.root || loaded.GetAccountCount() <= pageSize {
		t.Fatalf("the reloaded state has root %x and %d accounts, expected root %x", loaded.root, loaded.GetAccountCount(), s.root)
	}
}

func TestReplayReachesTheExecutedStateAndRefusesAWrongRoot(t *testing.T) {
	executed, replayed := must(Build(0, makeAccounts(5000, 500))), must(Build(0, makeAccounts(5000, 500)))
	load, replay := newWorkload(5000, true), replayed.NewReplay()
	for index, count := range []int{10, 0, maxReplayTransfers, 0, 700, 3} {
		block := makeBlock(uint64(index+1), load.makeTransfers(count), 3)
		execution := must(executed.Execute(block))
		if err := errors.Join(executed.Commit(execution.Changes), replay.AddBlock(testEpoch, block.Number, execution.StateRoot, block.Transfers)); err != nil {
			t.Fatal(err)
		}
	}
	if err := replay.Flush(); err != nil {
		t.Fatal(err)
	}
	if err := replay.AddBlock(testEpoch, 8, executed.root, nil); !errors.Is(err, ErrStale) {
		t.Errorf("a gap gave error %v, expected ErrStale", err)
	}
	if err := errors.Join(replay.AddBlock(testEpoch, 7, executed.root, load.makeTransfers(1)), replay.Flush()); !errors.Is(err, ErrInvalidBlock) {
		t.Errorf("a wrong root gave error %v, expected ErrInvalidBlock", err)
	}
	if !bytes.Equal(encodeState(replayed), encodeState(executed)) {
		t.Fatal("the replayed state differs from the executed state")
	}
}
