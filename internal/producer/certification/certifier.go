// Package certification takes a sealed header to its certificate or void certificate. It asks hosts for votes,
// relays the buckets, aggregates the votes and records them for auditors.
package certification

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/monitoring/participation"
	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/instance"
	"github.com/sitarapay/bucketchain/internal/producer/liveness"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxSealsPerHeight bounds the sealed headers whose votes are kept. More than one means a dishonest quorum.
	maxSealsPerHeight = 4
	// keptHeightCount is the count of finished heights whose late votes are recorded.
	keptHeightCount = 2
)

// Options holds a Certifier's dependencies.
type Options struct {
	*environment.Environment
	Records  *records.Store
	Gossip   *gossip.Gossip
	Liveness *liveness.Table
	Recorder *participation.Recorder
	// WorkerCount bounds the concurrent verifications of votes.
	WorkerCount             int
	DisableBackupPrediction bool
	Relay                   relay.Settings
	// GetListSet returns the set that the votes on header should cover, and those of its lists that a host has asked for.
	GetListSet func(header, parent *protocol.Header) (set, required protocol.ListSet)
	// OnCertificate and OnVoid receive the outcome that this producer aggregated.
	OnCertificate func(*protocol.Certificate)
	OnVoid        func(*protocol.VoidCertificate)
}

// Certifier holds the sealed headers of the recent heights. Its methods run on the loop.
type Certifier struct {
	Options
	// epoch follows the current one. responsiveness uses its host indexes.
	epoch          *membership.Epoch
	distributor    *relay.Distributor
	verifier       *aggregator.Verifier
	responsiveness *aggregator.Responsiveness
	// height is that of the base instance.
	height       uint64
	sealedBlocks []*sealedBlock
	// requested is the latest block for which votes were requested, or nil.
	requested *sealedBlock
	early     *instance.EarlyMessages
	// votingTime is the time from the seal to the last certificate that this producer built.
	votingTime  time.Duration
	attachments *attachmentTable
	// coverageTimes holds, for the latest blocks that got so far, the time until aggregates covered half of the assigned leaves.
	coverageTimes [2]time.Duration

	fallbackRequests prometheus.Counter
	assignedLeaves   prometheus.Gauge
	backupRequests   prometheus.Counter
	slowestBucket    prometheus.Gauge
	resentShardCount atomic.Uint64
}

// sealedBlock is a verified sealed header with the votes for it.
type sealedBlock struct {
	sealed *protocol.SealedHeader
	hash   protocol.Hash
	// epoch is that of the instance, or from finality.Tracker.FindHeaderEpoch if the instance had ended.
	epoch      *membership.Epoch
	committees *protocol.Committees
	// uptime tells when this producer learned the seal.
	uptime time.Duration
	// instance is nil once the block's instance has ended. aggregator is nil if it had when the seal arrived.
	instance   *instance.Instance
	aggregator *aggregator.Aggregator
	verifier   *aggregator.Verifier
	voidVotes  *pool.Signatures
	// named is the certificate that the header names, and void that of the previous height. Either may be nil.
	named *protocol.Certificate
	void  *protocol.VoidCertificate
	votes voteRecord
	voteRequest
	delegation
}

// New returns a Certifier without sealed headers.
func New(options Options) *Certifier {
	epoch := options.GetCurrentEpoch()
	c := &Certifier{
		Options: options, epoch: epoch, verifier: aggregator.NewVerifier(options.Loop, options.Chain, options.WorkerCount),
		responsiveness: aggregator.NewResponsiveness(len(epoch.Hosts)), early: instance.NewEarlyMessages(options.Environment),
		attachments:      newAttachmentTable(options.Environment),
		fallbackRequests: options.NewCounter("leaf_fallbacks", "Requests to a leaf for a vote that its active host had not delivered in time."),
		assignedLeaves:   options.NewGauge("assigned_leaves", "Leaves that vote through their active host on the latest block."),
		backupRequests:   options.NewCounter("backup_requests", "Backup committees that this producer requested."),
		slowestBucket:    options.NewGauge("slowest_bucket_seconds", "Time from the seal until the last bucket had a verified quorum, in the last own certificate."),
	}
	c.distributor = relay.NewDistributor(relay.Options{
		Chain: c.Chain, Directory: c.Directory, Self: c.Self, Loop: c.Loop, Network: c.Network, Random: c.Random, Overlay: c.Overlay,
	}, c.Relay, c.IsResponsive)
	c.readConnections()
	promauto.With(c.Metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: c.MetricPrefix + "relay_resent_shards_total", Help: "Shards that hosts pulled from this producer, counted once for each host.",
	}, func() float64 { return float64(c.resentShardCount.Load()) })
	return c
}

