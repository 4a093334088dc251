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
		if len(o.listResults(final, transfer.ComputeID(o.chain.ID))) == 0 {
			o.reportViolation(PromiseInclusion, "number %d is final without transfer %s of the inclusion list %s of anchor %d", deadline, transfer.ComputeID(o.chain.ID), l.hash, anchor)
		}
	}
	o.count(counterListDeadline)
	o.countIf(final.getHeader().Height-o.finalBlocks[anchor].getHeader().Height > deadline-anchor, counterListWithVoid)
	o.countIf(slices.ContainsFunc(o.finalBlocks[anchor+1:deadline+1], func(b *block) bool { return b.isFromLaterRound }), counterListWithLaterRound)
	o.countIf(slices.ContainsFunc(o.certifiedLists, func(other *list) bool {
		return other.isBinding && other.proposal.Anchor > anchor && other.proposal.Anchor < deadline
	}), counterOverlappingAnchors)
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
