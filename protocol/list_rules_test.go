package protocol_test

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestListSizesMatchTheSpecification(t *testing.T) {
	for _, test := range []struct {
		pipelineDepth, intervalMS, bucketCount uint32
		// expected holds A, S, P, W and L.
		expected [5]int
	}{
		{0, 100, 100, [5]int{16, 1, 2, 1, 64}},
		{1, 1000, 100, [5]int{16, 1, 2, 3, 64}},
		{2, 100, 100, [5]int{4, 4, 20, 24, 42}},
		{2, 70, 2, [5]int{3, 6, 29, 35, 19}},
		{2, 10, 100, [5]int{1, 16, 200, 216, 18}},
	} {
		p := protocol.NewDefaultParameters()
		p.PipelineDepth, p.BlockIntervalMS, p.BucketCount = test.pipelineDepth, test.intervalMS, test.bucketCount
		actual := [5]int{int(p.GetAuthorCount()), int(p.GetOpenSlotCount()), int(p.GetHoldSpan()), int(p.GetListWindow()), p.GetListLengthLimit()}
		if actual != test.expected {
			t.Errorf("%+v: sizes are %v", test, actual)
		}
	}
}

func TestEveryListSetFitsTheDecoderAndABlock(t *testing.T) {
	p := protocol.NewDefaultParameters()
	p.PipelineDepth = 1
	for p.BlockIntervalMS = 10; p.BlockIntervalMS <= 2000; p.BlockIntervalMS++ {
		for p.ListAuthorCount = 1; p.ListAuthorCount <= protocol.MaxListAuthorCount; p.ListAuthorCount++ {
			if err := p.Validate(); err != nil || p.GetListSetLimit() > protocol.MaxListSetSize {
				t.Fatalf("%+v: the list set limit is %d, with error %v", p, p.GetListSetLimit(), err)
			}
		}
	}
	p.BlockIntervalMS, p.ListAuthorCount, p.MaxPayloadSize = 10, 16, 4096
	requireError(t, p.Validate(), protocol.ErrInvalid)
}

func TestLargestListsAndCertificateFitInAFraudProof(t *testing.T) {
	proof := protocol.FraudProof{Parent: &protocol.Header{}, Lists: make([]protocol.ListProposal, protocol.MaxListSetSize)}
	deposit := protocol.Transfer{Memo: string(make([]byte, protocol.MaxMemoSize))}
	deposit.SetDeposit(protocol.Deposit{})
	proof.Lists[0].Transfers = slices.Repeat([]protocol.Transfer{deposit}, protocol.MaxListedCount)
	proof.Named.ListSet, proof.Named.Signers = make(protocol.ListSet, protocol.MaxListSetSize), protocol.NewBitmap(protocol.MaxCheckerCount)
	proof.Named.Backups = slices.Repeat([]protocol.Backup{{Signers: protocol.NewBitmap(protocol.MaxCheckerCount / protocol.MaxBucketCount)}}, protocol.MaxBucketCount)
	if size, limit := len(protocol.Encode(&proof)), protocol.MaxFraudProofSize-protocol.MaxPayloadSizeLimit-4096; size > limit {
		t.Fatalf("the proof has %d bytes besides its bucket, expected at most %d", size, limit)
	}
}
