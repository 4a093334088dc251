package producer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/notices"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blocksync"
	"github.com/sitarapay/bucketchain/internal/ledger/query"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/monitoring/participation"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/admission"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/certification"
	"github.com/sitarapay/bucketchain/internal/producer/chaintime"
	"github.com/sitarapay/bucketchain/internal/producer/instance"
	"github.com/sitarapay/bucketchain/internal/producer/lists"
	"github.com/sitarapay/bucketchain/internal/producer/liveness"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/producer/rejoin"
	"github.com/sitarapay/bucketchain/internal/producer/sealing"
	"github.com/sitarapay/bucketchain/internal/producer/updates"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// The resolution of every retry timer is a quarter of the block interval, within these bounds.
const (
	minTickInterval = 10 * time.Millisecond
	maxTickInterval = 50 * time.Millisecond
)

var (
	_ service.Producer = (*Producer)(nil)
	_ wire.Handler     = (*Producer)(nil)
)

// Producer implements wire.Handler and service.Producer. Only the methods of the latter are safe for concurrent use.
type Producer struct {
	*query.Service
	// Feed receives each sealed block, of which publishedBlock is the last, and each certificate.
	Feed           feed.Hub
	publishedBlock *ledger.Block
	node           *environment.Environment
	options        Options

	tracker    *finality.Tracker
	epochs     *epochs.Follower
	notices    *notices.Exchange
	updates    *updates.Proposer
	gossip     *gossip.Gossip
	liveness   *liveness.Table
	clock      *chaintime.Clock
	admission  *admission.Controller
	lists      *lists.Store
	agreement  *agreement.Options
	certifier  *certification.Certifier
	guard      *rejoin.Guard
	surveys    *survey.Coordinator
	maintainer *ledger.Maintainer
	backlog    *blocksync.Backlog
	syncer     *blocksync.Syncer
	server     *blocksync.Server
	status     *status
	metrics    *metrics
	recorder   *participation.Recorder
	observer   *participation.Observer

	// sessions holds the open instances by height. While a snapshot is being installed, it holds one closed session.
	sessions  []*agreement.Session
	committer committer
	// startInstance is the first instance after the disk's last outcome.
	startInstance *instance.Instance
	// startCertificate is the disk's highest certificate. A crash may have preceded the write of its block.
	startCertificate *protocol.Certificate
	// early holds the producers' messages of later heights.
	early      *instance.EarlyMessages
	announcer  *announcer
	heartbeats heartbeatExchange
	prober     prober
	hasFailed  bool
}

// New loads the producer's blocks, state and log from disk.
func New(options Options) (*Producer, error) {
	chain := options.Records.Epochs.SelectChain(options.Chain)
	producers := chain.GetGenesisEpoch().Producers
	isJoining := options.Index == -1 && chain.GetLatestEpoch().Record != nil
	if !isJoining && (options.Index < 0 || options.Index >= len(producers) || options.NodeKey.PublicKey() != producers[options.Index].NodeKey) {
		return nil, fmt.Errorf("node key is not that of producer %d of %d in the genesis", options.Index, len(producers))
	}
	if err := options.Settings.Validate(); err != nil {
		return nil, err
	}
	if options.Policy == nil {
		options.Policy = proposal.HonestPolicy{}
	}
	chainLedger, err := OpenLedger(options)
	if err != nil {
		return nil, err
	}
	p := &Producer{Service: &query.Service{Chain: chain, Ledger: chainLedger}, options: options}
	directory := options.Directory.Bind(chain)
	self := directory.AddMember(membership.Member{Key: options.NodeKey.PublicKey(), Role: membership.RoleProducer})
	p.node = environment.New(options.Loop, environment.Options{
		Chain: chain, Directory: directory, Self: self, Network: options.Network, Logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		Overlay: options.Overlay, Random: options.Random, Metrics: options.Metrics, MetricPrefix: "bucketchain_producer_", Fail: p.fail,
	})
	p.early, p.heartbeats.producer = instance.NewEarlyMessages(p.node), p
	p.prober = prober{producer: p, lastMessageTimes: map[wire.Peer]time.Duration{}}
	if err := p.createFollower(); err != nil {
		return nil, err
	}
	if err := p.createProposer(); err != nil {
		return nil, err
	}
	p.surveys = survey.NewCoordinator(survey.Options{
		Environment: p.node, Finality: p.tracker, Lists: p.lists, WorkerCount: options.Settings.WorkerCount,
	})
	p.status.SetRoleState(health.RoleState{Height: p.startInstance.Height})
	if alarm := p.tracker.GetAlarm(); alarm != "" {
		p.handleAlarm(alarm)
	}
	return p, nil
}

