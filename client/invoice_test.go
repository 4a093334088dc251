package client_test

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestInvoiceURIs(t *testing.T) {
	var vectors struct {
		Canonical  string
		WithStart  string `json:"with_start"`
		Equivalent []string
		Invalid    map[string]string
	}
	content, err := os.ReadFile("../protocol/testdata/invoice_uris.json")
	if err := errors.Join(err, json.Unmarshal(content, &vectors)); err != nil {
		t.Fatal(err)
	}
	for _, text := range append(vectors.Equivalent, vectors.Canonical) {
		invoice, err := client.ParseInvoice(text)
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		if uri, err := invoice.EncodeURI(); err != nil || uri != vectors.Canonical || invoice.Amount != 1250 || invoice.Reference != "INV/2030#7" || invoice.Expiry.Unix() != 1_900_000_000 {
			t.Errorf("%q parses as %+v with URI %q and error %v", text, invoice, uri, err)
		}
	}
	if invoice, err := client.ParseInvoice(vectors.WithStart); err != nil || invoice.Start.UnixMilli() != 1_899_999_100_001 {
		t.Errorf("the URI with a start parses as %+v with error %v", invoice, err)
	} else if uri, _ := invoice.EncodeURI(); uri != vectors.WithStart {
		t.Errorf("the URI is %s, expected %s", uri, vectors.WithStart)
	}
	vectors.Invalid[vectors.Canonical+"&label="+strings.Repeat("x", 1024)] = "1024"
	for length := range len(vectors.Canonical) {
		vectors.Invalid[vectors.Canonical[:length]] = ""
	}
	for text, cause := range vectors.Invalid {
		if _, err := client.ParseInvoice(text); !errors.Is(err, client.ErrInvalidInvoice) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: error is %v, expected one that names %q", text, err, cause)
		}
	}
}

func FuzzParseInvoice(f *testing.F) {
	uri, _ := (&client.Invoice{ChainID: protocol.Hash{1}, Recipient: merchant, Amount: 5, Reference: "a/1", Expiry: time.Unix(9, 0)}).EncodeURI()
	f.Add(uri)
	f.Fuzz(func(t *testing.T, text string) {
		invoice, err := client.ParseInvoice(text)
		if err != nil {
			return
		}
		uri, _ := invoice.EncodeURI()
		if repeated, err := client.ParseInvoice(uri); err != nil || *repeated != *invoice {
			t.Fatalf("%q parses as %+v, and its URI as %+v with error %v", text, invoice, repeated, err)
		}
	})
}

func (f *fixture) newInvoice(lifetime time.Duration) *client.Invoice {
	now := time.UnixMilli(int64(f.AddBlock().Header.TimestampMS))
	return &client.Invoice{ChainID: f.Chain.ID, Recipient: testchain.GetAddress(1), Amount: 250, Reference: "order-7", Expiry: now.Add(lifetime)}
}

// payFromNewStore pays request from a test account, on a device without state.
func (f *fixture) payFromNewStore(account uint64, request client.PaymentRequest) (client.Payment, error) {
	f.config.Store, request.ExpiryBlocks = &client.MemoryStore{}, 1<<30
	sender, err := f.openClient().OpenSender(f.ctx, protocol.DeriveTestAccountKey(account), client.SenderOptions{})
	f.requireSuccess(err)
	defer sender.Close()
	return sender.Send(f.ctx, request)
}

func TestInvoiceIsPaidOnceAndNotAfterItsExpiry(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		invoice := f.newInvoice(time.Hour)
		request, err := f.openClient().BuildInvoiceRequest(invoice)
		f.requireSuccess(err)
		if expected := "bucketchain-request/" + invoice.Recipient.String() + "/order-7"; request.IdempotencyKey != expected {
			t.Errorf("the key is %q, expected %q", request.IdempotencyKey, expected)
		}
		first, err := f.payFromNewStore(0, request)
		f.requireSuccess(err)
		if limit := f.GetLatestBlock().Header.Number + f.Chain.GetLatestEpoch().CountBlocks(time.Hour); first.Transfer.Expiry > limit {
			t.Errorf("the transfer expires at number %d, expected at most %d", first.Transfer.Expiry, limit)
		}
		// Only the chain's time passes the expiry.
		f.SetClockOffset(2 * time.Hour)
		f.AddBlock()
		if repeated, err := f.payFromNewStore(0, request); err != nil || repeated.ID != first.ID {
			t.Errorf("another device returned transfer %s and error %v, expected %s", repeated.ID, err, first.ID)
		}
		if _, err := f.payFromNewStore(2, request); !errors.Is(err, client.ErrTooLate) {
			t.Errorf("error of a late payer is %v, expected ErrTooLate", err)
		}
		f.requireReceived(250)
		invoice.ChainID[0]++
		if _, err := f.openClient().BuildInvoiceRequest(invoice); !errors.Is(err, client.ErrInvalidInvoice) {
			t.Errorf("error for another chain is %v, expected ErrInvalidInvoice", err)
		}
	})
}

