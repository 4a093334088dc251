package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func newBatch(count int) (requests []client.PaymentRequest) {
	for index := range count {
		requests = append(requests, newRequest(fmt.Sprint("order-", index), 1))
	}
	return requests
}

// The batch exceeds one request and one index record of the journal.
func TestBatchPaysOnceAcrossCrashesAndADamagedIndex(t *testing.T) {
	t.Parallel()
	const paymentCount, crashCount = 2100, 6
	options := testapi.NewOptions()
	options.MaxBlockTransactions = 64 // each receipt of the test network hashes its whole bucket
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
		// Each process signs at most one reservation.
		if reservationCount := payments[paymentCount-1].Receipt.Proof.Transfer.Nonce + 1 - paymentCount; progress != paymentCount || reservationCount < 1 || reservationCount > crashCount+1 {
			t.Errorf("progress is %d, with %d reservations, and the last payment is %+v", progress, reservationCount, payments[paymentCount-1])
		}
		return nil
	}
	for writeCount := range int64(crashCount) {
		crashing := &crashingStore{Store: durable, isLastApplied: writeCount%2 == 0}
		crashing.remainingCount.Store(writeCount)
		if err := sendBatch(crashing); !errors.Is(err, errCrash) {
			t.Fatalf("the crash after %d writes gave %v", writeCount, err)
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
}

// The batch exceeds one page of the history.
func TestBatchPaysOnlyTheRestAfterTheStoreIsLost(t *testing.T) {
	f := newFixture(t)
	for _, count := range []int{210, 220} {
		f.config.Store = &client.MemoryStore{}
		_, err := f.openSender(client.SenderOptions{InclusionDelay: time.Hour}).SendBatch(f.ctx, newBatch(count), nil)
		f.requireSuccess(err)
	}
	f.requireReceived(220)
}

func TestBatchWithABadLastRequestSignsNothing(t *testing.T) {
	f := newFixture(t)
	sender := f.openSender(client.SenderOptions{})
	for _, last := range []client.PaymentRequest{newRequest("order-0", 1), newRequest("zero", 0), newRequest("overdraft", protocol.TestAccountBalance)} {
		if payments, err := sender.SendBatch(f.ctx, append(newBatch(1500), last), nil); err == nil || len(payments) > 0 || f.hasUpdate(matchState(client.StatePending)) {
			t.Fatalf("%q gave %d payments: %v", last.IdempotencyKey, len(payments), err)
		}
	}
}
