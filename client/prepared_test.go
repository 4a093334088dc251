package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// preparePayment builds in a new store, and passes the payment through its file form before and after the signature.
func (f *fixture) preparePayment(request client.PaymentRequest, options client.BuildOptions) *client.PreparedPayment {
	f.t.Helper()
	f.config.Store = &client.MemoryStore{}
	key := protocol.DeriveTestAccountKey(0)
	prepared, existing, err := f.openClient().BuildPayment(f.ctx, key.PublicKey(), request, options)
	if err != nil || existing != nil {
		f.t.Fatalf("the build returned the payment %v and error %v", existing, err)
	}
	copyPayment := func() {
		encoded, err := json.Marshal(prepared)
		prepared = &client.PreparedPayment{}
		f.requireSuccess(errors.Join(err, json.Unmarshal(encoded, prepared)))
	}
	copyPayment()
	f.requireSuccess(prepared.Sign(f.ctx, client.NewKeySigner(key)))
	copyPayment()
	return prepared
}

// requireSubmission submits from a new store.
func (f *fixture) requireSubmission(prepared *client.PreparedPayment, expected error) client.Payment {
	f.t.Helper()
	f.config.Store = &client.MemoryStore{}
	payment, err := f.openClient().SubmitPayment(f.ctx, prepared, client.SubmitOptions{})
	if !errors.Is(err, expected) {
		f.t.Fatalf("the submission of %q has error %v, expected %v", prepared.IdempotencyKey, err, expected)
	}
	return payment
}

func TestOrderThatIsPreparedSeveralTimesIsPaidOnce(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		request := newRequest("order", 7)
		first := f.preparePayment(request, client.BuildOptions{})
		request.Fee = sponsoredFee + 1
		second := f.preparePayment(request, client.BuildOptions{})
		later := f.preparePayment(request, client.BuildOptions{After: f.preparePayment(newRequest("other", 100), client.BuildOptions{})})
		paid := f.requireSubmission(second, nil)
		// The last one has the next nonce, so a node would execute it.
		for _, prepared := range []*client.PreparedPayment{first, second, later} {
			if payment := f.requireSubmission(prepared, nil); payment.ID != paid.ID {
				t.Fatalf("the payment is %s, expected %s", payment.ID, paid.ID)
			}
		}
		f.config.Store = &client.MemoryStore{}
		if prepared, existing, err := f.openClient().BuildPayment(f.ctx, first.Transfer.Sender, request, client.BuildOptions{}); prepared != nil || existing == nil || existing.ID != paid.ID {
			t.Fatalf("the build of a paid order returned %v, %v and %v, expected its payment", prepared, existing, err)
		}
		f.requireReceived(7)
	})
}

func TestPreparedPaymentIsSentOnlyWithTheNextNonce(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		first, rival := f.preparePayment(newRequest("first", 1), client.BuildOptions{}), f.preparePayment(newRequest("rival", 10), client.BuildOptions{})
		second := f.preparePayment(newRequest("second", 100), client.BuildOptions{After: first})
		f.requireSubmission(second, client.ErrEarlierPaymentMissing)
		f.requireSubmission(first, nil)
		f.requireSubmission(rival, client.ErrOutdatedPayment)
		f.requireSubmission(second, nil)
		request := newRequest("late", 1000)
		request.ExpiryBlocks = 1
		late := f.preparePayment(request, client.BuildOptions{})
		for f.GetLatestBlock().Header.Number < late.Transfer.Expiry {
			f.AddBlock()
		}
		f.requireSubmission(late, client.ErrOutdatedPayment)
		f.requireReceived(101)
	})
}

func TestFailedPreparedPaymentIsReportedUntilItIsBuiltAgain(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		request := newRequest("order", protocol.TestAccountBalance)
		failed := f.preparePayment(request, client.BuildOptions{})
		f.requireSubmission(failed, client.ErrNotExecuted)
		f.requireSubmission(failed, client.ErrNotExecuted)
		f.AddBlock(f.NewTransfer(3, 0, 100, 0))
		request.AllowRetry = true
		f.requireSubmission(f.preparePayment(request, client.BuildOptions{}), nil)
		f.requireReceived(protocol.TestAccountBalance)
	})
}

func TestPreparedPaymentGetsItsSponsorshipAtTheSubmission(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		prepared := f.preparePayment(newRequest("order", protocol.TestAccountBalance), client.BuildOptions{Sponsor: f.newSponsor()})
		f.requireSubmission(prepared, client.ErrMissingSponsor)
		_, err := f.openClient().SubmitPayment(f.ctx, prepared, client.SubmitOptions{Sponsor: f.newSponsor()})
		f.requireSuccess(err)
		f.requireReceived(protocol.TestAccountBalance)
		f.requireSponsoredFees(1)
	})
}

func newSignedFile(t testing.TB) (*client.PreparedPayment, []byte) {
	key := protocol.DeriveTestAccountKey(0)
	prepared := &client.PreparedPayment{ChainID: protocol.Hash{1}, IdempotencyKey: "order"}
	prepared.Transfer = protocol.Transfer{Sender: key.PublicKey(), Amount: 5, Memo: protocol.JoinMemo("memo", protocol.DeriveReference(key.PublicKey(), "order"))}
	err := prepared.Sign(t.Context(), client.NewKeySigner(key))
	encoded, marshalError := json.Marshal(prepared)
	if err = errors.Join(err, marshalError); err != nil {
		t.Fatal(err)
	}
	return prepared, encoded
}

func TestNoChangedByteOfAFileChangesItsPayment(t *testing.T) {
	prepared, encoded := newSignedFile(t)
	for index := range encoded {
		edited := bytes.Clone(encoded)
		edited[index] ^= 1
		var decoded client.PreparedPayment
		if err := json.Unmarshal(edited, &decoded); err == nil && decoded != *prepared {
			t.Errorf("%s is accepted as another payment", edited)
		}
	}
}

func FuzzPreparedPayment(f *testing.F) {
	_, encoded := newSignedFile(f)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, content []byte) {
		var first, second client.PreparedPayment
		if first.UnmarshalJSON(content) != nil {
			return
		}
		if encoded, err := json.Marshal(first); err != nil || json.Unmarshal(encoded, &second) != nil || first != second {
			t.Errorf("%q does not survive a second encoding", content)
		}
	})
}

func TestSlowFirstReadNeedsNoHostAndNoKey(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixtureWithInterval(t, time.Second)
		f.setAccountBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(3 * time.Second)
			honest.ServeHTTP(writer, request)
		})
		f.requireSubmission(f.preparePayment(newRequest("offline", 7), client.BuildOptions{}), nil)
		f.config.Store, f.config.Endpoints = &client.MemoryStore{}, f.ListURLs()[:len(f.Producers)]
		f.sendPayment(f.openSender(client.SenderOptions{}), "without hosts", 5)
		f.requireReceived(12)
	})
}
