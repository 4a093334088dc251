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

// startSuccessor halts the fixture's chain and starts its successor on the same store.
func (f *fixture) startSuccessor() *fixture {
	f.SetHalted(true)
	return startFixture(f.t, testchain.NewSuccessor(testapi.NewOptions(), f.GetLatestBlock()), f.config.Store)
}

func TestSuccessorMustBePinnedAndExtendWhatWasSeenFinal(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		older := f.GetLatestBlock()
		sender := f.openSender(client.SenderOptions{})
		_, err := sender.Send(f.ctx, newRequest("paid", 5))
		f.requireSuccess(err)
		f.SetHalted(true)
		_, err = sender.Start(f.ctx, newRequest("open", 70))
		f.requireSuccess(err)
		sender.Close()

		options := testapi.NewOptions()
		options.Name = "successor"
		for name, chain := range map[string]*testchain.Network{"unrelated": testchain.New(options), "reverting": testchain.NewSuccessor(options, older)} {
			config := client.Config{GenesisHash: chain.Chain.ID, Genesis: chain.Genesis.Light(), Store: f.config.Store}
			if _, err := client.Open(f.ctx, config); !errors.Is(err, protocol.ErrInvalid) {
				t.Errorf("the %s chain gave %v", name, err)
			}
		}
		successor := startFixture(t, testchain.NewSuccessor(options, f.GetLatestBlock()), f.config.Store)
		f.config.Endpoints = successor.ListURLs()
		if account, err := f.openClient().GetAccount(f.ctx, sender.Address()); account != nil {
			t.Fatalf("the successor was accepted without being pinned: %v", err)
		}
		sender = successor.openSender(client.SenderOptions{})
		if payment, err := sender.Wait(f.ctx, "open"); payment.State != client.StateExpired {
			t.Fatalf("the predecessor's open payment is %s: %v", payment.State, err)
		}
		for _, request := range []client.PaymentRequest{newRequest("paid", 5), newRequest("new", 100)} {
			_, err = sender.Send(f.ctx, request)
			f.requireSuccess(err)
		}
		successor.requireReceived(105)
		if _, err := client.Open(f.ctx, f.config); err == nil {
			t.Fatal("the store went back to the predecessor")
		}
	})
}

// The halted predecessor shows the nonce of a successor's payment as unused for ever.
func TestClientOfThePredecessorCannotExpireAPaymentOfTheSuccessor(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		successor := f.startSuccessor()
		successor.SetHalted(true)
		outdated, key := f.openClient(), protocol.DeriveTestAccountKey(0)
		_, err := outdated.GetAccount(f.ctx, testchain.GetAddress(0))
		f.requireSuccess(err)
		sender := successor.openSender(client.SenderOptions{})
		_, err = sender.Start(f.ctx, newRequest("order", 5))
		f.requireSuccess(err)
		sender.Close()

		if sender, err := outdated.OpenSender(f.ctx, key, client.SenderOptions{}); err == nil {
			defer sender.Close()
			payment, err := sender.Wait(f.ctx, "order")
			t.Fatalf("the predecessor's client opened the store and reports %s: %v", payment.State, err)
		}
		successor.SetHalted(false)
		_, err = successor.openSender(client.SenderOptions{}).Wait(f.ctx, "order")
		f.requireSuccess(err)
		successor.requireReceived(5)
	})
}

// The genesis hash does not cover the predecessor's certificate, so any endpoint can falsify it.
func TestFalsePredecessorCertificateDoesNotBlockTheSuccessor(t *testing.T) {
	for name, deliver := range map[string]func(*fixture, *protocol.LightGenesis){
		"configured": func(f *fixture, forged *protocol.LightGenesis) { f.config.Genesis = forged },
		"cached": func(f *fixture, forged *protocol.LightGenesis) {
			f.requireSuccess(f.config.Store.Save("genesis-"+f.Chain.ID.String(), protocol.Encode(forged)))
		},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			f.openClient()
			successor := f.startSuccessor()
			forged := successor.Genesis.Light()
			forged.PredecessorCertificate = protocol.Encode(f.GenesisBlock.Certificate)
			deliver(successor, forged)
			_, _ = client.Open(f.ctx, successor.config)
			successor.config.Genesis = nil
			successor.openClient()
		})
	}
}

func TestFalseCertificateInTheCacheDoesNotRefuseAPredecessorsReceipt(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		first := newFixture(t)
		block := first.AddBlock(first.NewTransfer(2, 3, 1, 0))
		second := first.startSuccessor()
		second.config.Store, second.config.Genesis = &client.MemoryStore{}, second.Genesis.Light()
		second.config.Genesis.PredecessorCertificate = protocol.Encode(first.GenesisBlock.Certificate)
		second.openClient()
		second.AddBlock()
		third := second.startSuccessor()
		third.config.Predecessors = []*protocol.LightGenesis{first.Genesis.Light()}
		third.requireSuccess(verifyBlock(third.openClient(), block))
	})
}

// chainFailureStore fails every write of the chain record while isFailing is set, as a crash before that write would.
type chainFailureStore struct {
	client.Store
	isFailing atomic.Bool
}

func (s *chainFailureStore) Save(key string, value []byte) error {
	if key == "chain" && s.isFailing.Load() {
		return errCrash
	}
	return s.Store.Save(key, value)
}

func TestCrashLeavesNoFinalPaymentThatAnAcceptedSuccessorReverts(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		store := &chainFailureStore{Store: f.config.Store}
		f.config.Store = store
		f.SetHalted(true)
		older, sender := f.GetLatestBlock(), f.openSender(client.SenderOptions{})
		_, err := sender.Start(f.ctx, newRequest("order", 5))
		f.requireSuccess(err)
		store.isFailing.Store(true)
		f.SetHalted(false)
		if _, err := sender.Wait(f.ctx, "order"); !errors.Is(err, errCrash) {
			t.Fatalf("the payment ended with %v, expected the failed write", err)
		}
		sender.Close()
		f.SetHalted(true)
		store.isFailing.Store(false)

		successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), older), store)
		if payment, err := successor.openSender(client.SenderOptions{}).Wait(f.ctx, "order"); payment.State != client.StateExpired {
			t.Errorf("the reverted payment is %s, expected %s: %v", payment.State, client.StateExpired, err)
		}
	})
}
