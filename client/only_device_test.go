package client_test

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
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
	response, err := (&http.Client{Transport: virtualnet.Transport{}}).Get(f.ListURLs()[0] + accountPath)
	f.requireSuccess(err)
	f.requireSuccess(response.Body.Close())
	testapi.SetBehavior(nil, f.Producers...)
	return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = writer.Write(recorder.Body.Bytes())
	}
}

// countConfirmations returns how many of the senders' own transfers without a memo text have executed. A reservation has one.
func (f *fixture) countConfirmations() (count uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, payment := range f.updates {
		if memo, _ := protocol.SplitMemo(payment.Transfer.Memo); payment.State == client.StateFinal && strings.HasPrefix(payment.IdempotencyKey, client.GapKeyPrefix) && memo == "" {
			count++
		}
	}
	return count
}

func TestOnlyDevicesThatTakeTurnsPayEachOrderOnce(t *testing.T) {
	for _, read := range []string{"honest", "refused", "slow", "outdated"} {
		for _, call := range []string{"Send", "SendBatch"} {
			virtualnet.RunSubtest(t, read+" read, "+call, func(t *testing.T) {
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
				f.requireReceived(10)
				// The timing of concurrent calls decides whether each of the two bursts of 4 new payments needs a confirmation.
				if nonce, count := f.getNonce(), f.countConfirmations(); nonce != 10+count || count > 2 {
					t.Fatalf("the account's nonce is %d, expected 10 payments and the %d confirmations, at most 2", nonce, count)
				}
			})
		}
	}
}

func TestOnlyDeviceSignsBehindAnOpenPaymentOnlyAfterItsOwnReceipt(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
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
		m.waitForTransfers(6, 1)
		m.executeDuring(&calls)
		m.requireReceived(105)
	})
}

func TestUnresolvedPaymentOfAnOnlyDeviceBlocksOthersUnlessThisProcessConfirmedItsNonce(t *testing.T) {
	for _, variant := range []string{"assumed", "read", "confirmed", "confirmed before a restart"} {
		virtualnet.RunSubtest(t, variant, func(t *testing.T) {
			m := newManualChain(t)
			m.config.HaltTimeout = 200 * time.Millisecond
			sender, initial, lost := m.openSender(onlyDevice), newRequest("initial", 1), newRequest("lost", 10)
			var calls sync.WaitGroup
			if initial.IsNewKey = true; strings.HasPrefix(variant, "confirmed") {
				calls.Go(func() { _, _ = sender.SendBatch(m.ctx, []client.PaymentRequest{initial, lost}, nil) })
				m.AddBlock(m.waitForTransfers(0, 1)[0])
				m.waitForTransfers(1, 1)
			} else {
				m.startBatch(&calls, sender, initial)
				if m.executeDuring(&calls); variant == "assumed" {
					m.withholdPath(accountPath, m.Producers...)
				}
				_, err := sender.Start(m.ctx, lost)
				m.requireSuccess(err)
			}
			if variant != "confirmed" {
				sender.Close()
			}
			m.withholdPath(historyPath, m.Producers...)
			if m.AddBlock(m.NewTransfer(0, 2, 9, 1)); variant != "confirmed" {
				sender = m.openSender(onlyDevice)
			}
			calls.Wait()
			if _, err := sender.Wait(m.ctx, "lost"); !errors.Is(err, client.ErrUnresolved) {
				t.Fatalf("Wait gave %v, expected ErrUnresolved", err)
			}
			if _, err := sender.Send(m.ctx, lost); !errors.Is(err, client.ErrUnresolved) {
				t.Fatalf("the payment gave %v, expected ErrUnresolved", err)
			}
			next := newRequest("next", 100)
			if _, err := sender.Start(m.ctx, next); !errors.Is(err, client.ErrIncompleteHistory) {
				t.Fatalf("the next payment gave %v while the history was unavailable, expected ErrIncompleteHistory", err)
			}
			testapi.SetBehavior(pruneHistory(1<<30), m.Producers...)
			if _, err := sender.Start(m.ctx, next); errors.Is(err, client.ErrIncompleteHistory) == (variant == "confirmed") {
				t.Fatalf("the next payment gave %v", err)
			}
			next.IsNewKey = true
			_, err := sender.Start(m.ctx, next)
			m.requireSuccess(err)
		})
	}
}

