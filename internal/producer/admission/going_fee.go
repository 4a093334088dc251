package admission

import (
	"sync/atomic"
	"time"
)

// feeHoldTime exceeds the pauses of a congestion. A wallet signs with the fee of its last response, and one that saw a
// pause would wait behind the whole backlog, or be refused (journal/cheap-refusals.md).
const feeHoldTime = 5 * time.Second

// heldFee keeps a suggested fee until it has not been reached for feeHoldTime. Any goroutine may load fee.
type heldFee struct {
	fee atomic.Uint64
	// endTime is a value of Loop.Elapsed.
	endTime time.Duration
}

func (h *heldFee) observeFee(suggestedFee uint64, now time.Duration) {
	if suggestedFee >= h.fee.Load() || now >= h.endTime {
		h.fee.Store(suggestedFee)
		h.endTime = now + feeHoldTime
	}
}

// GetSuggestedFee returns the lowest fee that is ahead of the recent congestion. It is safe for concurrent use.
func (c *Controller) GetSuggestedFee() uint64 {
	return max(c.GetSafeMinFee(), c.Pool.GetSuggestedFee(), c.heldFee.fee.Load())
}
