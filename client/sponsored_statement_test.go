package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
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

func TestOmittedSponsoredTransferFailsAStatementAndAWatch(t *testing.T) {
	for name, test := range map[string]struct {
		balance, credit, amount, fee uint64
		// isPruned makes the endpoints state that their history starts after the block.
		isPruned bool
	}{
		"fee of 0":                       {balance: 50, amount: 5},
		"fee of 0 of a new account":      {amount: 5},
		"fee of 0 in a pruned block":     {balance: 50, amount: 5, isPruned: true},
		"equal credit":                   {balance: 50, credit: 7, amount: 5, fee: 7},
		"equal credit of a new account":  {credit: 7, amount: 5, fee: 7},
		"equal credit in a pruned block": {balance: 50, credit: 7, amount: 5, fee: 7, isPruned: true},
		"failed transfer":                {balance: 50, credit: 7, amount: 2 * protocol.TestAccountBalance, fee: 7},
		"underpaid fee":                  {credit: 7, amount: 5, fee: 99},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newVersion3Fixture(t)
			if test.balance > 0 {
				f.AddBlock(f.NewTransfer(2, merchantIndex, test.balance, 0))
			}
			_, err := f.openClient().StartWatch(f.ctx, merchant)
			f.requireSuccess(err)
			f.requireBalances(client.StatementOptions{FromNumber: f.AddBlock().Header.Number}, true, test.balance)
			transfers := []protocol.Transfer{f.NewSponsoredTransfer(3, 1, test.amount, 0, merchantIndex, test.fee)}
			if test.credit > 0 {
				transfers = slices.Insert(transfers, 0, f.NewTransfer(0, merchantIndex, test.credit, 0))
			}
			number := f.AddBlock(transfers...).Header.Number
			f.AddBlock()
			testapi.SetBehavior(editHistory(func(list *api.TransactionList) {
				for len(list.Results) > 0 && list.Results[0].Number == number {
					omitResult(list, 0)
				}
				if test.isPruned {
					list.FirstNumber = number + 1
				}
			}), f.Producers...)
			if _, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{FromNumber: number}); !errors.Is(err, client.ErrUnexplainedBalance) {
				t.Fatalf("the statement's error is %v, expected ErrUnexplainedBalance", err)
			}
			// The watch waits for an endpoint that has the block.
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			var update *client.Statement
			var watchError error
			_ = f.openClient().WatchPayments(ctx, merchant, client.WatchOptions{
				OnError:  func(err error) { watchError = err; testapi.SetBehavior(nil, f.Producers[1]) },
				OnUpdate: func(statement *client.Statement) error { update = statement; cancel(); return nil },
			})
			if !errors.Is(watchError, client.ErrUnexplainedBalance) || update == nil || len(update.Entries) != len(transfers) || update.End.SponsoredCount != 1 {
				t.Fatalf("the watch's error is %v, and its update is %+v", watchError, update)
			}
		})
	}
}

func TestFeeThatAnEmptyAccountCannotPayLeavesNoAccountAndNoEntry(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		f.AddBlock(f.NewSponsoredTransfer(3, 1, 5, 0, merchantIndex, 7))
		if account, err := f.openClient().GetAccount(f.ctx, merchant); err != nil || account.Exists {
			t.Fatalf("account is %+v, error is %v", account, err)
		}
		f.requireBalances(client.StatementOptions{}, true, 0)
		// An account that was drained is not empty, so its unpaid fee is counted.
		f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0), f.NewSponsoredTransfer(3, 1, 5, 1, merchantIndex, 7), f.NewSponsoredTransfer(3, 1, 5, 2, merchantIndex, 7))
		f.requireBalances(client.StatementOptions{}, true, 0, 7, 0, 0)
		// This one starts at the stored checkpoint.
		f.requireBalances(client.StatementOptions{FromNumber: f.AddBlock(f.NewSponsoredTransfer(3, 1, 5, 3, merchantIndex, 0)).Header.Number}, true, 0, 0)
	})
}

func TestWatchSplitsTheBacklogOfASponsor(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		watcher := f.openClient()
		position, err := watcher.GetCheckpoint(f.ctx, merchant)
		f.requireSuccess(err)
		for blockIndex := range uint64(5) {
			var transfers []protocol.Transfer
			for index := range uint64(50) {
				// The fees of the first block find an empty account, and are not counted.
				transfers = append(transfers, f.NewSponsoredTransfer(3, 1, 1, 50*blockIndex+index, merchantIndex, (1+blockIndex)%2))
			}
			f.AddBlock(transfers...)
		}
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		var entryCount, updateCount uint64
		_ = watcher.WatchPayments(ctx, merchant, client.WatchOptions{
			Start: &position, UpdateSize: 50, OnError: func(err error) { t.Error(err); cancel() },
			OnUpdate: func(statement *client.Statement) error {
				if entryCount, updateCount = entryCount+uint64(len(statement.Entries)), updateCount+1; statement.End.SponsoredCount != entryCount {
					t.Errorf("SponsoredCount is %d after %d entries", statement.End.SponsoredCount, entryCount)
				}
				if !statement.HasMore {
					cancel()
				}
				return nil
			},
		})
		if entryCount != 200 || updateCount < 2 {
			t.Errorf("%d updates have %d entries, expected at least 2 with 200", updateCount, entryCount)
		}
	})
}
