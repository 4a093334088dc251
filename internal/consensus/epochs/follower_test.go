package epochs_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// Handles 0 to 3 are producers.
const (
	producer  wire.Peer = 0
	firstHost wire.Peer = 4
	peerCount           = 10
)

type fixture struct {
	*testchain.History
	t         *testing.T
	scheduler *looptest.Scheduler
	network   *wiretest.Network
}

// node is a follower with the tracker that it gates, as every role has them.
type node struct {
	*epochs.Follower
	peer     wire.Peer
	loop     *looptest.Loop
	database *storage.MemoryDatabase
	tracker  *finality.Tracker
}

func newFixture(t *testing.T, checkerCount uint32) *fixture {
	t.Parallel()
	options := testchain.NewOptions()
	options.EpochDuration, options.BlockIntervalMS, options.CheckerCount, options.MinFee = 20*time.Second, 500, checkerCount, 1000
	f := &fixture{History: testchain.NewHistory(options), t: t, scheduler: looptest.NewScheduler(1)}
	f.network = wiretest.NewNetwork(f.scheduler, peerCount)
	f.network.UseCodec = true
	f.AddBlock(f.NewTransfer(0, 1, 1, 0))
	return f
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	if !f.scheduler.RunUntil(time.Minute, condition) {
		f.t.Fatalf("timed out before %s", description)
	}
}

func (f *fixture) startNode(peer wire.Peer, database *storage.MemoryDatabase) *node {
	n, endpoint := &node{peer: peer, loop: f.scheduler.NewLoop(), database: database}, f.network.NewEndpoint(peer)
	store, err := records.Open(database, f.First.Chain, records.NewArchiveRetention())
	f.requireSuccess(err)
	e := environment.New(n.loop, environment.Options{
		Chain: store.Epochs.Chain, Self: peer, Network: endpoint, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, uint64(peer))), Fail: f.requireSuccess,
	})
	n.Follower, err = epochs.NewFollower(epochs.Options{Environment: e, Store: store.Epochs, OnChange: func() { n.tracker.RetryHeldCertificates() }}, store.GetLatestCertificate())
	f.requireSuccess(err)
	n.tracker, err = finality.Open(finality.Options{
		Chain: e.Chain, Directory: e.Directory, Loop: e.Loop, Network: endpoint, Queue: e.Verifications, Database: database, Records: store, Logger: e.Logger, Epochs: n.Follower,
		OnCertificate: func(*protocol.Certificate, bool) {}, OnVoid: func(*protocol.VoidCertificate) {}, OnSynced: func(*protocol.Certificate) {},
		OnAlarm: func(reason string) { f.t.Error(reason) }, OnFatal: f.requireSuccess,
	})
	f.requireSuccess(err)
	endpoint.Attach(n.loop, n)
	n.tick()
	return n
}

// startCurrentNode returns a node that has every epoch of the history.
func (f *fixture) startCurrentNode(peer wire.Peer) *node {
	database := storage.NewMemoryDatabase()
	store, err := records.Open(database, f.First.Chain, records.NewArchiveRetention())
	f.requireSuccess(err)
	for index := 2; index < len(f.Proofs); index++ {
		f.requireSuccess(store.Epochs.Append(f.Proofs[index], f.States[index]))
	}
	return f.startNode(peer, database)
}

// crashNode loses the node's unsynced writes, and starts it again.
func (f *fixture) crashNode(n *node) *node {
	n.loop.Stop()
	n.database.Crash(0)
	return f.startNode(n.peer, n.database)
}

func (n *node) tick() {
	n.loop.After(50*time.Millisecond, n.tick)
	n.Tick()
}

func (n *node) HandleMessage(sender wire.Peer, message wire.Message) {
	n.Follower.HandleMessage(sender, message)
}
func (*node) HandleConnect(wire.Peer)    {}
func (*node) HandleDisconnect(wire.Peer) {}

func (n *node) getHeadNumber() uint64 { return n.tracker.GetHead().Header.Number }

func (f *fixture) newApprovedEpoch(update *protocol.Update, signerCount int) *wire.ApprovedEpoch {
	record := f.ComputeState(update).Record
	return &wire.ApprovedEpoch{Record: record, Approval: f.Approve(&record, signerCount)}
}

