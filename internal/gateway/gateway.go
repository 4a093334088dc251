// Package gateway wires together the components of a gateway, which has no key and needs no trust. It follows the chain
// through package upstream, executes every block, serves proved reads, and forwards transfers with package submission.
package gateway

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/liststore"
	"github.com/sitarapay/bucketchain/internal/gateway/submission"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blocksync"
	"github.com/sitarapay/bucketchain/internal/ledger/query"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/monitoring/participation"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	tickInterval = 20 * time.Millisecond
	// pollInterval is the time between two requests for the latest certificate and records, which reveal a lagging feed.
	pollInterval = 500 * time.Millisecond
	// maxStaleDuration is how long subscribers wait on a gateway that is not current, before their watches end and they fail over.
	maxStaleDuration = time.Second
)

var _ service.Producer = (*Gateway)(nil)

// Options holds a gateway's dependencies, which are those of a producer.
type Options struct {
	Chain      *protocol.Chain
	Loop       eventloop.Loop
	Upstreams  *upstream.Set
	FileSystem storage.FileSystem
	Database   storage.Database
	Records    *records.Store
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
	Random     *rand.Rand
	OnFatal    func(error)
	Settings   Settings
}

// Gateway implements wire.Handler and service.Producer. Only the methods of the latter are safe for concurrent use.
type Gateway struct {
	*query.Service
	Forwarder *submission.Forwarder
	Server    *blocksync.Server
	// Feed passes each executed block and each certificate on to other gateways.
	Feed feed.Hub

	node       *environment.Environment
	options    Options
	tracker    *finality.Tracker
	epochs     *epochs.Follower
	gossip     *gossip.Gossip
	health     *health.Monitor
	age        *query.AgeGuard
	observer   *participation.Observer
	backlog    *blocksync.Backlog
	syncer     *blocksync.Syncer
	maintainer *ledger.Maintainer
	executor   executor
	lists      *liststore.Store

	isCommitting     bool
	suggestedFee     atomic.Uint64
	suggestedFeeHops atomic.Int32
	// lagReason tells why the gateway does not follow the chain, or is empty.
	lagReason atomic.Pointer[string]
	// nextPoll and releaseDeadline are uptimes.
	nextPoll, releaseDeadline time.Duration
}

// New loads the gateway's blocks and state from disk. Without a state, the gateway downloads one after Start.
func New(options Options) (*Gateway, error) {
	chain, upstreams := options.Records.Epochs.SelectChain(options.Chain), options.Upstreams
	store, err := ledger.OpenStore(chain, options.Database, options.FileSystem, options.Settings.Settings, options.Logger)
	if err != nil {
		return nil, err
	}
	if store.Archive {
		options.Records.RetainAllCertificates()
	}
	g, head := &Gateway{Service: &query.Service{Chain: chain}, options: options, age: query.NewAgeGuard(chain, options.Loop)}, store.GetHead
	if g.Ledger, err = ledger.Open(store, options.Records, nil); err != nil {
		return nil, err
	}
	node := environment.New(options.Loop, environment.Options{
		Chain: chain, Directory: upstreams.Directory, Self: upstreams.GetSelf(), Network: upstreams, Logger: options.Logger, Random: options.Random,
		Metrics: options.Metrics, MetricPrefix: "bucketchain_gateway_", Fail: g.fail,
	})
	node.SetFinalNumber(head().Header.Number)
	upstreams.FinalNumber.Store(head().Header.Number)
	g.node, g.backlog, g.Server = node, blocksync.NewBacklog(node, head()), blocksync.NewServer(node, g.Ledger)
	if g.lists, err = g.openLists(); err != nil {
		return nil, err
	}
	g.maintainer = ledger.NewMaintainer(node, g.Ledger)
	g.maintainer.KeepsSnapshots = true
	g.executor = executor{Environment: node, ledger: g.Ledger, head: &head().Header, onBodyBeforeCommit: upstreams.ReportTimelyBlock, onExecuted: g.handleExecutedBlock}
	// Without the shuffle, gateways that start together would all download their snapshots from the first upstream.
	sources := upstreams.ListPeers()
	node.Random.Shuffle(len(sources), func(a, b int) { sources[a], sources[b] = sources[b], sources[a] })
	g.syncer = blocksync.NewSyncer(blocksync.Options{
		Environment: node, Ledger: g.Ledger, Backlog: g.backlog, Follower: follower{g}, IsGateway: true, StartsAtSnapshot: !store.Archive,
		Sources: sources, GetClaim: upstreams.GetClaim, GetName: upstreams.GetName, SnapshotDistance: options.Settings.SnapshotSyncDistance,
	})
	g.gossip = gossip.New(gossip.Options{
		Chain: chain, Directory: node.Directory, Self: node.Self, Loop: options.Loop, Network: upstreams, Records: options.Records, Random: node.Random, Logger: node.Logger,
		IsEpochKnown: node.IsEpochKnown, OnFraud: func(proof *protocol.FraudProof) { g.tracker.HandleFraud(proof.Header) }, OnFatal: g.fail,
	})
	// A gateway cannot tell which nodes reach each other, so it has no IsReachable.
	g.health = health.NewMonitor(health.Options{
		Chain: chain, Directory: node.Directory, Self: node.Self, Loop: options.Loop, Logger: node.Logger, Metrics: options.Metrics, MaxClockLag: math.MaxInt64,
	}, head().Header.Number)
	g.observer = participation.NewObserver(node, nil)
	g.Forwarder = submission.NewForwarder(submission.Options{Environment: node, Ledger: g.Ledger, Upstreams: upstreams, CheckReady: g.checkAdmission})
	g.IsPending, g.CheckCurrent = g.Forwarder.IsPending, g.checkCurrent
	g.lagReason.Store(new("starting"))
	g.epochs, err = epochs.NewFollower(epochs.Options{
		Environment: node, Store: options.Records.Epochs, Sources: sources, OnChange: func() { g.tracker.RetryHeldCertificates() },
	}, options.Records.GetLatestCertificate())
	if err != nil {
		return nil, err
	}
	g.tracker, err = finality.Open(finality.Options{
		Chain: chain, Directory: node.Directory, Loop: options.Loop, Network: upstreams, Queue: node.Verifications, Database: options.Database, Records: options.Records, Logger: node.Logger,
		Epochs: g.epochs, OnCertificate: g.handleCertificate, OnVoid: func(*protocol.VoidCertificate) {}, OnAlarm: func(string) { g.halt() }, OnFatal: g.fail,
	})
	return g, err
}

