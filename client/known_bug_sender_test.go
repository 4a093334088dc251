package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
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
