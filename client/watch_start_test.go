package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// The block that a halt has delayed becomes final after the watch has read the account, and has a timestamp from before the call.
func TestFirstWatchInAHaltReportsTheDelayedPayment(t *testing.T) {
	f, address := newFixture(t), testchain.GetAddress(1)
	f.SetClockOffset(-time.Minute)
	f.AddBlock()
	watcher := f.openClient()
	endHalt := sync.OnceFunc(func() {
		f.AddBlock(f.NewTransfer(0, 1, 2, 0))
		f.SetClockOffset(0)
		f.AddBlock()
	})
	testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if isStateRead := strings.HasPrefix(request.URL.Path, "/v1/accounts/") && strings.Count(request.URL.Path, "/") == 3; !isStateRead && request.URL.Path != "/v1/status" {
			endHalt()
		}
		next.ServeHTTP(writer, request)
	}, f.Producers...)
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	errReported := errors.New("the payment was reported")
	err := watcher.WatchPayments(ctx, address, client.WatchOptions{OnUpdate: func(statement *client.Statement) error {
		if len(statement.Entries) > 0 {
			return errReported
		}
		return nil
	}})
	if !errors.Is(err, errReported) {
		t.Fatalf("the watch ended with %v, expected the payment", err)
	}
}
