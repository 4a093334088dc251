// Package gossip spreads fraud proofs and evidence to every node, and detects conflicting signatures.
//
// A node that stores a new record pushes it to a few random peers if it is small, and offers it to more of them.
// A node that lacks an offered record pulls it. Nothing is stored or forwarded before it has been verified.
package gossip

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// Options are the dependencies of a Gossip. The callbacks run on the loop and may be nil.
type Options struct {
	Chain *protocol.Chain
	// Directory assigns the handles. If it is nil, they are the genesis positions.
	Directory *membership.Directory
	Self      wire.Peer
	Loop      eventloop.Loop
	Network   wire.Network
	Records   *records.Store
	Random    *rand.Rand
	// Overlay is nil without leaves.
	Overlay *membership.Overlay
	// IsEpochKnown is environment.Environment.IsEpochKnown. If it is nil, only the epochs up to the next number count as known.
	IsEpochKnown func(number uint64) bool
	// Logger may be nil.
	Logger *slog.Logger
	// OnFraud fires once for each sealed header that is proven invalid, after the proof is durable.
	// It does not fire again after a restart: use GetSealedFraudProof.
	OnFraud func(*protocol.FraudProof)
	// OnEvidence fires once for each stored evidence.
	OnEvidence func(*protocol.Evidence)
	// OnFatal receives a failed read, write or sync.
	OnFatal func(error)
}

// Gossip is one node's state machine. Its methods must be called on the loop, unless stated.
type Gossip struct {
	options Options
	peers   wire.PeerTable[peerState]
	pulls   map[wire.RecordKey]*pull
	// urgentQueue holds proofs against sealed headers, which finality waits for. backgroundQueue holds the rest.
	urgentQueue, backgroundQueue verificationQueue
	// proposalBudgets limits the bytes of proposal fraud proofs that are accepted from peers, by producer index.
	proposalBudgets []*rate.Limiter
	// newestRecord answers the requests that follow a notice without a database read.
	newestRecord     *wire.GossipRecord
	readCount        int
	isRepairTimerSet bool
	// pushCount is defaultPushCount, except in the comparison that journal/fraud-proofs.md reports.
	pushCount int
	detector  detector
	// listingCount is the count of peers with a listing. The node is not ready during one, until restoreDeadline.
	listingCount    int
	restoreDeadline time.Time
}

type peerState struct {
	// mutedUntil ends the time in which the peer is ignored because it sent an invalid record.
	mutedUntil time.Time
	// offerCount is the count of pulls that have the peer as a source.
	offerCount int
	// jobCount is the count of the peer's records that await verification.
	jobCount int
	// uploadBudget is created by the peer's first request.
	uploadBudget *rate.Limiter
	// listing is nil unless the peer's fraud proofs are being listed. This node has those up to the peer's listedSequence.
	listing        *listing
	listedSequence uint64
	nextListing    time.Time
}

// New returns a state machine that needs no start: it acts on the first call.
func New(options Options) *Gossip {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.Directory = options.Directory.Bind(options.Chain)
	if options.IsEpochKnown == nil {
		options.IsEpochKnown = func(number uint64) bool {
			return !options.Directory.CanChange() || number <= options.Records.GetLatestCertificate().Header.Number+1
		}
	}
	g := &Gossip{
		options:         options,
		pulls:           map[wire.RecordKey]*pull{},
		backgroundQueue: verificationQueue{pause: backgroundPause},
		pushCount:       defaultPushCount,
		detector:        newDetector(),
		restoreDeadline: options.Loop.Now().Add(listingTimeout),
	}
	for range protocol.MaxProducerCount {
		g.proposalBudgets = append(g.proposalBudgets, rate.NewLimiter(proposalBytesPerSecond, proposalBurstSize))
	}
	return g
}

// HandleMessage reports whether message belongs to this package.
func (g *Gossip) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.GossipNotice:
		g.handleNotice(sender, message)
	case *wire.GossipRequest:
		g.handleRequest(sender, message.Key)
	case *wire.GossipRecord:
		g.handleRecord(sender, message)
	case *wire.ProofListRequest:
		g.handleProofListRequest(sender, message)
	case *wire.ProofList:
		g.handleProofList(sender, message)
	default:
		return false
	}
	return true
}

// HandleConnect offers recent records to a peer that may have missed them.
func (g *Gossip) HandleConnect(peer wire.Peer) {
	g.sendRepairNotice(peer)
	g.setRepairTimer()
}

// PublishFraudProof verifies, stores and spreads this node's own finding. OnFraud follows, unless it fired already.
func (g *Gossip) PublishFraudProof(proof *protocol.FraudProof) {
	g.enqueueLocal(NewFraudProofMessage(proof))
}

// SubmitFraudProof implements service.Node. It verifies and syncs on the calling goroutine and is safe for concurrent use.
func (g *Gossip) SubmitFraudProof(proof *protocol.FraudProof) (*protocol.FraudError, error) {
	message := NewFraudProofMessage(proof)
	outcome := g.verifyAndStore(message)
	if errors.Is(outcome.invalidErr, protocol.ErrUnknownEpoch) {
		return nil, api.NewError(api.CodeNotReady, "this node cannot verify the proof yet: %v", outcome.invalidErr)
	} else if outcome.invalidErr != nil {
		return nil, api.NewError(api.CodeInvalidFraudProof, "%v", outcome.invalidErr)
	}
	g.options.Loop.Post(func() { g.handleOutcome(message, outcome) })
	return outcome.fraud, outcome.storageErr
}

// GetSealedFraudProof returns the stored proof against a sealed header, or nil. It reads the database only if there is one.
func (g *Gossip) GetSealedFraudProof(headerHash protocol.Hash) *protocol.FraudProof {
	proof, err := g.options.Records.GetSealedFraudProof(headerHash)
	g.reportStorageError(err)
	return proof
}

// NewFraudProofMessage returns the message that carries proof. It does not verify proof.
func NewFraudProofMessage(proof *protocol.FraudProof) *wire.GossipRecord {
	return &wire.GossipRecord{Key: records.GetFraudProofKey(proof), Data: protocol.Encode(proof)}
}

// NewEvidenceMessage returns the message that carries evidence. It does not verify evidence.
func NewEvidenceMessage(chain *protocol.Chain, evidence *protocol.Evidence) *wire.GossipRecord {
	return &wire.GossipRecord{Key: records.GetEvidenceKey(chain, evidence), Data: protocol.Encode(evidence)}
}

func (g *Gossip) isMuted(peer wire.Peer) bool {
	return g.options.Loop.Now().Before(g.peers.At(peer).mutedUntil)
}

func (g *Gossip) reportStorageError(err error) {
	if err != nil && g.options.OnFatal != nil {
		g.options.OnFatal(err)
	}
}
