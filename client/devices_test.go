package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

var historyPath = "/v1/accounts/" + testchain.GetAddress(0).Hex() + "/transactions"

// openDevice starts a sender of test account 0 with an empty store.
func (f *fixture) openDevice() *client.Sender {
	f.config.Store = &client.MemoryStore{}
	return f.openSender(client.SenderOptions{})
}

func (f *fixture) sendPayment(sender *client.Sender, key string, amount uint64) client.Payment {
	f.t.Helper()
	payment, err := sender.Send(f.ctx, newRequest(key, amount))
	f.requireSuccess(err)
	return payment
}

// pruneHistory hides test account 0's transactions below firstNumber.
func pruneHistory(firstNumber uint64) testapi.Behavior {
	return testapi.RestrictToPaths(testapi.EditResponse(func(list *api.TransactionList) {
		list.FirstNumber = firstNumber
		list.Results = slices.DeleteFunc(list.Results, func(result api.TransactionResult) bool { return result.Number < firstNumber })
		list.Certificates = slices.DeleteFunc(list.Certificates, func(certificate api.Certificate) bool { return certificate.Number < firstNumber })
	}), historyPath)
}

func TestEqualPaymentsOfTwoDevicesAreOnePaymentOnlyUnderOneKey(t *testing.T) {
	for secondKey, expectedFinalCount := range map[string]int{"order": 2, "other order": 1} {
		virtualnet.RunSubtest(t, secondKey, func(t *testing.T) {
			f := newFixture(t)
			f.SetHalted(true)
			senders, keys, finalCount := []*client.Sender{f.openDevice(), f.openDevice()}, []string{"order", secondKey}, 0
			for index, sender := range senders {
				request := newRequest(keys[index], 5)
				request.ExpiryBlocks += uint64(index * (expectedFinalCount - 1)) // one intent, signed as two transfers
				_, err := sender.Start(f.ctx, request)
				f.requireSuccess(err)
			}
			f.SetHalted(false)
			for index, sender := range senders {
				if payment, err := sender.Wait(f.ctx, keys[index]); err == nil {
					finalCount++
				} else if payment.State != client.StateReplaced {
					t.Fatalf("state is %s: %v", payment.State, err)
				}
			}
			if f.requireReceived(5); finalCount != expectedFinalCount {
				t.Fatalf("%d payments are final, expected %d", finalCount, expectedFinalCount)
			}
		})
	}
}

func TestDevicesThatTakeTurnsPayEachOrderOnce(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		first, restored := f.openDevice(), f.openDevice()
		paid := f.sendPayment(first, "order-1", 1)
		if found := f.sendPayment(restored, "order-1", 1); found.ID != paid.ID || found.IdempotencyKey != "order-1" {
			t.Fatalf("the restored device has %+v, expected transfer %s", found, paid.ID)
		}
		if _, err := restored.Send(f.ctx, newRequest("order-1", 2)); !errors.Is(err, client.ErrKeyReused) {
			t.Fatalf("another amount gave %v", err)
		}
		// From here on, each device signs with the outdated nonce that it remembers.
		f.sendPayment(restored, "order-2", 10)
		f.sendPayment(restored, "order-3", 100)
		f.sendPayment(first, "order-3", 100)
		f.sendPayment(first, "order-4", 1000)
		f.sendPayment(restored, "order-5", 10000)
		f.sendPayment(restored, "order-4", 1000)
		f.requireReceived(11111)
	})
}

func TestRestoredDeviceSignsNothingWithoutItsWholeHistory(t *testing.T) {
	for name, behavior := range map[string]testapi.Behavior{
		"pruned": pruneHistory(1 << 30), "censored": refuseEverything,
		"omitted": testapi.RestrictToPaths(testapi.EditResponse(func(list *api.TransactionList) {
			list.Results, list.Certificates = slices.Delete(list.Results, 1, 2), slices.Delete(list.Certificates, 1, 2)
		}), historyPath),
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			lost := f.openDevice()
			for _, key := range []string{"order-1", "order-2", "order-3"} {
				f.sendPayment(lost, key, 1)
			}
			testapi.SetBehavior(behavior, f.Producers...)
			restored := f.openDevice()
			if _, err := restored.Send(f.ctx, newRequest("order-2", 1)); !errors.Is(err, client.ErrIncompleteHistory) {
				t.Fatalf("the retry gave %v", err)
			}
			request := newRequest("order-4", 10)
			request.IsNewKey = true
			_, err := restored.Send(f.ctx, request)
			f.requireSuccess(err)
			testapi.SetBehavior(nil, f.Producers[0])
			f.sendPayment(restored, "order-2", 1)
			f.requireReceived(13)
		})
	}
}