// OpenLedger loads the blocks and the state on a producer's disk.
// It uses only the Chain, FileSystem, Database, Records, Logger, LoadGenesisState and Settings of options.
func OpenLedger(options Options) (*ledger.Ledger, error) {
	store, err := ledger.OpenStore(options.Records.Epochs.SelectChain(options.Chain), options.Database, options.FileSystem, options.Settings.Settings, options.Logger)
	if err != nil {
		return nil, err
	}
	return ledger.Open(store, options.Records, options.LoadGenesisState)
}

// createFollower creates the components that follow the final chain.
func (p *Producer) createFollower() (err error) {
	node, options, head := p.node, &p.options, p.Ledger.Store.GetHead()
	p.liveness, p.backlog = liveness.NewTable(node, options.Settings.getProposeTimeout()), blocksync.NewBacklog(node, head)
	if previous, err := options.Records.GetCertificate(max(head.Header.Number, 1) - 1); err != nil {
		return err
	} else if previous != nil {
		p.backlog.Add(previous)
	}
	p.clock = chaintime.New(node, p.liveness, &head.Header)
	p.maintainer, p.server = ledger.NewMaintainer(node, p.Ledger), blocksync.NewServer(node, p.Ledger)
	p.syncer = blocksync.NewSyncer(blocksync.Options{
		Environment: node, Ledger: p.Ledger, Backlog: p.backlog,
		Sources: node.Directory.ListProducers(), GetName: func(peer wire.Peer) string { return node.Directory.GetMember(peer).Name },
		Follower: follower{p}, GetClaim: p.liveness.GetHeartbeat, SnapshotDistance: options.Settings.SnapshotSyncDistance,
	})
	if err := p.syncer.LoadClaims(options.Settings.ForgetHistorySources); err != nil {
		return err
	}
	p.gossip = gossip.New(gossip.Options{
		Chain: p.Chain, Directory: node.Directory, Self: node.Self, Loop: options.Loop, Network: node.Network, Records: options.Records, Random: node.Random, Logger: node.Logger,
		Overlay: node.Overlay, IsEpochKnown: node.IsEpochKnown, OnFraud: p.handleFraud, OnFatal: p.fail,
	})
	if p.startCertificate, err = options.Records.GetHighestCertificate(); err != nil {
		return err
	}
	node.SetFinalNumber(max(head.Header.Number, p.startCertificate.Header.Number))
	p.status = newStatus(node, health.NewMonitor(health.Options{
		Chain: p.Chain, Directory: node.Directory, Self: node.Self, Loop: options.Loop, Logger: node.Logger, Metrics: options.Metrics,
		IsReachable: p.prober.isReachable, MaxClockLag: p.node.GetCurrentEpoch().MaxClockDrift() / 2,
	}, max(head.Header.Number, p.startCertificate.Header.Number)))
	p.recorder = participation.NewRecorder(node, p.prober.isAbsent)
	p.observer = participation.NewObserver(node, p.recorder.GetReport)
	p.CheckCurrent, p.metrics = p.status.checkCurrent, newMetrics(node)
	p.epochs, err = epochs.NewFollower(epochs.Options{Environment: node, Store: options.Records.Epochs, OnChange: p.handleEpochChange}, options.Records.GetLatestCertificate())
	if err != nil {
		return err
	}
	p.tracker, err = finality.Open(finality.Options{
		Chain: p.Chain, Directory: node.Directory, Loop: options.Loop, Network: node.Network, Queue: node.Verifications, Database: options.Database, Records: options.Records, Logger: node.Logger,
		Epochs: p.epochs, OnCertificate: p.handleCertificate, OnVoid: func(*protocol.VoidCertificate) { p.advancePipeline() }, OnAlarm: p.handleAlarm, OnFatal: p.fail,
	})
	return err
}

