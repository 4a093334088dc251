package client_test

import (
	"errors"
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
