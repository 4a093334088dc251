package protocol

import "time"

// closingEpochCount is the count of epoch durations after which a header must announce the next epoch.
const closingEpochCount = 7

// GetClosingLimit returns the first number of an epoch of version 3 whose header must have a NextEpochHash.
func (e *Epoch) GetClosingLimit() uint64 {
	return e.FirstNumber + e.CountBlocks(closingEpochCount*time.Duration(e.Configuration.EpochDurationMS)*time.Millisecond)
}

// CanAnnounce reports whether the header of number may be the first to name record. e is that number's epoch, of version 3.
func (e *Epoch) CanAnnounce(record *EpochRecord, number uint64) bool {
	return record.PreviousHash == e.RegistryHash && record.FirstNumber >= number+e.Configuration.GetLead()
}

// CanResolveList reports whether number is in the epoch of the lists of slot. A migration is no boundary for lists.
func (c *Chain) CanResolveList(slot, number uint64) bool {
	c = c.GetSnapshot()
	listEpoch, epoch := c.GetListEpoch(slot), c.GetEpoch(number)
	return epoch == listEpoch || !listEpoch.isVersion3 && epoch.Index == listEpoch.Index+1
}

// IsListAllowed reports whether the list set of number may hold a list of slot. The chain must have the epoch of the
// number that resolves that set.
func (c *Chain) IsListAllowed(slot, number uint64) bool {
	return c.GetListEpoch(slot).IsListAllowed(slot, number) && c.CanResolveList(slot, number+c.GetDepth())
}
