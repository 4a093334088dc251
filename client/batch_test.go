package client_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func newBatch(count int) (requests []client.PaymentRequest) {
	for index := range count {
		requests = append(requests, newRequest(fmt.Sprint("order-", index), 1))
	}
	return requests
}

type writeMatcher func(key string, value []byte) bool

// matchPaymentWrite matches a journal segment with a payment in state whose idempotency key starts with keyPrefix.
func matchPaymentWrite(keyPrefix string, state client.State) writeMatcher {
	stateField := fmt.Appendf(nil, `"state":%q`, state)
	return func(_ string, value []byte) bool {
		// json.Unmarshal of every segment is slow under the race detector.
		for _, payment := range bytes.Split(value, []byte(`"idempotency_key":"`))[1:] {
			encodedKey, _, _ := bytes.Cut(payment, []byte(`"`))
			key, err := base64.StdEncoding.DecodeString(string(encodedKey))
			if err == nil && strings.HasPrefix(string(key), keyPrefix) && bytes.Contains(payment, stateField) {
				return true
			}
		}
		return false
	}
}

// matchingCrashStore is a crashingStore that selects the failing write by content. The index of a batch's write depends
// on timing, because one write holds all queued changes.
type matchingCrashStore struct {
	crashingStore
	isMatch writeMatcher
}

func (s *matchingCrashStore) Save(key string, value []byte) error {
	if hasCrashed := s.remainingCount.Load() < 0; hasCrashed || s.isMatch(key, value) {
		return s.crashingStore.Save(key, value)
	}
	return s.Store.Save(key, value)
}

// The batch exceeds one request and one index record of the journal.
func TestBatchPaysOnceAcrossCrashesAndADamagedIndex(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		const paymentCount = 2100
		crashes := []struct {
			name      string
			isMatch   writeMatcher
			isApplied bool
		}{
			{"the reservation", matchPaymentWrite(client.GapKeyPrefix, client.StatePending), true},
			{"the reservation's receipt", matchPaymentWrite(client.GapKeyPrefix, client.StateFinal), false},
			{"the first payments", matchPaymentWrite("order-", client.StatePending), false},
			{"the first payments", matchPaymentWrite("order-", client.StatePending), true},
			{"the first receipts", matchPaymentWrite("order-", client.StateFinal), false},
			{"the index record", func(key string, _ []byte) bool { return strings.HasPrefix(key, senderKey+"-index-") }, true},
			{"the last payment's receipt", matchPaymentWrite(fmt.Sprint("order-", paymentCount-1), client.StateFinal), false},
		}
		options := testapi.NewOptions()
		options.MaxBlockTransactions = 64 // the batch spans many blocks
		durable, requests := &client.MemoryStore{}, newBatch(paymentCount)
		f := startFixture(t, testchain.New(options), durable)
		hasCrashedAmongPayments := false
		sendBatch := func(store client.Store) error {
			f.config.Store = store
			sender, err := f.openClient().OpenSender(f.ctx, protocol.DeriveTestAccountKey(0), client.SenderOptions{InclusionDelay: time.Hour})
			if err != nil {
				return err
			}
			defer sender.Close()
			progress := 0
			payments, err := sender.SendBatch(f.ctx, requests, func(closedCount int) { progress = closedCount })
			if err != nil {
				hasCrashedAmongPayments = hasCrashedAmongPayments || len(payments) > 0 && payments[0].State != "" && progress < paymentCount
				return err
			}
			// Each crashed process signs at most one reservation, and the later ones sign nothing.
			if reservationCount := payments[paymentCount-1].Receipt.Proof.Transfer.Nonce + 1 - paymentCount; progress != paymentCount || reservationCount < 1 || reservationCount > uint64(len(crashes)) {
				t.Errorf("progress is %d, with %d reservations, and the last payment is %+v", progress, reservationCount, payments[paymentCount-1])
			}
			return nil
		}
		for _, crash := range crashes {
			crashing := &matchingCrashStore{crashingStore{Store: durable, isLastApplied: crash.isApplied}, crash.isMatch}
			if err := sendBatch(crashing); !errors.Is(err, errCrash) {
				t.Fatalf("the crash at the write of %s, applied %t, gave %v", crash.name, crash.isApplied, err)
			}
		}
		if !hasCrashedAmongPayments {
			t.Fatal("no crash fell between the first payment's signature and the last payment's receipt")
		}
		f.requireSuccess(errors.Join(sendBatch(durable), sendBatch(durable)))
		if index, _ := durable.Load(senderKey + "-index-0"); index == nil {
			t.Fatal("the journal has no index record")
		}
		f.requireSuccess(errors.Join(durable.Save(senderKey+"-index-0", []byte("{")), sendBatch(durable)))
		f.requireReceived(paymentCount)
	})
}

// The batch exceeds one page of the history.
func TestBatchPaysOnlyTheRestAfterTheStoreIsLost(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		for _, count := range []int{210, 220} {
			f.config.Store = &client.MemoryStore{}
			_, err := f.openSender(client.SenderOptions{InclusionDelay: time.Hour}).SendBatch(f.ctx, newBatch(count), nil)
			f.requireSuccess(err)
		}
		f.requireReceived(220)
	})
}

func TestBatchWithABadLastRequestSignsNothing(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.openSender(client.SenderOptions{})
		for _, last := range []client.PaymentRequest{newRequest("order-0", 1), newRequest("zero", 0), newRequest("overdraft", protocol.TestAccountBalance)} {
			if payments, err := sender.SendBatch(f.ctx, append(newBatch(1500), last), nil); err == nil || len(payments) > 0 || f.hasUpdate(matchState(client.StatePending)) {
				t.Fatalf("%q gave %d payments: %v", last.IdempotencyKey, len(payments), err)
			}
		}
	})
}

func TestProgressCallbackMayPay(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.openDevice()
		_, err := sender.SendBatch(f.ctx, newBatch(4), func(closedCount int) {
			f.sendConcurrently(sender, []client.PaymentRequest{newRequest(fmt.Sprint("commission-", closedCount), 10)})
		})
		f.requireSuccess(err)
		f.requireReceived(44)
	})
}

// Three payments need no reservation, so each is signed after the receipt of the one before it.
func TestBatchReportsProgressWhileLaterPaymentsWaitToStart(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m, closedCounts := newManualChain(t), make(chan int, 3)
		sender := m.openDevice()
		var calls sync.WaitGroup
		calls.Go(func() {
			_, _ = sender.SendBatch(m.ctx, newBatch(3), func(closedCount int) { closedCounts <- closedCount })
		})
		for nonce := range 3 {
			m.AddBlock(m.waitForTransfers(uint64(nonce), 1)[0])
			if closedCount := <-closedCounts; closedCount != nonce+1 || m.ctx.Err() != nil {
				t.Fatalf("the count is %d after %d receipts: %v", closedCount, nonce+1, m.ctx.Err())
			}
		}
		calls.Wait()
	})
}
