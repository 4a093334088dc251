package export

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestExportThatFailsOnItsTransfersLeavesNoFile(t *testing.T) {
	network, dataPath, outputPath := testchain.New(testchain.NewOptions()), t.TempDir(), t.TempDir()
	block, errPruned := network.BuildBlock(network.GenesisBlock), errors.New("pruned")
	directory, err := storage.OpenDirectory(dataPath, "gateway")
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	store, storeErr := ledger.OpenStore(network.Chain, storage.NewMemoryDatabase(), directory, ledger.NewDefaultSettings(), slog.New(slog.DiscardHandler))
	accounts, err := state.Build(1, block.Accounts.ListLeaves())
	if err := errors.Join(storeErr, err); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(store.WriteSnapshot(block.Certificate, accounts.OpenSnapshot()), store.Close()); err != nil {
		t.Fatal(err)
	}
	_, err = Run(t.Context(), Options{
		Chain: network.Chain, DataDirectory: os.DirFS(dataPath), Number: 1, FirstNumber: 1, OutputDirectory: outputPath,
		TransfersFile: filepath.Join(outputPath, "transfers.csv"), ReadBlock: func(uint64) (*wire.FinalBlock, error) { return nil, errPruned },
	})
	if entries, _ := os.ReadDir(outputPath); !errors.Is(err, errPruned) || len(entries) > 0 {
		t.Errorf("error is %v and the files are %v, expected %v and no file", err, entries, errPruned)
	}
}
