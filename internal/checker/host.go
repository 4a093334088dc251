// Package checker wires together the components of a host, which runs one or more checkers and holds no account state.
//
// Package blocks turns a sealed header into a block with its inputs. Package voting has its buckets verified while the
// signer syncs its record, and then votes or voids the height. Package recovery decides when a restarted host may sign,
// inclusion handles inclusion lists, and bucketstore keeps and serves the verified buckets. No vote leaves before they are durable.
package checker

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/approval"
	"github.com/sitarapay/bucketchain/internal/checker/attachment"
	"github.com/sitarapay/bucketchain/internal/checker/blocks"
	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/checker/inclusion"
	"github.com/sitarapay/bucketchain/internal/checker/recovery"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	bucketverification "github.com/sitarapay/bucketchain/internal/checker/verification"
	"github.com/sitarapay/bucketchain/internal/checker/voting"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/liststore"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/notices"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/monitoring/participation"
	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// tickInterval paces retries and writes. No step of an undisturbed block waits for it.
	tickInterval = 100 * time.Millisecond
	// repliesPerSecond limits the messages that one peer can make the host send. The burst is twice that.
	repliesPerSecond = 64
	// These give the delay of scheduleAdvance.
	advanceDelayPerHost = 20 * time.Microsecond
	maxAdvanceDelay     = 20 * time.Millisecond
)

// Host implements wire.Handler and service.Checker. Only the methods of service.Checker are safe for concurrent use.
type Host struct {
	options     Options
	environment *environment.Environment
	replies     *budget.Budget

	finality    *finality.Tracker
	epochs      *epochs.Follower
	notices     *notices.Exchange
	approver    *approval.Approver
	health      *health.Monitor
	signer      *signer.Signer
	relay       *relay.Receiver
	attachment  attachment.Role
	gossip      *gossip.Gossip
	lists       *inclusion.Manager
	listBacklog *listBacklog
	buckets     *bucketstore.Server
	writer      *bucketstore.Writer
	restorer    *bucketstore.Restorer
	voter       *voting.Voter
	blocks      *blocks.Table
	recovery    *recovery.Guard
	surveyor    *recovery.Surveyor
	observer    *participation.Observer

	// storedInputs is set from New until Start.
	storedInputs bucketstore.Inputs
	// syncedHead is the head that the status reports, so that a power loss never lowers final_number.
	syncedHead         *protocol.Certificate
	nextPollTime       time.Duration
	poolStatus         poolStatus
	isAdvanceScheduled bool
	fatalErr           error
	snapshot           atomic.Pointer[statusSnapshot]
}

// New opens the host's storage and returns a host that is recovering.
func New(options Options) (*Host, error) {
	if err := options.Settings.Validate(); err != nil {
		return nil, err
	}
	if hostCount := len(options.Chain.GetGenesisEpoch().Hosts); options.Index < -1 || options.Index >= hostCount {
		return nil, fmt.Errorf("host index %d is not below the host count %d", options.Index, hostCount)
	}
	h, chain, settings := &Host{options: options}, options.Records.Epochs.SelectChain(options.Chain), &options.Settings
	directory := options.Directory.Bind(chain)
	self := findSelf(directory, &options)
	e := environment.New(options.Loop, environment.Options{
		Chain: chain, Directory: directory, Self: self, Network: options.Network, Overlay: options.Overlay,
		Logger: options.Logger, Random: options.Random, Metrics: options.Metrics, MetricPrefix: "bucketchain_checker_", Fail: h.reportFatal,
	})
	h.environment = e
	store, err := bucketstore.Open(chain, options.Database, bucketstore.Limits{
		CacheSize: settings.BucketCacheMiB << 20, Retention: settings.GetBucketRetention(), DiskSize: settings.BucketStoreMiB << 20,
	})
	if err != nil {
		return nil, err
	}
	if h.storedInputs, err = store.LoadInputs(); err != nil {
		return nil, err
	}
	h.epochs, err = epochs.NewFollower(epochs.Options{Environment: e, Store: options.Records.Epochs, OnChange: h.handleEpochChange}, options.Records.GetLatestCertificate())
	if err != nil {
		return nil, err
	}
	h.finality, err = finality.Open(finality.Options{
		Chain: chain, Directory: directory, Loop: e.Loop, Network: e.Network, Queue: e.Verifications, Database: options.Database, Records: options.Records, Logger: e.Logger,
		Epochs: h.epochs, OnCertificate: h.handleCertificate, OnVoid: h.handleVoid, OnSynced: h.handleSyncedHead, OnAlarm: h.handleAlarm, OnFatal: e.Fail,
	})
	if err != nil {
		return nil, err
	}
	h.signer, err = signer.Open(signer.Options{
		Chain: chain, IsEpochKnown: e.IsEpochKnown, Keyring: signer.Keyring{NodeKey: directory.GetMember(self).Key, Keys: options.Keys, Indexes: options.KeyIndexes},
		Loop: e.Loop, FileSystem: options.FileSystem, Logger: e.Logger, SignPerChecker: settings.SignPerChecker, OnFatal: e.Fail,
	})
	if err != nil {
		return nil, err
	}
	e.SetFinalNumber(h.finality.GetHead().Header.Number)
	if h.restorer, err = bucketstore.NewRestorer(e, store, options.Records, func(certificate *protocol.Certificate) { h.finality.AcceptCertificate(certificate, nil) }); err != nil {
		return nil, err
	}
	h.createComponents(store)
	h.handleSyncedHead(h.finality.GetHead())
	h.registerMetrics()
	return h, nil
}

