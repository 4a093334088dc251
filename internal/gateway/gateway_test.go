package gateway

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var network = testchain.New(testchain.NewOptions())

// fixture is a gateway at number 1, on simulated time. Its upstreams never answer, so the test delivers every message.
type fixture struct {
	*Gateway
	t             testing.TB
	scheduler     *looptest.Scheduler
	head          *testchain.Block
	first, second wire.Peer
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, scheduler: looptest.NewScheduler(1), head: network.BuildBlock(network.GenesisBlock)}
	options := Options{
		Chain: network.Chain, Loop: f.scheduler.NewLoop(), FileSystem: storage.NewMemoryFileSystem(), Database: storage.NewMemoryDatabase(),
		Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 0)), OnFatal: f.check, Settings: NewDefaultSettings(),
		Upstreams: upstream.NewSet(upstream.Options{Chain: network.Chain, URLs: []string{"http://first.invalid", "http://second.invalid"}}),
	}
	store, storeErr := ledger.OpenStore(network.Chain, options.Database, options.FileSystem, options.Settings.Settings, options.Logger)
	accounts, err := state.Build(1, f.head.Accounts.ListLeaves())
	f.check(errors.Join(storeErr, err))
	f.check(store.WriteSnapshot(f.head.Certificate, accounts.OpenSnapshot()))
	options.Records, err = records.Open(options.Database, network.Chain, records.NewArchiveRetention())
	f.check(err)
	f.Gateway, err = New(options)
	f.check(err)
	f.first, f.second = f.syncer.Sources[0], f.syncer.Sources[1]
	f.Start()
	return f
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) deliver(sender wire.Peer, messages ...wire.Message) {
	for _, message := range messages {
		f.HandleMessage(sender, message)
	}
	f.scheduler.RunFor(100 * time.Millisecond)
}

func (f *fixture) requireHead(expected *testchain.Block) {
	f.t.Helper()
	if status := f.GetStatus(); status.FinalHash != expected.Header.Hash() {
		f.t.Fatalf("the head has number %d, expected the block of number %d", status.FinalNumber, expected.Header.Number)
	}
}

func newBody(block *testchain.Block) *wire.SealedBody {
	return ledger.NewSealedBody(block.Sealed, &ledger.Block{Body: &blockstore.Body{Descriptors: block.Descriptors, Transfers: slices.Clone(block.Transfers)}})
}

func newFinal(block *testchain.Block) *wire.Final {
	return &wire.Final{Certificate: *block.Certificate}
}

func TestSealedBlocksAreExecutedEarlyAndServedOnlyOnceFinal(t *testing.T) {
	f, transfer := newFixture(t), network.NewTransfer(0, 1, 5, 0)
	abandoned := network.BuildBlock(f.head, network.NewTransfer(0, 2, 7, 0))
	parent := network.BuildBlock(f.head, transfer)
	child := network.BuildBlock(parent, network.NewTransfer(0, 1, 5, 1))
	changed, stop := f.WatchAccount(testchain.GetAddress(1))
	defer stop()
	f.deliver(f.first, newBody(child), newBody(abandoned), newBody(parent))
	transaction, _ := f.GetTransaction(transfer.ComputeID(network.Chain.ID))
	_, err := f.GetBlock(2)
	select {
	case <-changed.Done():
		t.Error("a subscriber was notified of a block without a certificate")
	default:
	}
	if f.requireHead(f.head); len(f.executor.executed) != 3 || transaction.Proof != nil || err == nil {
		t.Fatalf("%d blocks are executed and the receipt is %+v, expected 3 of which nothing is served", len(f.executor.executed), transaction)
	}
	f.deliver(f.second, newFinal(child), newFinal(parent))
	f.requireHead(child)
	<-changed.Done()
	account, err := f.GetAccount(testchain.GetAddress(1))
	f.check(err)
	if slot, err := network.Chain.VerifyAccountProof(&child.Header, &account.Proof); err != nil || slot.Balance != protocol.TestAccountBalance+10 {
		t.Errorf("the proved account is %+v with error %v, expected both payments", slot, err)
	}
}

func TestForgedBodyOrCertificateDisplacesNoValidOne(t *testing.T) {
	for name, forge := range map[string]func(*wire.SealedBody){
		"amount":    func(body *wire.SealedBody) { body.Transfers[0].Amount++ },
		"signature": func(body *wire.SealedBody) { body.Transfers[0].Signature[0]++ },
		"buckets":   func(body *wire.SealedBody) { body.EndIndexes[0] = 9 },
		"no bucket": func(body *wire.SealedBody) { body.EndIndexes = nil },
		"seal":      func(body *wire.SealedBody) { body.Sealed.Seal[5]++ },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			block := network.BuildBlock(f.head, network.NewTransfer(0, 1, 5, 0))
			forged, forgedFinal := newBody(block), newFinal(block)
			forge(forged)
			forgedFinal.Certificate.Signature = f.head.Certificate.Signature
			f.HandleMessage(f.first, forged)
			f.HandleMessage(f.first, forgedFinal)
			f.deliver(f.second, newBody(block))
			f.requireHead(f.head)
			f.deliver(f.second, newFinal(block))
			if stored, err := f.GetBlock(2); err != nil || !slices.Equal(stored.Transfers, block.Transfers) || !f.node.Verifications.IsBanned(f.first) {
				t.Errorf("the stored block differs or the forger is not banned: %v", err)
			}
		})
	}
}