// Start begins the gateway's work. It must be called once, on the loop.
func (g *Gateway) Start() {
	g.health.Start()
	g.watchAlarms()
	if g.tracker.GetAlarm() != "" {
		g.halt()
		return
	}
	g.backlog.Add(g.tracker.GetHead())
	if g.Ledger.HasState() {
		g.executor.resume(g.executor.head)
	}
	g.observer.Start()
	g.tick()
}

// Close releases the index files. The loop must have stopped.
func (g *Gateway) Close() error {
	return errors.Join(g.options.Database.Sync(), g.Ledger.Store.Close())
}

func (g *Gateway) tick() {
	g.node.Loop.After(tickInterval, g.tick)
	g.node.Uptime += tickInterval
	if g.node.IsTimerDue(&g.nextPoll, pollInterval) {
		peers := append(wire.SamplePeers(g.node.Network.IsConnected, g.node.Random, g.syncer.Sources, 1), g.node.SampleHosts(1)...)
		g.node.Network.Send(&wire.FinalRequest{}, peers...)
		g.node.Network.Send(&wire.GossipNotice{}, peers...)
		g.updateSuggestedFee()
		g.requestNamedLists()
	} else if g.syncer.IsRebuilding() {
		g.node.Network.Send(&wire.FinalRequest{}, g.node.SampleHosts(1)...)
	}
	g.epochs.Tick()
	g.syncer.Advance()
	g.Server.Tick()
	g.maintainer.Tick()
	g.publishStatus()
	if g.checkCurrent() == nil {
		g.releaseDeadline = g.node.Uptime + maxStaleDuration
	} else if g.node.IsTimerDue(&g.releaseDeadline, maxStaleDuration) {
		g.NotifyAllSubscribers()
	}
}

// HandleMessage implements wire.Handler.
func (g *Gateway) HandleMessage(sender wire.Peer, message wire.Message) {
	if g.gossip.HandleMessage(sender, message) || g.node.Loop.IsClosed() || g.syncer.HandleMessage(sender, message) || g.epochs.HandleMessage(sender, message) {
		return
	}
	switch message := message.(type) {
	case *wire.SealedBody:
		g.executor.addBody(sender, message)
	case *wire.StoredLists:
		for index := range message.Lists[:min(len(message.Lists), protocol.MaxListSetSize)] {
			g.lists.HandleList(sender, &message.Lists[index])
		}
	case *wire.ParticipationReport:
		g.observer.HandleReport(g.options.Upstreams.GetClaimedMember(sender), message)
	case *wire.Final:
		switch certificate, next := &message.Certificate, g.backlog.GetNextNumber(); {
		case g.syncer.HandleCertificate(sender, certificate):
		case certificate.Header.Number >= next && certificate.Header.Number < next+maxBodyCount && g.backlog.Get(certificate.Header.Number) == nil:
			g.tracker.VerifyCertificate(sender, certificate)
		default:
			g.tracker.HandleCertificate(sender, certificate)
		}
	}
}

// HandleConnect implements wire.Handler.
func (g *Gateway) HandleConnect(wire.Peer) {}

// HandleDisconnect implements wire.Handler.
func (g *Gateway) HandleDisconnect(wire.Peer) {}

// fail halts the gateway after a storage failure.
func (g *Gateway) fail(err error) {
	g.halt()
	g.options.OnFatal(err)
}

// halt permanently stops following the chain. Stored blocks, receipts and fraud proofs are still served.
func (g *Gateway) halt() {
	g.node.Loop.Close()
	g.publishStatus()
	g.NotifyAllSubscribers()
}
