package protocol

import "time"

const (
	// ListDeadlineOffset is the distance from an anchor to the last number that can hold its listed transactions.
	ListDeadlineOffset = 4
	// MaxListSetSize is the highest GetListSetLimit of any chain.
	MaxListSetSize = 216
	// MaxListedCount bounds the listed transactions of one block.
	MaxListedCount = 4096

	// authorSpacingMS limits a chain to about 40 authors a second, or to one a block.
	authorSpacingMS = 25
	// holdPeriod is the time that a list has to become due after its slot has closed.
	holdPeriod = 2 * time.Second
)

// GetAuthorCount returns the count of authors of one slot.
func (p *Parameters) GetAuthorCount() uint32 {
	if p.GetVersion() == 1 {
		return p.ListAuthorCount
	}
	return min(p.ListAuthorCount, (p.BlockIntervalMS+authorSpacingMS-1)/authorSpacingMS)
}

// GetOpenSlotCount returns how many of the latest final numbers are slots whose authors may still propose.
func (p *Parameters) GetOpenSlotCount() uint64 {
	return uint64((p.ListAuthorCount-1)/p.GetAuthorCount()) + 1
}

// GetHoldSpan returns the count of numbers for which a list may still become due after its slot has closed.
func (p *Parameters) GetHoldSpan() uint64 {
	if p.GetVersion() == 1 {
		return 2
	}
	return max(2, p.CountBlocks(holdPeriod))
}

// GetDueDelay returns the time from a host's verification of a certified list until it requires it.
func (p *Parameters) GetDueDelay() time.Duration {
	if p.GetVersion() == 1 {
		return 0
	}
	return 300 * time.Millisecond
}

// GetListWindow returns the count of anchors, from a list's slot on, whose list sets may hold the list.
func (p *Parameters) GetListWindow() uint64 {
	if p.GetVersion() == 1 {
		return 1
	}
	return p.GetHoldSpan() + p.GetOpenSlotCount()
}

// GetListSetLimit returns the most hashes in one list set.
func (p *Parameters) GetListSetLimit() int { return int(p.GetAuthorCount()) * int(p.GetListWindow()) }

// GetListLengthLimit returns the most transfers in one list. A full list set then fits in a block and in a fraud proof.
func (p *Parameters) GetListLengthLimit() int {
	return min(int(p.MaxListTransactions), min(int(p.BucketCount)*p.BucketCapacity(), MaxListedCount)/p.GetListSetLimit())
}

// GetListVoteNumber returns the number whose list set is resolved at the deadline of anchor.
func (p *Parameters) GetListVoteNumber(anchor uint64) uint64 {
	return anchor + ListDeadlineOffset - p.GetDepth()
}

// GetLastListVoteNumber returns the last number whose list set may hold a list of slot.
func (p *Parameters) GetLastListVoteNumber(slot uint64) uint64 {
	return p.GetListVoteNumber(slot + p.GetListWindow() - 1)
}

// IsListAllowed reports whether the list set of number may hold a list of slot.
func (p *Parameters) IsListAllowed(slot, number uint64) bool {
	return p.GetListVoteNumber(slot) <= number && number <= p.GetLastListVoteNumber(slot)
}
