package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// Nothing on the chain shows that a file holds the order at a later nonce.
func TestKnownBugAnotherStorePaysAnOrderThatIsPreparedForALaterNonce(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		request := newRequest("second", 100)
		second := f.preparePayment(request, client.BuildOptions{After: f.preparePayment(newRequest("first", 1), client.BuildOptions{})})
		_, err := f.payFromNewStore(0, request)
		var repetition error
		if err == nil && f.AddBlock(second.Transfer).Accounts[request.Recipient.TrieKey()].Balance > protocol.TestAccountBalance+100 {
			repetition = errors.New("the order was paid twice")
		}
		knownbug.ExpectFailure(t, repetition)
	})
}

// A prepared file has its request's expiry only as a block number.
func TestKnownBugSubmissionOfALateRequestPaymentSucceeds(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixtureWithInterval(t, time.Second)
		invoice := f.newInvoice(15 * time.Second)
		request, err := f.openClient().BuildInvoiceRequest(invoice)
		f.requireSuccess(err)
		prepared := f.preparePayment(request, client.BuildOptions{})
		f.SetHalted(true)
		time.Sleep(20 * time.Second)
		f.SetHalted(false)
		payment, err := f.openClient().SubmitPayment(f.ctx, prepared, client.SubmitOptions{})
		var disagreement error
		if err == nil {
			disagreement = invoice.CheckReceipt(payment.Receipt)
		}
		knownbug.ExpectFailure(t, disagreement)
	})
}
