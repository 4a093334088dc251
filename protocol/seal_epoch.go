package protocol

import (
	"fmt"
	"slices"
)

// ErrWrongEpoch reports a header that belongs to other producers than those of its height, such as replaced ones.
// A node that is behind cannot tell, so an honest peer may send one. It wraps ErrInvalid.
var ErrWrongEpoch = fmt.Errorf("%w: wrong epoch", ErrInvalid)

// GetNumberRange bounds the number that a block at height has in the chain of the final header head. From one height to
// the next, the number rises by at most 1.
func GetNumberRange(head *Header, height uint64) (first, last uint64) {
	voidCount := head.Height - head.Number
	if height > head.Height {
		return head.Number + 1, height - voidCount
	}
	return max(height-min(height, voidCount), 1), min(height, head.Number)
}

// GetClaimedNumber returns the number that selects the epoch of header: its parent's plus 1, or its own if parent is nil.
// Whoever signed header chose both, so only FindHeaderEpoch may turn it into an epoch.
func GetClaimedNumber(header, parent *Header) uint64 {
	if parent == nil {
		return header.Number
	}
	return parent.Number + 1
}

// FindHeaderEpoch returns the epoch in which to verify the seal, proposal or votes of a header that is not final.
// head is the verifier's latest final header, and parent is nil if it is unknown. It returns ErrWrongEpoch unless that
// epoch's producers also have a number that header's height can have: replaced producers keep their keys.
func (c *Chain) FindHeaderEpoch(head, header, parent *Header) (*Epoch, error) {
	c = c.GetSnapshot()
	if c.IsSuperseded(header, parent) {
		return nil, fmt.Errorf("%w: the migration to protocol version 3 has superseded the header at height %d", ErrWrongEpoch, header.Height)
	}
	number := GetClaimedNumber(header, parent)
	first, last := GetNumberRange(head, header.Height)
	claimed, nearest := c.GetEpoch(number), c.GetEpoch(max(first, min(number, last)))
	if claimed != nearest && (!claimed.HasSealKeyOf(nearest) || !slices.Equal(claimed.Producers, nearest.Producers)) {
		return nil, fmt.Errorf("%w: number %d is in epoch %d, whose producers are not those of height %d in epoch %d", ErrWrongEpoch, number, claimed.Index, header.Height, nearest.Index)
	}
	return claimed, nil
}
