package simulation

import (
	"bytes"
	"slices"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/protocol"
)

// checkInclusion: a final block from a binding list's slot plus 4 to its anchor plus 4 resolves it.
// It runs when the list becomes binding and when the last becomes final, in either order.
func (o *observer) checkInclusion(l *list) {
	anchor, deadline := l.anchor, l.anchor+4
	if !l.isBinding || deadline > o.getFinalNumber() {
		return
	}
	final := o.finalBlocks[deadline]
	switch {
	case slices.ContainsFunc(o.finalBlocks[l.proposal.Slot+4:deadline+1], func(b *block) bool { return o.resolvesList(b, l) }):
	case o.isForgottenBeyondAssumption(l):
		l.isLost = true
		o.count(counterForgottenList)
	default:
		o.reportViolation(PromiseInclusion, "number %d is final without the transfers of the inclusion list %s of slot %d and anchor %d", deadline, l.hash, l.proposal.Slot, anchor)
	}
	o.count(counterListDeadline)
	o.countIf(final.getHeader().Height-o.finalBlocks[anchor].getHeader().Height > deadline-anchor, counterListWithVoid)
	o.countIf(slices.ContainsFunc(o.finalBlocks[anchor+1:deadline+1], func(b *block) bool { return b.isFromLaterRound }), counterListWithLaterRound)
	o.countIf(slices.ContainsFunc(o.certifiedLists, func(other *list) bool {
		return other.isBinding && other.anchor > anchor && other.anchor < deadline
	}), counterOverlappingAnchors)
}

// resolvesList also checks the hash, because another list with the same transfers would hide an omission.
func (o *observer) resolvesList(b *block, l *list) bool {
	return slices.Contains(o.certificates[b.getHeader().ParentCertificateHash].ListSet, l.hash) &&
		!slices.ContainsFunc(l.proposal.Transfers, func(transfer protocol.Transfer) bool {
			return len(o.listResults(b, transfer.ComputeID(o.chain.ID))) == 0
		})
}

// isForgottenBeyondAssumption reports whether the dishonest stake and the confirmers that restarted with a signing
// record without l can be the whole intersection of two pool quorums. No rule can then protect l and also let the
// whole network restart.
func (o *observer) isForgottenBeyondAssumption(l *list) bool {
	epoch := o.directory.GetListEpoch(l.proposal.Slot)
	stake := len(selectPool(epoch.Epoch, o.dishonestCheckers).Indexes())
	for _, n := range o.nodes {
		if slices.Contains(n.forgottenLists, l.hash) {
			stake += epoch.GetStake(n.peer)
		}
	}
	return stake >= 2*epoch.PoolQuorum()-int(epoch.CheckerCount)
}

// recordForgottenLists notes the lists that the host n has confirmed and that the signing record on restored lacks.
func (o *observer) recordForgottenLists(n *node, restored disk) {
	exported, err := signer.ExportRecord(restored.files.Clone())
	if err != nil || !hasCompleteRecord(restored) {
		return // A host without a record recovers without trusting one, so no omission is excused.
	}
	for _, l := range o.certifiedLists {
		if l.confirmers&(1<<n.peer) != 0 && !bytes.Contains(exported, []byte(`"hash": "`+l.hash.String())) {
			n.forgottenLists = append(n.forgottenLists, l.hash)
		}
	}
}

// hasCompleteRecord reports whether source has a signing record that is not partial. It reads a clone, which has no injected faults.
func hasCompleteRecord(source disk) bool {
	content, err := source.files.Clone().ReadFile(signer.FileName)
	return err == nil && !bytes.Contains(content, []byte(`"is_partial"`))
}

// listResults returns the results of id in the valid block b. A listed transfer can be skipped and then execute.
func (o *observer) listResults(b *block, id protocol.Hash) (results []protocol.Result) {
	if content := o.bodies[b.getHeader().DescriptorRoot]; content != nil {
		for index := range content.transfers {
			if content.transfers[index].ComputeID(o.chain.ID) == id {
				results = append(results, content.Results[index])
			}
		}
	}
	return results
}

// checkSingleList: an author has one certified list per slot, which is what bounds a list set.
func (o *observer) checkSingleList(l *list) {
	if index := slices.IndexFunc(o.certifiedLists, l.hasSameSlot); index >= 0 {
		o.reportViolation(PromiseInclusion, "lists %s and %s of author %d are both certified for slot %d", o.certifiedLists[index].hash, l.hash, l.proposal.Author, l.proposal.Slot)
	}
}
