package client_test

import (
	"errors"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// newDepositRequest returns a request of test account owner, with bond keys that derive from keyIndex.
func (f *fixture) newDepositRequest(owner, keyIndex uint64) client.PaymentRequest {
	transfer := f.NewDeposit(owner, f.Chain.GetLatestEpoch().Configuration.BondAmount, keyIndex)
	deposit, _ := transfer.GetDeposit()
	return client.PaymentRequest{IdempotencyKey: "bond", Recipient: transfer.Recipient, Amount: transfer.Amount, Deposit: &deposit, ExpiryBlocks: 1 << 30}
}

func TestDepositIsPaidOnceAcrossStores(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		f.AddBlock()
		request := f.newDepositRequest(0, 0)
		sender := f.openSender(client.SenderOptions{})
		first, err := sender.Send(f.ctx, request)
		f.requireSuccess(err)
		sender.Close()
		for _, store := range []client.Store{f.config.Store, &client.MemoryStore{}} {
			f.config.Store = store
			sender := f.openSender(client.SenderOptions{})
			repeated, err := sender.Send(f.ctx, request)
			if deposit, _ := repeated.Transfer.GetDeposit(); err != nil || repeated.ID != first.ID || deposit != *request.Deposit {
				t.Fatalf("the repeated request returned transfer %s and error %v, expected deposit %s", repeated.ID, err, first.ID)
			}
			if _, err := sender.Send(f.ctx, f.newDepositRequest(0, 1)); !errors.Is(err, client.ErrKeyReused) {
				t.Fatalf("error for other bond keys is %v, expected ErrKeyReused", err)
			}
		}
	})
}

func TestSenderRefusesATransferThatCannotBond(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		f.AddBlock()
		sender := f.openSender(client.SenderOptions{})
		for name, edit := range map[string]func(*client.PaymentRequest){
			"amount":     func(request *client.PaymentRequest) { request.Amount++ },
			"recipient":  func(request *client.PaymentRequest) { request.Recipient = merchant },
			"owner":      func(request *client.PaymentRequest) { request.Deposit = f.newDepositRequest(1, 0).Deposit },
			"no deposit": func(request *client.PaymentRequest) { request.Deposit = nil },
		} {
			request := f.newDepositRequest(0, 0)
			edit(&request)
			if _, err := sender.Send(f.ctx, request); !errors.Is(err, protocol.ErrInvalid) {
				t.Errorf("%s: error is %v, expected ErrInvalid", name, err)
			}
		}
	})
}
