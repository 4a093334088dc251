// Package blocksync brings a ledger up to the final chain, and serves other nodes that do so.
//
// A Syncer prefers blocks from producers, then a snapshot, then the buckets that hosts store. Once it is current, it
// fetches the older blocks that its retention asks for. Only verified certificates decide how far behind a node is:
// a peer's claim only suggests whom to ask.
package blocksync

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// catchUpDelay is how long a certified block may take to arrive as a proposal before it is fetched.
	catchUpDelay = 100 * time.Millisecond
	// rebuildDelay is how long a node waits for a producer with the next block, before it asks hosts.
	rebuildDelay = 600 * time.Millisecond
	// blocksTimeout is the wait for an answer. It doubles after each consecutive timeout, up to 2^maxTimeoutDoublings times.
	blocksTimeout       = time.Second
	maxTimeoutDoublings = 5
	// maxBlocksPerRequest and maxTransfersPerAnswer bound an answer, which always has room for one block.
	maxBlocksPerRequest   = 32
	maxTransfersPerAnswer = 16_000
	// By default a snapshot replaces the blocks of snapshotLag for each snapshotLagAccounts accounts.
	snapshotLag         = 128 * time.Second
	snapshotLagAccounts = 3_000_000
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
	// CommitFetchedBlock and InstallSnapshot call Backlog.Advance at once, and Syncer.Advance when they finish.
	CommitFetchedBlock(certificate *protocol.Certificate, block *ledger.Block)
	InstallSnapshot(certificate *protocol.Certificate, accounts *state.State)
}

// Options holds a Syncer's dependencies.
type Options struct {
	*environment.Environment
	Ledger    *ledger.Ledger
	Backlog   *Backlog
	Rebuilder *Rebuilder
	Follower  Follower
	// GetClaim returns the latest heartbeat of a running producer, and nil for any other.
	GetClaim func(wire.Peer) *wire.Heartbeat
	// SnapshotDistance is the count of missing blocks from which a snapshot is faster than the blocks, or 0.
	SnapshotDistance uint64
}

// Syncer fetches final blocks. Its methods run on the loop.
type Syncer struct {
	Options
	sources sources

	// request is outstanding at sources.current since sentUptime, or nil.
	request      *wire.BlocksRequest
	sentUptime   time.Duration
	timeoutCount int
	// fetched holds verified blocks from fetchedSource that await execution.
	fetched                                 []verifiedBlock
	fetchedSource                           wire.Peer
	isVerifying, isExecuting, isBackfilling bool
	nextBackfill                            time.Duration

	download *download
	// slowDownloadCount is the count of consecutive downloads that were too slow.
	slowDownloadCount int
	// hasInstalledSnapshot is set from a snapshot until the node is current. The blocks that became final during a
	// download are fetched, because a second snapshot would be just as old when it is installed.
	hasInstalledSnapshot bool

	fetchedBlocks, installedSnapshots prometheus.Counter
}

// verifiedBlock is a block that its valid certificate commits to. ids is parallel to its transfers.
type verifiedBlock struct {
	*wire.FinalBlock
	ids []protocol.Hash
}

// NewSyncer returns an idle Syncer.
func NewSyncer(options Options) *Syncer {
	if options.SnapshotDistance == 0 {
		lag := snapshotLag * time.Duration(max(options.Ledger.GetState().GetAccountCount()/snapshotLagAccounts, 1))
		options.SnapshotDistance = uint64(lag / min(options.Chain.BlockInterval(), time.Second))
	}
	return &Syncer{
		Options:            options,
		sources:            sources{Environment: options.Environment, getClaim: options.GetClaim, states: make([]sourceState, len(options.Chain.Producers))},
		fetchedBlocks:      options.NewCounter("fetched_blocks", "Final blocks that were fetched or rebuilt to catch up."),
		installedSnapshots: options.NewCounter("installed_snapshots", "Snapshots that were downloaded to catch up."),
	}
}

