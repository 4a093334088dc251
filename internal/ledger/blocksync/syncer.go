// Package blocksync brings a ledger up to the final chain, and serves other nodes that do so.
//
// A Syncer prefers blocks from its sources, then a snapshot, then the buckets that hosts store. Once it is current, it
// fetches the older blocks that its retention asks for, from its sources or else from hosts. Only verified
// certificates decide how far behind a node is: a peer's claim only suggests whom to ask.
package blocksync

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// catchUpDelay is how long a certified block may take to arrive as a proposal before it is fetched.
	catchUpDelay = 100 * time.Millisecond
	// rebuildDelay is how long a node waits for its sources before it asks hosts. It then asks them at once, for
	// rebuildDuration after the block that follows the last rebuilt one is due.
	rebuildDelay    = 600 * time.Millisecond
	rebuildDuration = 5 * time.Second
	// maxBlocksPerCommit bounds the blocks that are executed on one committed state, and synced together.
	maxBlocksPerCommit = 32
	// By default a snapshot replaces the blocks of snapshotLag, or snapshotLagTransfers transfers, for each snapshotLagAccounts
	// accounts. It never replaces fewer than those of minSnapshotLag, which become final during its download.
	snapshotLag          = 128 * time.Second
	minSnapshotLag       = 16 * time.Second
	snapshotLagTransfers = 2_000_000
	snapshotLagAccounts  = 3_000_000
	// backfillInterval limits the load of fetching old blocks.
	backfillInterval = 50 * time.Millisecond
)

// Follower is the role whose ledger a Syncer advances. Its methods run on the loop.
type Follower interface {
	// IsCommitting reports whether the ledger is being changed. No other commit starts meanwhile.
	IsCommitting() bool
	// IsExecuting reports whether the role has the block with hash, and commits it without the Syncer.
	IsExecuting(hash protocol.Hash) bool
	// AcceptCertificate takes a verified certificate. It calls onAccepted unless that conflicts with the final chain.
	AcceptCertificate(certificate *protocol.Certificate, onAccepted func())
	// CommitFetchedBlocks and InstallSnapshot call Backlog.Advance at once, and Syncer.Advance when they finish.
	CommitFetchedBlocks(blocks []ledger.FinalBlock)
	InstallSnapshot(certificate *protocol.Certificate)
}

// Options holds a Syncer's dependencies.
type Options struct {
	*environment.Environment
	Ledger   *ledger.Ledger
	Backlog  *Backlog
	Follower Follower
	// Sources holds the nodes that may have a ledger. GetClaim returns the latest heartbeat of a running one, or nil.
	Sources  []wire.Peer
	GetClaim func(wire.Peer) *wire.Heartbeat
	GetName  func(wire.Peer) string
	// IsGateway is set if every source may be hostile while the chain advances.
	IsGateway bool
	// StartsAtSnapshot fetches no block up to the ledger's first snapshot.
	StartsAtSnapshot bool
	// SnapshotDistance is the count of missing blocks from which a snapshot is faster than the blocks, or 0.
	SnapshotDistance uint64
}

// Syncer fetches final blocks. Its methods run on the loop.
type Syncer struct {
	Options
	Rebuilder *Rebuilder
	sources   sources
	hasState  bool

	blocksRequester
	// fetched holds the consecutive verified blocks after the head.
	fetched                                 []verifiedBlock
	isVerifying, isExecuting, isBackfilling bool
	nextBackfill                            time.Duration
	gapRebuilder                            gapRebuilder
	// history belongs to DescribeMissingHistory.
	history historyClaims

	// recordedNumber is that of the last certificate that recordHighestCertificate wrote.
	recordedNumber uint64
	// rebuildEnd is the uptime until which hosts are asked for blocks.
	rebuildEnd time.Duration
	hostFallback

	download *download
	// slowDownloadCount is the count of consecutive downloads that were too slow.
	slowDownloadCount int
	// hasInstalledSnapshot is set from a snapshot until the node is current. The blocks that became final during a
	// download are fetched, because a second snapshot would be just as old when it is installed.
	hasInstalledSnapshot bool
	// hasOldSnapshotOffer is set from a snapshot below the head until the node is current. It then prefers blocks too.
	hasOldSnapshotOffer bool

	fetchedBlocks, rebuiltBlocks, requestedChunks, installedSnapshots prometheus.Counter
}

