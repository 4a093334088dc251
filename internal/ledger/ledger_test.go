package ledger

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestDamagedCertificateOfASnapshotDoesNotBecomeTheHead(t *testing.T) {
	network := testchain.New(testchain.NewOptions())
	block := network.BuildBlock(network.GenesisBlock)
	store, storeErr := OpenStore(network.Chain, storage.NewMemoryDatabase(), storage.NewMemoryFileSystem(), Settings{}, slog.New(slog.DiscardHandler))
	accounts, err := state.Build(1, block.Accounts.ListLeaves())
	if err := errors.Join(storeErr, err); err != nil {
		t.Fatal(err)
	}
	block.Certificate.Header.TimestampMS ^= 1
	if err := store.WriteSnapshot(block.Certificate, accounts.OpenSnapshot()); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(store, nil, nil); !errors.Is(err, blockstore.ErrCorrupt) || store.GetHead().Header.Number != 0 {
		t.Errorf("the error is %v and the head has number %d, expected ErrCorrupt and 0", err, store.GetHead().Header.Number)
	}
}
