package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// loseConfirmedPayment pays two new keys from nonce on. The first confirms the nonce. Every endpoint prunes the second before it gives a receipt.
func (m *manualChain) loseConfirmedPayment(sender *client.Sender, nonce uint64) client.PaymentRequest {
	m.t.Helper()
	confirming, lost := newRequest(fmt.Sprint("confirming-", nonce), 1), newRequest(fmt.Sprint("lost-", nonce), 10)
	confirming.IsNewKey, lost.IsNewKey = true, true
	var calls sync.WaitGroup
	calls.Go(func() { _, _ = sender.SendBatch(m.ctx, []client.PaymentRequest{confirming, lost}, nil) })
	m.AddBlock(m.waitForTransfers(nonce, 1)[0])
	m.waitForTransfers(nonce+1, 1)
	m.withholdPath(historyPath, m.Producers...)
	m.AddBlock(m.NewTransfer(0, 2, 9, nonce+1))
	calls.Wait()
	if _, err := sender.Wait(m.ctx, lost.IdempotencyKey); !errors.Is(err, client.ErrUnresolved) {
		m.t.Fatalf("Wait gave %v, expected ErrUnresolved", err)
	}
	return lost
}

func TestOnlyDevicePassesItsConfirmedNoncesAfterTwoOutages(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m := newManualChain(t)
		m.config.HaltTimeout = 200 * time.Millisecond
		sender := m.openSender(onlyDevice)
		m.loseConfirmedPayment(sender, 0)
		m.loseConfirmedPayment(sender, 2)
		testapi.SetBehavior(pruneHistory(1<<30), m.Producers...)
		_, err := sender.Start(m.ctx, newRequest("next", 100))
		m.requireSuccess(err)
	})
}

func TestRepeatOfAnUnresolvedPaymentAfterARestartBlocksNoOther(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m := newManualChain(t)
		m.config.HaltTimeout = 200 * time.Millisecond
		sender := m.openSender(onlyDevice)
		lost := m.loseConfirmedPayment(sender, 0)
		sender.Close()
		sender = m.openSender(onlyDevice)
		if _, err := sender.Send(m.ctx, lost); !errors.Is(err, client.ErrUnresolved) {
			t.Fatalf("the payment gave %v, expected ErrUnresolved", err)
		}
		testapi.SetBehavior(pruneHistory(1<<30), m.Producers...)
		_, err := sender.Start(m.ctx, newRequest("next", 100))
		m.requireSuccess(err)
	})
}

func TestRepeatOfAnUnresolvedPaymentDoesNotPassItsNonceWhileTheSenderIsBusy(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.loseNonceToAnOutdatedRead()
		testapi.SetBehavior(pruneHistory(1<<30), f.Producers...)
		defer client.HoldConfirmedNonce(sender)()
		_, err := sender.Start(f.ctx, newRequest("other", 100))
		f.requireSuccess(err)
		unique := newRequest("new", 1)
		unique.IsNewKey = true
		_, err = sender.Start(f.ctx, unique)
		f.requireSuccess(err)
		if payment, err := sender.Start(f.ctx, newRequest("order", 5)); !errors.Is(err, client.ErrIncompleteHistory) {
			t.Fatalf("the order that executed at nonce 0 gave nonce %d and %v, expected ErrIncompleteHistory", payment.Transfer.Nonce, err)
		}
	})
}

func TestUpgradeDoesNotPassTheNonceOfAnUnresolvedPayment(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, store := newFixture(t), newRecordingStore()
		f.config.Store = store
		f.loseNonceToAnOutdatedRead().Close()
		// With IsOnlyDevice, version 0.2 counted that nonce as recorded.
		for key, value := range store.values {
			store.values[key] = bytes.ReplaceAll(value, []byte(`"recorded":"0"`), []byte(`"recorded":"1"`))
		}
		f.convertToVersion2(store)
		f.config.Store = store
		testapi.SetBehavior(pruneHistory(1<<30), f.Producers...)
		sender := f.openSender(onlyDevice)
		for range 2 {
			if payment, err := sender.Start(f.ctx, newRequest("order", 5)); !errors.Is(err, client.ErrIncompleteHistory) {
				t.Fatalf("the order that executed at nonce 0 gave nonce %d and %v, expected ErrIncompleteHistory", payment.Transfer.Nonce, err)
			}
		}
	})
}
