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
)

func TestLivenessDoesNotDependOnClocks(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 25 * time.Second, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			f := newFixture(t)
			f.SetClockOffset(offset)
			f.AddBlock()
			_, err := f.openClient().GetAccount(f.ctx, testchain.GetAddress(0))
			f.requireSuccess(err)
			_, err = f.openSender(client.SenderOptions{}).Send(f.ctx, newRequest("order", 5))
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
}
