package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
)

// The watch reports the gap. Waiting for an archive would stop every watch that starts together with a gateway from a snapshot.
func TestKnownBugFirstWatchPassesBlocksThatNoEndpointHas(t *testing.T) {
	f := newFixture(t)
	number := f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0)).Header.Number
	testapi.SetBehavior(editHistory(func(list *api.TransactionList) {
		if list.FirstNumber = number + 1; len(list.Results) > 0 {
			omitResult(list, 0)
		}
	}), f.Producers...)
	errReported := errors.New("a payment was reported")
	var violation error
	err := f.openClient().WatchPayments(f.ctx, merchant, client.WatchOptions{
		StartTime: time.Now().Add(-time.Hour),
		OnError:   func(error) { testapi.SetBehavior(nil, f.Producers...) },
		OnUpdate: func(statement *client.Statement) error {
			if len(statement.Entries) == 0 {
				violation = fmt.Errorf("the watch moved to number %d without the payment of number %d", statement.End.Number, number)
			}
			return errReported
		},
	})
	if !errors.Is(err, errReported) {
		t.Fatalf("the watch ended with %v, expected an update", err)
	}
	knownbug.ExpectFailure(t, violation)
}
