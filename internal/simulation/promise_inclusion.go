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
		if _, exists := o.findResult(final, transfer.ComputeID(o.chain.ID)); !exists {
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

// findResult returns the result of the first transaction with id in the valid block b.
func (o *observer) findResult(b *block, id protocol.Hash) (result protocol.Result, exists bool) {
	if content := o.bodies[b.getHeader().DescriptorRoot]; content != nil {
		if index := slices.Index(protocol.ComputeTransferIDs(o.chain.ID, content.transfers), id); index >= 0 {
			return content.Results[index], true
		}
	}
	return 0, false
}

// checkSingleList: an author has one certified list per anchor, which is what bounds a list set.
func (o *observer) checkSingleList(l *list) {
	if index := slices.IndexFunc(o.certifiedLists, l.hasSameSlot); index >= 0 {
		o.reportViolation(PromiseInclusion, "lists %s and %s of author %d are both certified for anchor %d", o.certifiedLists[index].hash, l.hash, l.proposal.Author, l.proposal.Anchor)
	}
}
