package admission

import (
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// minBlockLimit keeps up with the nominal 5,000 transfers a second while a fault makes every block take 2 s.
	minBlockLimit = 10_000
	// sampleCount is one more than the blocks in flight, all of which one stall can delay.
	sampleCount = 3
)

// blockSizer holds the rule for overload: a block holds what takes targetDuration at the mean rate of the last three
// blocks, and a transfer is admitted unless pipeline_depth + 1.5 such blocks are ahead of it (journal/overload.md).
type blockSizer struct {
	targetDuration  time.Duration
	maxLimit, depth int
	estimates       [sampleCount]int // newest first
}

func newBlockSizer(chain *protocol.Chain) blockSizer {
	return blockSizer{targetDuration: max(chain.BlockInterval(), time.Second), maxLimit: int(chain.MaxBlockTransactions), depth: int(chain.GetDepth())}
}

// observeBlock records a block that took duration from the start of its build to its commit.
func (s *blockSizer) observeBlock(transferCount int, duration time.Duration) {
	copy(s.estimates[1:], s.estimates[:])
	s.estimates[0] = int(time.Duration(transferCount) * s.targetDuration / max(duration, time.Millisecond))
}

func (s *blockSizer) getCapacity() int {
	sum := 0
	for _, estimate := range s.estimates {
		sum += max(estimate, minBlockLimit)
	}
	return sum / sampleCount
}

func (s *blockSizer) getBlockLimit() int { return min(s.getCapacity(), s.maxLimit) }

// getBacklogLimit covers the blocks in flight, the next, and half a block for variations.
func (s *blockSizer) getBacklogLimit() int { return s.getCapacity() * (2*s.depth + 3) / 2 }
