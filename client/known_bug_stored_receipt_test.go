package client_test

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// A crash of release 0.2.0 could leave a receipt above the store's latest block, and a successor is checked only against that block.
func TestKnownBugStoreWithAReceiptAboveItsLatestBlockAcceptsARevertingSuccessor(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetHalted(true)
		older, sender, store := f.GetLatestBlock(), f.openSender(client.SenderOptions{}), f.config.Store
		chainRecord, err := store.Load("chain")
		f.requireSuccess(err)
		f.SetHalted(false)
		_, err = sender.Send(f.ctx, newRequest("order", 5))
		f.requireSuccess(err)
		sender.Close()
		f.SetHalted(true)
		f.requireSuccess(store.Save("chain", chainRecord))

		successor := testchain.NewSuccessor(testapi.NewOptions(), older)
		var violation error
		if _, err := client.Open(f.ctx, client.Config{GenesisHash: successor.Chain.ID, Genesis: successor.Genesis.Light(), Store: store}); err == nil {
			violation = fmt.Errorf("the store accepted a successor of number %d, which reverts its final payment", older.Certificate.Header.Number)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