func TestGatewayThatIsBehindServesNoBalanceAndReleasesSubscribers(t *testing.T) {
	f := newFixture(t)
	changed, stop := f.WatchAccount(testchain.GetAddress(1))
	defer stop()
	// A gateway rebuilds an empty block from its certificate alone.
	f.deliver(f.first, newFinal(network.BuildBlock(f.head, network.NewTransfer(2, 3, 5, 0))))
	f.scheduler.RunFor(2 * maxStaleDuration)
	<-changed.Done()
	_, err := f.GetAccount(testchain.GetAddress(1))
	_, errs := f.SubmitTransfers([]protocol.Transfer{network.NewTransfer(0, 1, 5, 0)})
	if client.GetErrorCode(err) != api.CodeNotReady || client.GetErrorCode(errs[0]) != api.CodeNotReady {
		t.Errorf("a read gave %v and a submission %v, expected not_ready", err, errs[0])
	}
}

func TestFraudProofAgainstAFinalBlockStopsTheGateway(t *testing.T) {
	f, forged := newFixture(t), network.NewTransfer(0, 1, 5, 0)
	forged.Signature[0]++
	block := network.BuildBlock(f.head, forged)
	child := network.BuildBlock(block)
	f.deliver(f.first, newBody(block), newFinal(block))
	f.deliver(f.second, gossip.NewFraudProofMessage(block.BuildFraudProof(blockstore.FindBucket(block.Descriptors, 0))))
	f.deliver(f.first, newBody(child), newFinal(child))
	f.requireHead(block)
	if _, err := f.GetAccount(testchain.GetAddress(1)); err == nil || !strings.Contains(err.Error(), "valid fraud proof") {
		t.Errorf("a read gave the error %v, expected the alarm", err)
	}
}

func FuzzSealedBody(f *testing.F) {
	block := network.BuildBlock(network.GenesisBlock, network.NewTransfer(0, 1, 5, 0), network.NewTransfer(1, 2, 5, 0))
	accounts, _ := state.Build(0, network.GenesisBlock.Accounts.ListLeaves())
	f.Add(wire.Encode(newBody(block)))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, _ := wire.Decode(data)
		if body, isBody := message.(*wire.SealedBody); isBody {
			body.Sealed = *block.Sealed
			if _, err := ledger.ExecuteSealedBody(network.Chain, accounts.NewView(nil), body); (err == nil) != reflect.DeepEqual(body, newBody(block)) {
				t.Errorf("executing %+v gave the error %v", body, err)
			}
		}
	})
}

func TestStoreIsMaintainedWithoutACommit(t *testing.T) {
	const marker = "000007.sst"
	f := newFixture(t)
	f.check(f.options.Database.Write(storage.Entry{Key: []byte(storage.RepairKey), Value: []byte(marker)}))
	f.scheduler.RunFor(time.Second)
	if metadata, err := f.options.Database.Get([]byte(storage.MetadataKey)); !strings.Contains(string(metadata), marker) {
		t.Errorf("the metadata records no scrub after the repair, and the error is %v", err)
	}
}

func TestGoingFeeFollowsTheHintsNearestToAProducer(t *testing.T) {
	newStatus := func(role api.Role, fee uint64, hops int) *api.Status {
		return &api.Status{Role: role, Ready: true, GoingFee: &fee, GoingFeeHops: hops}
	}
	echo := newStatus(api.RoleGateway, 1, 3)
	for expectedHops, nearest := range map[int]*api.Status{1: newStatus(api.RoleProducer, 8, 0), 2: newStatus(api.RoleGateway, 8, 1)} {
		if fee, hops := selectSuggestedFee(maps.All(map[wire.Peer]*api.Status{0: echo, 1: echo, 2: nearest})); fee != 8 || hops != expectedHops {
			t.Errorf("the fee is %d after %d hops, expected 8 after %d", fee, hops, expectedHops)
		}
	}
	if _, hops := selectSuggestedFee(maps.All(map[wire.Peer]*api.Status{0: newStatus(api.RoleGateway, 8, maxSuggestedFeeHops)})); hops <= maxSuggestedFeeHops {
		t.Errorf("a hint that only circulates has %d hops, expected over %d", hops, maxSuggestedFeeHops)
	}
}

func TestInvalidSealedBlockDelaysNoLaterBlock(t *testing.T) {
	f := newFixture(t)
	invalid := network.BuildEditedBlock(f.head, testchain.Edits{Header: func(header *protocol.Header) { header.StateRoot[0]++ }})
	block := network.BuildBlock(f.head, network.NewTransfer(0, 1, 5, 0))
	f.deliver(f.first, newBody(invalid))
	if f.deliver(f.first, newFinal(block)); f.backlog.GetHighestNumber() != block.Header.Number || len(f.executor.executed) > 0 {
		t.Fatal("the invalid block was executed, or its sender's next certificate was dropped")
	}
	f.scheduler.RunFor(bodyBanDuration)
	f.deliver(f.first, newBody(block))
	f.requireHead(block)
}

func TestFullBlockWithListedTransfersIsTakenFromAFeed(t *testing.T) {
	f := newFixture(t)
	body := newBody(network.BuildBlock(network.BuildBlock(f.head)))
	body.Transfers = make([]protocol.Transfer, network.Chain.GetGenesisEpoch().MaxBlockTransactions+1)
	if f.deliver(f.first, body); !f.executor.hasBody(body.Sealed.Header.Hash()) {
		t.Error("the body was dropped")
	}
}

func TestGatewayWithoutAStateRefusesNoTransferForGood(t *testing.T) {
	f, transfer := newFixture(t), protocol.Transfer{Amount: 1, Fee: network.Chain.GetGenesisEpoch().MinFee, Expiry: 1}
	transfer.Sign(network.Chain.ID, protocol.DeriveTestAccountKey(0))
	f.Ledger.GetState().Release()
	if _, errs := f.SubmitTransfers([]protocol.Transfer{transfer}); client.GetErrorCode(errs[0]) != api.CodeNotReady {
		t.Errorf("the error is %v, expected not_ready", errs[0])
	}
}
