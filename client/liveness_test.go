package client_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

func TestLivenessDoesNotDependOnClocks(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 25 * time.Second, time.Hour} {
		virtualnet.RunSubtest(t, offset.String(), func(t *testing.T) {
			f := newFixture(t)
			f.SetClockOffset(offset)
			f.AddBlock()
			// Endpoints that all lag by an hour look like a clock that is ahead.
			account, err := f.openClient().GetAccount(f.ctx, testchain.GetAddress(0))
			statement, statementError := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{})
			for _, err := range []error{err, statementError} {
				if account == nil || statement == nil || offset > 0 && err != nil || offset < 0 && !errors.Is(err, client.ErrOldTimestamp) {
					t.Fatalf("the reads gave %v, %v and %v", account, statement, err)
				}
			}
			_, err = f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{ToNumber: 1})
			f.requireSuccess(err)
			highFee := newRequest("high fee", 5000)
			highFee.Fee = 1000
			sender := f.openSender(client.SenderOptions{})
			f.sendConcurrently(sender, []client.PaymentRequest{newRequest("order", 5), highFee})
			_, err = sender.SendBatch(f.ctx, newBatch(5), nil)
			f.requireSuccess(err)
			f.SetHalted(true)
			f.config.HaltTimeout = 200 * time.Millisecond
			if account, err := f.openClient().GetAccount(f.ctx, testchain.GetAddress(0)); account == nil || !errors.Is(err, client.ErrHalted) {
				t.Fatalf("the read during the halt gave %v, %v", account, err)
			}
		})
	}
}

func TestWatchComparesAllEndpointsWhileItsBlocksLookOld(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetClockOffset(-time.Minute)
		f.AddBlock()
		comparedCount := make([]atomic.Int32, len(f.Producers))
		for index, producer := range f.Producers {
			testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if query := request.URL.Query(); query.Has("after") && !query.Has("wait") {
					comparedCount[index].Add(1)
				}
				next.ServeHTTP(writer, request)
			}, producer)
		}
		f.startWatch()
		for index := range comparedCount {
			for comparedCount[index].Load() < 3 {
				f.requireSuccess(f.ctx.Err())
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
}

// A block that is recent for a new client is younger than any halt, which lasts at least HaltTimeout.
func TestNewClientReportsAHaltThatHasLastedHaltTimeout(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetHalted(true)
		f.config.HaltTimeout = 200 * time.Millisecond
		f.SetClockOffset(-f.config.HaltTimeout)
		f.AddBlock()
		if account, err := f.openClient().GetAccount(f.ctx, testchain.GetAddress(0)); account == nil || !errors.Is(err, client.ErrHalted) {
			t.Fatalf("the read during the halt gave %v, %v", account, err)
		}
	})
}