func TestHistoryComesFromTheProducerThatCoversMost(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.AddBlock(f.NewTransfer(0, 1, 1, 0))
		number := f.AddBlock(f.NewTransfer(0, 1, 1, 1)).Header.Number
		testapi.SetBehavior(pruneHistory(number+1), f.Producers...)
		for expectedCount, firstNumber := range []uint64{number + 1, number, 1} {
			testapi.SetBehavior(pruneHistory(firstNumber), f.Producers[0])
			for range 5 {
				page, err := f.openClient().ListPayments(f.ctx, testchain.GetAddress(0), "", 0)
				if err != nil || len(page.Receipts) != expectedCount || page.FirstNumber != firstNumber || page.IsTruncated() != (expectedCount < 2) {
					t.Fatalf("page is %+v, expected %d receipts from number %d: %v", page, expectedCount, firstNumber, err)
				}
			}
		}
	})
}

func TestPaymentAfterARecentOneIsOneRequest(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.HedgeDelay = time.Minute // no request is overdue on a slow machine
		sender, log := f.openSender(client.SenderOptions{InclusionDelay: time.Hour}), &requestLog{}
		f.sendPayment(sender, "order-1", 1)
		testapi.SetBehavior(log.wrapBehavior(nil), slices.Concat(f.Producers, f.Hosts)...)
		if f.sendPayment(sender, "order-2", 1); len(log.listRequests("")) != 1 {
			t.Fatalf("requests are %q", log.listRequests(""))
		}
	})
}

func TestImplausibleFeeIsPaidOnlyOnRequest(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.openDevice()
		for amount, fee := range map[uint64]uint64{250: 2 * protocol.TestAccountBalance, 1000: 1000, protocol.TestAccountBalance: 1000} {
			request := newRequest("order", amount)
			request.Fee = fee
			if _, err := sender.Send(f.ctx, request); !errors.Is(err, client.ErrHighFee) {
				t.Fatalf("amount %d with fee %d gave %v", amount, fee, err)
			}
		}
		for _, request := range []client.PaymentRequest{
			{IdempotencyKey: "small fee", Amount: 1, Fee: 10}, {IdempotencyKey: "large amount", Amount: 5000, Fee: 100}, {IdempotencyKey: "order", Amount: 20, Fee: 1000, AllowHighFee: true},
		} {
			request.Recipient = testchain.GetAddress(1)
			_, err := sender.Send(f.ctx, request)
			f.requireSuccess(err)
		}
		f.requireReceived(5021)
	})
}

func TestEarlierOrdersReceiptNeverPassesForANewOrder(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		encoded, merchant := f.sendPayment(f.openDevice(), "order-1", 5).Receipt.Encode(), f.openClient()
		for expected, expectedError := range map[client.Expectation]error{
			{}: client.ErrNoOrder, {Memo: new("")}: client.ErrNoOrder, {IdempotencyKey: "order-2"}: client.ErrUnexpectedPayment, {IdempotencyKey: "order-1"}: nil,
		} {
			expected.Recipient, expected.Amount = testchain.GetAddress(1), 5
			if _, err := merchant.VerifyPayment(encoded, expected); !errors.Is(err, expectedError) {
				t.Errorf("%+v gave %v, expected %v", expected, err, expectedError)
			}
		}
	})
}

func TestSearchedHistoryIsNotNeededAgainAfterARestart(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendPayment(f.openDevice(), "order-1", 1)
		restored := f.openDevice()
		f.sendPayment(restored, "order-1", 1)
		restored.Close()
		testapi.SetBehavior(pruneHistory(1<<30), f.Producers...)
		f.sendPayment(f.openSender(client.SenderOptions{}), "order-2", 10)
		f.requireReceived(11)
	})
}

