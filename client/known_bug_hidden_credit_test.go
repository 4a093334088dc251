package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestKnownBugWatchPassesACreditThatABurnedFeeHides(t *testing.T) {
	f := newFixture(t)
	_, _, stop := f.startWatch()
	stop()
	hiddenNumber := f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0)).Header.Number
	f.AddBlock(f.signMerchantTransfer(1, 100, 10, 0))
	testapi.SetBehavior(editHistory(func(list *api.TransactionList) {
		if index := slices.IndexFunc(list.Results, func(result api.TransactionResult) bool { return result.Number == hiddenNumber }); index >= 0 {
			omitResult(list, index)
		}
	}), f.Producers...)
	_, _, stop = f.startWatch()
	stop()
	testapi.SetBehavior(nil, f.Producers...)
	f.AddBlock(f.NewTransfer(0, merchantIndex, 40, 1))
	amounts, _, _ := f.startWatch()
	var violation error
	if amount := <-amounts; amount != 7 {
		violation = fmt.Errorf("the first payment from honest endpoints has amount %d, expected 7", amount)
	}
	knownbug.ExpectFailure(t, violation)
}

// The transfer changes neither the recipient's balance nor its nonce, which are all that a proof has of the account.
func TestKnownBugCompleteStatementLacksAnOmittedFailedIncomingTransfer(t *testing.T) {
	f := newFixture(t)
	f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0), f.NewTransfer(0, merchantIndex, 2*protocol.TestAccountBalance, 1))
	testapi.SetBehavior(editHistory(func(list *api.TransactionList) { omitResult(list, 0) }), f.Producers...)
	statement, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{})
	f.requireSuccess(err)
	var violation error
	if statement.IsComplete && len(statement.Entries) != 2 {
		violation = fmt.Errorf("the complete statement has %d entries, expected 2", len(statement.Entries))
	}
	knownbug.ExpectFailure(t, violation)
}