func findSelf(directory *membership.Directory, options *Options) wire.Peer {
	if options.Index >= 0 {
		return directory.GetGenesisEpoch().HostPeers[options.Index]
	}
	return directory.AddMember(membership.NewJoinedHost(options.NodeKey.PublicKey()))
}

func (h *Host) createComponents(store *bucketstore.Store) {
	e, records, settings, finalNumber := h.environment, h.options.Records, &h.options.Settings, h.finality.GetHead().Header.Number
	newBudget := budget.NewFactory(e.Loop, e.NewCounter("refused_requests", "Peer requests that exceeded a budget."))
	h.replies = newBudget(repliesPerSecond, 2*repliesPerSecond)
	h.observer = participation.NewObserver(e, nil)
	h.health = health.NewMonitor(health.Options{
		Chain: e.Chain, Directory: e.Directory, Self: e.Self, Loop: h.options.Loop, Logger: e.Logger, Metrics: e.Metrics,
		IsReachable: h.observer.IsReachable, MaxClockLag: e.GetCurrentEpoch().MaxClockDrift(),
	}, finalNumber)
	h.relay = relay.NewReceiver(relay.Options{Chain: e.Chain, Directory: e.Directory, Self: e.Self, Loop: e.Loop, Network: e.Network, Overlay: e.Overlay, Random: e.Random})
	h.attachment = attachment.New(attachment.Options{
		Environment: e, NodeKey: h.options.NodeKey, Fetch: h.relay.Fetch, FetchOverdue: h.relay.FetchOverdue, IsDecided: h.finality.IsDecided,
		IsRecovering: func() bool { return h.recovery.IsRecovering() },
	})
	h.relay.Homes.IsAttached = h.attachment.IsAttached
	h.gossip = gossip.New(gossip.Options{
		Chain: e.Chain, Directory: e.Directory, Self: e.Self, Loop: e.Loop, Network: e.Network, Overlay: e.Overlay, Records: records, Random: e.Random, Logger: e.Logger, OnFatal: e.Fail,
		IsEpochKnown: e.IsEpochKnown,
		OnFraud: func(proof *protocol.FraudProof) {
			h.finality.HandleFraud(proof.Header)
			h.blocks.HandleFraudProof(proof)
		},
	})
	h.listBacklog = &listBacklog{loop: e.Loop, isVerifying: func() bool { return h.voter.IsVerifying() }}
	h.buckets = bucketstore.NewServer(bucketstore.ServerOptions{
		Environment: e, Store: store, NewBudget: newBudget, ReadCertificate: h.finality.ReadCertificate, RunAfterVerification: h.listBacklog.add,
		OnOwnAnswer: func(answer *wire.ReceiptAnswer) { h.lists.HandleMessage(e.Self, answer) },
	})
	h.writer = bucketstore.NewWriter(e, store, func() *protocol.Header { return &h.finality.GetHead().Header })
	h.lists = inclusion.New(inclusion.Options{
		Environment: e, Records: records, Finality: h.finality, Signer: h.signer, Replies: h.replies,
		MaxPendingTransfers: settings.MaxPendingTransfers, AlwaysHold: settings.AlwaysHold,
		QueryOwnBuckets: func(query *wire.ReceiptQuery) { h.buckets.HandleReceiptQuery(e.Self, query) },
		OnProposal:      h.gossip.ObserveListProposal, OnCertifiedList: h.advance,
	})
	verifiedBuckets := e.NewCounter("verified_buckets", "Buckets that passed verification.")
	h.voter = voting.New(voting.Options{
		Environment: e, Signer: h.signer, Records: records, Lists: h.lists.Store, Storage: h.writer, Replies: h.replies, NewBudget: newBudget,
		IsDecided: h.finality.IsDecided, GetHoldDelay: h.lists.GetHoldDelay, PublishFraudProof: h.gossip.PublishFraudProof,
		MaySign: func(header *protocol.Header) bool { return h.recovery.MaySign(header) }, DescribeAnnouncement: h.epochs.DescribeVerdict,
		Verification: bucketverification.Options{
			Loop: e.Loop, WorkerCount: h.options.WorkerCount, Fetch: h.attachment.FetchBucket,
			ListCheckers: func(epoch *membership.Epoch) []uint32 { return h.signer.GetKeys(epoch.Epoch).Checkers },
			OnValid: func(block *protocol.BlockContext, data *protocol.BucketData, result protocol.BucketResult) {
				if len(result.IDs) > 0 {
					store.Add(block, data, result)
					h.lists.RecordSealedTransfers(result.IDs)
				}
				verifiedBuckets.Inc()
			},
		},
	}, finalNumber)
	h.blocks = blocks.NewTable(blocks.Options{
		Environment: e, Finality: h.finality, Gossip: h.gossip, Records: records, Lists: h.lists.Store, Worker: attachment.WrapWorker(h.attachment, h.voter),
		GetSignedHeader: h.signer.GetSignedHeader, ReleaseBuckets: h.relay.ReleaseHeader,
	})
	h.recovery = recovery.NewGuard(recovery.Options{
		Environment: e, Finality: h.finality, Signer: h.signer, Lists: h.lists.Store, Headers: h.blocks, GetTimeSinceHead: h.health.GetTimeSinceHead,
		AfterDecisionsSync: h.syncDecisions,
		HasDoubleSeal: func(height uint64) bool {
			return records.FindRecord(wire.RecordKey{Kind: wire.KindDoubleSeal, Height: height}) != nil
		},
	})
	h.notices = notices.New(notices.Options{Environment: e, Records: records})
	h.approver = approval.New(approval.Options{
		Environment: e, Epochs: h.epochs, Notices: h.notices, NodeKey: h.options.NodeKey, HasCheckerKey: h.signer.HasCheckerKey, SignApproval: h.signer.SignApproval,
	})
	h.surveyor = recovery.NewSurveyor(h.recovery, recovery.SurveyorOptions{Lists: h.lists.Store, NewBudget: newBudget, WorkerCount: h.options.WorkerCount, OnAnswers: h.advance})
}

