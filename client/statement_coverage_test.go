package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// serveHistoryFrom is an honest endpoint that lacks the blocks below firstNumber.
func serveHistoryFrom(firstNumber uint64) testapi.Behavior {
	return editHistory(func(list *api.TransactionList) {
		for list.FirstNumber = firstNumber; len(list.Results) > 0 && list.Results[len(list.Results)-1].Number < firstNumber; {
			omitResult(list, len(list.Results)-1)
		}
	})
}

func (f *fixture) addFailedIncomingTransfer(nonce uint64) (number uint64) {
	return f.AddBlock(f.NewTransfer(0, merchantIndex, 2*protocol.TestAccountBalance, nonce)).Header.Number
}

func TestStatementPrefersTheEndpointWithTheEarliestBlocks(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		first, second, last := f.addFailedIncomingTransfer(0), f.addFailedIncomingTransfer(1), f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 2)).Header.Number
		for _, test := range []struct {
			firstNumber, fromNumber, expectedNumber uint64
			expectedCount                           int
		}{{1, 0, 0, 3}, {first, first, 0, 3}, {second, 0, second, 2}, {second, second, 0, 2}, {last, 0, last, 1}} {
			for index, archive := range f.Producers {
				testapi.SetBehavior(serveHistoryFrom(last), f.Producers...)
				testapi.SetBehavior(serveHistoryFrom(test.firstNumber), archive)
				f.config.Store = &client.MemoryStore{}
				statement, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{FromNumber: test.fromNumber})
				if f.requireSuccess(err); len(statement.Entries) != test.expectedCount || statement.FirstServedNumber != test.expectedNumber || !statement.IsComplete {
					t.Fatalf("producer %d, %+v: %d entries, FirstServedNumber %d, IsComplete %t", index, test, len(statement.Entries), statement.FirstServedNumber, statement.IsComplete)
				}
			}
		}
	})
}

func TestSilentEndpointBarelyDelaysAStatementOfAPrunedHistory(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		firstNumber := f.addFailedIncomingTransfer(0) + 1
		f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 1))
		testapi.SetBehavior(serveHistoryFrom(firstNumber), f.Producers...)
		testapi.SetBehavior(testapi.Hang, f.Producers[0])
		lightClient := f.openClient()
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		statement, err := lightClient.GetStatement(ctx, merchant, client.StatementOptions{})
		if f.requireSuccess(err); statement.FirstServedNumber != firstNumber {
			t.Fatalf("FirstServedNumber is %d, expected %d", statement.FirstServedNumber, firstNumber)
		}
	})
}

func TestWatchLeavesASourceThatHasLostBlocks(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.PreferredEndpoints = []string{f.Producers[0].URL}
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		var failedNumber uint64
		_ = f.openClient().WatchPayments(ctx, merchant, client.WatchOptions{OnUpdate: func(update *client.Statement) error {
			if failedNumber == 0 {
				failedNumber = f.addFailedIncomingTransfer(0)
				testapi.SetBehavior(serveHistoryFrom(f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 1)).Header.Number), f.Producers[0])
			} else if cancel(); len(update.Entries) != 2 || update.FirstServedNumber != 0 {
				t.Errorf("the update has %d entries and FirstServedNumber %d, expected 2 and 0", len(update.Entries), update.FirstServedNumber)
			}
			return nil
		}})
		f.requireSuccess(f.ctx.Err())
	})
}
