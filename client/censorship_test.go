package client_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func (f *fixture) requireListedThenFinal(sender *client.Sender) client.Payment {
	f.t.Helper()
	request := newRequest("order", 5)
	// Without its history, only a sender with used nonces needs to state that the order is unpaid.
	request.IsNewKey = f.GetLatestBlock().Accounts[protocol.DeriveTestAccountKey(0).PublicKey().Address().TrieKey()].Nonce > 0
	payment, err := sender.Send(f.ctx, request)
	f.requireSuccess(err)
	if !f.hasUpdate(matchState(client.StateListed)) || payment.Receipt.Certificate.Header.Number > payment.List.Deadline() {
		f.t.Fatalf("the payment was not listed, or missed its deadline: %+v", payment)
	}
	f.requireReceived(5)
	return payment
}

func TestCensoredPaymentGoesThroughCheckers(t *testing.T) {
	for name, behavior := range map[string]testapi.Behavior{
		"refused with its reads": refuseEverything,
		"unanswered":             testapi.Hang,
		"claimed expired":        testapi.RestrictToPaths(testapi.Refuse(api.CodeExpired), "/v1/transactions"),
		"claimed used":           testapi.RestrictToPaths(testapi.Refuse(api.CodeNonceUsed), "/v1/transactions"),
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			testapi.SetBehavior(behavior, f.Producers...)
			testapi.SetBehavior(testapi.Hang, f.Hosts[0])
			f.requireListedThenFinal(f.openSender(client.SenderOptions{IsKeyUnused: true}))
		})
	}
}

func TestRefusedAccountReadSkipsTheInclusionDelay(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.Method == http.MethodPost {
				testapi.Hang(writer, request, honest)
			} else {
				refuseEverything(writer, request, honest)
			}
		}, f.Producers...)
		f.config.HedgeDelay = time.Minute // neither the read nor a submission may time out
		f.requireListedThenFinal(f.openSender(client.SenderOptions{IsKeyUnused: true, InclusionDelay: time.Hour}))
	})
}

func TestUnknownNonceIsReadThroughCheckers(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.AddBlock(f.NewTransfer(0, 2, 1, 0), f.NewTransfer(0, 2, 1, 1))
		testapi.SetBehavior(refuseEverything, f.Producers...)
		if payment := f.requireListedThenFinal(f.openSender(client.SenderOptions{})); payment.Transfer.Nonce != 2 {
			t.Fatalf("nonce is %d, expected 2", payment.Transfer.Nonce)
		}
	})
}

func TestInclusionRequestCarriesAProofOfFunds(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		testapi.SetBehavior(refuseSubmissions, f.Producers...)
		testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.ContentLength < 2*protocol.MaxTransferSize {
				t.Errorf("a request of %d bytes has no proof of funds", request.ContentLength)
			}
			honest.ServeHTTP(writer, request)
		}, "/v1/inclusion-lists"), f.Hosts...)
		f.config.HedgeDelay = 5 * time.Second // the read of the account must not time out
		f.requireListedThenFinal(f.openSender(client.SenderOptions{}))
	})
}

func TestSkippedTransferIsNotDeadAndIsListedAgain(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		testapi.SetBehavior(refuseEverything, f.Producers...)
		const unfunded = 500
		isSkipped := make(chan struct{}, 1)
		sender, err := f.openClient().OpenSender(f.ctx, protocol.DeriveTestAccountKey(unfunded), client.SenderOptions{IsKeyUnused: true, OnUpdate: func(payment client.Payment) {
			if payment.SkippedReceipt != nil && payment.State.IsOpen() && len(isSkipped) == 0 {
				isSkipped <- struct{}{}
			}
		}})
		f.requireSuccess(err)
		defer sender.Close()
		_, err = sender.Start(f.ctx, newRequest("order", 5))
		f.requireSuccess(err)
		select {
		case <-isSkipped:
		case <-f.ctx.Done():
			t.Fatal("the payment was never open with a skipped receipt")
		}
		f.AddBlock(f.NewTransfer(2, unfunded, 10, 0))
		_, err = sender.Wait(f.ctx, "order")
		f.requireSuccess(err)
		f.requireReceived(5)
	})
}

