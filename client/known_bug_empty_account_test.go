package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// checkFeeIsFunded passes if no read of the balance succeeds, and a signed transfer is valid until its expiry.
func TestKnownBugPaymentFromAnUnreadEmptyAccountExecutesAfterADeposit(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		options := testapi.NewOptions()
		options.MinFee, options.BlockIntervalMS = 1, 1000
		f := startFixture(t, testchain.New(options), &client.MemoryStore{})
		sender := f.openSender(client.SenderOptions{})
		f.sendPayment(sender, "whole balance", protocol.TestAccountBalance-options.MinFee)
		testapi.SetBehavior(testapi.RestrictToPaths(refuseEverything, "/v1/accounts/"), slices.Concat(f.Producers, f.Hosts)...)
		f.SetHalted(true) // A real producer leaves out an unfunded transfer, but the next block of testapi would take it.
		request := newRequest("order", 5)
		request.IsNewKey = true
		if _, err := sender.Start(f.ctx, request); !errors.Is(err, client.ErrInsufficientFunds) {
			f.requireSuccess(err)
		}
		testapi.SetBehavior(nil, slices.Concat(f.Producers, f.Hosts)...)
		f.AddBlock(f.NewTransfer(2, 0, 100, 0))
		f.SetHalted(false)
		time.Sleep(5 * time.Second)
		var violation error
		if balance := f.GetLatestBlock().Accounts[sender.Address().TrieKey()].Balance; balance != 100 {
			violation = fmt.Errorf("the balance after a deposit of 100 is %d, expected 100", balance)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
