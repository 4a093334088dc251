package client_test

import (
	"errors"
	"math"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestRequestWithoutAFeePaysTheGoingFeeWithinItsLimits(t *testing.T) {
	for name, test := range map[string]struct{ goingFee, maxFee, requestFee, amount, expected uint64 }{
		"going fee":     {goingFee: 7, amount: 100, expected: 7},
		"default limit": {goingFee: math.MaxUint64, amount: 100, expected: 10},
		"chosen limit":  {goingFee: 500, maxFee: 40, amount: 100, expected: 40},
		"named fee":     {goingFee: 7, requestFee: 2, amount: 100, expected: 2},
		"whole balance": {goingFee: 7, amount: protocol.TestAccountBalance - 3, expected: 3},
	} {
		t.Run(name, func(t *testing.T) {
			f, request := newFixture(t), newRequest("order", test.amount)
			f.GoingFee.Store(test.goingFee)
			sender := f.openSender(client.SenderOptions{MaxFee: test.maxFee})
			request.Fee = test.requestFee
			for range 2 { // A retry is the same payment whatever the going fee is by then.
				payment, err := sender.Send(f.ctx, request)
				if f.requireSuccess(err); payment.Transfer.Fee != test.expected {
					t.Errorf("fee is %d, expected %d", payment.Transfer.Fee, test.expected)
				}
				f.GoingFee.Store(0)
			}
			f.requireReceived(test.amount)
		})
	}
}

func TestExactFeeIgnoresTheGoingFee(t *testing.T) {
	f, request := newFixture(t), newRequest("order", 5)
	f.GoingFee.Store(7)
	request.IsFeeExact = true
	payment, err := f.openSender(client.SenderOptions{}).Send(f.ctx, request)
	if f.requireSuccess(err); payment.Transfer.Fee != 0 {
		t.Errorf("fee is %d, expected 0", payment.Transfer.Fee)
	}
}

func TestEmptyAccountSignsNothingAndStillFindsItsPaidOrder(t *testing.T) {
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
}
