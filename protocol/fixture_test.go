package protocol_test

import (
	"errors"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// fixture is a small chain of four blocks. The fourth resolves two lists.
type fixture struct {
	*testchain.Network
	blocks []*testchain.Block
	lists  []protocol.ListProposal
	// transfers are those of the fourth block.
	transfers []protocol.Transfer
}

var getFixture = sync.OnceValue(func() *fixture { return newFixture(0, 1000) })

func newFixture(pipelineDepth, intervalMS uint32) *fixture {
	options := testchain.NewOptions()
	options.PipelineDepth, options.BlockIntervalMS = pipelineDepth, intervalMS
	options.CheckerCount, options.BucketCount, options.MinFee, options.MaxBlockTransactions = 61, 5, 1, 16
	f := &fixture{Network: testchain.New(options)}
	f.blocks = []*testchain.Block{f.GenesisBlock}
	withMemo := protocol.Transfer{Recipient: testchain.GetAddress(100), Amount: 7, Fee: 3, Expiry: 9, Memo: "invoice 42 \xff"}
	withMemo.Sign(f.Chain.ID, protocol.DeriveTestAccountKey(1))
	transfers := []protocol.Transfer{withMemo, f.NewTransfer(2, 2, 5, 0), f.NewTransfer(3, 4, math.MaxUint64-1, 0), f.NewTransfer(100, 101, 2, 0)}
	for nonce := range uint64(11) {
		transfers = append(transfers, f.NewTransfer(0, 5+nonce, 10, nonce))
	}
	for _, content := range [][]protocol.Transfer{transfers, nil, nil} {
		f.blocks = append(f.blocks, f.BuildBlock(f.blocks[len(f.blocks)-1], content...))
	}
	f.lists = []protocol.ListProposal{
		f.ProposeList(0, 0, f.NewTransfer(6, 7, 1, 0), f.NewTransfer(0, 5, 10, 0), f.NewTransfer(999, 1, 1, 0)),
		f.ProposeList(0, 1, f.NewTransfer(6, 7, 1, 1), f.NewTransfer(6, 7, 1, 0)),
	}
	f.SetLists(f.blocks[4-f.Chain.GetDepth()], f.lists...)
	f.transfers = f.Chain.MergeLists(f.lists)
	for sender := range uint64(6) {
		f.transfers = append(f.transfers, f.NewTransfer(10+sender, 200+sender%2, 50, 0))
	}
	f.blocks = append(f.blocks, f.BuildBlock(f.blocks[3], f.transfers...))
	return f
}

// excludeMembers returns every checker of network but the first count members of committee.
func excludeMembers(network *testchain.Network, committee []uint32, count int) []uint32 {
	return slices.DeleteFunc(network.ListCheckers(), func(checker uint32) bool { return slices.Contains(committee[:count], checker) })
}

// buildBackedCertificate returns a valid certificate of the first block whose buckets 1 and 3 have backups.
func (f *fixture) buildBackedCertificate() *protocol.Certificate {
	sealed := f.blocks[1].Sealed
	committee := f.Chain.GetGenesisEpoch().NewCommittees(sealed.Seed()).Draw(0).Committee(1)
	return f.Certify(sealed, nil, excludeMembers(f.Network, committee, 8), testchain.NewBackup(1, 2, 9, 12), testchain.NewBackup(3, 63, 12, 12))
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}
