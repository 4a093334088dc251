package wire_test

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestFullForwardWithBackupCommitteesDecodes(t *testing.T) {
	network, parameters := testchain.New(testchain.NewOptions()), protocol.NewDefaultParameters()
	parameters.CheckerCount, parameters.BucketCount = protocol.MaxPoolSize, 512
	block := network.BuildBlock(network.GenesisBlock)
	certificate := *block.Certificate
	certificate.Signers = protocol.NewBitmap(int(parameters.CheckerCount))
	certificate.ListSet = make(protocol.ListSet, parameters.GetListSetLimit())
	for index := range certificate.ListSet {
		certificate.ListSet[index] = protocol.Hash{byte(index >> 8), byte(index)}
	}
	for bucket := range parameters.BucketCount {
		certificate.Backups = append(certificate.Backups, protocol.Backup{Bucket: bucket, Draw: 1, Signers: protocol.NewBitmap(int(parameters.CheckerCount / parameters.BucketCount))})
	}
	forward := &wire.ListForward{Slot: 7, Author: 9}
	for nonce := range uint64(parameters.GetListLengthLimit()) {
		forward.Candidates = append(forward.Candidates,
			wire.ListCandidate{Transfer: network.NewTransfer(0, 1, 1, 2*nonce), FundsCertificate: &certificate, FundsProof: block.ProveAccount(testchain.GetAddress(0))},
			wire.ListCandidate{Transfer: network.NewTransfer(0, 1, 1, 2*nonce+1)})
	}
	var received []wire.ListCandidate
	for _, part := range forward.SplitBySize() {
		message, err := wire.Decode(wire.Encode(part))
		if err != nil || part.Slot != forward.Slot || part.Author != forward.Author {
			t.Fatalf("a part has slot %d, author %d and the error %v", part.Slot, part.Author, err)
		}
		received = append(received, message.(*wire.ListForward).Candidates...)
	}
	if !slices.EqualFunc(received, forward.Candidates, func(a, b wire.ListCandidate) bool { return a.Transfer.Nonce == b.Transfer.Nonce }) {
		t.Errorf("%d candidates arrive, expected all %d in order", len(received), len(forward.Candidates))
	}
}