func TestSecondPaymentOfAnIdleDeviceDoesNotRepeatAnotherDevicesPayment(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		idle, other := f.openDevice(), f.openDevice()
		f.sendPayment(idle, "order-1", 1)
		f.sendPayment(other, "order-2", 10)
		time.Sleep(4 * time.Second) // the longest time for which a proof of the nonce serves several payments
		testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(time.Second)
			honest.ServeHTTP(writer, request)
		}, historyPath), f.Producers...)
		_, err := idle.Start(f.ctx, newRequest("order-3", 100))
		f.requireSuccess(err)
		f.sendPayment(idle, "order-2", 10)
		f.sendPayment(idle, "order-3", 100)
		f.requireReceived(111)
	})
}

func TestTransferWithoutAReferenceStopsARequestWithItsTerms(t *testing.T) {
	for _, isNonceCached := range []bool{false, true} {
		virtualnet.RunSubtest(t, fmt.Sprint("cached nonce ", isNonceCached), func(t *testing.T) {
			f, order := newFixture(t), newRequest("order", 5)
			sender := f.openDevice()
			if f.sendPayment(sender, "initial", 1000); !isNonceCached {
				sender = f.openDevice()
			}
			order.Memo = "rent"
			id := f.executeTransfer(5, "rent")
			if payment, err := sender.Send(f.ctx, order); !errors.Is(err, client.ErrSameTerms) && payment.State != client.StateReplaced {
				t.Fatalf("the order is %s: %v", payment.State, err)
			}
			sender.Close()
			sender, order.AllowRetry = f.openSender(client.SenderOptions{}), true
			if _, err := sender.SendBatch(f.ctx, append(newBatch(4), order), nil); !errors.Is(err, client.ErrSameTerms) || !strings.Contains(err.Error(), id.String()) {
				t.Fatalf("the batch gave %v, expected ErrSameTerms with transfer %s", err, id)
			}
			f.requireReceived(1005)
			f.sendConcurrently(sender, []client.PaymentRequest{
				{IdempotencyKey: "other memo", Recipient: order.Recipient, Amount: 5, ExpiryBlocks: order.ExpiryBlocks},
				{IdempotencyKey: "other amount", Recipient: order.Recipient, Amount: 6, Memo: "rent", ExpiryBlocks: order.ExpiryBlocks},
				{IdempotencyKey: "allowed", Recipient: order.Recipient, Amount: 5, Memo: "rent", ExpiryBlocks: order.ExpiryBlocks, AllowSameTerms: true},
				{IdempotencyKey: "new", Recipient: order.Recipient, Amount: 5, Memo: "rent", ExpiryBlocks: order.ExpiryBlocks, IsNewKey: true},
			})
			f.requireReceived(1026)
		})
	}
}

// loseReceipt returns a new process's sender whose payment "lost" has executed and is unresolved.
func (f *fixture) loseReceipt() *client.Sender {
	f.config.HaltTimeout, f.config.Endpoints = 200*time.Millisecond, f.ListURLs()[:len(f.Producers)]
	testapi.SetBehavior(refuseSubmissions, f.Producers...)
	sender := f.openSender(client.SenderOptions{})
	payment, err := sender.Start(f.ctx, newRequest("lost", 5))
	f.requireSuccess(err)
	sender.Close()
	f.AddBlock(payment.Transfer)
	testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasPrefix(request.URL.Path, "/v1/transactions") {
			testapi.Refuse(api.CodePruned)(writer, request, honest)
		} else {
			pruneHistory(1<<30)(writer, request, honest)
		}
	}, f.Producers...)
	sender = f.openSender(client.SenderOptions{})
	if _, err := sender.Wait(f.ctx, "lost"); !errors.Is(err, client.ErrUnresolved) {
		f.t.Fatalf("the payment gave %v, expected ErrUnresolved", err)
	}
	testapi.SetBehavior(pruneHistory(1<<30), f.Producers...)
	return sender
}

func TestResolvedPaymentNeedsNoHistory(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.loseReceipt()
		f.sendPayment(sender, "lost", 5)
		sender.Close()
		f.sendPayment(f.openSender(client.SenderOptions{}), "next", 10)
		f.requireReceived(15)
	})
}

func TestRepeatedRequestMayNameAnotherFee(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, orders := newFixture(t), newBatch(2)
		sender := f.openDevice()
		f.sendConcurrently(sender, orders[:1])
		orders[0].Fee, orders[1].Fee = 3, 3
		_, err := sender.SendBatch(f.ctx, orders, nil)
		f.requireSuccess(err)
		f.requireReceived(2)
	})
}
