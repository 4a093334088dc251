package client_test

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// newRetry also sets IsNewKey, as a program does that repeats its first request.
func newRetry(amount uint64) client.PaymentRequest {
	request := newRequest("order", amount)
	request.IsNewKey, request.AllowRetry = true, true
	return request
}

// startDeadPayment returns a sender whose transfer for "order" is about to be reported as expired or replaced.
func (m *manualChain) startDeadPayment(state client.State) *client.Sender {
	sender, request := m.openSender(client.SenderOptions{}), newRequest("order", 5)
	request.ExpiryBlocks = 2
	_, err := sender.Start(m.ctx, request)
	m.requireSuccess(err)
	transfer := m.waitForTransfers(0, 1)[0]
	if state == client.StateReplaced {
		m.AddBlock(m.NewTransfer(0, 2, 9, 0))
	}
	for m.canExecute(transfer) {
		m.AddBlock()
	}
	return sender
}

func (m *manualChain) requireState(sender *client.Sender, state client.State) {
	m.t.Helper()
	if payment, err := sender.Send(m.ctx, newRequest("order", 5)); payment.State != state || !errors.Is(err, client.ErrNotExecuted) {
		m.t.Fatalf("state is %s, expected %s: %v", payment.State, state, err)
	}
}

func TestRetryPaysADeadOrderOnce(t *testing.T) {
	for _, state := range []client.State{client.StateExpired, client.StateReplaced} {
		for _, otherDevice := range []string{"never", "before the report", "after the report", "during the retry"} {
			virtualnet.RunSubtest(t, fmt.Sprint(state, ", and another device pays ", otherDevice), func(t *testing.T) {
				m := newManualChain(t)
				sender, store := m.startDeadPayment(state), m.config.Store
				var calls sync.WaitGroup
				if otherDevice == "before the report" {
					sender.Close()
				} else {
					m.requireState(sender, state)
					m.requireState(sender, state)
				}
				if otherDevice != "never" {
					m.startBatch(&calls, m.openDevice(), newRequest("order", 5))
					m.waitForTransfers(m.getNonce(), 1)
				}
				if otherDevice != "during the retry" {
					m.executeDuring(&calls)
				}
				if otherDevice == "before the report" {
					m.config.Store = store
					sender = m.openSender(client.SenderOptions{})
				}
				for range 2 {
					retry := newRetry(5)
					retry.ExpiryBlocks++ // differs from the other device's transfer
					_, err := sender.Start(m.ctx, retry)
					m.requireSuccess(err)
					m.startBatch(&calls, sender, retry)
					m.executeDuring(&calls)
				}
				m.requireReceived(5)
			})
		}
	}
}

func TestRetryPaysOnceAcrossACrashAtAnyWrite(t *testing.T) {
	for index := range 4 {
		virtualnet.RunSubtest(t, fmt.Sprintf("write %d applied %t", index/2, index%2 == 1), func(t *testing.T) {
			m := newManualChain(t)
			durable := m.config.Store
			crashing := &crashingStore{Store: durable, isLastApplied: index%2 == 1}
			crashing.remainingCount.Store(math.MaxInt64)
			m.config.Store = crashing
			sender := m.startDeadPayment(client.StateExpired)
			m.requireState(sender, client.StateExpired)
			crashing.remainingCount.Store(int64(index / 2))
			var calls sync.WaitGroup
			calls.Go(func() {
				if _, err := sender.Send(m.ctx, newRetry(5)); !errors.Is(err, errCrash) {
					t.Errorf("the crash gave %v", err)
				}
			})
			m.executeDuring(&calls)
			sender.Close()
			m.config.Store = durable
			m.startBatch(&calls, m.openSender(client.SenderOptions{}), newRetry(5))
			m.executeDuring(&calls)
			m.requireReceived(5)
		})
	}
}

func TestRetrySignsNothingWithoutTheHistory(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m := newManualChain(t)
		sender := m.startDeadPayment(client.StateExpired)
		m.requireState(sender, client.StateExpired)
		m.AddBlock(m.NewTransfer(0, 2, 9, 0))
		m.withholdPath(historyPath, m.Producers...)
		if err := m.requireNotSigned(sender, newRetry(5)); !errors.Is(err, client.ErrIncompleteHistory) {
			t.Fatalf("the retry gave %v", err)
		}
		if err := m.requireNotSigned(sender, newRetry(6)); !errors.Is(err, client.ErrKeyReused) {
			t.Fatalf("another amount gave %v", err)
		}
		m.requireState(sender, client.StateExpired)
	})
}

// The sender reads the other device's transfer while its own, which has failed, is still open.
func TestRetryOfAFailedTransferFindsAnotherDevicesRetry(t *testing.T) {
	const amount = protocol.TestAccountBalance + 1
	for _, hasRestart := range []bool{false, true} {
		virtualnet.RunSubtest(t, fmt.Sprint("restart ", hasRestart), func(t *testing.T) {
			m := newManualChain(t)
			sender, store := m.openSender(client.SenderOptions{}), m.config.Store
			failed, err := sender.Start(m.ctx, newRequest("order", amount))
			m.requireSuccess(err)
			m.waitForTransfers(0, 1)
			sender.Close()
			failedNumber := m.AddBlock(failed.Transfer).Header.Number
			m.AddBlock(m.NewTransfer(2, 0, protocol.TestAccountBalance/2, 0))
			m.AddBlock(m.NewTransfer(3, 0, protocol.TestAccountBalance/2, 0))
			var calls sync.WaitGroup
			other := m.openDevice()
			m.startBatch(&calls, other, newRetry(amount))
			m.executeDuring(&calls)
			m.startBatch(&calls, other, newRequest("later", 1))
			m.executeDuring(&calls)

			m.config.Store = store
			refuseReceipts := testapi.RestrictToPaths(refuseEverything, "/v1/transactions")
			if hasRestart {
				// The history ends above the failed transfer, which therefore stays open.
				testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					refuseReceipts(writer, request, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
						pruneHistory(failedNumber+1)(writer, request, honest)
					}))
				}, m.Producers...)
				sender = m.openSender(client.SenderOptions{})
				m.sendPayment(sender, "later", 1)
				sender.Close()
				testapi.SetBehavior(nil, m.Producers...)
				sender = m.openSender(client.SenderOptions{})
			} else {
				testapi.SetBehavior(refuseReceipts, m.Producers...)
				sender = m.openSender(client.SenderOptions{})
				m.sendPayment(sender, "later", 1)
			}
			_, _ = sender.Wait(m.ctx, "order")
			if payment, err := sender.Start(m.ctx, newRetry(amount)); err != nil || payment.State != client.StateFinal || payment.Transfer.Nonce != 1 {
				t.Fatalf("the retry is %s with nonce %d: %v", payment.State, payment.Transfer.Nonce, err)
			}
		})
	}
}
