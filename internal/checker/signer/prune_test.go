package signer

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// A command has only epoch 1, whose list window has ended for the slot. A later epoch's window may not have.
func TestListsAreKeptWhileTheirEpochIsUnknown(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	network := testchain.New(options)
	chain, epoch := network.Chain, network.Chain.GetLatestEpoch()
	nodeKey, list := chain.GetGenesisEpoch().Hosts[0].NodeKey, network.CertifyList(network.ProposeList(100, 0, network.NewTransfer(0, 1, 1, 0)))
	for isKnown, expectedCount := range map[bool]int{true: 0, false: 1} {
		number := epoch.GetLastListVoteNumber(100) + 5
		exported := &record{
			ChainID: chain.ID, NodeKey: nodeKey, IsMigrated: chain.GetMigration() != nil, VotedNumber: number,
			Sealed:           &base64Value[protocol.SealedHeader]{protocol.SealedHeader{Header: protocol.Header{IsVersion3: true, Height: number, Number: number}}},
			Acknowledgements: []acknowledgement{{Slot: 100}},
			Confirmed:        []requiredList{{Hash: list.Proposal.Hash(), List: base64Value[protocol.CertifiedList]{*list}}},
		}
		fileSystem := storage.NewMemoryFileSystem()
		if err := ImportRecord(fileSystem, chain, nodeKey, exported.encode()); err != nil {
			t.Fatal(err)
		}
		opened, err := Open(Options{FileSystem: fileSystem, Chain: chain, IsEpochKnown: func(uint64) bool { return isKnown }, Keyring: Keyring{NodeKey: nodeKey}})
		if err != nil {
			t.Fatal(err)
		}
		if opened.merge(&record{}); len(opened.record.Confirmed) != expectedCount || len(opened.record.Acknowledgements) != expectedCount {
			t.Errorf("with a known epoch %t, an import and a start keep %d lists and %d acknowledgements, expected %d", isKnown, len(opened.record.Confirmed), len(opened.record.Acknowledgements), expectedCount)
		}
	}
}
