package blocks

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxParentAttempts limits the checks of a named parent that no producer's message prompts.
const maxParentAttempts = 3

// HandleAnnouncement keeps a producer's unverified certificate, in case a header names it.
func (t *Table) HandleAnnouncement(sender wire.Peer, certificate *protocol.Certificate) {
	if sender.IsProducer(t.Chain) && certificate.Header.Number >= t.Finality.GetHead().Header.Number {
		t.announced[sender] = certificate
		t.Advance()
	}
}

// resolveInputs completes the block's parent, Justification and Context from what the host has.
func (t *Table) resolveInputs(block *Block) {
	header := &block.Sealed.Header
	if block.Justification == nil {
		if verified := t.Finality.FindCertificate(header.ParentCertificateHash); verified != nil {
			block.parent = verified
			if protocol.CheckSuccession(header, verified, t.Finality.GetVoid()) == nil {
				block.Justification = &signer.Block{Sealed: block.Sealed, Parent: verified, Void: t.Finality.GetVoid()}
			}
		}
	}
	if block.parent == nil {
		for _, announced := range t.announced {
			if announced != nil && announced.Header.Number+1 == header.Number && announced.Hash() == header.ParentCertificateHash {
				block.parent = announced
			}
		}
	}
	if block.parent == nil || block.Context != nil || len(t.Lists.FindUnknownLists(block.parent.ListSet)) > 0 {
		return
	}
	proposals := make([]protocol.ListProposal, len(block.parent.ListSet))
	for index, hash := range block.parent.ListSet {
		proposals[index] = t.Lists.GetCertifiedList(hash).Proposal
	}
	var err error
	if block.Context, err = t.Chain.NewBlockContext(header, nil, block.parent, proposals); err != nil {
		panic(err) // The parent and the lists were selected by their hashes.
	}
}

// verifyParent verifies the named parent. An invalid one counts against producer, since a quorum of them sealed it.
func (t *Table) verifyParent(block *Block, producer wire.Peer) {
	if block.Justification == nil && block.parent != nil && t.Finality.FindCertificate(block.Sealed.Header.ParentCertificateHash) == nil {
		t.Finality.VerifyCertificate(producer, block.parent)
	}
}

// pullInputs asks peers for the parent, the void certificate and the lists that the block lacks.
func (t *Table) pullInputs(block *Block, peers ...wire.Peer) {
	if block.parent == nil || block.Justification == nil && block.GetHeight() > t.Finality.GetDecidedHeight()+1 && block.GetHeight() > block.parent.Header.Height+1 {
		t.Network.Send(&wire.SealedBlockRequest{HeaderHash: block.Hash}, t.filterPullTargets(block, peers)...)
	} else if unknown := t.Lists.FindUnknownLists(block.parent.ListSet); block.Context == nil && len(unknown) > 0 {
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
		block.pulledPeers = nil
		if block.Justification != nil && block.Context != nil {
			continue
		}
		t.pullInputs(block, slices.Concat([]wire.Peer{block.source}, wire.SamplePeers(t.Network, t.Random, t.Producers, 1), t.SampleHosts(1))...)
		if block.parent != nil && block.parentAttemptCount < maxParentAttempts {
			block.parentAttemptCount++
			t.verifyParent(block, t.Producers[t.Random.IntN(len(t.Producers))])
		}
	}
}
