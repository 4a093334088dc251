// Package blocks holds the sealed headers on which a host works, and obtains the certificates and lists that each needs.
// Blocks are independent of each other, so any heights may be open at once.
package blocks

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxBlockCount bounds the table. Honest producers need three: the latest final block and the next two.
	maxBlockCount = 6
	// minEvictionAge keeps two headers outside the open heights from evicting each other with each answer to their requests.
	minEvictionAge = 100 * time.Millisecond
	// observedHeightCount is how far below the decided height a sealed header is still checked for a double seal.
	observedHeightCount = 8
	// A sealed header whose height is undecided after headerGossipDelay is passed to headerFanout hosts, in case
	// producers show it to only some. Otherwise the certificate spreads it.
	headerFanout      = 3
	headerGossipDelay = 100 * time.Millisecond
)

// Lists supplies verified certified lists. liststore.Store implements it.
type Lists interface {
	GetCertifiedList(hash protocol.Hash) *protocol.CertifiedList
	FindUnknownLists(set protocol.ListSet) protocol.ListSet
}

// Worker verifies and signs the table's blocks. voting.Voter implements it.
type Worker interface {
	OpenBlock(*Block)
	// RequestVote passes on a producer's request for votes over a list set.
	RequestVote(block *Block, producer wire.Peer, set protocol.ListSet)
	// AdvanceBlock runs whenever an open block may have gained an input.
	AdvanceBlock(*Block)
	CloseBlock(*Block)
}

// Options are a Table's dependencies.
type Options struct {
	*environment.Environment
	Finality *finality.Tracker
	Gossip   *gossip.Gossip
	Records  *records.Store
	Lists    Lists
	Worker   Worker
	// GetSignedHeader returns the header in the signing record, or nil.
	GetSignedHeader func() *protocol.SealedHeader
	// ReleaseBuckets is relay.Receiver.ReleaseHeader, so that the relay never has to evict a block of the table.
	ReleaseBuckets func(headerHash protocol.Hash)
}

// Table holds the undecided blocks and the latest final one. Its methods run on the loop.
type Table struct {
	Options
	// blocks is in order of arrival.
	blocks []*Block
	// announced holds each producer's latest unverified certificate for each of the next headers, which may name it.
	announced wire.PeerTable[[protocol.MaxPipelineDepth]*protocol.Certificate]
	// finalityDelay is the time from the seal of the latest final block to its certificate.
	finalityDelay time.Duration
}

// NewTable returns an empty table.
func NewTable(options Options) *Table {
	return &Table{Options: options}
}

func (t *Table) findBlock(hash protocol.Hash) *Block {
	if index := slices.IndexFunc(t.blocks, func(block *Block) bool { return block.Hash == hash }); index >= 0 {
		return t.blocks[index]
	}
	return nil
}

// findParent returns the final or sealed parent of header, or nil.
func (t *Table) findParent(header *protocol.Header) *protocol.Header {
	if final := t.Finality.FindHeader(header.ParentHash); final != nil {
		return &final.Header
	} else if sealed := t.findBlock(header.ParentHash); sealed != nil {
		return &sealed.Sealed.Header
	}
	return nil
}

// findEpoch returns the epoch of header, or nil if its producers do not have that height. A later parent or head can change the result.
func (t *Table) findEpoch(header *protocol.Header) *membership.Epoch {
	epoch, _ := t.Finality.FindHeaderEpoch(header, t.findEpochParent(header))
	return epoch
}

// findEpochParent is findParent for a header of version 3. Earlier versions have one epoch.
func (t *Table) findEpochParent(header *protocol.Header) *protocol.Header {
	if !header.IsVersion3 {
		return nil
	}
	return t.findParent(header)
}

// HasHeight reports whether the table has a block at height.
func (t *Table) HasHeight(height uint64) bool {
	return slices.ContainsFunc(t.blocks, func(block *Block) bool { return block.GetHeight() == height })
}

// ListSealedHeaders returns the distinct headers of the head, the signing record and the table, in that order.
func (t *Table) ListSealedHeaders() []*protocol.SealedHeader {
	var headers []*protocol.SealedHeader
	add := func(sealed *protocol.SealedHeader) {
		if sealed != nil && !slices.ContainsFunc(headers, func(known *protocol.SealedHeader) bool { return *known == *sealed }) {
			headers = append(headers, sealed)
		}
	}
	if head := t.Finality.GetHead(); head.Header.Number > 0 {
		add(head.SealedHeader())
	}
	add(t.GetSignedHeader())
	for _, block := range t.blocks {
		add(block.Sealed)
	}
	return headers
}

