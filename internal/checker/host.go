// Package checker is the state machine of a host, which runs one or more checkers and holds no account state.
//
// A sealed header becomes a block (block.go). The host fetches and verifies its buckets (buckets.go) while the signer
// syncs its record, then votes (votes.go, backups.go) or voids the height (fraud.go). finality.go follows the
// certificates, recovery.go decides when a restarted host may sign, and requests.go answers peers.
// Package inclusion handles inclusion lists.
package checker

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/checker/inclusion"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/node/health"
	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// tickInterval paces retries and writes. No step of an undisturbed block waits for it.
const tickInterval = 100 * time.Millisecond

// Host implements wire.Handler and service.Checker. Only the methods of service.Checker are safe for concurrent use.
type Host struct {
	options Options
	// chain is Options.Chain with a cache of valid seals.
	chain            *protocol.Chain
	self             wire.Peer
	producers, hosts []wire.Peer

	signer  *signer.Signer
	queue   *verification.Queue
	relay   *relay.Receiver
	gossip  *gossip.Gossip
	lists   *inclusion.Manager
	buckets *bucketstore.Store
	budgets budgets
	metrics metrics

	finality *finality.Tracker
	health   *health.Monitor
	// syncedHead is the head that the status reports, so that a power loss never lowers final_number.
	syncedHead     *protocol.Certificate
	previousNumber uint64
	// announced holds each producer's latest unverified certificate, which the next header may name.
	announced    []*protocol.Certificate
	nextPollTime time.Time

	// blocks holds the undecided blocks and the latest final one, in order of arrival.
	blocks []*block
	// earlyBackups holds each producer's latest request for a header that is not in blocks.
	earlyBackups []*wire.BackupRequest
	recovery     recovery
	receipts     receiptQueue
	isFlushing   bool
	fatalErr     error

	snapshot atomic.Pointer[statusSnapshot]
}

// New opens the signing record and returns a host that is recovering.
func New(options Options) (*Host, error) {
	if err := options.Settings.Validate(); err != nil {
		return nil, err
	}
	if options.Index < 0 || options.Index >= len(options.Chain.Hosts) {
		return nil, fmt.Errorf("host index %d is not below the host count %d", options.Index, len(options.Chain.Hosts))
	}
	chain, settings := verification.CacheSeals(options.Chain), &options.Settings
	h := &Host{
		options: options, chain: chain, self: wire.GetHostPeer(chain, options.Index),
		producers: wire.ListProducers(chain), hosts: wire.ListHosts(chain),
		queue: verification.NewQueue(chain, options.Loop, options.Logger), budgets: newBudgets(chain, options.Index),
		announced:    make([]*protocol.Certificate, len(chain.Producers)),
		earlyBackups: make([]*wire.BackupRequest, len(chain.Producers)),
		recovery:     newRecovery(options.Random.Uint64(), len(chain.Hosts)),
	}
	var err error
	if h.buckets, err = bucketstore.Open(chain, options.Database, settings.BucketCacheMiB<<20, settings.BucketStoreMiB<<20); err != nil {
		return nil, err
	}
	h.signer, err = signer.Open(signer.Options{
		Chain: chain, Host: options.Index, Keys: options.Keys, Loop: options.Loop, FileSystem: options.FileSystem,
		Logger: options.Logger, SignPerChecker: settings.SignPerChecker, OnFatal: h.reportFatal,
	})
	if err != nil {
		return nil, err
	}
	if err := h.openFinality(); err != nil {
		return nil, errors.Join(err, h.signer.Close())
	}
	h.createComponents()
	h.publishStatus()
	h.registerMetrics()
	return h, nil
}