// createProposer creates the components that make blocks.
func (p *Producer) createProposer() (err error) {
	node, options, settings := p.node, &p.options, &p.options.Settings
	p.admission = admission.New(admission.Options{
		Environment: node, Ledger: p.Ledger, MempoolTransfers: settings.MempoolTransfers, WorkerCount: settings.WorkerCount, CheckReady: p.status.checkAdmission,
	})
	p.IsPending = func(id protocol.Hash) bool { return p.admission.Pool.Get(id) != nil }
	p.lists, err = lists.Open(lists.Options{Environment: node, Ledger: p.Ledger, Pool: p.admission.Pool, IsHonored: options.Policy.IsListHonored, OnList: p.handleList})
	if err != nil {
		return err
	}
	p.certifier = certification.New(certification.Options{
		Environment: node, Records: options.Records, Gossip: p.gossip, Liveness: p.liveness, Recorder: p.recorder, WorkerCount: settings.WorkerCount,
		DisableBackupPrediction: settings.DisableBackupPrediction, Relay: settings.Relay, GetListSet: p.lists.GetListSet,
		OnCertificate: p.handleOwnCertificate, OnVoid: p.tracker.AcceptVoid,
	})
	p.notices = notices.New(notices.Options{Environment: node, Records: options.Records})
	p.updates = updates.New(updates.Options{Environment: node, Epochs: p.epochs, Notices: p.notices, Ledger: p.Ledger, ChooseTimestamp: p.clock.ChooseTimestamp, IsAbsent: p.prober.isAbsent})
	p.announcer = newAnnouncer(node, p.certifier)
	void, err := p.Ledger.Store.GetVoid()
	if err != nil {
		return err
	}
	log, err := agreement.OpenLog(node, options.FileSystem)
	if err != nil {
		return err
	}
	p.startInstance = instance.New(node, &p.Ledger.Store.GetHead().Header, nil, void)
	bodyLog, err := proposal.OpenBodyLog(node, options.FileSystem, p.Ledger.Store, max(p.startInstance.Height, log.GetFirstHeight()))
	if err != nil {
		return errors.Join(err, log.Close())
	}
	p.agreement = &agreement.Options{
		NodeKey: options.NodeKey, Log: log, Liveness: p.liveness, Recorder: p.recorder, Admission: p.admission, Lists: p.lists,
		ProposeTimeout: settings.getProposeTimeout(),
		GetCertificate: func(number uint64) *protocol.Certificate {
			return cmp.Or(p.backlog.Get(number), p.tracker.FindNumber(number))
		},
		Sealing: &sealing.Options{Keys: sealing.NewKeyring(node, options.SealKey, options.LoadSealKey), HasSentBadShare: map[wire.Peer]bool{}, Halt: p.halt},
		Proposals: &proposal.Services{
			Ledger: p.Ledger, Pool: p.admission.Pool, Policy: options.Policy, Liveness: p.liveness, Counters: proposal.NewCounters(node),
			FullBodies: settings.FullProposalBodies, ForwardTransfers: p.admission.ForwardTransfers, AfterQueuedTransfers: p.admission.AfterQueuedTransfers,
			IsCertificateVerified: func(hash protocol.Hash) bool { return p.tracker.FindCertificate(hash) != nil },
			PublishFraudProof:     p.gossip.PublishFraudProof, Rebuild: p.syncer.RebuildSealedBlock, Clock: p.clock, Epochs: p.epochs, BodyLog: bodyLog,
		},
		OnValid: p.handleValidBlock, OnSeal: p.acceptSeal, OnLead: p.announcer.announce,
	}
	p.committer = committer{Environment: node, syncedHeight: p.startInstance.Height - 1, onSynced: p.handleOutcomeSynced}
	p.guard = rejoin.NewGuard(node, log, p.liveness, p.backlog, p.startInstance.Height)
	return nil
}

// Close releases the write-ahead log and the index files. The loop must have stopped.
func (p *Producer) Close() error { return errors.Join(p.agreement.Log.Close(), p.Ledger.Store.Close()) }

