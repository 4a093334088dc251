package checker

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxParentAttempts limits the checks of a named parent that no producer's message prompts.
const maxParentAttempts = 3

// resolveInputs completes the block's parent, justification and context from what the host has.
func (h *Host) resolveInputs(block *block) {
	header := &block.sealed.Header
	if block.justification == nil {
		if verified := h.finality.FindCertificate(header.ParentCertificateHash); verified != nil {
			block.parent = verified
			if protocol.CheckSuccession(header, verified, h.finality.GetVoid()) == nil {
				block.justification = &signer.Block{Sealed: block.sealed, Parent: verified, Void: h.finality.GetVoid()}
			}
		}
	}
	if block.parent == nil {
		for _, announced := range h.announced {
			if announced != nil && announced.Header.Number+1 == header.Number && announced.Hash() == header.ParentCertificateHash {
				block.parent = announced
			}
		}
	}
	if block.parent == nil || block.context != nil || len(h.lists.FindUnknownLists(block.parent.ListSet)) > 0 {
		return
	}
	proposals := make([]protocol.ListProposal, len(block.parent.ListSet))
	for index, hash := range block.parent.ListSet {
		proposals[index] = h.lists.GetCertifiedList(hash).Proposal
	}
	var err error
	if block.context, err = h.chain.NewBlockContext(header, block.parent, proposals); err != nil {
		panic(err) // The parent and the lists were selected by their hashes.
	}
}

// verifyParent verifies the named parent. An invalid one counts against producer, since a quorum of them sealed it.
func (h *Host) verifyParent(block *block, producer wire.Peer) {
	if block.justification == nil && block.parent != nil && h.finality.FindCertificate(block.sealed.Header.ParentCertificateHash) == nil {
		h.finality.VerifyCertificate(producer, block.parent)
	}
}

// pullInputs asks peers for the parent, the void certificate and the lists that the block lacks.
func (h *Host) pullInputs(block *block, peers ...wire.Peer) {
	if block.parent == nil || block.justification == nil && block.getHeight() > h.finality.GetDecidedHeight()+1 && block.getHeight() > block.parent.Header.Height+1 {
		h.options.Network.Send(&wire.SealedBlockRequest{HeaderHash: block.hash}, h.filterPullTargets(block, peers)...)
	} else if unknown := h.lists.FindUnknownLists(block.parent.ListSet); block.context == nil && len(unknown) > 0 {
		h.options.Network.Send(&wire.ListRequest{Hashes: unknown}, h.filterPullTargets(block, peers)...)
	}
}

// filterPullTargets keeps a producer's answer, which is another SealedBlock, from prompting requests without end.
func (h *Host) filterPullTargets(block *block, peers []wire.Peer) []wire.Peer {
	return slices.DeleteFunc(peers, func(peer wire.Peer) bool {
		if slices.Contains(block.pulledPeers, peer) {
			return true
		}
		block.pulledPeers = append(block.pulledPeers, peer)
		return false
	})
}

// retryBlocks repeats the steps that a lost message or a dropped request has interrupted.
func (h *Host) retryBlocks() {
	for _, block := range h.blocks {
		h.saveVotes(block)
		if h.finality.IsDecided(block.getHeight()) {
			continue
		}
		h.repeatVoidVote(block)
		block.pulledPeers = nil
		if block.justification != nil && block.context != nil {
			continue
		}
		h.pullInputs(block, slices.Concat([]wire.Peer{block.source}, h.samplePeers(h.producers, 1), h.samplePeers(h.hosts, 1))...)
		if block.parent != nil && block.parentAttemptCount < maxParentAttempts {
			block.parentAttemptCount++
			h.verifyParent(block, h.producers[h.options.Random.IntN(len(h.producers))])
		}
	}
	for producer, request := range h.earlyBackups {
		if request != nil && !h.finality.IsDecided(request.Height) {
			h.options.Network.Send(&wire.SealedBlockRequest{HeaderHash: request.HeaderHash}, wire.Peer(producer))
		}
	}
}
