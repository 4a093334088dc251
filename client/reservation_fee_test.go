package client_test

import (
	"fmt"
	"sync"
	"testing"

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