// followChain repeats the head's certificate to n, as polling does, until n has accepted it.
func (f *fixture) followChain(n *node, sender wire.Peer) {
	f.t.Helper()
	for range 200 {
		n.tracker.HandleCertificate(sender, f.GetHead().Certificate)
		if f.scheduler.RunFor(300 * time.Millisecond); n.getHeadNumber() == f.GetHead().Header.Number {
			return
		}
	}
	f.t.Fatalf("the node has number %d, expected %d", n.getHeadNumber(), f.GetHead().Header.Number)
}

func (f *fixture) requireLatestState(n *node) {
	f.t.Helper()
	if state, expected := n.Store.GetLatest().State, f.States[len(f.States)-1]; state == nil || state.Record.Hash() != expected.Record.Hash() || state.Table.Hash() != expected.Record.TableHash {
		f.t.Fatalf("the node has epoch %d, expected the state of epoch %d", n.Chain.GetLatestEpoch().Index, expected.Record.Index)
	}
}

func TestSyncedUpdateYieldsTheEpochAfterACrashWithoutAPeer(t *testing.T) {
	f := newFixture(t, 60)
	n, update, isStored := f.startNode(firstHost, storage.NewMemoryDatabase()), f.NewUpdate(), false
	n.CheckUpdate(producer, update, func(protocol.Hash) { isStored = true })
	n.HandleApprovedEpoch(producer, f.newApprovedEpoch(update, 31))
	f.waitUntil("the update and its approval are synced", func() bool { return isStored && !n.IsUpdateNeeded() })
	f.scheduler.RunFor(time.Second)
	n = f.crashNode(n)
	f.AnnounceEpoch(update)
	f.followChain(n, producer)
	first := f.ReachLatestEpoch()
	f.followChain(n, producer)
	f.requireLatestState(f.crashNode(n))
	if listed := n.Chain.BuildListed(&f.Blocks[first.Header.Number-1].Header, nil); len(listed) == 0 || !slices.Equal(listed, first.Transfers) {
		t.Errorf("the node expects %d payouts, and the first block has %d", len(listed), len(first.Transfers))
	}
}

func TestCertificateIsHeldUntilItsAnnouncedEpochIsPrepared(t *testing.T) {
	f := newFixture(t, 60)
	n, update := f.startNode(firstHost, storage.NewMemoryDatabase()), f.NewUpdate()
	approved, announcing := f.newApprovedEpoch(update, 60), f.AnnounceEpoch(update)
	last := f.Blocks[f.ReachLatestEpoch().Header.Number-1]
	requireHead := func(expected uint64) {
		t.Helper()
		if f.scheduler.RunFor(5 * time.Second); n.getHeadNumber() != expected {
			t.Fatalf("the head has number %d, expected %d", n.getHeadNumber(), expected)
		}
	}
	n.tracker.HandleCertificate(producer, announcing.Certificate)
	requireHead(0)
	// The record shows that the boundary is a lead away, but the last block needs the bond table.
	n.HandleApprovedEpoch(producer, approved)
	requireHead(announcing.Header.Number)
	n.tracker.HandleCertificate(producer, last.Certificate)
	requireHead(announcing.Header.Number)
	f.startCurrentNode(producer)
	requireHead(last.Header.Number)
	f.requireLatestState(n)
}

func TestWipedNodeCatchesUpOverSeveralPagesAndBlamesNoHonestPeer(t *testing.T) {
	f := newFixture(t, 12)
	for range 70 {
		f.SkipToNextEpoch()
	}
	f.startCurrentNode(producer)
	n := f.startNode(firstHost, storage.NewMemoryDatabase())
	n.Verifications.OnBan = func(peer wire.Peer) { t.Errorf("peer %d is banned", peer) }
	f.followChain(n, producer)
	n = f.crashNode(n)
	f.requireLatestState(n)
	if page, err := n.Store.ReadProofs(1, 64); err != nil || len(page.Proofs) != 64 || !page.HasMore {
		t.Errorf("the node serves %d proofs from epoch 1 with error %v, expected a full page", len(page.Proofs), err)
	}
}