// HandleMessage reports whether message is a producer's answer to a Syncer, and handles it if so.
func (s *Syncer) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Blocks:
		s.handleBlocks(sender, message)
	case *wire.SnapshotManifest, *wire.SnapshotChunk:
		if s.download != nil && s.download.source == sender {
			s.download.handleMessage(message)
		}
	default:
		return false
	}
	return true
}

// Advance takes the next step. The role calls it on each tick and after each commit.
func (s *Syncer) Advance() {
	if s.request != nil && s.Uptime >= s.sentUptime+s.getTimeout() {
		s.request, s.timeoutCount = nil, min(s.timeoutCount+1, maxTimeoutDoublings)
		s.sources.reportFailure(s.sources.current, timeoutBackoff, "no answer")
	}
	s.fetched = slices.DeleteFunc(s.fetched, func(block verifiedBlock) bool { return block.Block.Header.Number < s.Backlog.GetNextNumber() })
	switch {
	case s.download != nil:
		s.advanceDownload()
	case s.Follower.IsCommitting() || s.isVerifying || s.isExecuting || s.request != nil:
	case len(s.fetched) > 0:
		s.executeNextBlock()
	case s.Backlog.IsEmpty():
		s.hasInstalledSnapshot = false
		s.requestBackfill()
	case s.Backlog.IsBehind() || s.Backlog.hasWaited(catchUpDelay):
		s.requestNextBlocks()
	}
}

func (s *Syncer) getTimeout() time.Duration { return blocksTimeout << s.timeoutCount }

func (s *Syncer) requestNextBlocks() {
	number, next := s.Backlog.GetNextNumber(), s.Backlog.GetNext()
	if next != nil && s.Follower.IsExecuting(next.Header.Hash()) {
		return
	}
	isFar := !s.hasInstalledSnapshot && s.Backlog.GetHighestNumber()-number >= s.SnapshotDistance
	hasState := func(claim *wire.Heartbeat) bool { return claim.FinalNumber >= number }
	switch {
	case !isFar && s.sources.selectNext(func(claim *wire.Heartbeat) bool { return hasBlock(claim, number) }):
		s.requestBlocks(number, maxBlocksPerRequest)
	case s.sources.selectNext(hasState):
		s.startDownload()
	case !s.Backlog.hasWaited(rebuildDelay) && s.fetchedSource != rebuiltSource:
	case next == nil:
		s.Rebuilder.requestCertificate(number)
	default:
		s.Rebuilder.Start(next.SealedHeader(), next.Backups, func(block *protocol.Block) {
			if !s.isVerifying {
				s.verifyNextBlocks(rebuiltSource, []wire.FinalBlock{{Certificate: *next, Block: *block}})
			}
		})
	}
}

func (s *Syncer) requestBlocks(first, count uint64) {
	s.request, s.sentUptime = &wire.BlocksRequest{FirstNumber: first, Count: uint32(count)}, s.Uptime
	s.Network.Send(s.request, s.sources.current)
}

func (s *Syncer) handleBlocks(sender wire.Peer, answer *wire.Blocks) {
	if s.request == nil || sender != s.sources.current || answer.FirstNumber != s.request.FirstNumber {
		return
	}
	blocks := answer.Blocks[:min(len(answer.Blocks), int(s.request.Count))]
	if s.request = nil; s.timeoutCount > 0 && s.Uptime-s.sentUptime < s.getTimeout()/4 {
		s.timeoutCount--
	}
	for offset := range blocks {
		if blocks[offset].Certificate.Header.Number != answer.FirstNumber+uint64(offset) {
			s.sources.reportFailure(sender, invalidResponseBackoff, "blocks are not the requested ones")
			return
		}
	}
	switch {
	case len(blocks) == 0:
		s.sources.reportFailure(sender, timeoutBackoff, "no blocks in the answer")
	case s.isInGap(answer.FirstNumber):
		s.backfill(sender, blocks)
	default:
		s.verifyNextBlocks(sender, blocks)
	}
	s.Advance()
}

