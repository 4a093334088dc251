package recovery_test

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/recovery"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/liststore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// fixture runs the guard of host 0 of 10, and implements its dependencies. No height is void.
type fixture struct {
	recovery.Finality
	recovery.Headers
	recovery.Lists
	wire.Network
	guard         *recovery.Guard
	hosts         []wire.Peer
	number, nonce uint64
	timeSinceHead time.Duration
	testChain     *testchain.Network
	scheduler     *looptest.Scheduler
	// headerSender is from the latest HandleSealedBlock, coordinator from the latest SurveyRequest, and listSources from the latest ListRequest.
	headerSender, coordinator wire.Peer
	listSources               []wire.Peer
	request                   *wire.SurveyRequest
}

func (f *fixture) GetHead() *protocol.Certificate {
	return &protocol.Certificate{Header: protocol.Header{Height: f.number, Number: f.number}}
}
func (f *fixture) GetDecidedHeight() uint64                                { return f.number }
func (f *fixture) IsDecided(height uint64) bool                            { return height <= f.number }
func (*fixture) ListSealedHeaders() []*protocol.SealedHeader               { return nil }
func (f *fixture) HandleSealedBlock(sender wire.Peer, _ *wire.SealedBlock) { f.headerSender = sender }
func (*fixture) FindUnknownLists(set protocol.ListSet) protocol.ListSet    { return set }
func (*fixture) GetLists() []*liststore.List                               { return nil }
func (*fixture) IsConnected(wire.Peer) bool                                { return true }
func (f *fixture) Send(message wire.Message, peers ...wire.Peer) {
	switch message := message.(type) {
	case *wire.RecoveryQuery:
		f.nonce = message.Nonce
	case *wire.SurveyRequest:
		f.coordinator, f.request = peers[0], message
	case *wire.ListRequest:
		f.listSources = peers
	}
}

func newFixture(t *testing.T) *fixture { return newFixtureWithBoundary(t, 0) }

// newFixtureWithBoundary starts a pool with its own Base at firstNumber, unless that is 0.
func newFixtureWithBoundary(t *testing.T, firstNumber uint64) *fixture {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = 10, 120
	f := &fixture{number: 5, testChain: testchain.New(options), scheduler: looptest.NewScheduler(1)}
	chain, fileSystem := f.testChain.Chain, storage.NewMemoryFileSystem()
	if next := *chain.GetGenesisEpoch(); firstNumber > 0 {
		next.FirstNumber = firstNumber
		chain, _ = chain.WithEpoch(next)
	}
	e := environment.New(f.scheduler.NewLoop(), environment.Options{
		Chain: chain, Self: positions.GetHostPeer(chain, 0), Network: f, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)),
	})
	createErr := signer.CreateRecord(fileSystem, chain.ID, chain.GetGenesisEpoch().Hosts[0].NodeKey)
	keys, err := signer.Open(signer.Options{Chain: chain, Keyring: signer.Keyring{NodeKey: chain.GetGenesisEpoch().Hosts[0].NodeKey}, Loop: e.Loop, FileSystem: fileSystem})
	if err := errors.Join(createErr, err); err != nil {
		t.Fatal(err)
	}
	f.hosts, f.guard = e.Hosts[1:], recovery.NewGuard(recovery.Options{
		Environment: e, Signer: keys, Finality: f, Headers: f, Lists: f, AfterDecisionsSync: func(callback func()) { callback() },
		GetTimeSinceHead: func() time.Duration { return f.timeSinceHead }, HasDoubleSeal: func(uint64) bool { return false },
	})
	f.guard.Tick()
	return f
}

// receiveAnswers delivers the answers of hosts that have signed at height 6.
func (f *fixture) receiveAnswers(hosts []wire.Peer, headers ...protocol.SealedHeader) {
	for _, host := range hosts {
		f.guard.HandleAnswer(host, &wire.RecoveryAnswer{Nonce: f.nonce, DecidedHeight: 5, SignedHeight: 6, Headers: headers})
	}
	f.guard.Advance()
}

func TestRunningChainEndsRecoveryThreeNumbersAfterTheHighestAnsweredHeight(t *testing.T) {
	f := newFixture(t)
	for f.receiveAnswers(f.hosts[:7]); f.guard.IsRecovering() && f.number < 20; f.guard.Advance() {
		f.number++
	}
	if f.number != 9 {
		t.Fatalf("recovery ended at number %d, expected 9", f.number)
	}
}

func (f *fixture) advanceToNumber(number uint64) {
	f.number = number
	f.guard.SetFinalNumber(number)
	f.guard.Advance()
}

func TestAnswersOfAnEarlierPoolEndNoRecovery(t *testing.T) {
	f := newFixtureWithBoundary(t, 7)
	f.receiveAnswers(f.hosts[:7])
	for number := range uint64(20) {
		f.advanceToNumber(6 + number)
	}
	if !f.guard.IsRecovering() {
		t.Fatal("recovery has ended with the answers of the pool before number 7")
	}
	f.receiveAnswers(f.hosts[:7])
	if f.advanceToNumber(f.number + 2); f.guard.IsRecovering() {
		t.Fatal("recovery continues after a quorum of the new pool has answered")
	}
}

func TestTrustedRecordNeedsAnswersOfTheNextPool(t *testing.T) {
	f, header := newFixtureWithBoundary(t, 7), &protocol.Header{Height: 9}
	f.timeSinceHead = time.Minute
	if f.receiveAnswers(f.hosts[:6]); !f.guard.MaySign(header) {
		t.Fatal("the record is not trusted")
	}
	if f.advanceToNumber(6); f.guard.MaySign(header) {
		t.Fatal("the host may sign in the next pool, which has not answered")
	}
	if f.receiveAnswers(f.hosts[:6]); !f.guard.MaySign(header) {
		t.Fatal("the host may not sign after a quorum of the new pool has answered")
	}
}

func TestStalledHostSignsOnlyAHeaderThatAPoolQuorumDoesNotContradict(t *testing.T) {
	f, known, other := newFixture(t), protocol.Header{Height: 6}, protocol.Header{Height: 6, TimestampMS: 1}
	f.timeSinceHead = time.Minute
	if f.receiveAnswers(f.hosts[:5]); f.guard.MaySign(&known) {
		t.Fatal("the record is trusted with 60% of the stake")
	}
	if f.receiveAnswers(f.hosts[5:6], protocol.SealedHeader{Header: known}); !f.guard.MaySign(&known) || f.guard.MaySign(&other) {
		t.Fatalf("MaySign is %t for the answered header and %t for another", f.guard.MaySign(&known), f.guard.MaySign(&other))
	}
}
