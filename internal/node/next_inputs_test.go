package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestRestoreGetsTheParentCertificateAndTheNamedLists(t *testing.T) {
	options := testchain.NewOptions()
	options.PipelineDepth = 2
	network, directory := testchain.New(options), t.TempDir()
	requireSuccess := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	openLedger := func() *ledger.Ledger {
		database := storage.NewMemoryDatabase()
		certificates, recordsErr := records.Open(database, network.Chain, records.NewArchiveRetention())
		store, err := ledger.OpenStore(network.Chain, database, storage.NewMemoryFileSystem(), producer.NewDefaultSettings().Settings, slog.New(slog.DiscardHandler))
		requireSuccess(recordsErr, err)
		return &ledger.Ledger{Store: store, Records: certificates}
	}
	source, restored, parent := openLedger(), openLedger(), network.BuildBlock(network.GenesisBlock)
	named, unnamed := network.ProposeList(0, 0, network.NewTransfer(0, 1, 1, 0)), network.ProposeList(0, 1, network.NewTransfer(1, 2, 1, 0))
	head := network.BuildBlock(parent)
	network.SetLists(head, named)
	requireSuccess(source.Records.PutCertificate(parent.Certificate), source.Records.PutCertificate(head.Certificate),
		source.Store.PutList(network.CertifyList(named)), source.Store.PutList(network.CertifyList(unnamed)))

	requireSuccess(restoreNextInputs(directory, network.Chain, 2, restored)) // The file is optional.
	inputs, err := readNextInputs(source.Store, source.Records, 2)
	requireSuccess(err, writeNextInputs(directory, func() (*nextInputs, error) { return inputs, nil }), restoreNextInputs(directory, network.Chain, 2, restored))
	certificate, certificateErr := restored.Records.GetCertificate(1)
	lists, err := restored.Store.GetLists()
	if requireSuccess(certificateErr, err); certificate == nil || len(lists) != 1 || lists[0].Proposal.Hash() != named.Hash() {
		t.Fatalf("the restored store has the certificate %v and %d lists, expected that of number 1 and the named list", certificate, len(lists))
	}

	requireSuccess(source.Store.DeleteLists([]*protocol.CertifiedList{network.CertifyList(named)}))
	if late, err := readNextInputs(source.Store, source.Records, 2); err != nil || late.MissingListCount != 1 || inputs.MissingListCount != 0 {
		t.Errorf("the inputs after the list's deletion are %+v with the error %v, expected only them to lack one list", late, err)
	}

	for _, encoded := range [][]byte{inputs.ParentCertificate, inputs.Lists[0]} {
		encoded[len(encoded)-1] ^= 1
		requireSuccess(writeNextInputs(directory, func() (*nextInputs, error) { return inputs, nil }))
		if restoreNextInputs(directory, network.Chain, 2, openLedger()) == nil {
			t.Error("an input with a changed bit is accepted")
		}
		encoded[len(encoded)-1] ^= 1
	}
}