// verifiedBlock is a block that its valid certificate commits to. ids is parallel to its transfers.
type verifiedBlock struct {
	*wire.FinalBlock
	ids    []protocol.Hash
	source wire.Peer
}

// NewSyncer returns an idle Syncer.
func NewSyncer(options Options) *Syncer {
	s := &Syncer{
		Options: options, blocksRequester: blocksRequester{requestSize: firstRequestSize, lateRequests: map[wire.Peer]*wire.BlocksRequest{}},
		hasState:           options.Ledger.HasState(),
		fetchedBlocks:      options.NewCounter("fetched_blocks", "Final blocks that were fetched or rebuilt to catch up."),
		rebuiltBlocks:      options.NewCounter("rebuilt_blocks", "Final blocks that were rebuilt from the hosts' buckets."),
		requestedChunks:    options.NewCounter("requested_snapshot_chunks", "Requests for a chunk of a snapshot, repeated ones included."),
		installedSnapshots: options.NewCounter("installed_snapshots", "Snapshots that were downloaded to catch up."),
	}
	s.sources = sources{Options: &s.Options, current: options.Sources[0], states: map[wire.Peer]sourceState{}}
	s.Rebuilder = &Rebuilder{Environment: options.Environment, onFinalBlock: s.Advance}
	s.gapRebuilder.Rebuilder = Rebuilder{Environment: options.Environment, onFinalBlock: func() {}}
	return s
}

func (s *Syncer) getSnapshotDistance() uint64 {
	return cmp.Or(s.SnapshotDistance, computeSnapshotDistance(s.Ledger.GetState().GetAccountCount(), s.Backlog.highest.Header.TransactionCount, s.GetCurrentEpoch().BlockInterval()))
}

// computeSnapshotDistance assumes that each missing block has blockSize transfers.
func computeSnapshotDistance(accountCount int, blockSize uint32, interval time.Duration) uint64 {
	interval = min(interval, time.Second)
	blockCount := min(uint64(snapshotLag/interval), max(uint64(minSnapshotLag/interval), snapshotLagTransfers/uint64(max(blockSize, 1))))
	return blockCount * uint64(max(accountCount/snapshotLagAccounts, 1))
}

// HandleMessage reports whether message is an answer to a Syncer, and handles it if so.
func (s *Syncer) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Blocks:
		s.handleBlocks(sender, message)
	case *wire.StoredBuckets:
		s.Rebuilder.handleBuckets(sender, message)
		s.gapRebuilder.handleBuckets(sender, message)
	case *wire.SnapshotManifest, *wire.SnapshotChunk:
		if s.download != nil && s.download.source == sender {
			s.download.handleMessage(message)
		}
	default:
		return false
	}
	return true
}

// HandleCertificate reports whether a block that is being rebuilt lacks a certificate of that number, and verifies it if so.
func (s *Syncer) HandleCertificate(sender wire.Peer, certificate *protocol.Certificate) bool {
	return s.Rebuilder.HandleCertificate(sender, certificate) || s.gapRebuilder.HandleCertificate(sender, certificate)
}

// AddCertificate takes an accepted certificate, and returns what Backlog.Add does.
func (s *Syncer) AddCertificate(certificate *protocol.Certificate, isNewHead bool) bool {
	isFirst := s.Backlog.Add(certificate)
	if isNewHead {
		s.recordHighestCertificate()
	}
	return isFirst
}

// IsRebuilding reports whether blocks currently come from hosts.
func (s *Syncer) IsRebuilding() bool { return s.Uptime < s.rebuildEnd }

