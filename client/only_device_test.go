package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

var (
	onlyDevice  = client.SenderOptions{IsOnlyDevice: true}
	accountPath = "/v1/accounts/" + testchain.GetAddress(0).Hex()
)

// sendConcurrently requires that every request ends as final.
func (f *fixture) sendConcurrently(sender *client.Sender, requests []client.PaymentRequest) {
	var calls sync.WaitGroup
	for _, request := range requests {
		calls.Go(func() {
			if _, err := sender.Send(f.ctx, request); err != nil {
				f.t.Errorf("%q gave %v", request.IdempotencyKey, err)
			}
		})
	}
	calls.Wait()
}

// setAccountBehavior applies behavior to the reads of test account 0 until the next submission.
func (f *fixture) setAccountBehavior(behavior testapi.Behavior) {
	testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.Method == http.MethodPost {
			testapi.SetBehavior(nil, f.Producers...)
		}
		if request.URL.Path == accountPath {
			behavior(writer, request, honest)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}, f.Producers...)
}

// recordAccountAnswer returns a behavior that replays the current state of test account 0, as a lagging endpoint does.
func (f *fixture) recordAccountAnswer() testapi.Behavior {
	recorder := httptest.NewRecorder()
	f.setAccountBehavior(func(_ http.ResponseWriter, request *http.Request, honest http.Handler) {
		honest.ServeHTTP(recorder, request)
	})
	response, err := http.Get(f.ListURLs()[0] + accountPath)
	f.requireSuccess(err)
	f.requireSuccess(response.Body.Close())
	testapi.SetBehavior(nil, f.Producers...)
	return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = writer.Write(recorder.Body.Bytes())
	}
}

func TestOnlyDevicesThatTakeTurnsPayEachOrderOnce(t *testing.T) {
	for _, read := range []string{"honest", "refused", "slow", "outdated"} {
		for _, call := range []string{"Send", "SendBatch"} {
			t.Run(read+" read, "+call, func(t *testing.T) {
				f, orders := newFixture(t), newBatch(10)
				active := f.openSender(onlyDevice)
				f.sendConcurrently(active, orders[:2])
				behaviors := map[string]testapi.Behavior{"refused": refuseEverything, "outdated": f.recordAccountAnswer()}
				behaviors["slow"] = func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					time.Sleep(time.Second)
					honest.ServeHTTP(writer, request)
				}
				f.config.Store = &client.MemoryStore{}
				f.sendConcurrently(f.openSender(onlyDevice), orders[2:6])
				if behaviors[read] != nil {
					f.setAccountBehavior(behaviors[read])
				}
				replay := slices.Clone(orders[2:])
				slices.Reverse(replay)
				// An outdated read may end a payment as replaced, and a refused one may stop a batch.
				var calls sync.WaitGroup
				if call == "SendBatch" {
					_, _ = active.SendBatch(f.ctx, replay, nil)
				}
				for index, request := range replay {
					if replay[index].AllowRetry = true; call == "Send" {
						calls.Go(func() { _, _ = active.Send(f.ctx, request) })
					}
				}
				calls.Wait()
				testapi.SetBehavior(nil, f.Producers...)
				f.sendConcurrently(active, replay)
				if f.requireReceived(10); f.GetLatestBlock().Accounts[testchain.GetAddress(0).TrieKey()].Nonce != 10 {
					t.Fatal("the account's nonce is not 10, expected no reservation")
				}
			})
		}
	}
}

func TestOnlyDeviceSignsBehindAnOpenPaymentOnlyAfterItsOwnReceipt(t *testing.T) {
	m := newManualChain(t)
	sender := m.openSender(onlyDevice)
	resumed, err := sender.Start(m.ctx, newRequest("resumed", 100))
	m.requireSuccess(err)
	sender.Close()
	sender = m.openSender(onlyDevice)
	var calls sync.WaitGroup
	m.startBatch(&calls, sender, newBatch(5)...)
	m.AddBlock(resumed.Transfer)
	first := m.waitForTransfers(1, 1)[0]
	if _ = m.requireNotSigned(sender, newRequest("other", 1000)); len(m.listExecutable(2)) > 0 {
		t.Fatal("the receipt of a resumed payment let the sender sign behind an open one")
	}
	m.AddBlock(first)
	m.waitForTransfers(5, 1)
	m.executeDuring(&calls)
	m.requireReceived(105)
}

func TestUnresolvedPaymentOfAnOnlyDeviceBlocksOthersOnlyIfItsNonceWasAssumed(t *testing.T) {
	for _, isReadRefused := range []bool{false, true} {
		t.Run(fmt.Sprint("read refused ", isReadRefused), func(t *testing.T) {
			m := newManualChain(t)
			m.config.HaltTimeout = 200 * time.Millisecond
			sender := m.openSender(onlyDevice)
			var calls sync.WaitGroup
			m.startBatch(&calls, sender, newRequest("initial", 1))
			m.executeDuring(&calls)
			if isReadRefused {
				m.withholdPath(accountPath, m.Producers...)
			}
			_, err := sender.Start(m.ctx, newRequest("lost", 10))
			m.requireSuccess(err)
			sender.Close()
			m.withholdPath(historyPath, m.Producers...)
			m.AddBlock(m.NewTransfer(0, 2, 9, 1))
			sender = m.openSender(onlyDevice)
			if _, err := sender.Wait(m.ctx, "lost"); !errors.Is(err, client.ErrUnresolved) {
				t.Fatalf("the payment gave %v, expected ErrUnresolved", err)
			}
			if _, err := sender.Start(m.ctx, newRequest("next", 100)); errors.Is(err, client.ErrIncompleteHistory) != isReadRefused {
				t.Fatalf("the next payment gave %v", err)
			}
		})
	}
}
