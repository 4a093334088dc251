package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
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
