package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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

func TestConcurrentAndRepeatedRequestsPayOnceEach(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.openSender(client.SenderOptions{InclusionDelay: time.Hour})
		var sends sync.WaitGroup
		for index := range 40 {
			sends.Go(func() {
				if payment, err := sender.Send(f.ctx, newRequest(fmt.Sprint("order-", index/2), 5)); err != nil || payment.Receipt.ID != payment.ID {
					t.Errorf("request %d: %v", index, err)
				}
			})
		}
		sends.Wait()
		f.requireReceived(20 * 5)
		if _, err := sender.Send(f.ctx, newRequest("order-0", 6)); !errors.Is(err, client.ErrKeyReused) {
			t.Fatalf("another amount under a used key gave %v", err)
		}
	})
}

func TestRestartResumesTheSignedTransfer(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		store, err := client.OpenFileStore(t.TempDir())
		f.requireSuccess(err)
		f.config.Store = store
		f.SetHalted(true)
		sender := f.openSender(client.SenderOptions{})
		first, err := sender.Start(f.ctx, newRequest("order", 5))
		f.requireSuccess(err)
		sender.Close()

		sender = f.openSender(client.SenderOptions{IsOnlyDevice: true})
		if open := sender.ListOpenPayments(); len(open) != 1 || open[0].Transfer != first.Transfer {
			t.Fatalf("the open payments are %+v, expected only transfer %s", open, first.ID)
		}
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		if early, err := sender.Start(ctx, newRequest("next", 7)); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a payment got nonce %d while the resumed one held %d: %v", early.Transfer.Nonce, first.Transfer.Nonce, err)
		}
		f.SetHalted(false)
		second, err := sender.Start(f.ctx, newRequest("next", 7))
		f.requireSuccess(err)
		if second.Transfer.Nonce != first.Transfer.Nonce+1 {
			t.Fatalf("nonces are %d and %d", first.Transfer.Nonce, second.Transfer.Nonce)
		}
		_, err = sender.Wait(f.ctx, "next")
		f.requireSuccess(err)
		for range 2 {
			repeated, err := sender.Send(f.ctx, newRequest("order", 5))
			if err != nil || repeated.Transfer != first.Transfer || repeated.Receipt.ID != first.ID {
				t.Fatalf("the repeated request gave %+v, %v", repeated, err)
			}
			sender.Close()
			sender = f.openSender(client.SenderOptions{})
		}
		f.requireReceived(12)
	})
}

// crashingStore fails the write with a given index, before or after it takes effect, and every later one.
type crashingStore struct {
	client.Store
	remainingCount atomic.Int64
	isLastApplied  bool
}

var errCrash = errors.New("crash")

func (s *crashingStore) Save(key string, value []byte) error {
	if !strings.HasPrefix(key, "sender-") && !strings.HasPrefix(key, "payment-") {
		return s.Store.Save(key, value)
	}
	remaining := s.remainingCount.Add(-1)
	if remaining >= 0 {
		return s.Store.Save(key, value)
	}
	if remaining == -1 && s.isLastApplied {
		return errors.Join(errCrash, s.Store.Save(key, value))
	}
	return errCrash
}

func TestCrashAtAnyWriteNeverPaysTwice(t *testing.T) {
	for index := range 6 {
		virtualnet.RunSubtest(t, fmt.Sprintf("write %d applied %t", index/2, index%2 == 1), func(t *testing.T) {
			f := newFixture(t)
			durable := f.config.Store
			crashing := &crashingStore{Store: durable, isLastApplied: index%2 == 1}
			crashing.remainingCount.Store(int64(index / 2))
			f.config.Store = crashing
			sender := f.openSender(client.SenderOptions{InclusionDelay: time.Hour})
			if _, err := sender.Send(f.ctx, newRequest("order", 5)); err != nil && !errors.Is(err, errCrash) {
				t.Fatal(err)
			}
			sender.Close()
			if index/2 == 0 {
				f.AddBlock()
				f.requireReceived(0) // a transfer that was not stored was not sent
			}
			f.config.Store = durable
			sender = f.openSender(client.SenderOptions{})
			for _, request := range []client.PaymentRequest{newRequest("order", 5), newRequest("next", 100)} {
				_, err := sender.Send(f.ctx, request)
				f.requireSuccess(err)
			}
			f.requireReceived(105)
		})
	}
}

