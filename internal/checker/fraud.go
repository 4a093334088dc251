package checker

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const voidRepeatInterval = 500 * time.Millisecond

// fraudWork is the state of a block that is known to be invalid.
type fraudWork struct {
	// proof is valid. Once it is set, no vote on the block leaves the host.
	proof *protocol.FraudProof
	// isPublished is set once a proof against the header is durable and has been sent to peers.
	isPublished   bool
	isVoidStarted bool
	voidVote      *wire.VoidVote
	voidTime      time.Time
}

// reportFraud publishes this host's own finding, even while it is recovering and even if the block is final.
func (h *Host) reportFraud(block *block, data *protocol.BucketData, fraud *protocol.FraudError) {
	if block.proof != nil {
		return
	}
	h.options.Logger.Warn("found fraud", "height", block.getHeight(), "bucket", data.Bucket, "kind", fraud.Kind, "detail", fraud.Detail)
	block.proof = protocol.NewFraudProof(block.context, block.sealed.Seal, data)
	h.gossip.PublishFraudProof(block.proof)
}

// repeatVoidVote repeats the void vote without a request, because a producer that has this host's vote does not
// repeat the block to it.
func (h *Host) repeatVoidVote(block *block) {
	if now := h.options.Loop.Now(); block.voidVote != nil && now.Sub(block.voidTime).Abs() >= voidRepeatInterval {
		block.voidTime = now
		h.options.Network.Send(block.voidVote, h.producers...)
	}
}

// loadFraudProof applies a stored proof to a new block.
func (h *Host) loadFraudProof(block *block) {
	if proof := h.gossip.GetSealedFraudProof(block.hash); proof != nil {
		block.proof, block.isPublished, block.parent = proof, true, &proof.Parent
	}
}

// handleFraudProof handles a verified, stored proof against a sealed header.
func (h *Host) handleFraudProof(proof *protocol.FraudProof) {
	h.finality.HandleFraud(proof.Header)
	sealed := &protocol.SealedHeader{Header: proof.Header, Seal: proof.Seal}
	h.queue.MarkValid(verification.ComputeKey(sealed))
	producer := h.producers[h.options.Random.IntN(len(h.producers))]
	if block := h.openBlock(sealed, producer); block != nil {
		block.proof, block.isPublished, block.parent = proof, true, &proof.Parent
		h.advanceBlock(block)
		h.verifyParent(block, producer)
	}
}

// signVoidVote signs under the same rule as a vote. The block is justified.
func (h *Host) signVoidVote(block *block) {
	if block.isVoidStarted || !block.isPublished || !h.isClearOfForgottenVotes(block) {
		return
	}
	err := h.signer.SignVoid(*block.justification, func(signature protocol.Signature) {
		block.voidVote = &wire.VoidVote{Height: block.getHeight(), HeaderHash: block.hash, ParentHash: block.sealed.Header.ParentHash, Signature: signature}
		h.options.Network.Send(block.voidVote, h.producers...)
		block.voidTime = h.options.Loop.Now()
		h.metrics.voidVotes.Inc()
	})
	block.isVoidStarted = err == nil
}
