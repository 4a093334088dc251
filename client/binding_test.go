package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// copyDuringReservation returns a copy of a store from the submission of its reservation for orders. The original has
// since submitted their payments, which the producers hold.
func (m *manualChain) copyDuringReservation(orders []client.PaymentRequest) *recordingStore {
	original, copied := newRecordingStore(), newRecordingStore()
	m.config.Store = original
	sender := m.openSender(client.SenderOptions{})
	var calls sync.WaitGroup
	calls.Go(func() { _, _ = sender.SendBatch(m.ctx, orders, nil) })
	reservation := m.waitForTransfers(0, 1)[0]
	m.copyRecords(original, copied, nil)
	m.AddBlock(reservation)
	m.waitForTransfers(uint64(len(orders)), 1)
	sender.Close()
	calls.Wait()
	return copied
}

func TestCopyOfAStoreSignsAReservedKeyOnlyAtItsNonce(t *testing.T) {
	orders := newBatch(6)
	reversed := slices.Clone(orders)
	slices.Reverse(reversed)
	for name, requests := range map[string][]client.PaymentRequest{"last": orders[5:], "reversed": reversed} {
		for _, scenario := range []string{"default", "only device", "version 2"} {
			virtualnet.RunSubtest(t, name+", "+scenario, func(t *testing.T) {
				m := newManualChain(t)
				copied := m.copyDuringReservation(orders)
				if m.config.Store = copied; scenario == "version 2" {
					m.convertToVersion2(copied)
				}
				sender := m.openSender(client.SenderOptions{IsOnlyDevice: scenario == "only device"})
				ctx, cancel := context.WithTimeout(m.ctx, time.Second)
				defer cancel()
				_, _ = sender.SendBatch(ctx, requests, nil)
				sender.Close()
				for nonce := uint64(1); nonce <= 6; nonce++ {
					transfers := m.listExecutable(nonce)
					m.AddBlock(transfers[len(transfers)-1]) // the copy's, if it has one
				}
				var calls sync.WaitGroup
				m.startBatch(&calls, m.openDevice(), orders...)
				m.executeDuring(&calls)
				m.requireReceived(6)
			})
		}
	}
}

func TestRestartContinuesUnderItsReservation(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m, orders := newManualChain(t), newBatch(20)
		m.config.Store = m.copyDuringReservation(orders)
		sender := m.openSender(client.SenderOptions{})
		if err := m.requireNotSigned(sender, orders[19]); !errors.Is(err, client.ErrNoncesReserved) {
			t.Fatalf("the last order alone gave %v, expected ErrNoncesReserved", err)
		}
		sender.Close()
		m.mutex.Lock()
		m.transfers = nil
		m.mutex.Unlock()
		var calls sync.WaitGroup
		m.startBatch(&calls, m.openSender(client.SenderOptions{}), orders...)
		m.waitForTransfers(20, 1)
		m.executeDuring(&calls)
		if m.requireReceived(20); m.getNonce() != 21 {
			t.Fatalf("the account's nonce is %d, expected 1 reservation and 20 payments", m.getNonce())
		}
	})
}

func TestRepeatedBatchMayHaveOtherRowsAndAnotherOrder(t *testing.T) {
	orders := newBatch(21)
	reversed := slices.Clone(orders[1:])
	slices.Reverse(reversed)
	for name, requests := range map[string][]client.PaymentRequest{"reversed": reversed, "inserted": orders} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			m := newManualChain(t)
			m.config.Store = m.copyDuringReservation(orders[1:])
			m.mutex.Lock()
			m.transfers = nil
			m.mutex.Unlock()
			sender := m.openSender(client.SenderOptions{})
			var calls sync.WaitGroup
			calls.Go(func() {
				payments, err := sender.SendBatch(m.ctx, requests, nil)
				if !slices.EqualFunc(payments, requests, func(a client.Payment, b client.PaymentRequest) bool { return a.IdempotencyKey == b.IdempotencyKey }) || err != nil {
					t.Errorf("the batch gave %d payments, expected those of its requests in order: %v", len(payments), err)
				}
			})
			m.waitForTransfers(20, 1)
			m.executeDuring(&calls)
			if m.requireReceived(uint64(len(requests))); m.getNonce() != uint64(1+len(requests)) {
				t.Fatalf("the account's nonce is %d, expected 1 reservation and no gap filler", m.getNonce())
			}
		})
	}
}

func TestCallThatIsCancelledDuringItsReservationDelaysNoOther(t *testing.T) {
	for _, cancelledCount := range []int{1, 4} {
		virtualnet.RunSubtest(t, fmt.Sprint(cancelledCount, " cancelled"), func(t *testing.T) {
			m := newManualChain(t)
			sender := m.openDevice()
			first, err := sender.Start(m.ctx, newRequest("first", 100))
			m.requireSuccess(err)
			ctx, cancel := context.WithCancel(m.ctx)
			var calls, cancelledCalls sync.WaitGroup
			cancelledCalls.Go(func() {
				if payments, err := sender.SendBatch(ctx, newBatch(cancelledCount), nil); len(payments) > 0 || err == nil {
					t.Errorf("the cancelled batch gave %d payments: %v", len(payments), err)
				}
			})
			m.startBatch(&calls, sender, newBatch(9)[4:]...)
			_ = m.requireNotSigned(sender, newRequest("late", 1000)) // both batches wait by then
			m.AddBlock(first.Transfer)
			m.waitForTransfers(1, 1)
			cancel()
			cancelledCalls.Wait()
			m.executeDuring(&calls)
			m.requireReceived(105)
		})
	}
}

func TestNewKeyWaitsForAnotherDevicesReservation(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m, request := newManualChain(t), newRequest("new", 100)
		m.copyDuringReservation(newBatch(4))
		request.IsNewKey = true
		if err := m.requireNotSigned(m.openDevice(), request); !errors.Is(err, client.ErrNoncesReserved) {
			t.Fatalf("the new key gave %v, expected ErrNoncesReserved", err)
		}
	})
}
