package client_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestConcurrentPaymentsCanSpendTheWholeBalance(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		const paymentCount = 8
		options := testapi.NewOptions()
		options.MinFee = 5
		f := startFixture(t, testchain.New(options), &client.MemoryStore{})
		sender := f.openSender(client.SenderOptions{})
		// Virtual time passes only once every call waits, so none begins after the choice of a reservation.
		testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(time.Millisecond)
			honest.ServeHTTP(writer, request)
		}, "/v1/accounts"), f.Producers...)
		var calls sync.WaitGroup
		for index := range paymentCount {
			calls.Go(func() {
				if _, err := sender.Send(f.ctx, newRequest(fmt.Sprint(index), protocol.TestAccountBalance/paymentCount-options.MinFee)); err != nil {
					t.Errorf("payment %d: %v", index, err)
				}
			})
		}
		calls.Wait()
	})
}
