package client_test

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// The transfer does not change the recipient's leaf, and the endpoints falsely claim to cover its block.
func TestKnownBugCompleteStatementLacksAnOmittedFailedIncomingTransfer(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0), f.NewTransfer(0, merchantIndex, 2*protocol.TestAccountBalance, 1))
		testapi.SetBehavior(editHistory(func(list *api.TransactionList) { omitResult(list, 0) }), f.Producers...)
		statement, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{})
		f.requireSuccess(err)
		var violation error
		if statement.IsComplete && statement.FirstServedNumber == 0 && len(statement.Entries) != 2 {
			violation = fmt.Errorf("the complete statement has %d entries, expected 2", len(statement.Entries))
		}
		knownbug.ExpectFailure(t, violation)
	})
}