// Start begins the producer's work. It must be called once, on the loop, before any message is delivered.
func (p *Producer) Start() {
	if p.status.Start(); p.node.Loop.IsClosed() {
		return
	}
	p.observer.Start()
	p.backlog.Add(p.tracker.GetHead())
	p.openFirstSession()
	p.tracker.AcceptCertificate(p.startCertificate, nil)
	p.node.Loop.After(p.getTickInterval(), p.tick)
}

func (p *Producer) getTickInterval() time.Duration {
	return min(max(p.node.GetCurrentEpoch().BlockInterval()/4, minTickInterval), maxTickInterval)
}

func (p *Producer) tick() {
	p.node.Loop.After(p.getTickInterval(), p.tick)
	p.node.Uptime += p.getTickInterval()
	if p.node.IsTimerDue(&p.heartbeats.nextHeartbeat, liveness.HeartbeatInterval) {
		p.heartbeats.sendHeartbeat()
		p.metrics.suspectedProducers.Set(float64(len(p.liveness.ListSuspected())))
		absentHosts := slices.DeleteFunc(slices.Clone(p.node.GetCurrentEpoch().HostPeers), func(host wire.Peer) bool { return !p.prober.isAbsent(host) })
		p.metrics.unresponsiveHosts.Set(float64(len(absentHosts)))
	}
	if p.getBase().Instance == p.startInstance && !p.startInstance.IsOpen() && len(p.committer.queue) == 0 {
		p.openFirstSession()
	}
	if base := p.getBase(); base.IsOpen() {
		p.liveness.Tick(base.GetSizeAllowance(), p.isVoting())
		p.guard.Advance(p.sessions)
		for _, session := range p.sessions {
			session.Tick()
		}
		if p.backlog.IsEmpty() {
			p.announcer.pollIfOverdue(base.DueUptime, p.backlog.Get(base.Parent.Number))
		}
	}
	p.agreement.Sealing.Keys.Tick()
	p.clock.Tick()
	p.epochs.Tick()
	p.notices.Tick()
	p.updates.Tick()
	p.prober.probeHostsIfDue()
	p.admission.Tick()
	p.certifier.Tick()
	p.syncer.Advance()
	p.syncer.Rebuilder.Tick()
	p.server.Tick()
	p.maintainer.Tick()
	p.recorder.Tick()
	p.publishStatus()
}

// GetSuggestedFee implements service.Producer.
func (p *Producer) GetSuggestedFee() uint64 { return p.admission.GetSuggestedFee() }

// Flush forwards the transfers that were accepted last. It is safe to call after the loop has stopped.
func (p *Producer) Flush() { p.admission.ForwardTransfers() }

// SubmitTransfers implements service.Producer.
func (p *Producer) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	return p.admission.SubmitTransfers(transfers)
}

// AnswerGateway returns the answer to a gateway's request, or nil. It is safe for concurrent use.
func (p *Producer) AnswerGateway(request wire.Message) (wire.Message, error) {
	if _, isParticipation := request.(*wire.ParticipationRequest); isParticipation {
		return p.recorder.GetReport(), nil
	}
	return p.server.AnswerGateway(request)
}

// SubmitFraudProof implements service.Node.
func (p *Producer) SubmitFraudProof(proof *protocol.FraudProof) (*protocol.FraudError, error) {
	return p.gossip.SubmitFraudProof(proof)
}

// SubmitNotices implements service.Node.
func (p *Producer) SubmitNotices(submitted []protocol.Notice) error {
	return p.notices.SubmitNotices(submitted)
}

func (p *Producer) handleAlarm(reason string) { p.halt("alarm: " + reason) }

// fail halts the producer after a storage failure.
func (p *Producer) fail(err error) {
	if !p.hasFailed {
		p.hasFailed = true
		p.halt("storage failure: " + err.Error())
		p.options.OnFatal(err)
	}
}

// halt permanently stops all signing. Stored data and fraud proofs are still served.
func (p *Producer) halt(reason string) {
	p.node.Logger.Error("producer halted", "reason", reason)
	p.node.Loop.Close()
	p.status.haltReason = reason
	p.publishStatus()
}
