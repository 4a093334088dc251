package blocks

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxNamedAttempts limits the checks of a named certificate that no producer's message prompts.
const maxNamedAttempts = 3

// A block's inputs are usually on their way. A tick requests them after twice Table.finalityDelay, within these bounds.
const (
	minRetryAge = 50 * time.Millisecond
	maxRetryAge = 300 * time.Millisecond
)

// HandleAnnouncement keeps a producer's unverified certificate, in case a header names it.
func (t *Table) HandleAnnouncement(sender wire.Peer, certificate *protocol.Certificate) {
	if t.Directory.IsProducer(sender) && certificate.Header.Number+t.Chain.GetDepth() > t.Finality.GetHead().Header.Number {
		t.announced.At(sender)[certificate.Header.Number%protocol.MaxPipelineDepth] = certificate
		t.Advance()
	}
}

// resolveInputs completes the block's named certificate, Justification and Context from what the host has.
func (t *Table) resolveInputs(block *Block) {
	header := &block.Sealed.Header
	if block.Justification != nil && block.Context != nil {
		return
	}
	parent, void := t.Finality.FindHeader(header.ParentHash), t.Finality.GetVoid()
	if verified := t.Finality.FindCertificate(header.ParentCertificateHash); verified != nil {
		if block.named = verified; t.Chain.GetDepth() == 1 {
			parent = verified
		}
		if parent != nil && t.Chain.CheckSuccession(header, parent, void) == nil && t.Directory.GetChildEpoch(&parent.Header) == block.Epoch {
			block.Justification = &signer.Block{Sealed: block.Sealed, Parent: parent, Void: void, ResolvedLists: verified.ListSet}
		}
	}
	for _, producer := range t.Producers {
		announced := t.announced.At(producer)[(header.Number-t.Chain.GetDepth())%protocol.MaxPipelineDepth]
		if block.named == nil && announced != nil && announced.Header.Number+t.Chain.GetDepth() == header.Number && announced.Hash() == header.ParentCertificateHash {
			block.named = announced
		}
	}
	var parentHeader *protocol.Header
	if parent != nil {
		parentHeader = &parent.Header
	} else if sealedParent := t.findBlock(header.ParentHash); sealedParent != nil {
		parentHeader = &sealedParent.Sealed.Header
	}
	if block.named == nil || block.Context != nil || parentHeader == nil && t.Chain.GetDepth() > 1 || len(t.Lists.FindUnknownLists(block.named.ListSet)) > 0 {
		return
	}
	proposals := make([]protocol.ListProposal, len(block.named.ListSet))
	for index, hash := range block.named.ListSet {
		proposals[index] = t.Lists.GetCertifiedList(hash).Proposal
	}
	// The header commits to these inputs, but its named certificate is unverified and may have another protocol version.
	// Such a block has no fraud proof, and gets no vote.
	context, err := t.Chain.NewBlockContext(header, parentHeader, block.named, proposals)
	if err == nil && context.Epoch.Index == block.Epoch.Index {
		block.Context = context
	}
}

// verifyNamed verifies the named certificate. An invalid one counts against producer, since a quorum of them sealed it.
func (t *Table) verifyNamed(block *Block, producer wire.Peer) {
	if block.Justification == nil && block.named != nil && t.Finality.FindCertificate(block.Sealed.Header.ParentCertificateHash) == nil {
		t.Finality.VerifyCertificate(producer, block.named)
	}
}

// pullInputs asks peers for the named certificate, the void certificate and the lists that the block lacks.
func (t *Table) pullInputs(block *Block, peers ...wire.Peer) {
	if block.named == nil || block.Justification == nil && block.GetHeight() > max(t.Finality.GetDecidedHeight()+1, block.named.Header.Height+t.Chain.GetDepth()) {
		t.Network.Send(&wire.SealedBlockRequest{HeaderHash: block.Hash}, t.filterPullTargets(block, peers)...)
	} else if unknown := t.Lists.FindUnknownLists(block.named.ListSet); block.Context == nil && len(unknown) > 0 {
		t.Network.Send(&wire.ListRequest{Hashes: unknown}, t.filterPullTargets(block, peers)...)
	}
}

// filterPullTargets keeps a producer's answer, which is another SealedBlock, from prompting requests without end.
func (t *Table) filterPullTargets(block *Block, peers []wire.Peer) []wire.Peer {
	return slices.DeleteFunc(peers, func(peer wire.Peer) bool {
		if slices.Contains(block.pulledPeers, peer) {
			return true
		}
		block.pulledPeers = append(block.pulledPeers, peer)
		return false
	})
}

// Tick repeats the steps that a lost message or a dropped request has interrupted.
func (t *Table) Tick() {
	for _, block := range t.blocks {
		if t.Finality.IsDecided(block.GetHeight()) {
			continue
		}
		now := t.Loop.Elapsed()
		if now < block.nextRetryTime {
			continue
		}
		block.pulledPeers = nil
		if block.Justification != nil && block.Context != nil || now < block.openTime+min(max(minRetryAge, 2*t.finalityDelay), maxRetryAge) {
			continue
		}
		block.nextRetryTime = now + t.DrawRetryDelay(now-block.openTime, 0)
		peers := slices.Concat([]wire.Peer{block.source}, wire.SamplePeers(t.Network.IsConnected, t.Random, t.Producers, 1), t.SampleHosts(1))
		if parentNumber := block.Sealed.Header.Number - 1; t.Chain.GetDepth() > 1 && parentNumber > t.Finality.GetHead().Header.Number {
			t.Network.Send(&wire.FinalRequest{Number: parentNumber}, peers...)
		}
		t.pullInputs(block, peers...)
		if block.named != nil && block.namedAttemptCount < maxNamedAttempts {
			block.namedAttemptCount++
			t.verifyNamed(block, t.Producers[t.Random.IntN(len(t.Producers))])
		}
	}
}