// Start starts recovery and the host's timers. It runs on the loop.
func (h *Host) Start() {
	// The database and the signing record each keep an alarm, so it survives the loss or the move of either.
	if alarm := h.finality.GetAlarm(); alarm != "" {
		h.signer.RaiseAlarm(alarm)
	} else if alarm := h.signer.GetAlarm(); alarm != "" {
		h.finality.RaiseAlarm(alarm)
	}
	h.options.Logger.Info("recovering", "has_signing_record", h.signer.HasRecord(), "final_number", h.finality.GetHead().Header.Number)
	h.health.Start()
	h.observer.Start()
	h.restoreInputs()
	// The database may lack these certificates. They are verified again, because a record can be imported.
	if parent, void := h.signer.GetJustification(); parent != nil && h.environment.Chain.VerifyCertificate(parent) == nil {
		h.finality.AcceptCertificate(parent, nil)
		if void != nil && h.environment.IsEpochKnown(parent.Header.Number+1) && h.environment.Chain.GetChildEpoch(&parent.Header).VerifyVoidCertificate(void) == nil {
			h.finality.AcceptVoid(void)
		}
	}
	h.tick()
}

// restoreInputs passes on the certificates and lists of the last votes, which no other node may have any more.
func (h *Host) restoreInputs() {
	for _, certificate := range h.storedInputs.Certificates {
		h.finality.AcceptCertificate(certificate, nil)
	}
	for _, void := range h.storedInputs.Voids {
		h.finality.AcceptVoid(void)
	}
	for _, list := range h.storedInputs.Lists {
		h.lists.Store.AcceptList(h.environment.Self, &liststore.List{CertifiedList: list, Hash: list.Proposal.Hash()})
	}
	h.storedInputs = bucketstore.Inputs{}
}

// Close closes the signing record. It is called after the loop has stopped.
func (h *Host) Close() error { return h.signer.Close() }

func (h *Host) tick() {
	h.environment.Loop.After(tickInterval, h.tick)
	h.relay.Homes.Tick()
	h.attachment.Tick()
	h.epochs.Tick()
	h.notices.Tick()
	h.approver.Tick()
	h.recovery.Tick()
	h.surveyor.Tick()
	h.voter.Tick()
	h.blocks.Tick()
	h.pollFinality()
	h.lists.Tick()
	if !h.isHeadOverdue() { // A host that is cut off would conclude that no peer has its buckets.
		h.restorer.Tick(&h.finality.GetHead().Header, h.voter.GetVotedNumber())
	}
	h.advance()
	h.writer.Tick()
}