func TestFalseInclusionListsAreRejected(t *testing.T) {
	for name, forge := range map[string]func(*fixture, *protocol.InclusionList){
		"another transfer": func(f *fixture, list *protocol.InclusionList) {
			*list = *f.ConfirmList(f.ProposeList(1, 0, f.NewTransfer(3, 4, 1, 0)))
		},
		"no quorum": func(f *fixture, list *protocol.InclusionList) {
			list.Quorum = f.SignQuorum(f.Chain.BuildConfirmationMessage(list.Proposal.Hash(), list.Anchor), f.ListCheckers()[:f.Chain.GetGenesisEpoch().PoolQuorum()-1])
		},
		"acknowledgements": func(f *fixture, list *protocol.InclusionList) { list.Quorum = f.CertifyList(list.Proposal).Quorum },
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			testapi.SetBehavior(testapi.RestrictToPaths(testapi.EditResponse(func(answer *api.InclusionList) {
				var list protocol.InclusionList
				if err := protocol.Decode(answer.List, &list); err != nil {
					t.Error(err)
				}
				forge(f, &list)
				answer.List = protocol.Encode(&list)
				testapi.SetBehavior(nil, f.Producers...)
			}), "/v1/inclusion-lists"), f.Hosts...)
			testapi.SetBehavior(refuseSubmissions, f.Producers...)
			payment, err := f.openSender(client.SenderOptions{}).Send(f.ctx, newRequest("order", 5))
			if err != nil || payment.List != nil {
				t.Fatalf("the list is %v: %v", payment.List, err)
			}
		})
	}
}

func TestExpiryIsProvedThroughCheckers(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		testapi.SetBehavior(refuseEverything, f.Producers...)
		request := newRequest("order", 5)
		request.ExpiryBlocks = 1
		if payment, err := f.openSender(client.SenderOptions{IsKeyUnused: true}).Send(f.ctx, request); payment.State != client.StateExpired {
			t.Fatalf("state is %s: %v", payment.State, err)
		}
		f.requireReceived(0)
	})
}

// The producers execute the transfer, hide its receipt past its expiry, and claim that it expired.
func TestHiddenReceiptNeverMakesAPaymentDead(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.Endpoints, f.config.HaltTimeout = f.ListURLs()[:len(f.Producers)], 200*time.Millisecond
		f.SetHalted(true)
		hiddenPaths := []string{"/v1/transactions", "/v1/accounts/" + protocol.DeriveTestAccountKey(0).PublicKey().Address().Hex() + "/transactions"}
		testapi.SetBehavior(testapi.RestrictToPaths(testapi.Refuse(api.CodeExpired), hiddenPaths...), f.Producers...)
		sender := f.openSender(client.SenderOptions{})
		request := newRequest("order", 5)
		request.ExpiryBlocks = 1
		started, err := sender.Start(f.ctx, request)
		f.requireSuccess(err)
		if block := f.AddBlock(started.Transfer); !slices.Equal(block.Results, []protocol.Result{protocol.ResultExecuted}) {
			t.Fatalf("results are %v", block.Results)
		}
		f.SetHalted(false)
		if payment, err := sender.Wait(f.ctx, "order"); payment.State != client.StateUnresolved || !errors.Is(err, client.ErrUnresolved) {
			t.Fatalf("state is %s: %v", payment.State, err)
		}
		testapi.SetBehavior(nil, f.Producers...)
		_, err = sender.Send(f.ctx, request)
		f.requireSuccess(err)
		f.requireReceived(5)
	})
}

