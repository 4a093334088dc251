package protocol

import "slices"

// IsDeadlineMissed reports whether final headers prove that no block resolved a valid list in time, which takes more
// than a third of the stake. getResolvedSet returns the list set that the final header of number resolves, if it is known.
func (c *Chain) IsDeadlineMissed(list *InclusionList, getResolvedSet func(number uint64) (set ListSet, isKnown bool)) bool {
	hash := list.Proposal.Hash()
	for number := c.GetLastResolvingNumber(list); number >= list.Proposal.GetFirstNumber(); number-- {
		if set, isKnown := getResolvedSet(number); !isKnown || slices.Contains(set, hash) {
			return false
		}
	}
	return true
}

// GetLastResolvingNumber returns the list's deadline, or the last number of its window if that is lower.
func (c *Chain) GetLastResolvingNumber(list *InclusionList) uint64 {
	return min(list.Deadline(), c.GetListEpoch(list.Proposal.Slot).GetLastListVoteNumber(list.Proposal.Slot)+c.GetDepth())
}