// advance takes every step that the latest event has made possible.
func (h *Host) advance() {
	h.recovery.Advance()
	h.blocks.Advance()
	h.publishStatus()
}

// reportFatal stops the host after a storage failure.
func (h *Host) reportFatal(err error) {
	if h.fatalErr == nil {
		h.fatalErr = err
		h.environment.Loop.Close()
		h.publishStatus()
		h.options.OnFatal(err)
	}
}

// HandleMessage implements wire.Handler.
func (h *Host) HandleMessage(sender wire.Peer, message wire.Message) {
	if isCostlyListMessage(message) {
		h.listBacklog.add(func() { h.routeMessage(sender, message) })
	} else {
		h.routeMessage(sender, message)
	}
}

func (h *Host) routeMessage(sender wire.Peer, message wire.Message) {
	if h.fatalErr != nil || h.restorer.HandleMessage(sender, message) || h.attachment.HandleMessage(sender, message) || h.relay.HandleMessage(sender, message) ||
		h.gossip.HandleMessage(sender, message) || h.lists.HandleMessage(sender, message) ||
		h.environment.HandleSumMessage(sender, message) || h.surveyor.HandleMessage(sender, message) || h.epochs.HandleMessage(sender, message) || h.notices.HandleMessage(sender, message) {
		return
	}
	switch message := message.(type) {
	case *wire.SealedBlock:
		h.sendDecision(sender, &message.Sealed.Header)
		h.blocks.HandleSealedBlock(sender, message)
	case *wire.BackupRequest:
		h.voter.HandleBackupRequest(sender, message)
	case *wire.Final:
		h.finality.HandleCertificate(sender, &message.Certificate)
		h.blocks.HandleAnnouncement(sender, &message.Certificate)
	case *wire.Void:
		h.finality.HandleVoid(sender, &message.Certificate)
	case *wire.ParticipationReport:
		h.observer.HandleReport(sender, message)
	case *wire.StoredBucketsRequest:
		h.buckets.HandleBucketsRequest(sender, message)
	default:
		if h.replies.Allow(sender) {
			h.handleRequest(sender, message)
		}
	}
}

// handleRequest takes the messages that cost one unit of the sender's reply budget.
func (h *Host) handleRequest(sender wire.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.FinalRequest:
		h.handleFinalRequest(sender, message)
	case *wire.SealedBlockRequest:
		h.blocks.HandleSealedBlockRequest(sender, message)
	case *wire.SealQuery:
		h.blocks.HandleSealQuery(sender, message)
	case *wire.UpdateProposal:
		h.approver.HandleProposal(sender, &message.Update, message.Route)
	case *wire.ClockQuery:
		h.environment.SendAnswer(&wire.ClockAnswer{UnixMS: h.environment.Loop.Now().UnixMilli()}, sender)
	case *wire.ReceiptQuery:
		h.buckets.HandleReceiptQuery(sender, message)
	case *wire.RecoveryQuery:
		h.recovery.HandleQuery(sender, message)
	case *wire.RecoveryAnswer:
		h.recovery.HandleAnswer(sender, message)
		h.scheduleAdvance()
	}
}

// scheduleAdvance counts the recovery answers of a short time together, because each count takes time in their number.
func (h *Host) scheduleAdvance() {
	if e := h.environment; !h.isAdvanceScheduled {
		h.isAdvanceScheduled = true
		e.Loop.After(min(time.Duration(len(e.NeighborHosts))*advanceDelayPerHost, maxAdvanceDelay), func() {
			h.isAdvanceScheduled = false
			h.advance()
		})
	}
}

// HandleConnect implements wire.Handler.
func (h *Host) HandleConnect(peer wire.Peer) {
	h.relay.Homes.HandleConnect(peer)
	h.attachment.HandleConnect(peer)
	h.gossip.HandleConnect(peer)
	h.finality.SendEvidence(peer)
	h.notices.Compare(peer)
	if h.environment.Directory.IsProducer(peer) {
		h.voter.ResendSignatures(peer)
	} else {
		h.recovery.HandleConnect(peer)
	}
}

// HandleDisconnect implements wire.Handler.
func (h *Host) HandleDisconnect(peer wire.Peer) {
	h.relay.Homes.HandleDisconnect(peer)
	h.attachment.HandleDisconnect(peer)
}