// A host keeps the account's proof from an earlier listing, which later payments through producers outdate.
func TestRestoredDeviceIgnoresAnOutdatedProofOfAHost(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.HedgeDelay = time.Second // Open learns every role on a slow machine
		address, outdated := protocol.DeriveTestAccountKey(0).PublicKey().Address(), f.AddBlock(f.NewTransfer(0, 2, 1, 0))
		f.AddBlock(f.NewTransfer(0, 2, 1, 1), f.NewTransfer(0, 2, 1, 2))
		testapi.SetBehavior(refuseEverything, f.Producers...)
		testapi.SetBehavior(testapi.RestrictToPaths(testapi.EditResponse(func(answer *api.Account) { setAccountProof(answer, outdated, address) }), "/v1/accounts"), f.Hosts[1:]...)
		if payment := f.requireListedThenFinal(f.openSender(client.SenderOptions{})); payment.Transfer.Nonce != 3 {
			t.Fatalf("nonce is %d, expected 3", payment.Transfer.Nonce)
		}
	})
}

func TestMissedDeadlineRaisesAnAlarmAlsoAfterARestart(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		testapi.SetBehavior(refuseSubmissions, f.Producers...)
		testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			var body api.InclusionRequest
			var transfer protocol.Transfer
			if json.NewDecoder(request.Body).Decode(&body) == nil && protocol.Decode(body.Transaction, &transfer) == nil {
				_ = json.NewEncoder(writer).Encode(api.NewInclusionList(f.Chain.ID, f.ConfirmList(f.ProposeList(f.GetLatestBlock().Header.Number, 0, transfer))))
			}
		}, "/v1/inclusion-lists"), f.Hosts...)
		for range 2 {
			sender := f.openSender(client.SenderOptions{})
			payment, err := sender.Send(f.ctx, newRequest("order", 5))
			isPostponed := f.hasUpdate(func(other client.Payment) bool { return other.List != nil && other.List.Anchor != payment.List.Anchor })
			if !errors.Is(err, client.ErrDeadlineMissed) || !payment.State.IsOpen() || isPostponed {
				t.Fatalf("the payment is %s, and the error is %v", payment.State, err)
			}
			sender.Close()
			testapi.SetBehavior(refuseSubmissions, f.Hosts...)
		}
	})
}

func TestDeniedWalletGetsAListInAHaltWhateverSomeProducersAnswer(t *testing.T) {
	deny := testapi.Refuse(api.CodeNotFound)
	denySlowly := func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		time.Sleep(1500 * time.Millisecond)
		deny(writer, request, honest)
	}
	for name, c := range map[string]struct {
		behaviors [3]testapi.Behavior
		// maxDelay is 0 if no list is expected.
		maxDelay time.Duration
	}{
		"one is slow":       {[3]testapi.Behavior{denySlowly, deny, deny}, time.Second},
		"one is silent":     {[3]testapi.Behavior{testapi.Hang, deny, deny}, time.Second},
		"one is overloaded": {[3]testapi.Behavior{refuseEverything, deny, deny}, time.Second},
		"all are slow":      {[3]testapi.Behavior{denySlowly, denySlowly, denySlowly}, 2 * time.Second},
		"only one denies":   {[3]testapi.Behavior{deny, refuseEverything, refuseEverything}, 0},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixtureWithInterval(t, time.Second)
			f.SetHalted(true)
			sender := f.openSender(client.SenderOptions{IsKeyUnused: true})
			for index, producer := range f.Producers {
				testapi.SetBehavior(testapi.RestrictToPaths(c.behaviors[index], "/v1/accounts", "/v1/transactions"), producer)
			}
			var requestCount atomic.Int32
			testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				requestCount.Add(1)
				honest.ServeHTTP(writer, request)
			}, "/v1/inclusion-lists"), f.Hosts...)
			endTime := time.Now().Add(cmp.Or(c.maxDelay, 10*time.Second))
			_, err := sender.Start(f.ctx, newRequest("order", 5))
			f.requireSuccess(err)
			if time.Sleep(time.Until(endTime)); (requestCount.Load() > 0) != (c.maxDelay > 0) || time.Now().After(endTime) {
				t.Errorf("hosts got %d requests for a list, with a maxDelay of %s", requestCount.Load(), c.maxDelay)
			}
		})
	}
}
