package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const testDepositCount = chunkDepositCount + 3

// newDepositState returns the state after one block of version 3, with the deposits that executed in it.
func newDepositState(t testing.TB) (*testchain.Network, *testchain.Block, *State, []protocol.Transfer) {
	options := testchain.NewOptions()
	options.EpochDuration, options.MinFee = time.Hour, 2
	network := testchain.New(options)
	transfers := []protocol.Transfer{
		network.NewSponsoredTransfer(1, 2, 5, 0, 3, 7), network.NewSponsoredTransfer(1, 2, 5, 1, 99, 7), network.NewDeposit(4, testchain.BondAmount+1, 0),
	}
	var deposits []protocol.Transfer
	for nonce, deposit := uint64(0), network.NewDeposit(0, testchain.BondAmount, 0); nonce < testDepositCount; nonce++ {
		deposit.Nonce = nonce
		deposit.Sign(network.Chain.ID, protocol.DeriveTestAccountKey(0))
		transfers, deposits = append(transfers, deposit), append(deposits, deposit)
		deposits[nonce].RemoveSignatures()
	}
	block, s := network.BuildBlock(network.GenesisBlock, transfers...), must(Build(0, network.GenesisBlock.Accounts.ListLeaves()))
	execution := must(s.Execute(Block{1, transfers, protocol.ComputeTransferIDs(network.Chain.ID, transfers), CutBuckets(len(transfers), 4), network.Chain.GetEpoch(1)}))
	if !slices.Equal(execution.Descriptors, block.Descriptors) || !slices.Equal(execution.PaidFees[:4], []uint64{0, 0, 2, 0}) {
		t.Fatalf("the descriptors differ from the naive execution's, or the paid fees start with %v", execution.PaidFees[:4])
	}
	for _, data := range protocol.NewBucketData(execution.Descriptors, execution.Payloads) {
		must(protocol.VerifyBucket(block.Context, &data))
	}
	must(0, s.Commit(execution.Changes))
	return network, block, s, deposits
}

func TestDepositQueueSurvivesSnapshotsAndReplaysUntilItIsCollected(t *testing.T) {
	network, block, executed, deposits := newDepositState(t)
	epoch, replayed := network.Chain.GetEpoch(1), must(Build(0, network.GenesisBlock.Accounts.ListLeaves()))
	replay := replayed.NewReplay()
	must(0, errors.Join(replay.AddBlock(epoch, 1, block.Header.StateRoot, block.Transfers), replay.Flush()))
	for name, s := range map[string]*State{"executed": executed, "replayed": replayed, "loaded": must(ReadSnapshot(bytes.NewReader(encodeState(executed))))} {
		queued, multiproof, err := s.ProveDeposits(&protocol.BondTable{DepositCount: 1})
		if err != nil || !reflect.DeepEqual(queued, deposits[1:]) || s.CheckDeposits(epoch) != nil {
			t.Fatalf("%s: %d deposits and error %v, expected %d", name, len(queued), err, len(deposits)-1)
		}
		must(protocol.VerifyDepositPositions(network.Chain.ID, block.Header.StateRoot, 1, queued, multiproof))
	}
	next := *epoch
	next.CollectedDepositCount = 5
	must(0, executed.Commit(must(executed.Execute(Block{2, nil, nil, []uint32{0}, &next})).Changes))
	file := encodeState(executed)
	loaded, manifest := must(ReadSnapshot(bytes.NewReader(file))), must(ScanSnapshot(bytes.NewReader(file), func(trie.Leaf) error { return nil }))
	if !slices.Equal(loaded.deposits.transfers, deposits[5:]) || manifest.CheckDeposits(&next) != nil {
		t.Errorf("%d deposits remain, expected %d", len(loaded.deposits.transfers), len(deposits)-5)
	}
	for index, err := range []error{manifest.CheckDeposits(epoch), loaded.CheckDeposits(epoch), must(Build(1, block.Accounts.ListLeaves())).CheckDeposits(epoch)} {
		if !errors.Is(err, ErrInvalidSnapshot) {
			t.Errorf("incomplete queue %d: error is %v, expected ErrInvalidSnapshot", index, err)
		}
	}
	address := protocol.GetTreasuryAddress()
	must(trie.VerifyProof(loaded.root, address.TrieKey(), must(must(OpenFileProver(bytes.NewReader(file))).Prove(address.TrieKey()))))
}

func TestSnapshotWithAnAlteredDepositQueueIsRefused(t *testing.T) {
	for name, edit := range map[string]func(*depositQueue){
		"no queue":        func(q *depositQueue) { *q = depositQueue{} },
		"without the end": func(q *depositQueue) { q.transfers = q.transfers[:chunkDepositCount] },
		"reordered":       func(q *depositQueue) { q.transfers[0], q.transfers[1] = q.transfers[1], q.transfers[0] },
		"another amount":  func(q *depositQueue) { q.transfers[testDepositCount-1].Amount++ },
		"shifted":         func(q *depositQueue) { q.droppedCount, q.transfers = 1, q.transfers[:testDepositCount-1] },
	} {
		_, _, s, _ := newDepositState(t)
		edit(&s.deposits)
		_, readErr := ReadSnapshot(bytes.NewReader(encodeState(s)))
		_, scanErr := ScanSnapshot(bytes.NewReader(encodeState(s)), func(trie.Leaf) error { return nil })
		if !errors.Is(readErr, ErrInvalidSnapshot) || !errors.Is(scanErr, ErrInvalidSnapshot) {
			t.Errorf("%s: errors are %v and %v, expected ErrInvalidSnapshot", name, readErr, scanErr)
		}
	}
}

func FuzzDepositChunkIsRefusedOrHoldsTheQueuedDeposits(f *testing.F) {
	_, _, s, deposits := newDepositState(f)
	snapshot := s.OpenSnapshot()
	manifest, index := must(DecodeManifest(snapshot.GetManifest())), snapshot.GetChunkCount()-1
	f.Add(snapshot.EncodeChunk(index))
	f.Add(binary.BigEndian.AppendUint32(nil, 1))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		if decoded, err := manifest.decodeDepositChunk(index, chunk); err == nil && !slices.Equal(decoded, deposits[chunkDepositCount:]) {
			t.Fatalf("accepted the deposits %v", decoded)
		}
	})
}