// Signatures are deterministic, so the second device's transfer for the first order is the first device's, and its receipt is old.
func TestOldReceiptOfAnIdenticalTransferDoesNotConfirmTheNonce(t *testing.T) {
	for _, indexes := range [][]int{{0, 2, 1}, {0, 2, 1, 3}} {
		virtualnet.RunSubtest(t, fmt.Sprint(indexes), func(t *testing.T) {
			f, orders := newFixture(t), newBatch(4)
			for index := range orders {
				orders[index].ExpiryBlocks = math.MaxUint64
			}
			outdatedAnswer, first := f.recordAccountAnswer(), f.openSender(onlyDevice)
			f.sendConcurrently(first, orders[:1])
			f.sendConcurrently(first, orders[1:2])
			f.setAccountBehavior(outdatedAnswer)
			f.config.Store = &client.MemoryStore{}
			second := f.openSender(onlyDevice)
			var replay []client.PaymentRequest
			for _, index := range indexes {
				replay = append(replay, orders[index])
			}
			_, _ = second.SendBatch(f.ctx, replay, nil) // the outdated read may end a payment as replaced
			for index := range orders {
				orders[index].AllowRetry = true
			}
			f.sendConcurrently(second, orders)
			f.requireReceived(4)
		})
	}
}

func TestOnlyDevicePaysForAConfirmationOnlyIfItNeedsOne(t *testing.T) {
	for name, test := range map[string]struct {
		count, expectedNonce     int
		isNewKey, isBalanceExact bool
	}{"3 payments": {3, 3, false, false}, "10 payments": {10, 11, false, false}, "new keys": {10, 10, true, false}, "exact balance": {5, 5, false, true}} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			options := testapi.NewOptions()
			options.MinFee = 1
			f, orders := startFixture(t, testchain.New(options), &client.MemoryStore{}), newBatch(test.count)
			for index := range orders {
				orders[index].IsNewKey = test.isNewKey
			}
			if test.isBalanceExact {
				orders[0].Amount = protocol.TestAccountBalance - 2*uint64(test.count) + 1
			}
			_, err := f.openSender(onlyDevice).SendBatch(f.ctx, orders, nil)
			if f.requireSuccess(err); f.getNonce() != uint64(test.expectedNonce) {
				t.Fatalf("the account's nonce is %d, expected %d", f.getNonce(), test.expectedNonce)
			}
		})
	}
}

func TestOnlyDeviceConfirmsItsNonceInALoopOfStartButNotOfSend(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m, orders := newManualChain(t), newBatch(12)
		sender := m.openSender(onlyDevice)
		var calls sync.WaitGroup
		calls.Go(func() {
			for index := range 5 {
				m.sendConcurrently(sender, orders[index:index+1])
			}
		})
		if m.executeDuring(&calls); m.getNonce() != 5 {
			t.Fatalf("5 sequential Send calls used %d nonces", m.getNonce())
		}
		calls.Go(func() {
			for _, order := range orders[5:] {
				if _, err := sender.Start(m.ctx, order); err != nil {
					t.Error(err)
				}
			}
		})
		for nonce := uint64(5); nonce < 9; nonce++ { // three payments and the confirmation
			transfer := m.waitForTransfers(nonce, 1)[0]
			for nonce < 8 && client.CountCalls(sender) == 0 && m.ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			m.AddBlock(transfer)
		}
		for nonce := uint64(9); nonce <= 12; nonce++ { // submissions may arrive in any order
			m.waitForTransfers(nonce, 1)
		}
		m.executeDuring(&calls)
		m.requireReceived(12)
	})
}

// loseNonceToAnOutdatedRead returns an only device with an unresolved payment at the nonce with which another device paid "order".
func (f *fixture) loseNonceToAnOutdatedRead() *client.Sender {
	f.config.HaltTimeout = 200 * time.Millisecond
	sender, outdatedAnswer := f.openSender(onlyDevice), f.recordAccountAnswer()
	f.sendPayment(f.openDevice(), "order", 5)
	var hasSubmitted atomic.Bool
	testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		switch hasSubmitted.CompareAndSwap(false, request.Method == http.MethodPost); {
		case request.URL.Path == historyPath:
			refuseEverything(writer, request, honest)
		case request.URL.Path == accountPath && !hasSubmitted.Load():
			outdatedAnswer(writer, request, honest)
		default:
			honest.ServeHTTP(writer, request)
		}
	}, f.Producers...)
	if _, err := sender.Send(f.ctx, newRequest("other", 100)); !errors.Is(err, client.ErrUnresolved) {
		f.t.Fatalf("the payment gave %v, expected ErrUnresolved", err)
	}
	return sender
}

func TestOnlyDeviceSearchesTheNonceOfAnUnresolvedPayment(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.loseNonceToAnOutdatedRead()
		testapi.SetBehavior(nil, f.Producers...)
		f.sendPayment(sender, "order", 5)
		f.requireReceived(5)
	})
}

func TestOnlyDeviceDoesNotTakeAPrunedNonceForItsOwnAfterAnOutdatedRead(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.loseNonceToAnOutdatedRead()
		testapi.SetBehavior(pruneHistory(1<<30), f.Producers...)
		if payment, err := sender.Start(f.ctx, newRequest("order", 5)); !errors.Is(err, client.ErrIncompleteHistory) {
			t.Fatalf("the order that executed at nonce 0 gave nonce %d and %v, expected ErrIncompleteHistory", payment.Transfer.Nonce, err)
		}
	})
}
