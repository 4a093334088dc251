package protocol_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

type fraudCase struct {
	name   string
	kind   protocol.FraudKind
	bucket int
	block  *testchain.Block
}

// buildFraudCases returns invalid variants of the fourth block, which has 4 listed transactions and 2 in each bucket.
func (f *fixture) buildFraudCases() []fraudCase {
	build := func(edits testchain.Edits) *testchain.Block {
		return f.BuildEditedBlock(f.blocks[3], edits, f.transfers...)
	}
	editHeader := func(edit func(*protocol.Header)) *testchain.Block { return build(testchain.Edits{Header: edit}) }
	editDescriptor := func(edit func(*protocol.Descriptor)) *testchain.Block {
		return build(testchain.Edits{Descriptors: func(descriptors []protocol.Descriptor) { edit(&descriptors[3]) }})
	}
	editPayload := func(edit func(*protocol.Payload)) *testchain.Block {
		return build(testchain.Edits{Payload: func(bucket int, payload *protocol.Payload) {
			if bucket == 3 {
				edit(payload)
			}
		}})
	}
	replaceTransfer := func(index int, transfer protocol.Transfer) *testchain.Block {
		transfers := slices.Clone(f.transfers)
		transfers[index] = transfer
		return f.BuildBlock(f.blocks[3], transfers...)
	}
	minted := build(testchain.Edits{Accounts: func(bucket int, accounts testchain.Accounts) {
		if bucket == 3 {
			accounts[testchain.GetAddress(77).TrieKey()] = trie.Account{Balance: 1}
		}
	}})
	unparsable := build(testchain.Edits{PayloadBytes: func(_ int, payload []byte) []byte { return append(payload, 0) }})
	oversized := editDescriptor(func(d *protocol.Descriptor) { d.PayloadSize = f.Chain.GetGenesisEpoch().MaxPayloadSize + 1 })
	oversized.Buckets[3].Payload = nil
	wrongRoot := editDescriptor(func(d *protocol.Descriptor) { d.StateRoot[0] ^= 1 })
	freeTransfer := f.transfers[6]
	freeTransfer.Fee = 0
	freeTransfer.Sign(f.Chain.ID, protocol.DeriveTestAccountKey(12))
	return []fraudCase{
		{"minted money", protocol.FraudStateRoot, 3, minted},
		{"wrong state root", protocol.FraudStateRoot, 3, wrongRoot},
		{"bucket that starts from another root", protocol.FraudMultiproof, 4, wrongRoot},
		{"wrong result root", protocol.FraudResultRoot, 3, editDescriptor(func(d *protocol.Descriptor) { d.ResultRoot[0] ^= 1 })},
		{"gap between buckets", protocol.FraudJoin, 3, editDescriptor(func(d *protocol.Descriptor) { d.EndIndex++ })},
		{"payload shorter than its count", protocol.FraudJoin, 3, editDescriptor(func(d *protocol.Descriptor) { d.EndIndex++; d.TransactionCount++ })},
		{"header with another state root", protocol.FraudJoin, 4, editHeader(func(h *protocol.Header) { h.StateRoot[0] ^= 1 })},
		{"header with another count", protocol.FraudJoin, 4, editHeader(func(h *protocol.Header) { h.TransactionCount++ })},
		{"oversized payload", protocol.FraudOversized, 3, oversized},
		{"trailing payload byte", protocol.FraudUnparsable, 0, unparsable},
		{"forged signature", protocol.FraudTransfer, 3, editPayload(func(p *protocol.Payload) { p.Transfers[1].Signature[0] ^= 1 })},
		{"fee below the minimum", protocol.FraudTransfer, 3, replaceTransfer(6, freeTransfer)},
		{"false failure", protocol.FraudResult, 3, editPayload(func(p *protocol.Payload) { p.Results[0] = protocol.ResultFailed })},
		{"replay of an executed transfer", protocol.FraudResult, 3, replaceTransfer(6, f.blocks[1].Transfers[0])},
		{"replay of a failed transfer", protocol.FraudResult, 3, replaceTransfer(6, f.blocks[1].Transfers[2])},
		{"damaged multiproof", protocol.FraudMultiproof, 3, editPayload(func(p *protocol.Payload) { p.Multiproof[len(p.Multiproof)-1] ^= 1 })},
		{"omitted listed transfer", protocol.FraudListed, 1, replaceTransfer(3, f.NewTransfer(19, 1, 1, 0))},
		{"block shorter than its lists", protocol.FraudListed, 0, f.BuildBlock(f.blocks[3])},
		{"resolved lists of another certificate", protocol.FraudListed, 0, editHeader(func(h *protocol.Header) { h.ResolvedListsHash = protocol.ListSet{}.Hash() })},
		{"skipped number", protocol.FraudHeader, 0, editHeader(func(h *protocol.Header) { h.Number++ })},
		{"height of the parent", protocol.FraudHeader, 0, editHeader(func(h *protocol.Header) { h.Height-- })},
		{"timestamp of the parent", protocol.FraudHeader, 0, editHeader(func(h *protocol.Header) { h.TimestampMS = f.blocks[3].Header.TimestampMS })},
		f.buildWrongParentCase(),
		{"another registry", protocol.FraudHeader, 0, editHeader(func(h *protocol.Header) { h.RegistryHash[0] ^= 1 })},
		{"too many transactions", protocol.FraudHeader, 0, editHeader(func(h *protocol.Header) { h.TransactionCount = 4 + 16 + 1 })},
	}
}

