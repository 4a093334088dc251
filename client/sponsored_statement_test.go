package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

func newVersion3Fixture(t *testing.T) *fixture {
	options := testapi.NewOptions()
	options.EpochDuration = time.Hour
	return startFixture(t, testchain.New(options), &client.MemoryStore{})
}

func TestStatementChargesASponsoredFeeOnlyToTheSponsor(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 50, 0))
		f.AddBlock(f.NewSponsoredTransfer(merchantIndex, 1, 10, 0, 2, 100), f.NewSponsoredTransfer(merchantIndex, 1, 41, 1, 2, 100))
		f.AddBlock(f.NewSponsoredTransfer(3, 1, 5, 0, merchantIndex, 7), f.NewSponsoredTransfer(3, merchantIndex, 5, 1, merchantIndex, 8))
		// The receipt proves that this transfer paid only 30, so the statement is complete.
		f.AddBlock(f.NewSponsoredTransfer(3, 1, 5, 2, merchantIndex, 99))
		f.requireBalances(client.StatementOptions{}, true, 0, 50, 40, 40, 33, 30, 0)
	})
}

func TestProvedFeeRevealsACreditThatAnEndpointOmits(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 50, 0), f.NewTransfer(0, merchantIndex, 5, 1), f.signMerchantTransfer(1, 1, 99, 0))
		testapi.SetBehavior(editHistory(func(list *api.TransactionList) { omitResult(list, 1) }), f.Producers...)
		if _, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{}); !errors.Is(err, client.ErrUnexplainedBalance) {
			t.Fatalf("error is %v, expected ErrUnexplainedBalance", err)
		}
	})
}

func TestWatchOfASponsorContinuesAfterItsFees(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 50, 0))
		amounts, _, _ := f.startWatch()
		f.AddBlock(f.NewSponsoredTransfer(3, 1, 5, 0, merchantIndex, 7), f.NewTransfer(0, merchantIndex, 2, 1))
		f.AddBlock(f.NewSponsoredTransfer(3, 1, 5, 1, merchantIndex, 99), f.NewTransfer(0, merchantIndex, 3, 2))
		f.requireAmounts(amounts, 2, 3)
	})
}

func TestKnownBugOmittedSponsoredFeeHidesAnEqualCredit(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 50, 0), f.NewTransfer(0, merchantIndex, 7, 1), f.NewSponsoredTransfer(3, 1, 5, 0, merchantIndex, 7))
		testapi.SetBehavior(editHistory(func(list *api.TransactionList) { omitResult(list, 0); omitResult(list, 0) }), f.Producers...)
		statement, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{})
		f.requireSuccess(err)
		var violation error
		if statement.IsComplete && len(statement.ListIncoming()) != 2 {
			violation = errors.New("the complete statement lacks a credit of 7")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