func (h *Host) createComponents() {
	options := &h.options
	h.relay = relay.NewReceiver(relay.Options{
		Chain: h.chain, Self: h.self, Loop: options.Loop, Network: options.Network, Random: options.Random, Settings: options.Settings.Relay,
	})
	h.gossip = gossip.New(gossip.Options{
		Chain: h.chain, Self: h.self, Loop: options.Loop, Network: options.Network, Records: options.Records,
		Random: options.Random, Logger: options.Logger, OnFraud: h.handleFraudProof, OnFatal: h.reportFatal,
	})
	h.lists = inclusion.New(inclusion.Options{
		Chain: h.chain, Host: options.Index, Loop: options.Loop, Network: options.Network, Records: options.Records,
		Signer: h.signer, Finality: h.finality, Queue: h.queue, Random: options.Random, Logger: options.Logger,
		MaxPendingTransfers: options.Settings.MaxPendingTransfers, AlwaysHold: options.Settings.AlwaysHold,
		AllowReply:      h.allowReply,
		QueryOwnBuckets: func(query *wire.ReceiptQuery) { h.handleReceiptQuery(h.self, query) },
		OnProposal:      h.gossip.ObserveListProposal, OnCertifiedList: h.advance, OnFatal: h.reportFatal,
	})
}

// Start starts recovery and the host's timers. It runs on the loop.
func (h *Host) Start() {
	if alarm := h.signer.GetAlarm(); alarm != "" {
		h.finality.RaiseAlarm(alarm)
	} else if alarm := h.finality.GetAlarm(); alarm != "" {
		h.signer.RaiseAlarm(alarm)
	}
	h.options.Logger.Info("recovering", "has_signing_record", h.signer.HasRecord(), "final_number", h.finality.GetHead().Header.Number)
	h.health.Start()
	h.tick()
}

// Close closes the signing record. It is called after the loop has stopped.
func (h *Host) Close() error { return h.signer.Close() }

func (h *Host) tick() {
	h.options.Loop.After(tickInterval, h.tick)
	h.sendRecoveryQueries()
	h.retryBlocks()
	h.pollFinality()
	h.lists.Tick()
	h.advance()
	h.flushBuckets()
}

// advance takes every step that the latest event has made possible.
func (h *Host) advance() {
	h.advanceRecovery()
	for _, block := range h.blocks {
		h.advanceBlock(block)
	}
	h.publishStatus()
}

// reportFatal stops signing after a storage failure. err may be nil.
func (h *Host) reportFatal(err error) {
	if err != nil && h.fatalErr == nil {
		h.fatalErr = err
		h.signer.Stop()
		h.publishStatus()
		h.options.OnFatal(err)
	}
}

// HandleMessage implements wire.Handler.
func (h *Host) HandleMessage(sender wire.Peer, message wire.Message) {
	if h.relay.HandleMessage(sender, message) || h.gossip.HandleMessage(sender, message) || h.lists.HandleMessage(sender, message) {
		return
	}
	switch message := message.(type) {
	case *wire.SealedBlock:
		h.handleSealedBlock(sender, message)
	case *wire.BackupRequest:
		h.handleBackupRequest(sender, message)
	case *wire.Final:
		h.handleFinal(sender, &message.Certificate)
	case *wire.Void:
		h.finality.HandleVoid(sender, &message.Certificate)
	case *wire.RecoveryAnswer:
		h.handleRecoveryAnswer(sender, message)
	case *wire.StoredBucketRequest:
		h.handleStoredBucketRequest(sender, message)
	case *wire.ReceiptQuery:
		h.handleReceiptQuery(sender, message)
	default:
		h.handleQuery(sender, message)
	}
}

// HandleConnect implements wire.Handler.
func (h *Host) HandleConnect(peer wire.Peer) {
	h.gossip.HandleConnect(peer)
	h.finality.SendEvidence(peer)
	if !peer.IsProducer(h.chain) {
		h.queryHosts(peer)
		return
	}
	for _, block := range h.blocks {
		if !h.finality.IsDecided(block.getHeight()) {
			h.resendSignatures(block, peer)
		}
	}
}

// HandleDisconnect implements wire.Handler.
func (h *Host) HandleDisconnect(wire.Peer) {}

// samplePeers returns up to count random connected peers.
func (h *Host) samplePeers(peers []wire.Peer, count int) []wire.Peer {
	var sample []wire.Peer
	for _, index := range h.options.Random.Perm(len(peers)) {
		if len(sample) == count {
			break
		}
		if peers[index] != h.self && h.options.Network.IsConnected(peers[index]) {
			sample = append(sample, peers[index])
		}
	}
	return sample
}
