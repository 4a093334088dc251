package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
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
// a sealed header for every height that the final chain skips. A host that did not answer may hold that proof, so
// its absence is a violation only if every endpoint answered, and one of them is a host. A host whose proofs are all newer
// may have deleted it.
func (a *auditor) checkFraudProofs(ctx context.Context) error {
	var voided []voidedBlock
	for number := range a.getFinalNumber() {
		// The count is capped, because a certificate of a captured pool could skip any count of heights.
		for height := a.final[number].Header.Height + 1; height < a.final[number+1].Header.Height && len(voided) < 1<<20; height++ {
			voided, a.report.VoidedHeights = append(voided, voidedBlock{height, number}), append(a.report.VoidedHeights, height)
		}
	}
	var proofs verifiedSet[protocol.FraudProof, *protocol.FraudProof]
	isServed, isServedByChecker := map[voidedBlock]bool{}, map[voidedBlock]bool{}
	lowestHostHeights := map[*node]uint64{}
	visit := func(node *node, page *api.FraudProofPage) string {
		for _, served := range page.FraudProofs {
			if a.isSupersededProof(served.Proof) {
				continue
			}
			proof, err := proofs.add(served.Proof, withEpochs(a, node, func(proof *protocol.FraudProof) error {
				_, err := a.Chain.VerifyFraudProof(proof)
				return err
			}))
			if a.checkServedData(node, "fraud proof", err) && proof.IsSealed {
				a.report.update(func() {
					block := voidedBlock{proof.Header.Height, cmp.Or(proof.Parent, &proof.Named.Header).Number}
					isServed[block], isServedByChecker[block] = true, isServedByChecker[block] || node.status.Role == api.RoleChecker
					if lowest, exists := lowestHostHeights[node]; node.status.Role == api.RoleChecker && (!exists || block.height < lowest) {
						lowestHostHeights[node] = block.height
					}
				})
			}
		}
		return page.NextCursor
	}
	sample, others := a.splitSample()
	answerCount := visitPages(ctx, a, sample, (*client.Endpoint).ListFraudProofs, visit)
	if answerCount == 0 {
		return fmt.Errorf("%w: no node lists its fraud proofs", ErrUnavailable)
	}
	if slices.ContainsFunc(voided, func(block voidedBlock) bool { return !isServedByChecker[block] }) {
		answerCount += visitPages(ctx, a, others, (*client.Endpoint).ListFraudProofs, visit)
	}
	firstRetainedHeight := slices.Max(slices.AppendSeq([]uint64{0}, maps.Values(lowestHostHeights)))
	for _, block := range voided {
		switch hostCount := len(a.nodes) - a.producerCount; {
		case answerCount == len(a.Endpoints) && hostCount > 0 && a.missingEpochsErr == nil && block.height >= firstRetainedHeight:
			a.report.check(PromiseFraudProofs, isServedByChecker[block],
				"height %d is skipped, but none of %d reachable hosts serves a fraud proof for it", block.height, hostCount)
		case isServed[block]:
			a.report.addChecks(PromiseFraudProofs, 1)
		default:
			a.unprovenVoidErr = fmt.Errorf("%w: no reachable node serves a fraud proof for the skipped height %d; an audit then needs a host or another node that retains it", ErrUnavailable, block.height)
		}
	}
	a.accused = map[protocol.Hash]bool{}
	for _, proof := range proofs.values {
		hash := proof.Header.Hash()
		a.accused[hash] = true
		a.report.check(PromiseValidBlocks, !a.isFinal(proof.Header.Number, hash),
			"the final number %d has a valid fraud proof against bucket %d", proof.Header.Number, proof.Data.Bucket)
	}
	a.report.FraudProofCount = len(a.accused)
	return nil
}

// isSupersededProof reports a proof against a header that a migration has superseded, which nodes keep.
func (a *auditor) isSupersededProof(encoded []byte) bool {
	var proof protocol.FraudProof
	return a.Chain.Epochs == nil && protocol.DecodeAliased(encoded, &proof) == nil && a.isSuperseded(&proof.Header, proof.GetParent())
}
