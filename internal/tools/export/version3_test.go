package export

import (
	"bytes"
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// The only snapshot follows the migration, so the fee of the old failed transfer comes from undoing blocks of version 3.
func TestTableAcrossAMigrationHasEachPaidFeeKindAndSponsor(t *testing.T) {
	options := testchain.NewOptions()
	options.MinFee = 2
	old := testchain.New(options)
	last := old.BuildBlock(old.GenesisBlock, old.NewTransfer(0, 1, 2*protocol.TestAccountBalance, 0))
	network := old.Migrate(last, time.Hour)
	first := network.BuildBlock(last, network.NewSponsoredTransfer(1, 2, 5, 0, 0, protocol.TestAccountBalance), network.NewDeposit(3, testchain.BondAmount+1, 0))
	blocks, snapshot := []*testchain.Block{nil, last, first}, bytes.NewBuffer(blockstore.EncodeSnapshotPrefix(first.Certificate))
	accounts, err := state.Build(2, first.Accounts.ListLeaves())
	if err == nil {
		_, err = accounts.OpenSnapshot().WriteTo(snapshot)
	}
	path := filepath.Join(t.TempDir(), "transfers.csv")
	if err == nil {
		_, err = Run(t.Context(), Options{
			Chain: network.Chain, DataDirectory: fstest.MapFS{"state.snapshot": {Data: snapshot.Bytes()}}, Number: 2, FirstNumber: 1, OutputDirectory: t.TempDir(), TransfersFile: path,
			ReadBlock: func(number uint64) (*wire.FinalBlock, error) {
				return &wire.FinalBlock{Certificate: *blocks[number].Certificate, Block: blocks[number].Block}, nil
			},
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	content, _ := os.ReadFile(path)
	rows, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	expected := [][]string{{"paid_fee", "kind", "sponsor"}, {"2", "ordinary", ""}, {"999999998", "sponsored", testchain.GetAddress(0).String()}, {"2", "deposit", ""}}
	if err != nil || !slices.EqualFunc(rows, expected, func(row, end []string) bool { return slices.Equal(row[len(row)-3:], end) }) {
		t.Errorf("the table is\n%s\nexpected rows that end with %q", content, expected)
	}
}