func TestLargeStateIsDownloadedInPartsDespiteALyingPeer(t *testing.T) {
	f := newFixture(t, 3000)
	f.SkipToNextEpoch()
	f.startCurrentNode(producer)
	n, lieCount, partCount := f.startNode(firstHost, storage.NewMemoryDatabase()), 0, 0
	f.network.Filter = func(_, _ wire.Peer, message wire.Message) bool {
		if part, isPart := message.(*wire.EpochStatePart); isPart {
			if partCount++; part.Offset > 0 && lieCount == 0 {
				// Only this message is lost, and the forged copy takes its turn.
				forged := *part
				forged.Data = slices.Clone(part.Data)
				forged.Data[len(forged.Data)-1]++
				lieCount++
				f.scheduler.After(time.Millisecond, func() { n.HandleMessage(producer, &forged) })
				return false
			}
		}
		return true
	}
	f.followChain(n, producer)
	if f.requireLatestState(n); lieCount != 1 || partCount != 4 {
		t.Errorf("the download had %d forged and %d total parts, expected 1 and 4", lieCount, partCount)
	}
}

func TestSilentPeersDelayADownloadByLessThanAGracePeriodEach(t *testing.T) {
	const ignoredCount = 8
	f := newFixture(t, 60)
	f.SkipToNextEpoch()
	f.startCurrentNode(producer)
	n, requestTimes := f.startNode(firstHost, storage.NewMemoryDatabase()), []time.Duration{}
	f.network.Filter = func(_, _ wire.Peer, message wire.Message) bool {
		_, isRequest := message.(*wire.EpochStateRequest)
		if isRequest {
			requestTimes = append(requestTimes, f.scheduler.Elapsed())
		}
		return !isRequest || len(requestTimes) > ignoredCount
	}
	f.followChain(n, producer)
	for index := range ignoredCount {
		if delay, limit := requestTimes[index+1]-requestTimes[index], f.Chain.GetLatestEpoch().Configuration.GetGracePeriod()/2; delay > limit {
			t.Errorf("request %d is repeated after %v, expected at most %v", index, delay, limit)
		}
	}
}

func TestFirstPartCountsAfterItsTimeout(t *testing.T) {
	f := newFixture(t, 60)
	f.SkipToNextEpoch()
	f.startCurrentNode(producer)
	f.startCurrentNode(firstHost + 1)
	n := f.startNode(firstHost, storage.NewMemoryDatabase())
	f.network.Filter = func(sender, _ wire.Peer, message wire.Message) bool {
		_, isPart := message.(*wire.EpochStatePart)
		if isPart && sender == producer {
			f.scheduler.After(2*time.Second, func() { n.HandleMessage(sender, message) })
		}
		return !isPart
	}
	f.followChain(n, producer)
	f.requireLatestState(n)
}

func TestForgedProofAddsNoEpochAndBansItsSender(t *testing.T) {
	f := newFixture(t, 60)
	f.SkipToNextEpoch()
	n, forged := f.startNode(producer, storage.NewMemoryDatabase()), *f.Proofs[2]
	forged.Record.FirstNumber++
	forged.Certificate.Header.NextEpochHash = forged.Record.Hash()
	n.HandleMessage(firstHost, &wire.EpochProofs{Proofs: []protocol.EpochProof{forged}})
	if f.scheduler.RunFor(time.Second); !n.Verifications.IsBanned(firstHost) || n.Chain.GetLatestEpoch().Index != 1 {
		t.Errorf("the sender is banned: %t, and the latest epoch is %d, expected true and 1", n.Verifications.IsBanned(firstHost), n.Chain.GetLatestEpoch().Index)
	}
}