// HandleSealedBlock opens the block of an unverified message.
func (t *Table) HandleSealedBlock(sender wire.Peer, message *wire.SealedBlock) {
	sealed, named, isProducer := &message.Sealed, message.Named, t.Directory.IsProducer(sender)
	if decidedHeight := t.Finality.GetDecidedHeight(); decidedHeight >= observedHeightCount && sealed.Header.Height <= decidedHeight-observedHeightCount {
		return
	}
	// The certificates are verified concurrently with the seal. They are useful even if the seal is invalid.
	if named != nil && (named.Header.Number > t.Finality.GetHead().Header.Number || !isProducer && t.isMissingFromHead(&sealed.Header, named)) {
		t.Finality.VerifyCertificate(sender, named)
	}
	if message.Void != nil {
		t.Finality.HandleVoid(sender, message.Void)
	}
	epoch := t.findEpoch(&sealed.Header)
	if !t.RequireEpoch(sender, protocol.GetClaimedNumber(&sealed.Header, t.findEpochParent(&sealed.Header))) || epoch == nil {
		return
	}
	t.VerifySeal(sender, epoch, sealed, func() {
		block := t.openBlock(sealed, epoch.Epoch, sender)
		if block == nil {
			return
		}
		if block.named == nil && named != nil && named.Hash() == sealed.Header.ParentCertificateHash {
			block.named = named
		}
		if isProducer {
			t.Worker.RequestVote(block, sender, message.ListSet)
		}
		t.advanceBlock(block)
		if isProducer {
			// A void certificate in message may still await its verification, and every host would ask for it again.
			if t.verifyNamed(block, sender); message.Void == nil || block.named == nil || block.Justification != nil {
				t.pullInputs(block, sender)
			}
		}
	})
}

// isMissingFromHead reports whether header is the head's and names the certificate named, which the host lacks. Recovery requests that one.
func (t *Table) isMissingFromHead(header *protocol.Header, named *protocol.Certificate) bool {
	return *header == t.Finality.GetHead().Header && t.Finality.FindCertificate(header.ParentCertificateHash) == nil && named.Hash() == header.ParentCertificateHash
}

// HandleSealedBlockRequest sends a justified block with its certificates.
func (t *Table) HandleSealedBlockRequest(sender wire.Peer, request *wire.SealedBlockRequest) {
	if block := t.findBlock(request.HeaderHash); block != nil && block.Justification != nil {
		reply := &wire.SealedBlock{Sealed: *block.Sealed, Named: block.named}
		if block.GetHeight() > block.Justification.Parent.Header.Height+1 {
			reply.Void = block.Justification.Void
		}
		t.Network.Send(reply, sender)
	}
}

// HandleSealQuery answers with the instance's sealed header, a header that shows that its height is decided, or none.
// The child of a voided block belongs to another instance.
func (t *Table) HandleSealQuery(sender wire.Peer, query *wire.SealQuery) {
	height, answer := query.Instance.Height, &wire.SealAnswer{Nonce: query.Nonce}
	if void := t.Finality.GetVoid(); void != nil && void.Height >= height {
		t.Network.Send(&wire.Void{Certificate: *void}, sender)
		return
	}
	for _, sealed := range t.ListSealedHeaders() {
		isDecided := sealed.Header.Height >= height+t.Chain.GetDepth() || sealed.Header.Height >= height && t.Finality.IsDecided(height)
		if answer.Sealed == nil && t.Chain.GetInstanceID(&sealed.Header) == query.Instance || isDecided {
			answer.Sealed = sealed
		}
	}
	t.SendAnswer(answer, sender)
}

// HandleFraudProof takes a verified, stored proof against a sealed header, which the table may lack.
func (t *Table) HandleFraudProof(proof *protocol.FraudProof) {
	sealed := &protocol.SealedHeader{Header: proof.Header, Seal: proof.Seal}
	epoch, producer := t.Chain.GetFraudEpoch(proof), t.Producers[t.Random.IntN(len(t.Producers))]
	if epoch.HasSealKeyOf(t.Chain.GetEpoch(sealed.Header.Number)) {
		t.Verifications.MarkValid(verification.ComputeKey(sealed))
	}
	if block := t.openBlock(sealed, epoch, producer); block != nil {
		block.applyFraudProof(proof)
		t.advanceBlock(block)
		t.verifyNamed(block, producer)
	}
}

