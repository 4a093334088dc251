package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// voidedBlock names an attempt at a block by its position in the chain.
type voidedBlock struct {
	height uint64
	// parentNumber is the parent header's number. A fraudulent header may misstate its own number.
	parentNumber uint64
}

// checkFraudProofs checks that no final header has a valid fraud proof, and that a checker serves a proof against
// a sealed header for every height that the final chain skips.
func (a *auditor) checkFraudProofs(ctx context.Context) error {
	var voided []voidedBlock
	for number := range a.getFinalNumber() {
		// The count is capped, because a certificate of a captured pool could skip any count of heights.
		for height := a.final[number].Header.Height + 1; height < a.final[number+1].Header.Height && len(voided) < 1<<20; height++ {
			voided, a.report.VoidedHeights = append(voided, voidedBlock{height, number}), append(a.report.VoidedHeights, height)
		}
	}
	var proofs verifiedSet[protocol.FraudProof, *protocol.FraudProof]
	isServedByChecker := map[voidedBlock]bool{}
	visit := func(node *node, page *api.FraudProofPage) string {
		for _, served := range page.FraudProofs {
			proof, err := proofs.add(served.Proof, func(proof *protocol.FraudProof) error {
				_, err := a.Chain.VerifyFraudProof(proof)
				return err
			})
			if a.checkServedData(node, "fraud proof", err) && proof.IsSealed && node.status.Role == api.RoleChecker {
				a.report.update(func() {
					isServedByChecker[voidedBlock{proof.Header.Height, cmp.Or(proof.Parent, &proof.Named.Header).Number}] = true
				})
			}
		}
		return page.NextCursor
	}
	sample, others := a.splitSample()
	if visitPages(ctx, a, sample, (*client.Endpoint).ListFraudProofs, visit) == 0 {
		return fmt.Errorf("%w: no node lists its fraud proofs", ErrUnavailable)
	}
	if slices.ContainsFunc(voided, func(block voidedBlock) bool { return !isServedByChecker[block] }) {
		visitPages(ctx, a, others, (*client.Endpoint).ListFraudProofs, visit)
	}
	for _, block := range voided {
		a.report.check(PromiseFraudProofs, isServedByChecker[block],
			"height %d is skipped, but none of %d reachable hosts serves a fraud proof for it", block.height, len(a.nodes)-a.producerCount)
	}
	accused := map[protocol.Hash]bool{}
	for _, proof := range proofs.values {
		hash := proof.Header.Hash()
		accused[hash] = true
		a.report.check(PromiseValidBlocks, !a.isFinal(proof.Header.Number, hash),
			"the final number %d has a valid fraud proof against bucket %d", proof.Header.Number, proof.Data.Bucket)
	}
	a.report.FraudProofCount = len(accused)
	return nil
}
