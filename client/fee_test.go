package client_test

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestRequestWithoutAFeePaysTheGoingFeeWithinItsLimits(t *testing.T) {
	for name, test := range map[string]struct{ suggestedFee, maxFee, requestFee, amount, expected uint64 }{
		"going fee":     {suggestedFee: 7, amount: 100, expected: 7},
		"default limit": {suggestedFee: math.MaxUint64, amount: 100, expected: 10},
		"chosen limit":  {suggestedFee: 500, maxFee: 40, amount: 100, expected: 40},
		"named fee":     {suggestedFee: 7, requestFee: 2, amount: 100, expected: 2},
		"whole balance": {suggestedFee: 7, amount: protocol.TestAccountBalance - 3, expected: 3},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f, request := newFixture(t), newRequest("order", test.amount)
			f.SuggestedFee.Store(test.suggestedFee)
			sender := f.openSender(client.SenderOptions{MaxFee: test.maxFee})
			request.Fee = test.requestFee
			for range 2 { // A retry is the same payment whatever the going fee is by then.
				payment, err := sender.Send(f.ctx, request)
				if f.requireSuccess(err); payment.Transfer.Fee != test.expected {
					t.Errorf("fee is %d, expected %d", payment.Transfer.Fee, test.expected)
				}
				f.SuggestedFee.Store(0)
			}
			f.requireReceived(test.amount)
		})
	}
}

func TestExactFeeIgnoresTheGoingFee(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, request := newFixture(t), newRequest("order", 5)
		f.SuggestedFee.Store(7)
		request.IsFeeExact = true
		payment, err := f.openSender(client.SenderOptions{}).Send(f.ctx, request)
		if f.requireSuccess(err); payment.Transfer.Fee != 0 {
			t.Errorf("fee is %d, expected 0", payment.Transfer.Fee)
		}
	})
}

func TestEmptyAccountSignsNothingAndStillFindsItsPaidOrder(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, paid := newFixture(t), newRequest("whole balance", protocol.TestAccountBalance)
		_, err := f.openDevice().Send(f.ctx, paid)
		f.requireSuccess(err)
		sender := f.openDevice()
		_, err = sender.Send(f.ctx, paid)
		f.requireSuccess(err)
		for _, isNewKey := range []bool{false, true} {
			request := newRequest("order", 5)
			request.IsNewKey = isNewKey
			if _, err := f.openDevice().Send(f.ctx, request); !errors.Is(err, client.ErrInsufficientFunds) {
				t.Errorf("IsNewKey %t gave %v, expected ErrInsufficientFunds", isNewKey, err)
			}
		}
		if nonce := f.GetLatestBlock().Accounts[sender.Address().TrieKey()].Nonce; nonce != 1 {
			t.Errorf("nonce is %d, expected 1", nonce)
		}
	})
}

// The read of the nonce allows more time than that of checkFeeIsFunded.
func TestEmptyAccountSignsNothingOverASlowLink(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendConcurrently(f.openDevice(), []client.PaymentRequest{newRequest("whole balance", protocol.TestAccountBalance)})
		f.setAccountBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(1100 * time.Millisecond)
			honest.ServeHTTP(writer, request)
		})
		request := newRequest("order", 5)
		request.IsNewKey = true
		if _, err := f.openDevice().Start(f.ctx, request); !errors.Is(err, client.ErrInsufficientFunds) {
			t.Errorf("got %v, expected ErrInsufficientFunds", err)
		}
	})
}

func TestPaymentIsRefusedIfEarlierOnesEmptyTheAccount(t *testing.T) {
	for name, test := range map[string]struct {
		firstAmount uint64
		hasDeposit  bool
		expected    error
	}{
		"first takes all": {protocol.TestAccountBalance, false, client.ErrInsufficientFunds},
		"first fails":     {protocol.TestAccountBalance + 1, false, nil},
		"deposit":         {protocol.TestAccountBalance, true, nil},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			m := newManualChain(t)
			sender := m.openDevice()
			_, err := sender.Start(m.ctx, newRequest("first", test.firstAmount))
			m.requireSuccess(err)
			transfers := m.waitForTransfers(0, 1)[:1]
			if test.hasDeposit {
				transfers = append(transfers, m.NewTransfer(2, 0, 10, 0))
			}
			// The second payment waits for the first one's receipt.
			timer := time.AfterFunc(300*time.Millisecond, func() { m.AddBlock(transfers...) })
			defer timer.Stop()
			if _, err = sender.Start(m.ctx, newRequest("second", 5)); !errors.Is(err, test.expected) {
				t.Errorf("got %v, expected %v", err, test.expected)
			}
		})
	}
}

func TestOnlyDeviceSignsNothingBehindOpenPaymentsThatEmptyTheAccount(t *testing.T) {
	for firstAmount, expected := range map[uint64]error{protocol.TestAccountBalance - 1: client.ErrInsufficientFunds, protocol.TestAccountBalance: nil} {
		virtualnet.RunSubtest(t, fmt.Sprint(firstAmount), func(t *testing.T) {
			m := newManualChain(t)
			sender := m.openSender(client.SenderOptions{IsOnlyDevice: true})
			// The receipt of a new key confirms the nonce, after which payments do not wait for each other.
			confirmation := newRequest("confirmation", 1)
			confirmation.IsNewKey = true
			_, err := sender.Start(m.ctx, confirmation)
			m.requireSuccess(err)
			transfer := m.waitForTransfers(0, 1)[0]
			timer := time.AfterFunc(time.Second, func() { m.AddBlock(transfer) })
			defer timer.Stop()
			_, err = sender.Start(m.ctx, newRequest("first", firstAmount))
			m.requireSuccess(err)
			if _, err = sender.Start(m.ctx, newRequest("second", 5)); !errors.Is(err, expected) {
				t.Errorf("got %v, expected %v", err, expected)
			}
		})
	}
}

func TestMinFeeAboveMaxFeeSignsNothing(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		options := testapi.NewOptions()
		options.MinFee = 1000
		f := startFixture(t, testchain.New(options), &client.MemoryStore{})
		if payment, err := f.openSender(client.SenderOptions{MaxFee: 5}).Send(f.ctx, newRequest("order", 250)); !errors.Is(err, client.ErrHighFee) || payment.State != "" {
			t.Errorf("the state is %q with the error %v, expected ErrHighFee", payment.State, err)
		}
	})
}