// openBlock returns the block of a header whose seal is valid in sealEpoch. It returns nil if the header's epoch has another
// seal key, its height is decided, or the table has no room for it.
func (t *Table) openBlock(sealed *protocol.SealedHeader, sealEpoch *protocol.Epoch, source wire.Peer) *Block {
	epoch := t.findEpoch(&sealed.Header)
	if epoch == nil || !epoch.HasSealKeyOf(sealEpoch) {
		return nil
	}
	t.Gossip.ObserveSealedHeader(sealed)
	if t.Finality.IsDecided(sealed.Header.Height) {
		return nil
	}
	hash := sealed.Header.Hash()
	if existing := t.findBlock(hash); existing != nil {
		existing.source = source
		return existing
	}
	isFull := len(t.blocks) == maxBlockCount
	if isFull && !t.evictBlock(sealed.Header.Height) {
		return nil
	}
	block := &Block{Sealed: sealed, Hash: hash, Epoch: epoch, Committees: epoch.NewCommittees(sealed.Seed()), source: source, openTime: t.Loop.Elapsed(), stagesMS: map[string]float64{}}
	block.RecordStage = func(stage string) { t.recordStage(block, stage) }
	t.blocks = append(t.blocks, block)
	block.RecordStage(api.StageSeal)
	if proof := t.Gossip.GetSealedFraudProof(hash); proof != nil {
		block.applyFraudProof(proof)
	}
	t.Worker.OpenBlock(block)
	if !isFull { // An evicted header counts as new again, so hosts with full tables would pass it on without end.
		t.Loop.After(headerGossipDelay, func() {
			// A host that lacks the parent would verify a false number's seal in another epoch, and ban this one.
			if header := &sealed.Header; !t.Finality.IsDecided(header.Height) && header.Number == protocol.GetClaimedNumber(header, t.findEpochParent(header)) {
				t.Network.Send(&wire.SealedBlock{Sealed: *sealed}, t.SampleHosts(headerFanout)...)
			}
		})
	}
	return block
}

// evictBlock makes room for a block at height, and reports whether it did. It evicts the oldest block outside the open heights,
// or else the oldest, but an open height's only for another's. It keeps the only header of its height that this host may still sign.
func (t *Table) evictBlock(height uint64) bool {
	signed, decidedHeight := t.GetSignedHeader(), t.Finality.GetDecidedHeight()
	isOpen := func(height uint64) bool { return height > decidedHeight && height <= decidedHeight+t.Chain.GetDepth() }
	unsigned := slices.DeleteFunc(slices.Clone(t.blocks), func(block *Block) bool { return signed != nil && block.Sealed.Header == signed.Header })
	index := slices.IndexFunc(unsigned, func(block *Block) bool { return !isOpen(block.GetHeight()) })
	if !isOpen(height) && (index < 0 || t.Loop.Elapsed() < unsigned[index].openTime+minEvictionAge) {
		return false
	}
	t.dropBlock(unsigned[max(index, 0)])
	return true
}

// dropBlock closes a block before its height is decided.
func (t *Table) dropBlock(dropped *Block) {
	t.closeBlocks(func(block *Block) bool { return block == dropped })
	t.ReleaseBuckets(dropped.Hash)
}

// recordStage publishes the block's timings once it is final.
func (t *Table) recordStage(block *Block, stage string) {
	header := &block.Sealed.Header
	if _, exists := block.stagesMS[stage]; exists {
		return
	}
	block.stagesMS[stage] = float64(t.Loop.Now().UnixMicro())/1000 - float64(header.TimestampMS)
	if *header == t.Finality.GetHead().Header {
		t.Records.PutTimings(api.BlockTimings{
			Number: header.Number, Height: header.Height, TimestampMS: header.TimestampMS, TransactionCount: header.TransactionCount, StagesMS: block.stagesMS,
		})
	}
}

// CloseDecidedBlocks keeps the latest final block, so that a slow host finishes its vote and serves its buckets.
func (t *Table) CloseDecidedBlocks() {
	final := t.findBlock(t.Finality.GetHead().Header.Hash())
	if final != nil {
		final.RecordStage(api.StageCertificate)
		t.finalityDelay = t.Loop.Elapsed() - final.openTime
	}
	t.closeBlocks(func(block *Block) bool { return t.Finality.IsDecided(block.GetHeight()) && block != final })
}

// closeBlocks replaces Table.blocks, so a caller may be iterating over it.
func (t *Table) closeBlocks(isMatch func(*Block) bool) {
	t.blocks = slices.DeleteFunc(slices.Clone(t.blocks), func(block *Block) bool {
		if block.IsClosed = isMatch(block); block.IsClosed {
			t.Worker.CloseBlock(block)
		}
		return block.IsClosed
	})
}

// Advance takes every step that is possible for each block. It is idempotent.
func (t *Table) Advance() {
	for _, block := range t.blocks {
		t.advanceBlock(block)
	}
}

func (t *Table) advanceBlock(block *Block) {
	if block.IsClosed {
		return
	}
	if block.Justification == nil && t.findEpoch(&block.Sealed.Header) != block.Epoch {
		// The header has a false number, so the pool of its parent's child must void it. Or replaced producers have sealed it.
		stale := block
		t.dropBlock(stale)
		if block = t.openBlock(stale.Sealed, stale.Epoch.Epoch, stale.source); block == nil {
			return
		}
		block.named = stale.named
	}
	t.resolveInputs(block)
	t.Worker.AdvanceBlock(block)
}