func (c *Certifier) readConnections() {
	for _, peer := range c.epoch.HostPeers {
		c.SetConnected(peer, c.Network.IsConnected(peer))
	}
}

// followMembers keeps the responsiveness of the hosts that stay in the pool.
func (c *Certifier) followMembers() {
	if epoch := c.GetCurrentEpoch(); epoch.Base != c.epoch.Base {
		c.epoch, c.responsiveness = epoch, c.responsiveness.Reindex(membership.MapIndexes(epoch.HostPeers, c.epoch.GetHostIndex))
		c.readConnections()
	}
}

// Advance runs when the instance of height becomes the base. It forgets the sealed headers of old heights.
func (c *Certifier) Advance(height uint64) {
	c.height = height
	c.followMembers()
	c.Recorder.Advance(height)
	for _, block := range c.sealedBlocks {
		if block.instance != nil && block.sealed.Header.Height == height {
			block.aggregator.RecordParentCertificate()
			c.startFallbackTimer(block)
		}
	}
	c.sealedBlocks = slices.DeleteFunc(c.sealedBlocks, func(block *sealedBlock) bool {
		isOld := block.sealed.Header.Height+keptHeightCount < height
		if isOld {
			c.writeVotes(block)
			if block.aggregator != nil {
				block.aggregator.Stop()
			}
		}
		return isOld
	})
	c.distributor.Release(height - 1)
}

// Stop ends the aggregation for an instance that has ended. Late votes are still recorded.
func (c *Certifier) Stop(ended *instance.Instance) {
	for _, block := range c.sealedBlocks {
		if block.instance != ended {
			continue
		}
		ended.MarkStageAt(api.StageVotes, block.votes.lastTime)
		block.aggregator.Stop()
		block.voidVotes.Close()
		block.instance = nil
		c.writeVotes(block)
	}
}

// IsSealNeeded reports whether header is new, and of a recent height that has room for it. If its instance is open, the
// headers of other instances do not count.
func (c *Certifier) IsSealNeeded(header *protocol.Header, isOpen bool) bool {
	count := 0
	for _, block := range c.sealedBlocks {
		if block.sealed.Header == *header {
			return false
		} else if other := &block.sealed.Header; other.Height == header.Height && (!isOpen || c.Chain.GetInstanceID(other) == c.Chain.GetInstanceID(header)) {
			count++
		}
	}
	return count < maxSealsPerHeight && header.Height+keptHeightCount >= c.height
}

// AddSeal starts to collect the votes for a seal that is valid in epoch, and for which IsSealNeeded holds. open is its instance, or nil
// if that has ended. Hosts are asked to vote on the first seal of an instance only.
// named is the certificate that the header names, or nil.
func (c *Certifier) AddSeal(sealed *protocol.SealedHeader, epoch *membership.Epoch, open *instance.Instance, named *protocol.Certificate) {
	block := &sealedBlock{sealed: sealed, hash: sealed.Header.Hash(), epoch: epoch, committees: epoch.NewCommittees(sealed.Seed()), uptime: c.Uptime, instance: open}
	block.votes.nextWrite = c.Uptime + voteWriteInterval
	c.sealedBlocks = append(c.sealedBlocks, block)
	c.AttachNamed(block.hash, named)
	c.Gossip.ObserveSealedHeader(sealed)
	if open != nil {
		c.startAggregation(block)
	}
	c.early.Replay(c.handleHostMessage)
	c.observeAggregates(sealed.Header.Height)
}

func (c *Certifier) startAggregation(block *sealedBlock) {
	open, startTime := block.instance, c.Loop.Now()
	block.void, block.verifier = open.Void, c.verifier.ForEpoch(block.epoch.Epoch)
	c.followMembers()
	first, responsiveness := c.findRequested(open), c.responsiveness
	if block.epoch.Base != c.epoch.Base { // The producer is catching up.
		responsiveness = aggregator.NewResponsiveness(len(block.epoch.Hosts))
	} else if first == nil {
		block.assignment = c.attachments.assignLeaves(block.epoch, func(host int) bool { return c.isUsableActiveHost(block, host) })
	}
	block.aggregator = aggregator.New(aggregator.Config{
		Verifier: block.verifier, Responsiveness: responsiveness, Sealed: block.sealed, Committees: block.committees,
		Assignment: block.assignment, DisablePrediction: c.DisableBackupPrediction,
		OnCertificate: func(certificate *protocol.Certificate) {
			c.votingTime = c.Loop.Now().Sub(startTime)
			c.slowestBucket.Set(c.votingTime.Seconds())
			c.OnCertificate(certificate)
		},
		RequestBackups: func(listSet protocol.ListSet, requests []wire.Committee) { c.requestBackups(block, listSet, requests) },
	})
	listSet, _ := c.GetListSet(&block.sealed.Header, open.Parent)
	if first != nil {
		c.Logger.Error("producers sealed two headers at one height", "height", open.Height, "first", first.hash, "second", block.hash)
		block.aggregator.AddListSet(listSet)
		return
	}
	c.requested = block
	c.Recorder.RecordSeal(open.Height)
	c.startDelegation(block)
	c.requestVotes(block, listSet)
}