func TestSecondSenderOfOneKeyWaitsForTheFirst(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		store, err := client.OpenFileStore(t.TempDir())
		f.requireSuccess(err)
		f.config.Store = store
		f.openSender(client.SenderOptions{})
		second := f.openClient()
		ctx, cancel := context.WithTimeout(f.ctx, 30*time.Millisecond)
		defer cancel()
		if _, err := second.OpenSender(ctx, protocol.DeriveTestAccountKey(0), client.SenderOptions{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the second sender gave %v", err)
		}
	})
}

func TestInsufficientFundsFailProvablyAndConsumeTheNonce(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.openSender(client.SenderOptions{})
		failed, err := sender.Send(f.ctx, newRequest("large", protocol.TestAccountBalance+1))
		if !errors.Is(err, client.ErrNotExecuted) || failed.State != client.StateFailed || failed.Receipt.Proof.Result != protocol.ResultFailed {
			t.Fatalf("state is %s: %v", failed.State, err)
		}
		_, err = sender.Send(f.ctx, newRequest("small", 5))
		f.requireSuccess(err)
		f.requireReceived(5)
	})
}

func TestPaymentFailsOverFromDeadAndPausedProducers(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.Endpoints = f.ListURLs()[:len(f.Producers)]
		sender := f.openSender(client.SenderOptions{})
		testapi.SetBehavior(testapi.Hang, f.Producers[0])
		testapi.SetBehavior(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }, f.Producers[1])
		for index := range 5 {
			_, err := sender.Send(f.ctx, newRequest(fmt.Sprint(index), 1))
			f.requireSuccess(err)
		}
		f.requireReceived(5)
	})
}

func TestHaltIsReportedAndEndsNoPayment(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.HaltTimeout = 100 * time.Millisecond
		f.SetHalted(true)
		sender := f.openSender(client.SenderOptions{})
		request := newRequest("order", 5)
		_, err := sender.Start(f.ctx, request)
		f.requireSuccess(err)
		f.waitForUpdate(matchState(client.StateHalted))
		if account, err := f.openClient().GetAccount(f.ctx, sender.Address()); account == nil || !errors.Is(err, client.ErrHalted) {
			t.Fatalf("the read during the halt gave %v, %v", account, err)
		}
		f.SetHalted(false)
		_, err = sender.Send(f.ctx, request)
		f.requireSuccess(err)
	})
}

// startExpiringAndLaterPayments opens two payments behind a transfer whose receipt confirms the nonce: with isNewKey a payment
// to another account, and otherwise the sender's confirmation. It returns the transfer with nonce 1, which expires first.
func (m *manualChain) startExpiringAndLaterPayments(calls *sync.WaitGroup, sender *client.Sender, isNewKey bool) protocol.Transfer {
	first, last, expiring, later := newRequest("first", 1), newRequest("last", 1), newRequest("expiring", 5), newRequest("later", 70)
	first.Recipient, first.IsNewKey, last.Recipient, expiring.ExpiryBlocks = testchain.GetAddress(2), isNewKey, testchain.GetAddress(2), 2
	// A confirmation needs 4 waiting payments.
	requests, expectedRecipient := []client.PaymentRequest{expiring, later, first, last}, testchain.GetAddress(0)
	if isNewKey {
		requests, expectedRecipient = []client.PaymentRequest{first, expiring, later}, first.Recipient
	}
	calls.Go(func() { _, _ = sender.SendBatch(m.ctx, requests, nil) })
	confirming := m.waitForTransfers(0, 1)[0]
	if confirming.Recipient != expectedRecipient {
		m.t.Fatalf("nonce 0 pays %s, expected %s", confirming.Recipient, expectedRecipient)
	}
	m.AddBlock(confirming)
	m.waitForTransfers(2, 1)
	return m.waitForTransfers(1, 1)[0]
}