// Advance takes the next steps. The role calls it on each tick and after each commit.
// The next blocks are fetched and verified while the last ones are executed and committed.
func (s *Syncer) Advance() {
	s.expireRequest()
	if s.download != nil {
		s.download.advance()
	}
	s.fetched = slices.DeleteFunc(s.fetched, func(block verifiedBlock) bool { return block.Block.Header.Number < s.Backlog.GetNextNumber() })
	if rebuilt := s.Rebuilder.takeBlocks(s.getMissingNumber()); len(rebuilt) > 0 {
		s.fetched = append(s.fetched, rebuilt...)
		s.rebuiltBlocks.Add(float64(len(rebuilt)))
		s.extendRebuilding()
	}
	if len(s.fetched) > 0 && !s.isExecuting && !s.Follower.IsCommitting() {
		s.executeNextBlocks()
	}
	s.recordHighestCertificate()
	s.sampleProgress()
	s.requestMissingData()
}

// getMissingNumber returns the lowest number after the head that is not fetched.
func (s *Syncer) getMissingNumber() uint64 {
	if len(s.fetched) == 0 {
		return s.Backlog.GetNextNumber()
	}
	return max(s.Backlog.GetNextNumber(), s.fetched[len(s.fetched)-1].Block.Header.Number+1)
}

func (s *Syncer) extendRebuilding() {
	s.rebuildEnd = s.Uptime + s.GetCurrentEpoch().BlockInterval() + rebuildDuration
}

func (s *Syncer) requestMissingData() {
	number, next := s.getMissingNumber(), s.Backlog.GetNext()
	isIdle := s.request == nil && !s.isVerifying && s.download == nil
	switch {
	case s.Backlog.IsEmpty() && !s.hasState:
		if isIdle {
			s.askSources(s.getFirstUsefulSnapshot())
		}
		return
	case s.Backlog.IsEmpty():
		if s.hasInstalledSnapshot, s.hasOldSnapshotOffer = false, false; isIdle && !s.Follower.IsCommitting() {
			s.requestBackfill()
		}
		return
	case number > s.Backlog.GetHighestNumber() || countPrefix(s.fetched, maxBlocksPerRequest) < len(s.fetched):
		return
	case s.hasState && len(s.fetched) == 0 && next != nil && s.Follower.IsExecuting(next.Header.Hash()):
		return
	}
	if isIdle && (s.Backlog.IsBehind() || s.Backlog.hasWaited(catchUpDelay)) {
		if !s.askSources(number) && s.Backlog.hasWaited(rebuildDelay) {
			s.extendRebuilding()
		}
	}
	hasSource := s.request != nil || s.isVerifying || s.download != nil
	if s.hasState && s.IsRebuilding() && (s.IsGateway || !hasSource) && s.Uptime >= s.sources.states[rebuiltSource].backoffEnd {
		s.Rebuilder.collectBlocks(number, s.Backlog)
	}
}

// askSources requests the blocks from number on, or a snapshot, and reports whether a source has either.
func (s *Syncer) askSources(number uint64) bool {
	isFar := !s.hasState || !s.hasInstalledSnapshot && !s.hasOldSnapshotOffer && s.Backlog.GetHighestNumber()-number >= s.getSnapshotDistance()
	switch {
	case !isFar && s.sources.selectNext(func(claim *wire.Heartbeat) bool { return hasBlock(claim, number) }):
		s.requestBlocks(number, s.requestSize)
	case s.Follower.IsCommitting(): // The last download's file may still be in use.
	case s.sources.selectNext(func(claim *wire.Heartbeat) bool { return claim.FinalNumber >= number }):
		s.startDownload()
	default:
		return false
	}
	return true
}

// RebuildSealedBlock collects a block that is not final from hosts, unless the next block is final.
func (s *Syncer) RebuildSealedBlock(sealed *protocol.SealedHeader, onComplete func(*protocol.Block)) {
	if s.Backlog.GetNext() == nil {
		s.Rebuilder.collectSealedBlock(sealed, onComplete)
	}
}