// verifyBlocks checks that each certificate is valid and commits to its block.
func verifyBlocks(chain *protocol.Chain, blocks []wire.FinalBlock) (verified []verifiedBlock, _ error) {
	for index := range blocks {
		final := &blocks[index]
		if final.Block.Header != final.Certificate.Header {
			return nil, fmt.Errorf("%w: block and certificate of number %d have different headers", protocol.ErrInvalid, final.Block.Header.Number)
		}
		if err := chain.VerifyCertificate(&final.Certificate); err != nil {
			return nil, err
		}
		ids, err := chain.CheckBlockCommitment(&final.Block)
		if err != nil {
			return nil, err
		}
		verified = append(verified, verifiedBlock{final, ids})
	}
	return verified, nil
}

func (s *Syncer) verifyNextBlocks(source wire.Peer, blocks []wire.FinalBlock) {
	s.isVerifying = true
	s.Loop.Go(func() func() {
		verified, err := verifyBlocks(s.Chain, blocks)
		return func() {
			if s.isVerifying = false; err != nil {
				s.sources.reportFailure(source, invalidResponseBackoff, err)
			} else {
				s.fetched, s.fetchedSource = verified, source
			}
			s.Advance()
		}
	})
}

// executeNextBlock executes and commits the first fetched block.
func (s *Syncer) executeNextBlock() {
	final, source := s.fetched[0], s.fetchedSource
	s.fetched, s.isExecuting = s.fetched[1:], true
	execute := func() func() {
		body := &blockstore.Body{Header: final.Block.Header, Descriptors: final.Block.Descriptors, Transfers: final.Block.Transfers}
		block, err := ledger.ExecuteSealed(s.Ledger.GetState().NewView(nil), body, final.ids)
		return func() {
			s.isExecuting = false
			switch {
			case s.Follower.IsCommitting() || body.Header.Number != s.Backlog.GetNextNumber():
			case err != nil:
				s.fetched = nil
				s.sources.reportFailure(source, invalidResponseBackoff, err)
			default:
				s.fetchedBlocks.Inc()
				s.Follower.CommitFetchedBlock(&final.Certificate, block)
			}
		}
	}
	s.Follower.AcceptCertificate(&final.Certificate, func() { s.Loop.Go(execute) })
}

// RebuildSealedBlock collects a block that is not final from hosts, unless the Rebuilder is needed for a final one.
func (s *Syncer) RebuildSealedBlock(sealed *protocol.SealedHeader, onComplete func(*protocol.Block)) {
	if s.Backlog.GetNext() == nil {
		s.Rebuilder.Start(sealed, nil, onComplete)
	}
}

func (s *Syncer) startDownload() {
	number, highest := s.Backlog.GetNextNumber(), s.Backlog.GetHighestNumber()
	s.Logger.Info("downloading a snapshot", "peer", s.sources.current, "final_number", number-1, "highest_number", highest)
	minNumber := max(number, highest-min(highest, s.SnapshotDistance/2))
	s.download = newDownload(s.Environment, s.sources.current, minNumber, s.slowDownloadCount, s.Follower, s.advanceDownload)
}

func (s *Syncer) advanceDownload() {
	d := s.download
	switch d.tick(); {
	case errors.Is(d.err, errUnusableSource):
		s.slowDownloadCount++
		s.sources.reportFailure(d.source, timeoutBackoff, d.err)
	case d.err != nil:
		s.sources.reportFailure(d.source, invalidResponseBackoff, d.err)
	case d.accounts == nil || s.Follower.IsCommitting():
		return
	case d.certificate.Header.Number >= s.Backlog.GetNextNumber():
		s.slowDownloadCount, s.hasInstalledSnapshot = 0, true
		s.installedSnapshots.Inc()
		s.Follower.InstallSnapshot(d.certificate, d.accounts)
	}
	d.loop.Close()
	s.download = nil
}
