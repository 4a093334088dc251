package submission

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

type readableCounter struct {
	prometheus.Counter
	total float64
}

func (c *readableCounter) Add(value float64) { c.total += value }

// openLedger returns a ledger at number 1.
func openLedger(t *testing.T) *ledger.Ledger {
	head, database := network.BuildBlock(network.GenesisBlock), storage.NewMemoryDatabase()
	store, storeErr := ledger.OpenStore(network.Chain, database, storage.NewMemoryFileSystem(), ledger.NewDefaultSettings(), slog.New(slog.DiscardHandler))
	accounts, stateErr := state.Build(1, head.Accounts.ListLeaves())
	stored, recordsErr := records.Open(database, network.Chain, records.NewArchiveRetention())
	if err := errors.Join(storeErr, stateErr, recordsErr); err != nil {
		t.Fatal(err)
	}
	snapshotErr := store.WriteSnapshot(head.Certificate, accounts.OpenSnapshot())
	opened, err := ledger.Open(store, stored, nil)
	if err := errors.Join(snapshotErr, err); err != nil {
		t.Fatal(err)
	}
	return opened
}

func TestOnlyATransferThatIsForwardedForTheFirstTimeIsVerified(t *testing.T) {
	var refusal error
	forwarder := NewForwarder(Options{
		Environment: environment.New(eventloop.NewRunner(), environment.Options{Chain: network.Chain}),
		Ledger:      openLedger(t), CheckReady: func() error { return refusal },
	})
	forwarder.queue.SubmitBatch = func(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
		return make([]protocol.Hash, len(transfers)), make([]error, len(transfers))
	}
	counter := &readableCounter{}
	forwarder.verifiedTransfers = counter
	submitTransfer := func(transfer protocol.Transfer, expectedCode api.ErrorCode, expectedCount float64) {
		t.Helper()
		transfers := []protocol.Transfer{transfer}
		ids, errs := forwarder.SubmitTransfers(transfers)
		forwarder.ForwardTransfers(transfers, ids, errs)
		if count := counter.total; client.GetErrorCode(errs[0]) != expectedCode || count != expectedCount {
			t.Fatalf("error is %v after %v verifications, expected %q after %v", errs[0], count, expectedCode, expectedCount)
		}
	}
	transfer := network.NewTransfer(0, 1, 1, 0)
	forged := transfer
	forged.Signature[0] ^= 1
	submitTransfer(forged, api.CodeInvalidTransfer, 1)
	submitTransfer(transfer, "", 2)
	submitTransfer(transfer, "", 2)
	submitTransfer(forged, api.CodeInvalidTransfer, 3)
	refusal = api.NewError(api.CodeNotReady, "finality is stalled")
	submitTransfer(network.NewTransfer(1, 0, 1, 0), api.CodeNotReady, 3)
}
