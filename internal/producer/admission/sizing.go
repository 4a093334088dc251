package admission

import (
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// minRate transfers a second are admitted however long a block takes. It covers the nominal load.
	minRate = 6000
	// minBlockLimit keeps up with the nominal 5,000 transfers a second while a fault makes every block take 2 s.
	minBlockLimit = 10_000
	// assumedCapacity applies until blocks have measured the capacity, and again measurementLifetime after the last did.
	assumedCapacity     = 60_000
	measurementLifetime = time.Minute
	// arrivalWindow is the time constant of the arrival rate.
	arrivalWindow = 100 * time.Millisecond
)

// blockSizer holds the rule for overload (journal/overload.md). Each block gives an estimate: the transfers that fit
// in targetDuration at its rate.
//
//   - The capacity is the higher estimate of the last two blocks that were loaded enough to measure it. A flood, which
//     arrives at over 1.5 times the capacity, makes the last two blocks count, however small they were.
//   - A transfer is admitted unless pipeline_depth + 1.5 capacities are ahead of it.
//   - A block takes every pending transfer if the capacity covers them within the block interval. Otherwise the chain
//     is overloaded, and the block holds the lower estimate of the last two blocks.
type blockSizer struct {
	interval, targetDuration time.Duration
	maxLimit, depth          int
	// estimates belongs to the last two blocks, and measurements to the last two loaded ones.
	estimates, measurements [2]int
	// measurementAge sums the intervals of the blocks since the last loaded one.
	measurementAge time.Duration
	// arrivalRate is a moving average of the submitted and forwarded transfers per second.
	arrivalRate float64
}

func newBlockSizer(chain *protocol.Chain) blockSizer {
	return blockSizer{
		interval: chain.BlockInterval(), targetDuration: max(chain.BlockInterval(), time.Second),
		maxLimit: int(chain.MaxBlockTransactions), depth: int(chain.GetDepth()),
		estimates: [2]int{minBlockLimit, minBlockLimit}, measurements: [2]int{assumedCapacity, assumedCapacity},
	}
}

// observeBlock records a block that took duration from the start of its build to its commit.
func (s *blockSizer) observeBlock(transferCount int, duration time.Duration) {
	// A fault may have delayed the block, so its estimate is at least half of its size.
	estimate := max(minBlockLimit, int(time.Duration(transferCount)*s.targetDuration/min(max(duration, time.Millisecond), 2*s.targetDuration)))
	// A block that drains a backlog shares no cores with admission, so its rate may not be sustainable.
	measurement := min(estimate, max(s.getCapacity(), s.getOfferedCount()))
	s.estimates = [2]int{estimate, s.estimates[0]}
	// The fixed cost dominates a block that is both small and fast.
	if time.Duration(transferCount)*duration >= minBlockLimit*s.targetDuration/2 {
		s.measurements, s.measurementAge = [2]int{measurement, s.measurements[0]}, 0
	} else if s.measurementAge += s.interval; s.measurementAge >= measurementLifetime {
		s.measurements = [2]int{assumedCapacity, assumedCapacity}
	}
}

// observeArrivals records transferCount transfers that arrived within duration.
func (s *blockSizer) observeArrivals(transferCount int, duration time.Duration) {
	s.arrivalRate = (s.arrivalRate*arrivalWindow.Seconds() + float64(transferCount)) / (arrivalWindow + duration).Seconds()
	if s.getOfferedCount() > s.getCapacity()*3/2 {
		s.measurements, s.measurementAge = s.estimates, 0
	}
}

// getOfferedCount returns the transfers that arrive in targetDuration.
func (s *blockSizer) getOfferedCount() int { return int(s.arrivalRate * s.targetDuration.Seconds()) }

func (s *blockSizer) getCapacity() int {
	return max(s.measurements[0], s.measurements[1], s.getOverloadLimit())
}

func (s *blockSizer) getOverloadLimit() int { return min(s.estimates[0], s.estimates[1]) }

// getBlockLimit returns the most transfers to select. pendingCount includes those of the blocks in flight.
func (s *blockSizer) getBlockLimit(pendingCount int) int {
	limit, coveredCount := s.getOverloadLimit(), int(time.Duration(s.getCapacity())*s.interval/s.targetDuration)
	if pendingCount <= coveredCount {
		limit = max(limit, coveredCount)
	}
	return min(limit, s.maxLimit)
}

// getBacklogLimit covers the blocks in flight, the next, and half a block for variations. elapsed is the time since the
// build of the last committed block started.
func (s *blockSizer) getBacklogLimit(elapsed time.Duration) int {
	return max(s.getCapacity()*(2*s.depth+3)/2, int(minRate*elapsed.Seconds()))
}
