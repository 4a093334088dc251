package admission

import (
	"math"
	"slices"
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
	// The limit grows by at most maxGrowthFactor for each block. Without an estimate it grows by 1/idleGrowthDivisor,
	// so that it is still valid when a burst follows a pause.
	maxGrowthFactor   = 4
	idleGrowthDivisor = 64
	// estimateCount is the count of blocks whose estimates bound the growth.
	estimateCount = 6
	// submissionWindow is the time constant of the submission rate.
	submissionWindow = 250 * time.Millisecond
)

// blockSizer estimates the largest block that is committed within the budget, and derives the admission limit from it.
// It models a block's duration as fixedDuration plus a cost for each transfer (journal/overload.md).
type blockSizer struct {
	// previousLimit is blockLimit one block earlier.
	blockLimit, previousLimit, maxLimit int
	budget, fixedDuration               time.Duration
	// estimates and sizes belong to the last blocks, newest last. A block without an estimate has maxLimit.
	estimates [estimateCount]int
	sizes     [2]int
	// submissionRate is a moving average of the transfers submitted to the network each second, refused ones included.
	submissionRate float64
}

func newBlockSizer(chain *protocol.Chain) blockSizer {
	maxLimit := int(chain.MaxBlockTransactions)
	s := blockSizer{blockLimit: maxLimit, previousLimit: maxLimit, maxLimit: maxLimit, budget: max(chain.BlockInterval(), time.Second)}
	for index := range s.estimates {
		s.estimates[index] = maxLimit
	}
	return s
}

// observeBlock updates the limit with a block that took duration from the start of its build to its commit.
func (s *blockSizer) observeBlock(transferCount int, duration time.Duration) {
	if transferCount < minSampleSize {
		s.fixedDuration += (duration - s.fixedDuration) / 4
	}
	// An overestimate amplifies each correction. Up to half of the budget, the limit still converges.
	s.fixedDuration = max(0, min(s.fixedDuration, duration, s.budget/2))
	target := s.budget * 31 / 32
	estimate := int(float64(transferCount) * float64(target-s.fixedDuration) / float64(max(duration-s.fixedDuration, time.Millisecond)))
	var limit int
	switch isLate := duration >= s.budget; {
	case transferCount < minSampleSize || transferCount < minBlockLimit && !isLate && estimate < s.blockLimit:
		// The extrapolation from a small block is too low if its cost is not proportional to its size.
		limit, estimate = s.blockLimit+s.blockLimit/idleGrowthDivisor, s.maxLimit
	case isLate:
		// One slow block at most halves the size, because a fault may have delayed it.
		limit = min(max(estimate, transferCount/2), s.blockLimit)
	default:
		limit = min(max(estimate, s.blockLimit/2), maxGrowthFactor*s.blockLimit)
	}
	limit = min(limit, max(s.blockLimit, s.addEstimate(estimate)))
	floor := min(int(minRate*max(duration, s.budget).Seconds()), minBlockLimit)
	s.previousLimit, s.blockLimit = s.blockLimit, min(max(limit, floor), s.maxLimit)
	s.sizes = [2]int{s.sizes[1], transferCount}
}

// addEstimate returns the second lowest of the recent estimates, which ignores one fault. Growing to the last estimate
// would oscillate: a lower limit pauses admission, which makes the next block fast.
func (s *blockSizer) addEstimate(estimate int) int {
	copy(s.estimates[:], s.estimates[1:])
	s.estimates[estimateCount-1] = estimate
	sorted := s.estimates
	slices.Sort(sorted[:])
	return sorted[1]
}

// getSelectionLimit returns the most transfers to select from pendingCount. An excess of up to a quarter is included:
// that delays the block less than a whole interval would delay the excess, and the estimate is conservative.
func (s *blockSizer) getSelectionLimit(pendingCount int) int {
	if extendedLimit := min(s.blockLimit+s.blockLimit/4, s.maxLimit); pendingCount <= extendedLimit {
		return extendedLimit
	}
	return s.blockLimit
}

// observeSubmissions updates submissionRate with transferCount transfers that were submitted within duration.
func (s *blockSizer) observeSubmissions(transferCount int, duration time.Duration) {
	s.submissionRate = (s.submissionRate*submissionWindow.Seconds() + float64(transferCount)) / (submissionWindow + duration).Seconds()
}

// getBacklogLimit returns the count of pending transfers at which submissions are refused. elapsed is the time since
// the commit before the last, during which minRate is always admitted.
//
// The limit is the block in progress, the next, and half a block for variations. One slow block does not lower it.
func (s *blockSizer) getBacklogLimit(elapsed time.Duration) int {
	blockLimit := max(s.blockLimit, s.previousLimit)
	if blockLimit == s.maxLimit {
		return math.MaxInt32 // only the mempool's own limit applies, which mempool_transfers can raise
	}
	limit := 2 * blockLimit
	if s.submissionRate*s.budget.Seconds() > 1.5*float64(blockLimit) {
		// Refusals are unavoidable, and their cost may invalidate the estimate, so only committed sizes count.
		limit = min(limit, s.sizes[0]+s.sizes[1])
	}
	return max(limit+blockLimit/2, int(minRate*max(elapsed, 2*s.budget).Seconds()))
}