// buildWrongParentCase returns a block whose named certificate does not fit its parent.
func (f *fixture) buildWrongParentCase() fraudCase {
	if f.Chain.GetDepth() == 1 {
		edits := testchain.Edits{Header: func(h *protocol.Header) { h.ParentHash[0] ^= 1 }}
		return fraudCase{"another parent hash", protocol.FraudHeader, 0, f.BuildEditedBlock(f.blocks[3], edits, f.transfers...)}
	}
	return fraudCase{"names its parent's certificate", protocol.FraudHeader, 0, f.BuildEditedBlock(f.blocks[3], testchain.Edits{Named: f.blocks[3]})}
}

func TestEveryBucketOfAnHonestBlockIsValid(t *testing.T) {
	f := getFixture()
	for _, block := range f.blocks[1:] {
		var transfers []protocol.Transfer
		for bucket := range block.Buckets {
			payload, err := protocol.VerifyBucket(block.Context, &block.Buckets[bucket])
			requireNoError(t, err)
			transfers = append(transfers, payload.Transfers...)
			_, err = f.Chain.VerifyFraudProof(block.BuildFraudProof(bucket))
			requireError(t, err, protocol.ErrInvalid)
		}
		if !slices.Equal(transfers, block.Transfers) {
			t.Fatalf("payloads of number %d do not hold its transfers", block.Header.Number)
		}
		_, err := f.Chain.CheckBlockCommitment(&block.Block)
		requireNoError(t, err)
	}
}

func TestEachKindOfFraudIsProvable(t *testing.T) {
	f := getFixture()
	for _, test := range f.buildFraudCases() {
		proposed := protocol.NewProposalFraudProof(test.block.Context, f.Propose(2, &test.block.Header), &test.block.Buckets[test.bucket])
		for _, proof := range []*protocol.FraudProof{test.block.BuildFraudProof(test.bucket), proposed} {
			fraud, err := f.Chain.VerifyFraudProof(proof)
			if err != nil || fraud.Kind != test.kind {
				t.Errorf("%s: fraud is %v and error is %v, expected the kind %s", test.name, fraud, err, test.kind)
			}
		}
	}
}

func TestBucketsVerifiedTogetherHaveTheirSeparateOutcomes(t *testing.T) {
	for _, test := range getFixture().buildFraudCases() {
		uncommitted := test.block.Buckets[1]
		uncommitted.Bucket++
		buckets := []*protocol.BucketData{&uncommitted}
		for _, index := range []int{4, 0, 3, 1, 2} {
			buckets = append(buckets, &test.block.Buckets[index])
		}
		for index, result := range protocol.VerifyBuckets(test.block.Context, buckets) {
			payload, err := protocol.VerifyBucket(test.block.Context, buckets[index])
			if !reflect.DeepEqual(result.Err, err) || !reflect.DeepEqual(result.Payload, payload) {
				t.Errorf("%s: bucket %d has the error %v in a batch, expected %v", test.name, buckets[index].Bucket, result.Err, err)
			}
			if err == nil && !slices.Equal(result.IDs, protocol.ComputeTransferIDs(test.block.Header.ChainID, payload.Transfers)) {
				t.Errorf("%s: bucket %d has the IDs of other transfers", test.name, buckets[index].Bucket)
			}
		}
	}
}

func TestChangedBucketDataIsNeitherValidNorFraud(t *testing.T) {
	block := getFixture().blocks[4]
	forEachFlippedByte(protocol.Encode(&block.Buckets[1]), func(offset int, data []byte) {
		var changed protocol.BucketData
		if protocol.Decode(data, &changed) != nil {
			return
		}
		if _, err := protocol.VerifyBucket(block.Context, &changed); !errors.Is(err, protocol.ErrUncommitted) {
			t.Fatalf("after flipping byte %d the error is %v, expected ErrUncommitted", offset, err)
		}
	})
}

func TestChangedListsCannotFrameAnHonestBlock(t *testing.T) {
	f := getFixture()
	proof := f.blocks[4].BuildFraudProof(0)
	proof.Lists = slices.Clone(proof.Lists)
	proof.Lists[0].Transfers = slices.Clone(proof.Lists[0].Transfers)
	proof.Lists[0].Transfers[0].Signature[0] ^= 1
	_, err := f.Chain.VerifyFraudProof(proof)
	requireError(t, err, protocol.ErrUncommitted)
}

func TestMergedListsKeepTheLowestSignatureOfAnID(t *testing.T) {
	f := getFixture()
	low, high, later := f.NewTransfer(1, 2, 3, 4), f.NewTransfer(1, 2, 3, 4), f.NewTransfer(1, 2, 3, 5)
	low.Signature[0], high.Signature[0] = 0, 1
	merged := f.Chain.MergeLists([]protocol.ListProposal{{Transfers: []protocol.Transfer{later, high}}, {Transfers: []protocol.Transfer{low, later}}})
	if !slices.Equal(merged, []protocol.Transfer{low, later}) {
		t.Fatalf("merged list is %v", merged)
	}
}
