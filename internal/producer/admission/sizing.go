package admission

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// minBlockLimit keeps up with the nominal 5,000 transfers a second while a fault makes every block take 2 s.
	minBlockLimit = 10_000
	// fixedCost is a low estimate of an empty block's duration, in transfers. It lets an idle network accept a burst.
	fixedCost = 1000
	// sampleCount is one more than the blocks in flight, all of which one stall can delay.
	sampleCount = 3
)

// blockSizer holds the rule for overload: a block holds what the fastest of the last three would have finalized in
// targetDuration, and a transfer is admitted unless 2.5 such blocks are ahead of it (journal/overload.md).
type blockSizer struct {
	targetDuration time.Duration
	maxLimit       int
	estimates      [sampleCount]int // newest first
}

func newBlockSizer(chain *protocol.Chain) blockSizer {
	return blockSizer{targetDuration: max(chain.BlockInterval(), time.Second), maxLimit: int(chain.MaxBlockTransactions)}
}

// observeBlock records a block that took duration from the start of its build to its commit.
func (s *blockSizer) observeBlock(transferCount int, duration time.Duration) {
	copy(s.estimates[1:], s.estimates[:])
	s.estimates[0] = int(time.Duration(transferCount+fixedCost)*s.targetDuration/max(duration, time.Millisecond)) - fixedCost
}

func (s *blockSizer) getCapacity() int { return max(minBlockLimit, slices.Max(s.estimates[:])) }

func (s *blockSizer) getBlockLimit() int { return min(s.getCapacity(), s.maxLimit) }

// getBacklogLimit covers the block in progress, the next, and half a block for variations.
func (s *blockSizer) getBacklogLimit() int { return s.getCapacity() * 5 / 2 }
