package client_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// No node keeps the transfer that used the nonce, so the sender cannot tell it from another device's payment of the next order.
func TestKnownBugPrunedUnresolvedPaymentBlocksLaterOrders(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := f.loseReceipt().Send(f.ctx, newRequest("next", 10))
		if !errors.Is(err, client.ErrIncompleteHistory) {
			f.requireSuccess(err)
		}
		knownbug.ExpectFailure(t, err)
	})
}

// The chain has only the hash of the key. Version 0.2 also took the two forms for two keys.
func TestKnownBugUncommonFormOfAVersion2KeyIsNotFoundByAnotherStore(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		id := f.executeVersion2Transfer("order-1   ", "")
		var violation error
		if payment := f.sendPayment(f.openDevice(), "order-1", 5); payment.ID != id {
			violation = fmt.Errorf("transfer %s pays the key of %s again", payment.ID, id)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// Unicode 16 composes U+105D2 and U+0307 to U+105C9. Package norm has the tables of Unicode 15, and release 0.3.0 in JavaScript used those of its runtime.
func TestKnownBugKeyThatAnEarlierReleaseComposedWithLaterTablesIsPaidAgain(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		id := f.executeVersion2Transfer("\U000105c9", "")
		var violation error
		if payment := f.sendPayment(f.openDevice(), "\U000105d2\u0307", 5); payment.ID != id {
			violation = fmt.Errorf("transfer %s pays the key of %s again", payment.ID, id)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// The sender cannot tell that host from an archive that is down, whose history may hold the order.
func TestKnownBugHostThatIsDownWithoutARoleBlocksAnUpgradedStore(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.executeTransfer(5, "")
		f.executeVersion1Payment("own", 7, client.StateFinal)
		testapi.SetBehavior(pruneHistory(1<<30), f.Producers...)
		testapi.SetBehavior(refuseEverything, f.Hosts[0])
		_, err := f.openSender(client.SenderOptions{}).Send(f.ctx, newRequest("order", 100))
		if !errors.Is(err, client.ErrIncompleteHistory) {
			f.requireSuccess(err)
		}
		knownbug.ExpectFailure(t, err)
	})
}
