package simulation

import (
	"errors"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// observeFraudProof follows a record that a node pushes or offers to its peers.
func (o *observer) observeFraudProof(sender *node, key wire.RecordKey) {
	if sender == nil {
		return
	}
	o.countIf(key.Kind == wire.KindProposalFraud, counterProposalFraudProof)
	if b := o.blocks[key.Hash]; key.Kind == wire.KindSealedFraud && !b.hasFraudProof {
		o.checkAccusation(sender, b)
		o.count(counterSealedFraudProof)
		o.countIf(errors.Is(o.findFault(b), errInvalidParent), counterDiscardedChildFraud)
		b.hasFraudProof = true
	}
}

// checkAccusation: no honest node accuses or voids a valid block.
func (o *observer) checkAccusation(accuser *node, b *block) {
	if o.findFault(b) == nil {
		o.reportViolation(PromiseFraudProofs, "%s accuses the valid block %s at height %d", accuser.name, b.hash, b.getHeader().Height)
	}
}

// checkFraudProofsPublished: each sealed invalid block has a published proof that an honest node serves. It applies
// where progress is required, because there every sealed block's data is offered to the hosts until it is decided.
func (s *simulation) checkFraudProofsPublished() {
	if !s.isProgressRequired() {
		return
	}
	for _, b := range s.observer.sealedBlocks {
		fault := s.observer.findFault(b)
		if fault == nil || errors.Is(fault, errInvalidParent) { // The child of a voided block needs no proof.
			continue
		}
		// A proof is an unsynced write, so it can be lost if every node that stored it loses power.
		isLosable := !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.startCount == 1 })
		if !b.hasFraudProof || !isLosable && !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.servesFraudProof(b) }) {
			s.reportViolation(PromiseFraudProofs, "no fraud proof is published for block %s at height %d: %v", b.hash, b.getHeader().Height, fault)
		}
	}
}

func (n *node) servesFraudProof(b *block) bool {
	if n.process == nil {
		return false
	}
	proof, err := n.process.records.GetSealedFraudProof(b.hash)
	if err == nil && proof != nil {
		_, err = n.simulation.chain.VerifyFraudProof(proof)
	}
	return err == nil && proof != nil
}
