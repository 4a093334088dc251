package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestWatchFindsAnOmittedCreditThatAFeeHasBurned(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		_, _, stop := f.startWatch()
		stop()
		f.SetHalted(true)
		parent, hidden := f.GetLatestBlock(), f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
		for range 70 { // more than one update
			f.AddBlock()
		}
		f.AddBlock(f.signMerchantTransfer(1, 100, 10, 0))
		f.AddBlock(f.NewTransfer(0, merchantIndex, 40, 1))
		f.SetHalted(false)
		omitCredit := editHistory(func(list *api.TransactionList) {
			if index := slices.IndexFunc(list.Results, func(result api.TransactionResult) bool { return result.Number == hidden.Header.Number }); index >= 0 {
				omitResult(list, index)
			}
		})
		empty := f.BuildBlock(parent)
		for _, falseBlock := range []*protocol.Block{{Header: empty.Header, Descriptors: empty.Descriptors}, {Header: hidden.Header, Descriptors: hidden.Descriptors}} {
			var laterBlockCount atomic.Int32
			testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if request.URL.Path == fmt.Sprint("/v1/blocks/", hidden.Header.Number+1) {
					laterBlockCount.Add(1)
				}
				if request.URL.Path == fmt.Sprint("/v1/blocks/", hidden.Header.Number) {
					_, _ = writer.Write(protocol.Encode(falseBlock))
				} else {
					omitCredit(writer, request, next)
				}
			}, f.Producers...)
			amounts, errs, stop := f.startWatch()
			for range 4 {
				if err := <-errs; !client.IsWrongAnswer(err) || len(amounts) > 0 {
					t.Fatalf("%d payments passed, and the error is %v", len(amounts), err)
				}
			}
			if stop(); int(laterBlockCount.Load()) > len(f.Producers) {
				t.Errorf("4 attempts requested a verified block %d times", laterBlockCount.Load())
			}
		}
		testapi.SetBehavior(omitCredit, f.Producers...)
		amounts, _, _ := f.startWatch()
		f.requireAmounts(amounts, 7, 40)
	})
}

func TestUnderpaidFeeAfterAPositionOnAPredecessorIsAGap(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		_, _, stop := f.startWatch()
		stop()
		f.AddBlock(f.NewTransfer(0, merchantIndex, 7, 0))
		f.SetHalted(true)
		successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.GetLatestBlock()), f.config.Store)
		successor.AddBlock(successor.signMerchantTransfer(1, 100, 10, 0))
		for _, allowGap := range []bool{false, true} {
			ctx, cancel := context.WithCancelCause(successor.ctx)
			hasGap := false
			_ = successor.openClient().WatchPayments(ctx, merchant, client.WatchOptions{AllowGap: allowGap, OnError: cancel, OnUpdate: func(statement *client.Statement) error {
				hasGap = statement.HasGap
				cancel(nil)
				return nil
			}})
			if cancel(nil); hasGap != allowGap || errors.Is(context.Cause(ctx), client.ErrSuccessorGap) == allowGap {
				t.Errorf("with AllowGap %t, HasGap is %t and the error is %v", allowGap, hasGap, context.Cause(ctx))
			}
		}
	})
}