// AttachNamed keeps named, which may be nil, if the sealed header with hash names it.
func (c *Certifier) AttachNamed(hash protocol.Hash, named *protocol.Certificate) {
	if block := c.findSealedBlock(hash); block != nil && block.named == nil && named != nil && named.Hash() == block.sealed.Header.ParentCertificateHash {
		block.named = named
	}
}

func (c *Certifier) findSealedBlock(hash protocol.Hash) *sealedBlock {
	for _, block := range c.sealedBlocks {
		if block.hash == hash {
			return block
		}
	}
	return nil
}

// findRequested returns the block of an open instance for which votes were requested, or nil.
func (c *Certifier) findRequested(open *instance.Instance) *sealedBlock {
	for _, block := range c.sealedBlocks {
		if block.instance == open && block.isRequested() {
			return block
		}
	}
	return nil
}

// HandleMessage reports whether message is for the Certifier, and handles it if so.
func (c *Certifier) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Vote, *wire.VoidVote:
		if !c.Directory.IsProducer(sender) {
			c.handleHostMessage(sender, message)
		}
	case *wire.AggregateVote:
		c.handleAggregate(sender, message)
	case *wire.AggregateVoidVote:
		c.handleVoidAggregate(sender, message)
	case *wire.Attachments:
		c.attachments.handleReport(sender, message)
	case *wire.SealedBlockRequest:
		// A host takes the answer as a request for votes.
		if block := c.findSealedBlock(message.HeaderHash); block != nil && block.isRequested() {
			c.Network.Send(block.newMessage(true), sender)
		}
	default:
		return c.distributor.HandleMessage(sender, message)
	}
	return true
}

func (c *Certifier) handleHostMessage(sender wire.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.Vote:
		c.handleVote(sender, message)
	case *wire.VoidVote:
		c.handleVoidVote(sender, message)
	}
}

// SetConnected records the state of the connection to a host. A leaf needs none, and is judged by its votes alone.
func (c *Certifier) SetConnected(host wire.Peer, isConnected bool) {
	if index := c.epoch.GetHostIndex(host); index >= 0 {
		c.responsiveness.SetConnected(index, isConnected || c.Overlay.IsLeaf(host))
	}
}

// GetSealedBlock returns the message that announces the first seal of an open instance, or nil if this producer has
// not known one for minAge.
func (c *Certifier) GetSealedBlock(open *instance.Instance, minAge time.Duration) *wire.SealedBlock {
	if block := c.findRequested(open); block != nil && c.Uptime >= block.uptime+minAge {
		return block.newMessage(true)
	}
	return nil
}

// Tick repeats the vote requests and writes the votes that are due.
func (c *Certifier) Tick() {
	c.followMembers()
	for _, block := range c.sealedBlocks {
		c.repeatVoteRequestIfDue(block)
	}
	c.flushVotes()
	c.resentShardCount.Store(c.distributor.GetResentShardCount())
}

// IsAbsent reports, for operators, whether a producer is suspected, or a host is disconnected or overdue with a vote.
func (c *Certifier) IsAbsent(peer wire.Peer) bool {
	if c.Directory.IsProducer(peer) {
		return c.Liveness.IsSuspected(peer)
	}
	return !c.IsReachable(peer) || c.Recorder.IsSilent(peer)
}

// IsResponsive reports whether a producer or host is believed to be working.
func (c *Certifier) IsResponsive(peer wire.Peer) bool {
	if c.Directory.IsProducer(peer) {
		return !c.Liveness.IsSuspected(peer)
	}
	host, block := c.epoch.GetHostIndex(peer), c.requested
	// The backups of the block during which hosts fail must not be relayed through those hosts.
	return host >= 0 && c.responsiveness.IsResponsive(host) && (block == nil || block.instance == nil || block.epoch.Base != c.epoch.Base || !block.aggregator.IsOverdue(host))
}