func TestAnnouncementRule(t *testing.T) {
	f := newFixture(t, 60)
	n, update := f.startNode(producer, storage.NewMemoryDatabase()), f.NewUpdate()
	epoch, approved := f.Chain.GetLatestEpoch(), f.newApprovedEpoch(update, 31)
	hash, lastNumber := approved.Record.Hash(), update.FirstNumber-epoch.Configuration.GetLead()
	requireVerdict := func(name string, number uint64, parentHash, headerHash protocol.Hash, expected epochs.Verdict) {
		t.Helper()
		if verdict := n.CheckAnnouncement(&protocol.Header{NextEpochHash: headerHash}, &protocol.Header{Number: number - 1, NextEpochHash: parentHash}); verdict != expected {
			t.Errorf("%s: the verdict is %d, expected %d", name, verdict, expected)
		}
	}
	var zero protocol.Hash
	requireVerdict("below the closing limit", epoch.GetClosingLimit()-1, zero, zero, epochs.Accepted)
	requireVerdict("at the closing limit", epoch.GetClosingLimit(), zero, zero, epochs.Refused)
	if _, isAllowed := n.ChooseAnnouncement(&protocol.Header{Number: epoch.GetClosingLimit() - 1}); isAllowed {
		t.Error("a leader may build a block at the closing limit without an approval")
	}
	n.CheckUpdate(1, update, nil)
	n.HandleApprovedEpoch(firstHost, f.newApprovedEpoch(update, 30))
	f.scheduler.RunFor(time.Second)
	requireVerdict("a valid update that half of the pool approved", lastNumber, zero, hash, epochs.Undecided)

	n.HandleApprovedEpoch(1, approved)
	f.scheduler.RunFor(time.Second)
	requireVerdict("one lead before the boundary", lastNumber, zero, hash, epochs.Accepted)
	requireVerdict("less than a lead before it", lastNumber+1, zero, hash, epochs.Refused)
	requireVerdict("repeated in the last block", update.FirstNumber-1, hash, hash, epochs.Accepted)
	requireVerdict("repeated past the boundary", update.FirstNumber, hash, hash, epochs.Refused)
	for number, expected := range map[uint64]protocol.Hash{lastNumber: hash, lastNumber + 1: zero} {
		if chosen, _ := n.ChooseAnnouncement(&protocol.Header{Number: number - 1}); chosen != expected {
			t.Errorf("a leader announces %s at number %d, expected %s", chosen, number, expected)
		}
	}
	for number, expected := range map[uint64]bool{update.FirstNumber - 2: true, update.FirstNumber - 1: false} {
		if n.CanOpenChild(&protocol.Header{Number: number, NextEpochHash: hash}) != expected {
			t.Errorf("CanOpenChild of number %d is not %t", number, expected)
		}
	}

	for f.GetHead().Header.Number < lastNumber {
		f.AddBlock()
	}
	if f.followChain(n, 1); !n.IsUpdateNeeded() || n.GetExpiredCount() != 1 {
		t.Errorf("an update is needed: %t, with %d expired ones, expected true and 1", n.IsUpdateNeeded(), n.GetExpiredCount())
	}
}

func TestNodeChecksOneUpdateForEachProducerAndGracePeriod(t *testing.T) {
	f := newFixture(t, 60)
	n, storedCount := f.startNode(firstHost, storage.NewMemoryDatabase()), 0
	propose := func(sender wire.Peer, timestampOffsetMS uint64, expectedCount int) {
		t.Helper()
		update := f.NewUpdate()
		update.TimestampMS += timestampOffsetMS
		n.CheckUpdate(sender, update, func(protocol.Hash) { storedCount++ })
		if f.scheduler.RunFor(100 * time.Millisecond); storedCount != expectedCount {
			t.Fatalf("%d updates were reported after one of peer %d, expected %d", storedCount, sender, expectedCount)
		}
	}
	propose(producer, 0, 1)
	propose(producer, 0, 2)
	propose(producer, 1, 2)
	propose(firstHost+1, 1, 2)
	propose(producer+1, 1, 3)
	f.scheduler.RunFor(f.Chain.GetLatestEpoch().Configuration.GetGracePeriod())
	propose(producer, 2, 4)
}

// A gateway receives an answer under its upstream's handle, so one to a request for a member's handle would never match the download.
func TestGatewayDownloadsOnlyFromTheHandlesOfItsUpstreams(t *testing.T) {
	const upstream, ignoredCount = firstHost + 2, 16
	f := newFixture(t, 60)
	f.SkipToNextEpoch()
	f.startCurrentNode(upstream)
	f.startCurrentNode(firstHost + 1)
	n, requestCount := f.startNode(firstHost, storage.NewMemoryDatabase()), 0
	n.Sources = []wire.Peer{upstream}
	f.network.Filter = func(_, receiver wire.Peer, message wire.Message) bool {
		if _, isRequest := message.(*wire.EpochStateRequest); !isRequest {
			return true
		}
		if requestCount++; receiver != upstream {
			t.Errorf("request %d goes to handle %d, expected %d", requestCount, receiver, upstream)
		}
		return requestCount > ignoredCount
	}
	f.followChain(n, upstream)
	f.requireLatestState(n)
}
