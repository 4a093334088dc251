package client_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// sendFromNewSender pays from the fixture's store as a new process would.
func (f *fixture) sendFromNewSender(request client.PaymentRequest) (client.Payment, error) {
	sender := f.openSender(client.SenderOptions{})
	defer sender.Close()
	return sender.Send(f.ctx, request)
}

func TestStoreSignsABuiltOrderAtNoOtherNonce(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		request := newRequest("second", 100)
		first := f.preparePayment(newRequest("first", 1), client.BuildOptions{})
		second := f.preparePayment(request, client.BuildOptions{After: first})
		_, sendError := f.sendFromNewSender(request)
		_, _, buildError := f.openClient().BuildPayment(f.ctx, first.Transfer.Sender, request, client.BuildOptions{})
		if !errors.Is(sendError, client.ErrAlreadyPrepared) || !errors.Is(buildError, client.ErrAlreadyPrepared) {
			t.Fatalf("the errors are %v and %v, expected ErrAlreadyPrepared", sendError, buildError)
		}
		_, _, err := f.openClient().BuildPayment(f.ctx, first.Transfer.Sender, request, client.BuildOptions{After: first})
		f.requireSuccess(err)
		_, err = f.sendFromNewSender(newRequest("other", 10))
		f.requireSuccess(err)
		if payment, err := f.sendFromNewSender(request); err != nil || payment.Transfer.Nonce != second.Transfer.Nonce {
			t.Fatalf("got nonce %d and error %v, expected the nonce of the file", payment.Transfer.Nonce, err)
		}
		f.requireReceived(110)
	})
}

func TestBuiltOrderIsFreeOnceItsTransferHasExpired(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		request := newRequest("second", 100)
		request.ExpiryBlocks = 10
		second := f.preparePayment(request, client.BuildOptions{After: f.preparePayment(newRequest("first", 1), client.BuildOptions{})})
		for f.GetLatestBlock().Header.Number < second.Transfer.Expiry {
			f.AddBlock()
		}
		_, err := f.sendFromNewSender(request)
		f.requireSuccess(err)
	})
}

func TestPostedFileIsNeverOutdatedAndItsNewKeyIsNotPaidAgain(t *testing.T) {
	for refusedPaths, expected := range map[string]error{"": nil, "history": nil, "receipts": nil, "history receipts": client.ErrUnresolved} {
		t.Run("refused "+refusedPaths, func(t *testing.T) {
			virtualnet.Run(t, func(t *testing.T) {
				f := newSponsorFixture(t)
				request := newRequest("order", 100)
				request.IsNewKey = true
				rival, prepared := f.preparePayment(newRequest("rival", 1), client.BuildOptions{}), f.preparePayment(request, client.BuildOptions{})
				f.AddBlock(prepared.Transfer)
				testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					if path := request.URL.Path; strings.Contains(refusedPaths, "history") && strings.HasSuffix(path, "/transactions") && request.Method == http.MethodGet ||
						strings.Contains(refusedPaths, "receipts") && strings.HasPrefix(path, "/v1/transactions/") {
						testapi.Refuse(api.CodeNotFound)(writer, request, honest)
					} else {
						honest.ServeHTTP(writer, request)
					}
				}, slices.Concat(f.Producers, f.Hosts)...)
				if payment, err := f.sendFromNewSender(request); err == nil && payment.ID != prepared.Transfer.ComputeID(prepared.ChainID) {
					t.Fatalf("refused %q: the store that built the order paid it again", refusedPaths)
				}
				submit := func(prepared *client.PreparedPayment) error {
					f.config.Store = &client.MemoryStore{}
					_, err := f.openClient().SubmitPayment(f.ctx, prepared, client.SubmitOptions{IsNewKey: true})
					return err
				}
				if err := submit(prepared); !errors.Is(err, expected) {
					t.Fatalf("refused %q: got %v, expected %v", refusedPaths, err, expected)
				}
				if err := submit(rival); errors.Is(err, client.ErrOutdatedPayment) == strings.Contains(refusedPaths, "history") {
					t.Fatalf("refused %q: the rival has error %v, expected ErrOutdatedPayment exactly with a proof", refusedPaths, err)
				}
				if received := f.GetLatestBlock().Accounts[request.Recipient.TrieKey()].Balance - protocol.TestAccountBalance; received != 100 {
					t.Fatalf("the recipient received %d, expected 100", received)
				}
			})
		})
	}
}