func TestNonceGapAfterAnExpiredTransferIsFilled(t *testing.T) {
	for _, isNewKey := range []bool{false, true} {
		virtualnet.RunSubtest(t, fmt.Sprint("IsNewKey ", isNewKey), func(t *testing.T) {
			m := newManualChain(t)
			sender := m.openSender(client.SenderOptions{IsOnlyDevice: true})
			var calls sync.WaitGroup
			for transfer := m.startExpiringAndLaterPayments(&calls, sender, isNewKey); m.canExecute(transfer); {
				m.AddBlock()
			}
			expired, err := sender.Wait(m.ctx, "expiring")
			if !errors.Is(err, client.ErrNotExecuted) || expired.State != client.StateExpired || expired.ExpiryProof.GetCompleteNumber() < expired.Transfer.Expiry {
				t.Fatalf("state is %s: %v", expired.State, err)
			}
			m.executeDuring(&calls)
			_, err = sender.Wait(m.ctx, "later")
			m.requireSuccess(err)
			m.requireReceived(70)
		})
	}
}

// An expiry and its filler are one write, which follows those that store the payments.
func TestNonceGapIsFilledAfterACrashAtAnyWrite(t *testing.T) {
	for _, test := range []struct{ isApplied, isNewKey bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		virtualnet.RunSubtest(t, fmt.Sprintf("%+v", test), func(t *testing.T) {
			m := newManualChain(t)
			durable := m.config.Store
			m.config.Store = &matchingCrashStore{crashingStore{Store: durable, isLastApplied: test.isApplied}, matchPaymentWrite("expiring", client.StateExpired)}
			sender := m.openSender(client.SenderOptions{IsOnlyDevice: true})
			var calls sync.WaitGroup
			for transfer := m.startExpiringAndLaterPayments(&calls, sender, test.isNewKey); m.canExecute(transfer); {
				m.AddBlock()
			}
			if _, err := sender.Wait(m.ctx, "later"); !errors.Is(err, errCrash) {
				t.Fatalf("the crash gave %v", err)
			}
			sender.Close()
			m.config.Store = durable
			sender = m.openSender(client.SenderOptions{})
			calls.Go(func() {
				if _, err := sender.Wait(m.ctx, "later"); err != nil {
					t.Error(err)
				}
			})
			m.executeDuring(&calls)
			m.requireReceived(70)
		})
	}
}

func TestTransferOfAnotherDeviceReplacesThePayment(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetHalted(true)
		sender := f.openSender(client.SenderOptions{})
		_, err := sender.Start(f.ctx, newRequest("order", 5))
		f.requireSuccess(err)
		other := f.NewTransfer(0, 2, 9, 0)
		f.AddBlock(other)
		f.SetHalted(false)
		payment, err := sender.Wait(f.ctx, "order")
		if !errors.Is(err, client.ErrNotExecuted) || payment.State != client.StateReplaced || payment.Replacement.ID != other.ComputeID(f.Chain.ID) {
			t.Fatalf("state is %s: %v", payment.State, err)
		}
		_, err = sender.Send(f.ctx, newRequest("again", 5))
		f.requireSuccess(err)
		f.requireReceived(5)
	})
}

func TestStoredPaymentsAreReadableWithoutAnEndpoint(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.openSender(client.SenderOptions{})
		final, err := sender.Send(f.ctx, newRequest("closed", 5))
		f.requireSuccess(err)
		f.SetHalted(true)
		started, err := sender.Start(f.ctx, newRequest("open", 6))
		f.requireSuccess(err)
		sender.Close()
		testapi.SetBehavior(refuseEverything, append(f.Producers, f.Hosts...)...)
		sender = f.openSender(client.SenderOptions{})
		if open := sender.ListOpenPayments(); len(open) != 1 || open[0].ID != started.ID {
			t.Fatalf("open payments are %+v, expected only %s", open, started.ID)
		}
		if stored, err := sender.GetPayment("closed"); err != nil || stored.State != client.StateFinal || stored.Receipt.ID != final.ID {
			t.Fatalf("the closed payment is %+v: %v", stored, err)
		}
		if _, err := sender.GetPayment("unknown"); !errors.Is(err, client.ErrUnknownPayment) {
			t.Fatalf("an unknown key gave %v", err)
		}
	})
}
