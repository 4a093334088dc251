package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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

// The watch has no state of the account at its call, against which it could check the history.
func TestKnownBugLateFirstWatchPassesAPaymentThatEveryEndpointOmits(t *testing.T) {
	f := newFixture(t)
	number := f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0)).Header.Number
	f.config.Endpoints = f.ListURLs()[:1]
	testapi.SetBehavior(editHistory(func(list *api.TransactionList) {
		omitAllResults(list)
		testapi.SetBehavior(nil, f.Producers[0])
		f.AddBlock(f.NewTransfer(0, merchantIndex, 8, 1))
	}), f.Producers[0])
	errReported := errors.New("a payment was reported")
	var violation error
	err := f.openClient().WatchPayments(f.ctx, merchant, client.WatchOptions{
		StartTime: time.Now().Add(-time.Hour),
		OnUpdate: func(statement *client.Statement) error {
			if len(statement.Entries) == 0 {
				return nil
			}
			if credit := statement.Entries[0].Credit; credit != 7 {
				violation = fmt.Errorf("the first reported credit is %d, expected the 7 of number %d", credit, number)
			}
			return errReported
		},
	})
	if !errors.Is(err, errReported) {
		t.Fatalf("the watch ended with %v, expected an update", err)
	}
	knownbug.ExpectFailure(t, violation)
}

// Only the pruned credit shows how much the failed transfer burned, so the start is derived from the end, as if it had paid its whole fee.
func TestKnownBugLateFirstWatchMisstatesTheBalanceBeforeAnUnderpaidFeeWithoutTheEarlierHistory(t *testing.T) {
	f := newUnderpaidFeeFixture(t)
	testapi.SetBehavior(omitFirstCredit(2), f.Producers...)
	var violation error
	if start := f.requireFirstUpdate(client.WatchOptions{StartTime: time.Now().Add(-time.Second)}, 7); start.Balance != 5 {
		violation = fmt.Errorf("the opening balance is %d, expected 5", start.Balance)
	}
	knownbug.ExpectFailure(t, violation)
}

// The watch saves its position only after every endpoint has answered or timed out, and does not store the time of its call.
func TestKnownBugFirstWatchThatEndsWhileAnEndpointIsSilentSkipsPayments(t *testing.T) {
	f := newFixtureWithInterval(t, time.Minute)
	f.SetHalted(true)
	f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
	for range 8 {
		f.AddBlock()
	}
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		cancel()
		testapi.Hang(writer, request, next)
	}, "/v1/accounts/"+merchant.Hex()+"/"), f.Producers[0])
	errReported := errors.New("an update was reported")
	var violation error
	options := client.WatchOptions{StartTime: time.Now().Add(-time.Hour), OnUpdate: func(statement *client.Statement) error {
		if len(statement.Entries) == 0 {
			violation = fmt.Errorf("the watch moved to number %d without the payment since its first call", statement.End.Number)
		}
		return errReported
	}}
	if err := f.openClient().WatchPayments(ctx, merchant, options); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first run ended with %v, expected its cancellation", err)
	}
	testapi.SetBehavior(nil, f.Producers...)
	options.StartTime = time.Time{}
	if err := f.openClient().WatchPayments(f.ctx, merchant, options); !errors.Is(err, errReported) {
		t.Fatalf("the second run ended with %v, expected an update", err)
	}
	knownbug.ExpectFailure(t, violation)
}
