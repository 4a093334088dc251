package simulation

import (
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// checkInclusion: the final block with a binding list's deadline holds each of its transfers.
// It runs when the list becomes binding and when that block becomes final, in either order.
func (o *observer) checkInclusion(l *list) {
	anchor, deadline := l.proposal.Anchor, l.proposal.Anchor+4
	if !l.isBinding || deadline > o.getFinalNumber() {
		return
	}
	final := o.finalBlocks[deadline]
	for _, transfer := range l.proposal.Transfers {
		switch id := transfer.ComputeID(o.chain.ID); {
		case len(o.listResults(final, id)) > 0:
		case o.isForgottenBeyondAssumption(o.chain.BuildConfirmationMessage(l.hash)):
			o.count(counterForgottenList)
		default:
			o.reportViolation(PromiseInclusion, "number %d is final without transfer %s of the inclusion list %s of anchor %d", deadline, id, l.hash, anchor)
		}
	}
	o.count(counterListDeadline)
	o.countIf(final.getHeader().Height-o.finalBlocks[anchor].getHeader().Height > deadline-anchor, counterListWithVoid)
	o.countIf(slices.ContainsFunc(o.finalBlocks[anchor+1:deadline+1], func(b *block) bool { return b.isFromLaterRound }), counterListWithLaterRound)
	o.countIf(slices.ContainsFunc(o.certifiedLists, func(other *list) bool {
		return other.isBinding && other.proposal.Anchor > anchor && other.proposal.Anchor < deadline
	}), counterOverlappingAnchors)
}

// isForgottenBeyondAssumption reports whether the dishonest stake and the signers of message whose signing record was
// rolled back exceed 30% together. No rule can then protect a list and also let the whole network restart.
func (o *observer) isForgottenBeyondAssumption(message []byte) bool {
	stake := uint32(len(o.dishonestCheckers.Indexes()))
	for _, n := range o.nodes {
		if !n.isProducer() && n.hasOldDisk {
			if first, end := o.chain.CheckerRange(n.peer.HostIndex(o.chain)); o.getSigners(message).Has(first) {
				stake += end - first
			}
		}
	}
	return 10*stake > 3*o.chain.CheckerCount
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

// checkSingleList: an author has one certified list per anchor, which is what bounds a list set.
func (o *observer) checkSingleList(l *list) {
	if index := slices.IndexFunc(o.certifiedLists, l.hasSameSlot); index >= 0 {
		o.reportViolation(PromiseInclusion, "lists %s and %s of author %d are both certified for anchor %d", o.certifiedLists[index].hash, l.hash, l.proposal.Author, l.proposal.Anchor)
	}
}
