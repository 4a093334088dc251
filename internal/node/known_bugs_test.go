package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestKnownBugExportOfAnOlderNumberLacksItsLists(t *testing.T) {
	network, database := testchain.New(testchain.NewOptions()), storage.NewMemoryDatabase()
	certificates, recordsErr := records.Open(database, network.Chain, records.NewArchiveRetention())
	store, err := ledger.OpenStore(network.Chain, database, storage.NewMemoryFileSystem(), ledger.NewDefaultSettings(), slog.New(slog.DiscardHandler))
	if err := errors.Join(recordsErr, err); err != nil {
		t.Fatal(err)
	}
	block, proposal := network.BuildBlock(network.GenesisBlock), network.ProposeList(0, 0, network.NewTransfer(0, 1, 1, 0))
	network.SetLists(block, proposal)
	list := network.CertifyList(proposal)
	// A gateway deletes the list when it expires.
	writeErr := errors.Join(certificates.PutCertificate(block.Certificate), store.PutList(list), store.DeleteLists([]*protocol.CertifiedList{list}))
	inputs, err := readNextInputs(store, certificates, 1)
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	var violation error
	if len(inputs.Lists) == 0 {
		violation = errors.New("the inputs lack the list that the certificate names")
	}
	knownbug.ExpectFailure(t, violation)
}
