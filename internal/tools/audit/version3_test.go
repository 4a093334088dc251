package audit

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// replayBlocks returns the count of violations in blocks, which start at number 1.
func replayBlocks(t *testing.T, chain *protocol.Chain, blocks []*testchain.Block) int {
	a := &auditor{Options: Options{Chain: chain}, report: newReport(), history: &clientHistory{}, final: []*protocol.Certificate{chain.GenesisCertificate()}}
	var err error
	a.ledger, err = loadLedger(t.Context(), chain, "")
	requireSuccess(t, err)
	for _, block := range blocks {
		fetched, err := a.verifyBlock(&block.Header, &block.Block)
		requireSuccess(t, err)
		a.replayBlock(fetched)
		a.final = append(a.final, block.Certificate)
	}
	a.checkSupply()
	return a.report.CountViolations()
}

func TestSupplyBalancesAcrossAMigrationAndWrongMoneyIsFound(t *testing.T) {
	options := testchain.NewOptions()
	options.MinFee = 3
	old := testchain.New(options)
	last := old.BuildBlock(old.GenesisBlock, old.NewTransfer(0, 1, 5, 0))
	network := old.Migrate(last, time.Hour)
	toTreasury := protocol.Transfer{Recipient: protocol.GetTreasuryAddress(), Amount: 9, Fee: 3, Expiry: 9}
	toTreasury.Sign(network.Chain.ID, protocol.DeriveTestAccountKey(6))
	first := network.BuildBlock(last, toTreasury, network.NewDeposit(2, testchain.BondAmount, 0), network.NewDeposit(3, 1, 0),
		network.NewSponsoredTransfer(4, 1, 5, 0, 5, 7), network.NewSponsoredTransfer(4, 1, 5, 1, 99, 7))
	if count := replayBlocks(t, network.Chain, []*testchain.Block{last, first}); count != 0 {
		t.Fatalf("valid blocks have %d violations", count)
	}
	overstateFee := testchain.Edits{Payload: func(_ int, payload *protocol.Payload) {
		for index := range payload.PaidFees {
			payload.PaidFees[index]++
		}
	}}
	for name, block := range map[string]*testchain.Block{
		"a payout outside the record": network.BuildBlock(first, protocol.Payouts{{Recipient: testchain.GetAddress(1), Amount: 1}}.ListTransfers(3)...),
		"an overstated paid fee":      network.BuildEditedBlock(first, overstateFee, network.NewDeposit(7, 1, 0)),
	} {
		if replayBlocks(t, network.Chain, []*testchain.Block{last, first, block}) == 0 {
			t.Errorf("%s is no violation", name)
		}
	}
}

func TestSupplyBalancesWithPayouts(t *testing.T) {
	options := testchain.NewOptions()
	options.MinFee, options.EpochDuration, options.BlockIntervalMS = 100_000, 4*time.Second, 250
	history := testchain.NewHistory(options)
	history.AddBlock(history.NewTransfer(0, 1, 5, 0))
	history.AnnounceEpoch(history.NewUpdate())
	if first := history.ReachLatestEpoch(); len(first.Transfers) == 0 || replayBlocks(t, history.Chain, history.Blocks[1:]) != 0 {
		t.Errorf("the first block has %d payouts, or the replay has a violation", len(first.Transfers))
	}
}
