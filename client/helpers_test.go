package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var (
	refuseSubmissions = testapi.RestrictToPaths(testapi.Refuse(api.CodeOverloaded), "/v1/transactions", "/v1/inclusion-lists")
	refuseEverything  = testapi.Refuse(api.CodeOverloaded)
)

// fixture is a network with one wallet's store.
type fixture struct {
	*testapi.Network
	t      *testing.T
	ctx    context.Context
	config client.Config

	mutex   sync.Mutex
	updates []client.Payment
	changed chan struct{}
}

func newFixture(t *testing.T) *fixture {
	return startFixture(t, testchain.New(testapi.NewOptions()), &client.MemoryStore{})
}

func newFixtureWithInterval(t *testing.T, interval time.Duration) *fixture {
	options := testapi.NewOptions()
	options.BlockIntervalMS = uint32(interval.Milliseconds())
	return startFixture(t, testchain.New(options), &client.MemoryStore{})
}

func startFixture(t *testing.T, chain *testchain.Network, store client.Store) *fixture {
	network := testapi.Start(t, chain)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	config := client.Config{GenesisHash: chain.Chain.ID, Endpoints: network.ListURLs(), Store: store, HedgeDelay: 50 * time.Millisecond, HaltTimeout: time.Minute}
	return &fixture{Network: network, t: t, ctx: ctx, config: config, changed: make(chan struct{}, 1)}
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) openClient() *client.Client {
	f.t.Helper()
	opened, err := client.Open(f.ctx, f.config)
	f.requireSuccess(err)
	return opened
}

// openSender starts a new process's sender for test account 0.
func (f *fixture) openSender(options client.SenderOptions) *client.Sender {
	f.t.Helper()
	options.OnUpdate = func(payment client.Payment) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.updates = append(f.updates, payment)
		select {
		case f.changed <- struct{}{}:
		default:
		}
	}
	sender, err := f.openClient().OpenSender(f.ctx, protocol.DeriveTestAccountKey(0), options)
	f.requireSuccess(err)
	f.t.Cleanup(sender.Close)
	return sender
}

func (f *fixture) hasUpdate(isMatch func(client.Payment) bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.ContainsFunc(f.updates, isMatch)
}

func (f *fixture) waitForUpdate(isMatch func(client.Payment) bool) {
	f.t.Helper()
	for !f.hasUpdate(isMatch) {
		select {
		case <-f.changed:
		case <-f.ctx.Done():
			f.t.Fatal("no payment had the expected update")
		}
	}
}

func matchState(state client.State) func(client.Payment) bool {
	return func(payment client.Payment) bool { return payment.State == state }
}

// requireReceived checks the chain's own state of test account 1.
func (f *fixture) requireReceived(amount uint64) {
	f.t.Helper()
	if balance := f.GetLatestBlock().Accounts[testchain.GetAddress(1).TrieKey()].Balance; balance != protocol.TestAccountBalance+amount {
		f.t.Fatalf("the recipient received %d, expected %d", balance-protocol.TestAccountBalance, amount)
	}
}

// newRequest pays test account 1, with an expiry that no test reaches.
func newRequest(key string, amount uint64) client.PaymentRequest {
	return client.PaymentRequest{IdempotencyKey: key, Recipient: testchain.GetAddress(1), Amount: amount, ExpiryBlocks: 1 << 30}
}
