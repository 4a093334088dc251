package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func newVersion3Network() *testchain.Network {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	return testchain.New(options)
}

func TestShortIDCoversTheSponsorsSignature(t *testing.T) {
	network := newVersion3Network()
	signed := network.NewSponsoredTransfer(0, 1, 1, 0, 2, 1)
	unsigned := signed
	unsigned.RemoveSignatures()
	unsigned.Signature = signed.Signature
	if a, b := NewEntry(network.Chain.ID, signed), NewEntry(network.Chain.ID, unsigned); a.ID != b.ID || a.ShortID == b.ShortID {
		t.Errorf("short IDs are %x and %x, expected two for one ID", a.ShortID, b.ShortID)
	}
}

func TestSelectionSkipsNoTransferWhoseCreditDependsOnASponsorOrADeposit(t *testing.T) {
	const newAccount = 500
	network := newVersion3Network()
	misdirected := network.NewDeposit(0, testchain.BondAmount, 0)
	misdirected.Recipient = testchain.GetAddress(newAccount)
	credit, drain := network.NewTransfer(0, newAccount, 5, 0), network.NewSponsoredTransfer(1, 2, 1, 0, 0, protocol.TestAccountBalance)
	for name, test := range map[string]struct{ listed, pending []protocol.Transfer }{
		"unfunded sponsor":    {pending: []protocol.Transfer{network.NewSponsoredTransfer(0, newAccount, 5, 0, 99, 1), network.NewTransfer(3, 1, 1, 0)}},
		"misdirected deposit": {pending: []protocol.Transfer{misdirected}},
		"listed sponsorship":  {listed: []protocol.Transfer{drain}, pending: []protocol.Transfer{credit}},
	} {
		accounts, err := state.Build(0, network.GenesisBlock.Accounts.ListLeaves())
		if err != nil {
			t.Fatal(err)
		}
		pool, transfers := New(NewConfig(100), accounts.NewView(nil), Head{}), test.listed
		pool.Add(NewEntries(network.Chain.ID, append(test.pending, network.NewTransfer(newAccount, 1, 1, 0))), Local)
		for _, entry := range pool.Select(ExecuteListed(accounts.NewView(nil), network.Chain.GetEpoch(1), 1, test.listed), 1, 100) {
			transfers = append(transfers, entry.Transfer)
		}
		if results := network.BuildBlock(network.GenesisBlock, transfers...).Results; len(results) <= len(test.listed) || slices.Contains(results, protocol.ResultSkipped) {
			t.Errorf("%s: results are %v, expected a pending transfer and none skipped", name, results)
		}
	}
}
