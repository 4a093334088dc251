package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func newFixtureWithMinFee(t *testing.T) *fixture {
	options := testapi.NewOptions()
	options.MinFee = 1
	return startFixture(t, testchain.New(options), &client.MemoryStore{})
}

// newDrainingRequest leaves balance of a new test account, after a fee of 1.
func newDrainingRequest(balance uint64) client.PaymentRequest {
	request := newRequest("drain", protocol.TestAccountBalance-balance-1)
	request.Recipient = testchain.GetAddress(2)
	return request
}

func (f *fixture) requireBatchRefused(sender *client.Sender, requests []client.PaymentRequest) error {
	f.t.Helper()
	payments, err := sender.SendBatch(f.ctx, requests, nil)
	if len(payments) > 0 || err == nil {
		f.t.Fatalf("the batch gave %d payments: %v", len(payments), err)
	}
	return err
}

func TestBatchIsCheckedAgainstTheBalanceAfterFailedReads(t *testing.T) {
	for name, test := range map[string]struct {
		failureCount int64
		hasHosts     bool
	}{"one failure": {1, false}, "through checkers": {1 << 30, true}, "no read": {1 << 30, false}} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixtureWithMinFee(t)
			if !test.hasHosts {
				f.config.Endpoints = f.ListURLs()[:1]
			}
			sender := f.openDevice()
			f.sendConcurrently(sender, []client.PaymentRequest{newDrainingRequest(7)})
			var readCount atomic.Int64
			testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if readCount.Add(1) <= test.failureCount {
					refuseEverything(writer, request, honest)
				} else {
					honest.ServeHTTP(writer, request)
				}
			}, accountPath), f.Producers...)
			if err := f.requireBatchRefused(sender, newBatch(6)); errors.Is(err, client.ErrInsufficientFunds) == (name == "no read") {
				t.Fatalf("the batch gave %v", err)
			}
		})
	}
}

func TestBatchCountsOpenPaymentsAndOtherBatches(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m := newManualChain(t)
		sender, orders := m.openDevice(), newBatch(20)
		_, err := sender.Start(m.ctx, newDrainingRequest(9)) // leaves 10, since this chain has no min_fee
		m.requireSuccess(err)
		if err := m.requireBatchRefused(sender, orders[:11]); !errors.Is(err, client.ErrInsufficientFunds) {
			t.Fatalf("the batch gave %v", err)
		}
		errs := make(chan error, 2)
		var calls sync.WaitGroup
		for _, requests := range [][]client.PaymentRequest{orders[:10], orders[10:]} {
			calls.Go(func() {
				_, err := sender.SendBatch(m.ctx, requests, nil)
				errs <- err
			})
		}
		if err := <-errs; !errors.Is(err, client.ErrInsufficientFunds) {
			t.Fatalf("the first batch to return gave %v", err)
		}
		m.executeDuring(&calls)
		m.requireSuccess(<-errs)
		m.requireReceived(10)
	})
}

func TestBatchStopsOnceAnotherDeviceHasSpentItsFunds(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m := newManualChain(t)
		sender := m.openDevice()
		var calls sync.WaitGroup
		calls.Go(func() {
			if _, err := sender.SendBatch(m.ctx, []client.PaymentRequest{newRequest("a", 100), newRequest("b", 100), newRequest("c", 100)}, nil); !errors.Is(err, client.ErrInsufficientFunds) {
				t.Errorf("the batch gave %v", err)
			}
		})
		m.waitForTransfers(0, 1)
		m.AddBlock(m.NewTransfer(0, 2, protocol.TestAccountBalance-50, 0))
		if m.executeDuring(&calls); m.getNonce() != 1 {
			t.Fatalf("the account's nonce is %d, expected no failed transfer", m.getNonce())
		}
	})
}

func TestGoingFeeLeavesTheFundsOfEveryRow(t *testing.T) {
	for rowCount, cost := range map[int]uint64{3: 6, 6: 13} {
		for _, spare := range []uint64{0, 9} {
			virtualnet.RunSubtest(t, fmt.Sprint(rowCount, " rows, spare ", spare), func(t *testing.T) {
				f := newFixtureWithMinFee(t)
				sender := f.openDevice()
				f.sendConcurrently(sender, []client.PaymentRequest{newDrainingRequest(cost + spare)})
				f.SuggestedFee.Store(5)
				_, err := sender.SendBatch(f.ctx, newBatch(rowCount), nil)
				f.requireSuccess(err)
				f.requireReceived(uint64(rowCount))
			})
		}
	}
}

func TestExactBalancePaysNewRowsAboveAPaidOne(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, drain := newFixtureWithMinFee(t), newDrainingRequest(13)
		sender := f.openDevice()
		f.sendConcurrently(sender, []client.PaymentRequest{drain})
		_, err := sender.SendBatch(f.ctx, append(newBatch(6), drain), nil)
		f.requireSuccess(err)
		f.requireReceived(6)
	})
}

func TestHighFeeIsCheckedAgainstTheCurrentBalance(t *testing.T) {
	for _, hasRestart := range []bool{false, true} {
		virtualnet.RunSubtest(t, fmt.Sprint("restart ", hasRestart), func(t *testing.T) {
			f, request := newFixtureWithMinFee(t), newRequest("order", 900)
			sender := f.openDevice()
			if f.sendConcurrently(sender, []client.PaymentRequest{newDrainingRequest(1000)}); hasRestart {
				sender.Close()
				sender = f.openSender(client.SenderOptions{})
			}
			f.setAccountBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				time.Sleep(700 * time.Millisecond)
				honest.ServeHTTP(writer, request)
			})
			request.Fee = 500
			if _, err := sender.Send(f.ctx, request); !errors.Is(err, client.ErrHighFee) {
				t.Fatalf("the overdrawing fee gave %v", err)
			}
			request.Fee = 100
			f.sendConcurrently(sender, []client.PaymentRequest{request})
		})
	}
}

func TestGapFillerExpiresWithThePaymentsBehindIt(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m, orders := newManualChain(t), newBatch(4)
		orders[0].ExpiryBlocks = 2
		for index := range orders[1:] {
			orders[1+index].ExpiryBlocks = 10
		}
		sender := m.openDevice()
		go func() { _, _ = sender.SendBatch(m.ctx, orders, nil) }()
		m.AddBlock(m.waitForTransfers(0, 1)[0])
		last := m.waitForTransfers(4, 1)[0]
		for expiring := m.waitForTransfers(1, 1)[0]; m.canExecute(expiring); {
			m.AddBlock()
		}
		if filler := m.waitForTransfers(1, 1)[0]; filler.Expiry != last.Expiry {
			t.Fatalf("the filler expires at block %d, expected %d", filler.Expiry, last.Expiry)
		}
	})
}