func TestInvoicePaymentsAreMatchedAndRefundedOnce(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		invoice := f.newInvoice(time.Hour)
		var receipts []*client.Receipt
		pay := func(account uint64, request client.PaymentRequest) {
			payment, err := f.payFromNewStore(account, request)
			f.requireSuccess(err)
			receipts = append(receipts, payment.Receipt)
		}
		payInvoice := func(account uint64, key string, amount uint64, memo string) {
			request := newRequest(key, amount)
			request.Memo = memo
			pay(account, request)
		}
		payInvoice(0, "short", 249, invoice.Reference)
		payInvoice(0, "other order", 250, "order-70")
		payInvoice(1, "to itself", 250, invoice.Reference)
		payInvoice(0, "first", 250, invoice.Reference)
		payInvoice(2, "second", 250, invoice.Reference)
		f.SetClockOffset(2 * time.Hour)
		payInvoice(3, "late", 250, invoice.Reference)
		refund, err := client.BuildRefundRequest(receipts[4])
		f.requireSuccess(err)
		pay(1, refund)
		pay(1, refund)
		f.requireReceived(249 + 3*250)

		shuffled := slices.Concat(receipts, receipts)
		slices.Reverse(shuffled)
		expected := []client.InvoicePayment{
			{Receipt: receipts[0], Outcome: client.OutcomeWrongAmount}, {Receipt: receipts[3], Outcome: client.OutcomePaid},
			{Receipt: receipts[4], Outcome: client.OutcomeDuplicate, Refund: receipts[7]}, {Receipt: receipts[5], Outcome: client.OutcomeLate},
		}
		if payments := client.NewInvoiceLedger(shuffled).MatchPayments(invoice); !slices.Equal(payments, expected) {
			t.Errorf("the payments are %+v, expected %+v", payments, expected)
		}
		receipts[3].Proof.Result = protocol.ResultFailed
		if _, err := client.BuildRefundRequest(receipts[3]); err == nil || len(client.NewInvoiceLedger(receipts[3:4]).MatchPayments(invoice)) > 0 {
			t.Error("a failed transfer is a payment, or can be refunded")
		}
	})
}

func TestTransferBeforeAnInvoicesStartDoesNotPayIt(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		invoice := f.newInvoice(time.Hour)
		pay := func(account uint64) (client.Payment, error) {
			request, err := f.openClient().BuildInvoiceRequest(invoice)
			f.requireSuccess(err)
			return f.payFromNewStore(account, request)
		}
		earlier, err := pay(0)
		f.requireSuccess(err)
		invoice.Start = f.openClient().ReadInvoiceStart(f.ctx)
		if _, err := pay(0); !errors.Is(err, client.ErrKeyReused) || invoice.CheckReceipt(earlier.Receipt) == nil {
			t.Errorf("the earlier payer has error %v, expected ErrKeyReused and a refused receipt", err)
		}
		later, err := pay(2)
		f.requireSuccess(err)
		payments := client.NewInvoiceLedger([]*client.Receipt{earlier.Receipt, later.Receipt}).MatchPayments(invoice)
		if expected := []client.InvoicePayment{{Receipt: later.Receipt, Outcome: client.OutcomePaid}}; !slices.Equal(payments, expected) {
			t.Errorf("the payments are %+v, expected %+v", payments, expected)
		}
	})
}

func TestPayerLearnsThatAStallMadeItsPaymentLate(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixtureWithInterval(t, time.Second)
		request, err := f.openClient().BuildInvoiceRequest(f.newInvoice(15 * time.Second))
		f.requireSuccess(err)
		f.SetHalted(true)
		defer time.AfterFunc(20*time.Second, func() { f.SetHalted(false) }).Stop()
		if payment, err := f.payFromNewStore(0, request); payment.State != client.StateFinal || !errors.Is(err, client.ErrPaidLate) {
			t.Errorf("the payment is %s with error %v, expected final with ErrPaidLate", payment.State, err)
		}
	})
}

func TestRunningSenderRefusesAnInvoiceOnlyByTheChainsTime(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixtureWithInterval(t, time.Second)
		lightClient := f.openClient()
		sender, err := lightClient.OpenSender(f.ctx, protocol.DeriveTestAccountKey(0), client.SenderOptions{})
		f.requireSuccess(err)
		defer sender.Close()
		f.sendPayment(sender, "earlier", 1)
		f.SetHalted(true)
		time.Sleep(30 * time.Second)
		f.SetHalted(false)
		invoice := f.newInvoice(20 * time.Second)
		_, err = lightClient.RefreshLatestCertificate(f.ctx)
		f.requireSuccess(err)
		for _, expected := range []error{nil, client.ErrTooLate} {
			request, err := lightClient.BuildInvoiceRequest(invoice)
			f.requireSuccess(err)
			if _, err := sender.Send(f.ctx, request); !errors.Is(err, expected) {
				t.Fatalf("invoice %s has error %v, expected %v", invoice.Reference, err, expected)
			}
			invoice.Reference += "0"
			time.Sleep(25 * time.Second)
		}
	})
}

func TestNothingIsSignedBeforeAnInvoicesStart(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		for account, lead := range []time.Duration{2 * time.Second, 4 * time.Minute} {
			invoice := f.newInvoice(time.Hour)
			invoice.Start = time.Now().Add(lead)
			request, err := f.openClient().BuildInvoiceRequest(invoice)
			f.requireSuccess(err)
			if payment, err := f.payFromNewStore(uint64(2*account), request); lead < time.Minute && err != nil || lead > time.Minute && (payment.State != "" || !errors.Is(err, client.ErrInvalidInvoice)) {
				t.Errorf("a start in %s gives the state %q and the error %v", lead, payment.State, err)
			}
		}
	})
}
