package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// addBacklog adds 10 blocks with 41 to 49 transfers of every kind. With hasUnderpaidFee, one fee of the second burns the balance.
func (f *fixture) addBacklog(hasUnderpaidFee bool) {
	random, payerNonce, merchantNonce := rand.New(rand.NewPCG(1, 2)), uint64(0), uint64(0)
	for blockIndex := range 10 {
		var transfers []protocol.Transfer
		spend := func(recipient, amount, fee uint64) {
			transfers, merchantNonce = append(transfers, f.signMerchantTransfer(recipient, amount, fee, merchantNonce)), merchantNonce+1
		}
		for range 38 + random.IntN(9) {
			transfers, payerNonce = append(transfers, f.NewTransfer(0, merchantIndex, 1+random.Uint64N(9), payerNonce)), payerNonce+1
		}
		spend(1, 5, 2)
		spend(merchantIndex, 3, 1)
		if hasUnderpaidFee && blockIndex == 1 {
			spend(1, 1, 1_000_000)
		} else {
			spend(1, 1_000_000, 1)
		}
		f.AddBlock(transfers...)
	}
}

func TestWatchSplitsABacklogIntoProvedUpdates(t *testing.T) {
	omitCredit := editHistory(func(list *api.TransactionList) {
		if len(list.Results) > 10 {
			list.Results = slices.Delete(list.Results, 10, 11)
		}
	})
	for name, test := range map[string]struct {
		hasUnderpaidFee bool
		// falsePageIndex is that of the later page which lacks a transfer. The first pass has 4.
		falsePageIndex int32
	}{"honest": {}, "underpaid fee": {hasUnderpaidFee: true}, "omission in the first pass": {falsePageIndex: 2}, "omission in the second pass": {falsePageIndex: 5}} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixtureWithInterval(t, time.Minute)
			f.config.Endpoints = f.ListURLs()[:1]
			watcher := f.openClient()
			position, err := watcher.GetCheckpoint(f.ctx, merchant)
			f.requireSuccess(err)
			f.addBacklog(test.hasUnderpaidFee)
			expected, err := watcher.GetStatement(f.ctx, merchant, client.StatementOptions{})
			f.requireSuccess(err)
			var pageCount atomic.Int32
			testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if request.URL.Query().Get("cursor") != "" && pageCount.Add(1) == test.falsePageIndex {
					omitCredit(writer, request, next)
				} else {
					next.ServeHTTP(writer, request)
				}
			}, f.Producers...)
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			var entries []client.StatementEntry
			err = watcher.WatchPayments(ctx, merchant, client.WatchOptions{Start: &position, UpdateSize: 50, OnUpdate: func(update *client.Statement) error {
				if update.Start != position || !update.IsComplete || len(update.Entries) > 200 {
					t.Errorf("an update of %d entries starts at %+v, expected %+v; IsComplete is %t", len(update.Entries), update.Start, position, update.IsComplete)
				}
				if entries, position = append(entries, update.Entries...), update.End; !update.HasMore {
					cancel()
				}
				return nil
			}})
			isEqual := slices.EqualFunc(entries, expected.Entries, func(a, b client.StatementEntry) bool { return a.ID == b.ID && a.Balance == b.Balance })
			if !errors.Is(err, context.Canceled) || !isEqual || pageCount.Load() < test.falsePageIndex || test.falsePageIndex == 0 && !test.hasUnderpaidFee && pageCount.Load() > 10 {
				t.Errorf("the watch ended with %v after %d entries and %d later pages, expected the statement's %d entries", err, len(entries), pageCount.Load(), len(expected.Entries))
			}
		})
	}
}
