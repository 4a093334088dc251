package producer

import (
	"math"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A block of up to minBlockLimit transfers may be slow because of a fault, and not of its size. Below that size the
	// limit keeps up with minRate transfers a second, so that slow blocks still carry the nominal load.
	minBlockLimit = 10_000
	minRate       = 6000
	// A block of fewer than minSampleSize transfers measures only the fixed duration.
	minSampleSize = 2500
	// The limit grows by at most fullGrowthFactor after a full block. Otherwise it grows by 1/idleGrowthDivisor, so
	// that it is still valid when a burst follows a pause.
	fullGrowthFactor  = 4
	idleGrowthDivisor = 32
	// backlogBlockCount blocks may be pending: the one in progress and the next.
	backlogBlockCount = 2
	// minBacklogLimit holds the nominal load until finality counts as stalled.
	minBacklogLimit = 25_000
)

// blockSizer estimates the largest block that is committed within the budget. It models a block's duration as
// fixedDuration plus a cost for each transfer (journal/mempool.md).
type blockSizer struct {
	// blockLimit is the estimate, and previousLimit its value one block earlier.
	blockLimit, previousLimit, maxLimit int
	budget, fixedDuration               time.Duration
}

func newBlockSizer(chain *protocol.Chain) blockSizer {
	maxLimit := int(chain.MaxBlockTransactions)
	return blockSizer{blockLimit: maxLimit, previousLimit: maxLimit, maxLimit: maxLimit, budget: max(chain.BlockInterval(), time.Second)}
}

// observeBlock updates the estimate with a block that took duration from the start of its build to its commit.
func (s *blockSizer) observeBlock(transferCount int, duration time.Duration) {
	limit := s.blockLimit + s.blockLimit/idleGrowthDivisor
	// Leaders' limits differ a little.
	if transferCount >= s.blockLimit*3/4 {
		limit = fullGrowthFactor * s.blockLimit
	}
	if transferCount < minSampleSize {
		s.fixedDuration += (duration - s.fixedDuration) / 4
	}
	// An overestimate amplifies each correction. Up to half of the budget, the limit still converges.
	s.fixedDuration = clampDuration(s.fixedDuration, 0, min(duration, s.budget/2))
	if transferCount >= minSampleSize {
		estimate := int(float64(transferCount) * float64(s.budget-s.fixedDuration) / float64(max(duration-s.fixedDuration, time.Millisecond)))
		// The limit changes only when it is outside the top eighth of the estimate, so that noise does not make it oscillate.
		if target := estimate * 7 / 8; s.blockLimit > estimate {
			// One slow block at most halves the size, because a fault may have delayed it.
			limit = max(target, transferCount/2)
		} else {
			limit = min(limit, max(target, s.blockLimit))
		}
	}
	floor := min(int(minRate*max(duration, s.budget).Seconds()), minBlockLimit)
	s.previousLimit, s.blockLimit = s.blockLimit, min(max(limit, floor), s.maxLimit)
}

// getBacklogLimit returns the count of pending transfers at which submissions are refused. One slow block does not lower it.
func (s *blockSizer) getBacklogLimit() int {
	if limit := max(s.blockLimit, s.previousLimit); limit < s.maxLimit {
		return max(backlogBlockCount*limit, minBacklogLimit)
	}
	// Only the mempool's own limit applies, which mempool_transfers can raise.
	return math.MaxInt32
}
