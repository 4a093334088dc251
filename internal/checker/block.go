package checker

import (
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxBlockCount bounds Host.blocks. Honest producers need two: the latest final block and the next.
	maxBlockCount = 6
	// observedHeightCount is how far below the decided height a sealed header is still checked for a double seal.
	observedHeightCount = 8
	// headerFanout is the count of hosts to which a new sealed header is passed.
	headerFanout = 3
)

// block is a header with a verified seal, and this host's work on it.
type block struct {
	sealed     *protocol.SealedHeader
	hash       protocol.Hash
	committees *protocol.Committees
	// source is the latest peer that sent the header.
	source wire.Peer
	// pulledPeers were asked for missing inputs since the last tick.
	pulledPeers []wire.Peer
	// isClosed is set when the block leaves Host.blocks.
	isClosed bool

	// parent is the certificate that the header names. It may be unverified while justification is nil.
	parent             *protocol.Certificate
	parentAttemptCount int
	// justification is set once the parent is verified and the height follows from it.
	justification *signer.Block
	// context is set once the parent and its lists are known.
	context *protocol.BlockContext

	bucketWork
	voteWork
	fraudWork

	stages map[string]float64
}

func (b *block) getHeight() uint64 { return b.sealed.Header.Height }

func (h *Host) findBlock(hash protocol.Hash) *block {
	for _, block := range h.blocks {
		if block.hash == hash {
			return block
		}
	}
	return nil
}

func (h *Host) handleSealedBlock(sender wire.Peer, message *wire.SealedBlock) {
	sealed, isProducer := &message.Sealed, sender.IsProducer(h.chain)
	if h.finality.IsDecided(sealed.Header.Height) && isProducer {
		h.sendDecision(sender, &sealed.Header)
	}
	if h.finality.GetDecidedHeight() >= observedHeightCount && sealed.Header.Height <= h.finality.GetDecidedHeight()-observedHeightCount {
		return
	}
	// The certificates are verified beside the seal. They are worth having even if the seal is invalid.
	parent := message.Parent
	if parent != nil && parent.Header.Number > h.finality.GetHead().Header.Number {
		h.finality.VerifyCertificate(sender, parent)
	}
	if message.Void != nil {
		h.finality.HandleVoid(sender, message.Void)
	}
	h.queue.Verify(sender, verification.ComputeKey(sealed), func() error { return h.chain.VerifySeal(sealed) }, func() {
		block := h.openBlock(sealed, sender)
		if block == nil {
			return
		}
		if block.parent == nil && parent != nil && parent.Hash() == sealed.Header.ParentCertificateHash {
			block.parent = parent
		}
		if isProducer {
			h.handleVoteRequest(block, sender, message.ListSet)
		}
		h.advanceBlock(block)
		if isProducer {
			h.verifyParent(block, sender)
			h.pullInputs(block, sender)
		}
	})
}

// sendDecision tells a producer that still works on a decided height how it ended.
func (h *Host) sendDecision(producer wire.Peer, header *protocol.Header) {
	// An announcement that merely crossed the certificate needs no answer.
	isRecent := header.Height == h.finality.GetHead().Header.Height && h.health.GetTimeSinceHead() < pollInterval
	if isRecent || !h.allowReply(producer) {
		return
	}
	void, err := h.options.Records.GetVoidCertificate(header.Height)
	if h.reportFatal(err); void != nil {
		h.options.Network.Send(&wire.Void{Certificate: *void}, producer)
	} else if !h.sendCertificate(producer, header.Number) {
		h.sendCertificate(producer, 0)
	}
}

// openBlock returns the block of a header with a verified seal, or nil if its height is decided.
func (h *Host) openBlock(sealed *protocol.SealedHeader, source wire.Peer) *block {
	h.gossip.ObserveSealedHeader(sealed)
	if h.finality.IsDecided(sealed.Header.Height) {
		return nil
	}
	hash := sealed.Header.Hash()
	if existing := h.findBlock(hash); existing != nil {
		existing.source = source
		return existing
	}
	if len(h.blocks) == maxBlockCount {
		// The oldest goes, unless it is the only header of its height that this host may still sign.
		signed := h.signer.GetSignedHeader()
		oldest := h.blocks[slices.IndexFunc(h.blocks, func(block *block) bool { return signed == nil || block.sealed.Header != signed.Header })]
		h.closeBlocks(func(block *block) bool { return block == oldest })
	}
	opened := &block{sealed: sealed, hash: hash, committees: h.chain.NewCommittees(sealed.Seed()), source: source, stages: map[string]float64{}}
	opened.requests = make([][]*ballot, len(h.producers))
	h.blocks = append(h.blocks, opened)
	h.recordStage(opened, api.StageSeal)
	h.fetchFirstBuckets(opened)
	h.loadFraudProof(opened)
	h.options.Network.Send(&wire.SealedBlock{Sealed: *sealed}, h.samplePeers(h.hosts, headerFanout)...)
	return opened
}

// closeDecidedBlocks keeps the latest final block, so that a slow host finishes its vote and serves its buckets.
func (h *Host) closeDecidedBlocks() {
	if block := h.findBlock(h.finality.GetHead().Header.Hash()); block != nil {
		h.recordStage(block, api.StageCertificate)
	}
	h.closeBlocks(func(block *block) bool {
		return h.finality.IsDecided(block.getHeight()) && block.sealed.Header != h.finality.GetHead().Header
	})
	h.relay.Release(h.finality.GetDecidedHeight())
}

// closeBlocks replaces Host.blocks, so a caller that is iterating over it is undisturbed.
func (h *Host) closeBlocks(isMatch func(*block) bool) {
	h.blocks = slices.DeleteFunc(slices.Clone(h.blocks), func(block *block) bool {
		if block.isClosed = isMatch(block); block.isClosed {
			h.saveVotes(block)
		}
		return block.isClosed
	})
}

// advanceBlock takes every step that is possible for block. It is idempotent.
func (h *Host) advanceBlock(block *block) {
	if block.isClosed {
		return
	}
	h.resolveInputs(block)
	h.verifyBuckets(block)
	switch {
	case block.justification == nil:
	case block.proof != nil:
		h.signVoidVote(block)
	default:
		h.signVotes(block)
	}
}

// recordStage notes the first end of a stage, and publishes the timings once the block is final.
func (h *Host) recordStage(block *block, stage string) {
	header := &block.sealed.Header
	if _, exists := block.stages[stage]; exists {
		return
	}
	block.stages[stage] = float64(h.options.Loop.Now().UnixMicro())/1000 - float64(header.TimestampMS)
	if *header == h.finality.GetHead().Header {
		h.options.Records.PutTimings(api.BlockTimings{
			Number: header.Number, Height: header.Height, TimestampMS: header.TimestampMS, TransactionCount: header.TransactionCount, StagesMS: block.stages,
		})
	}
}
