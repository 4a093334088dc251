package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// buildFork halts the chain, and returns two blocks of one number.
func (f *fixture) buildFork() (first, second *testchain.Block) {
	f.SetHalted(true)
	parent := f.GetLatestBlock()
	return f.AddBlock(f.NewTransfer(2, 3, 1, 0)), f.BuildBlock(parent, f.NewTransfer(2, 3, 2, 0))
}

func verifyBlock(lightClient *client.Client, block *testchain.Block) error {
	_, err := lightClient.VerifyReceipt(protocol.Encode(block.BuildReceipt(0)))
	return err
}

func (f *fixture) requireConflict(err error) {
	f.t.Helper()
	if _, isConflict := errors.AsType[*client.ConflictError](err); !isConflict {
		f.t.Fatalf("the error is %v, expected a conflict", err)
	}
}

func TestOpenClientAdoptsTheConflictOfAnotherProcess(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		first, second := f.buildFork()
		merchant, sender, other := f.openClient(), f.openSender(client.SenderOptions{}), f.openClient()
		f.requireSuccess(errors.Join(verifyBlock(merchant, first), verifyBlock(other, first)))
		f.requireConflict(verifyBlock(other, second))
		f.requireConflict(verifyBlock(merchant, first))
		f.SetHalted(false)
		_, err := sender.Send(f.ctx, newRequest("order", 5))
		f.requireConflict(err)
		if nonce := f.AddBlock().Accounts[testchain.GetAddress(0).TrieKey()].Nonce; nonce != 0 {
			t.Errorf("the sender's nonce is %d, expected 0", nonce)
		}
	})
}

func TestConflictOfDistantNumbersIsFoundBelowTheLatestBlock(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		lower := f.GetLatestBlock()
		// The heights of numbers n+1 and n+3 differ by less than 2.
		late := f.BuildEditedBlock(lower, testchain.Edits{Header: func(header *protocol.Header) { header.Height += 3 }})
		higher := f.BuildBlock(f.BuildBlock(f.BuildBlock(lower)))
		latest := f.BuildEditedBlock(f.BuildBlock(higher), testchain.Edits{Header: func(header *protocol.Header) { header.Height += 3 }})
		verifier := client.NewVerifier(f.Chain, nil)
		var err error
		for _, block := range []*testchain.Block{latest, late, higher} {
			f.requireSuccess(err)
			_, err = verifier.VerifyCertificate(protocol.Encode(block.Certificate))
		}
		f.requireConflict(err)
	})
}

func TestReceiptsOfOneNumberAreComparedAcrossRestarts(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		first, second := f.buildFork()
		f.requireSuccess(verifyBlock(f.openClient(), first))
		f.AddBlock()
		f.requireSuccess(verifyBlock(f.openClient(), f.AddBlock(f.NewTransfer(2, 3, 1, 1))))
		f.requireConflict(verifyBlock(f.openClient(), second))
	})
}

type unwritableStore struct {
	client.Store
	isFull atomic.Bool
}

func (s *unwritableStore) Save(key string, value []byte) error {
	if s.isFull.Load() {
		return errors.New("the disk is full")
	}
	return s.Store.Save(key, value)
}

func TestFailedWriteOfAConflictIsRepeated(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		store := &unwritableStore{Store: f.config.Store}
		f.config.Store = store
		first, second := f.buildFork()
		lightClient := f.openClient()
		f.requireSuccess(verifyBlock(lightClient, first))
		for _, isFull := range []bool{true, false} {
			store.isFull.Store(isFull)
			f.requireConflict(verifyBlock(lightClient, second))
		}
		_, err := client.Open(f.ctx, f.config)
		f.requireConflict(err)
	})
}

func TestBalanceIsNeverOlderThanAnotherProcessHasSeen(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetHalted(true)
		lightClient, unserved := f.openClient(), f.BuildBlock(f.AddBlock(), f.NewTransfer(2, 3, 1, 0))
		f.requireSuccess(verifyBlock(f.openClient(), unserved))
		if account, err := lightClient.GetAccount(f.ctx, testchain.GetAddress(2)); !errors.Is(err, client.ErrOlderBlock) {
			t.Fatalf("the read gave %+v, %v, expected ErrOlderBlock", account, err)
		}
	})
}

func TestSuccessorDoesNotClearAConflict(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		accepted, other := f.buildFork()
		f.requireSuccess(verifyBlock(f.openClient(), accepted))
		f.requireConflict(verifyBlock(f.openClient(), other))
		successor := testchain.NewSuccessor(testapi.NewOptions(), f.BuildBlock(f.BuildBlock(other)))
		config := client.Config{GenesisHash: successor.Chain.ID, Genesis: successor.Genesis.Light(), Store: f.config.Store}
		_, err := client.Open(f.ctx, config)
		if _, isRefused := errors.AsType[*client.StoreChainError](err); !isRefused {
			t.Fatalf("the successor of the other branch gave %v, expected a StoreChainError", err)
		}
		_, err = client.Open(f.ctx, f.config)
		f.requireConflict(err)
	})
}

func TestSenderReportsNoStoredPaymentAfterTheConflictOfAnotherProcess(t *testing.T) {
	request := newRequest("order", 5)
	for name, call := range map[string]func(*fixture, *client.Sender) (any, error){
		"Send":       func(f *fixture, sender *client.Sender) (any, error) { return sender.Send(f.ctx, request) },
		"Wait":       func(f *fixture, sender *client.Sender) (any, error) { return sender.Wait(f.ctx, "order") },
		"GetPayment": func(_ *fixture, sender *client.Sender) (any, error) { return sender.GetPayment("order") },
		"SendBatch": func(f *fixture, sender *client.Sender) (any, error) {
			return sender.SendBatch(f.ctx, []client.PaymentRequest{request}, nil)
		},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			sender := f.openSender(client.SenderOptions{})
			f.sendPayment(sender, "order", 5)
			first, second := f.buildFork()
			other := f.openClient()
			f.requireSuccess(verifyBlock(other, first))
			f.requireConflict(verifyBlock(other, second))
			_, err := call(f, sender)
			f.requireConflict(err)
		})
	}
}

func TestOnConflictMayUseTheSender(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		var sender *client.Sender
		results := make(chan error, 1)
		f.config.OnConflict = func(*client.ConflictError) {
			_, err := sender.GetPayment("order")
			results <- err
		}
		lightClient := f.openClient()
		sender, err := lightClient.OpenSender(f.ctx, protocol.DeriveTestAccountKey(0), client.SenderOptions{})
		f.requireSuccess(err)
		defer sender.Close()
		first, second := f.buildFork()
		f.requireSuccess(verifyBlock(lightClient, first))
		go func() { _ = verifyBlock(lightClient, second) }()
		select {
		case err := <-results:
			f.requireConflict(err)
		case <-f.ctx.Done():
			t.Fatal("the call in OnConflict has not returned")
		}
	})
}
