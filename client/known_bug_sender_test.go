package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
)

// No node keeps the transfer that used the nonce, so the sender cannot tell it from another device's payment of the next order.
func TestKnownBugPrunedUnresolvedPaymentBlocksLaterOrders(t *testing.T) {
	f := newFixture(t)
	_, err := f.loseReceipt().Send(f.ctx, newRequest("next", 10))
	if !errors.Is(err, client.ErrIncompleteHistory) {
		f.requireSuccess(err)
	}
	knownbug.ExpectFailure(t, err)
}

func TestKnownBugNoncesThatAVersion1StorePassedAreNotSearched(t *testing.T) {
	f := newFixture(t)
	id := f.executeTransfer(5, "")
	record, err := json.Marshal(map[string]any{"version": 1, "record": map[string]any{"next_nonce": "1", "nonce_known": true}})
	f.requireSuccess(errors.Join(err, f.config.Store.Save(senderKey, record)))
	var violation error
	if payment, err := f.openSender(client.SenderOptions{}).Send(f.ctx, newRequest("order", 5)); !errors.Is(err, client.ErrSameTerms) {
		f.requireSuccess(err)
		violation = fmt.Errorf("transfer %s repeats the terms of %s, which another store of version 0.1 made", payment.ID, id)
	}
	knownbug.ExpectFailure(t, violation)
}

// Signatures are deterministic, so the second device's first transfer is the first device's, and its receipt is old.
func TestKnownBugOldReceiptOfAnIdenticalTransferConfirmsTheNonce(t *testing.T) {
	f, orders := newFixture(t), newBatch(4)
	for index := range orders {
		orders[index].ExpiryBlocks = math.MaxUint64
	}
	outdatedAnswer, first := f.recordAccountAnswer(), f.openSender(onlyDevice)
	f.sendConcurrently(first, orders[:1])
	f.sendConcurrently(first, orders[1:2])
	testapi.SetBehavior(testapi.RestrictToPaths(outdatedAnswer, accountPath), f.Producers...)
	f.config.Store = &client.MemoryStore{}
	second := f.openSender(onlyDevice)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	go func() {
		_, _ = second.SendBatch(ctx, []client.PaymentRequest{orders[0], orders[2], orders[1]}, nil)
		cancel()
	}()
	for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		if payment, _ := second.GetPayment("order-1"); payment.State != "" {
			break
		}
	}
	var violation error
	if payment, _ := second.GetPayment("order-1"); payment.Transfer.Nonce > 1 {
		violation = fmt.Errorf("order-1 executed at nonce 1 and was signed again with nonce %d", payment.Transfer.Nonce)
	}
	knownbug.ExpectFailure(t, violation)
}
