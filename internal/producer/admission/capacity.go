package admission

import (
	"math"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// minPeriod is the period of a chain with a shorter block interval. Smaller blocks lose too much to their fixed cost.
	minPeriod = 750 * time.Millisecond
	// maxFixedCost is the most of a stage's time that is assumed not to depend on the block's size. It covers round
	// trips between continents.
	maxFixedCost = 300 * time.Millisecond
	// minCapacity keeps up with the nominal 5,000 transfers a second while a fault makes every block take 2 s.
	minCapacity = 10_000
	// assumedRate, in transfers per second, applies until a block bounds the capacity, and again boundLifetime after the last did.
	assumedRate   = 80_000
	boundLifetime = time.Minute
	// minBoundingLoad is the least product of a block's size and its share of a period at which it bounds the capacity.
	// A fault, not its size, has delayed a smaller one.
	minBoundingLoad = minCapacity * 3 / 4
)

// BlockTimes holds the ends of one block's stages on this producer.
type BlockTimes struct {
	// Start is the start of the leader's build. At Ordered the block is both executed and sealed, so that its child can start.
	Start, Ordered, Certified time.Time
}

// capacityEstimator holds the rule for overload (journal/admission-by-delay.md). The capacity is the count of transfers
// that the pipeline's slowest stage handles in one period. A block holds at most one capacity, and a transfer is admitted
// unless pipeline_depth + 1 blocks are ahead of it, or more transfers than become final in as many periods.
//
// A block's stage time is a fixed cost plus a cost for each transfer, so it gives the capacity only within bounds. The
// estimate moves as little as the bounds require. It takes two consecutive blocks to prove a capacity, and two to refute it.
type capacityEstimator struct {
	interval, period time.Duration
	depth            int
	drain            drainMeter
	// maxCapacity is what the full blocks of one period hold.
	maxCapacity int
	// declaredCapacity is 0 unless max_block_transactions is above its default. That limit then states that the chain carries
	// a full block in each interval, at most once a second (journal/declared-capacity.md).
	declaredCapacity int
	// capacityFloor is 0 on other chains. It starts at declaredCapacity, and keeps the highest proof until a stage takes 1.5 periods.
	// A shorter stall delays a small block as much as a large one, so smaller blocks would only lower the rate.
	capacityFloor int

	capacity int
	// upperBound is that of the last block, and provenCapacity is its lower bound within its parent's upper bound.
	upperBound, provenCapacity float64
	// boundTime is the commit of the last block that gave an upper bound.
	boundTime time.Time
	// The remaining fields belong to the last block.
	certifiedTime, commitTime time.Time
	stageTime                 time.Duration
}

// newCapacityEstimator takes the most transfers that fit in a block.
func newCapacityEstimator(parameters *protocol.Parameters, fullBlockSize int) capacityEstimator {
	e := capacityEstimator{interval: parameters.BlockInterval(), period: max(parameters.BlockInterval(), minPeriod), depth: int(parameters.GetDepth())}
	e.drain = drainMeter{targetDelay: time.Duration(e.depth+1) * e.period, minLimit: (e.depth + 1) * minCapacity, depth: e.depth}
	if parameters.MaxBlockTransactions > protocol.MaxBlockTransactionsLimit {
		e.declaredCapacity = int(float64(fullBlockSize) * e.period.Seconds() / max(e.interval, time.Second).Seconds())
	}
	e.resetCapacity()
	e.maxCapacity = max(int(float64(fullBlockSize)*e.period.Seconds()/e.interval.Seconds()), minCapacity)
	return e
}

func (e *capacityEstimator) getAssumedCapacity() int {
	return max(int(assumedRate*e.period.Seconds()), e.declaredCapacity)
}

// resetCapacity returns to the estimate of a chain without measurements.
func (e *capacityEstimator) resetCapacity() {
	e.capacity, e.capacityFloor = e.getAssumedCapacity(), e.declaredCapacity
}

// computeStageTime returns the time for which a block occupied its slowest stage. The wait for the previous block to
// leave a stage does not count.
func (e *capacityEstimator) computeStageTime(times BlockTimes, commitTime time.Time) time.Duration {
	if e.depth == 1 { // The child waits for the certificate.
		times.Ordered = times.Certified
	}
	return max(
		times.Ordered.Sub(times.Start),
		min(times.Certified.Sub(times.Ordered), times.Certified.Sub(e.certifiedTime)),
		min(commitTime.Sub(times.Certified), commitTime.Sub(e.commitTime)),
	)
}

// computeBounds returns the capacities between which a stage takes stageTime for transferCount transfers.
func (e *capacityEstimator) computeBounds(transferCount int, stageTime time.Duration) (lowerBound, upperBound float64) {
	count := float64(transferCount)
	// Stages that never overlapped may share cores, so a block shows at most twice the rate that it delivered.
	lowerBound = count * e.period.Seconds() / max(stageTime, e.interval/2).Seconds()
	if stageTime <= maxFixedCost || count*min(stageTime.Seconds()/e.period.Seconds(), 1) < minBoundingLoad {
		return lowerBound, math.Inf(1)
	}
	return lowerBound, max(lowerBound, count*(e.period-maxFixedCost).Seconds()/(stageTime-maxFixedCost).Seconds())
}

func (e *capacityEstimator) applyUpperBound(upperBound float64, stageTime time.Duration) {
	if stageTime > e.period*3/2 {
		e.capacityFloor = 0
	}
	e.capacity = max(int(max(min(float64(e.capacity), upperBound), e.provenCapacity)), e.capacityFloor, minCapacity)
}

// observeOrdering applies a block's first stage to its child, which is built before the block is committed.
func (e *capacityEstimator) observeOrdering(transferCount int, duration time.Duration) {
	_, upperBound := e.computeBounds(transferCount, duration)
	e.applyUpperBound(upperBound, duration)
}

// observeBlock records a committed block of transferCount transfers.
func (e *capacityEstimator) observeBlock(transferCount int, times BlockTimes, commitTime time.Time) {
	e.stageTime = e.computeStageTime(times, commitTime)
	e.certifiedTime, e.commitTime = times.Certified, commitTime
	lowerBound, upperBound := e.computeBounds(transferCount, e.stageTime)
	if !math.IsInf(upperBound, 1) {
		e.boundTime = commitTime
	} else if commitTime.Sub(e.boundTime) >= boundLifetime {
		e.resetCapacity()
	}
	e.applyUpperBound(upperBound, e.stageTime)
	e.provenCapacity, e.upperBound = min(lowerBound, e.upperBound), upperBound
	if e.capacity = max(e.capacity, int(e.provenCapacity)); e.declaredCapacity > 0 {
		e.capacityFloor = max(e.capacityFloor, int(e.provenCapacity))
	}
}

// getBlockLimit takes the counts of the pending transfers that are verified, and that wait for verification. While that
// wait is long, admission alone saturates the cores, so a block holds only what earlier ones have proven, or a quarter of capacityFloor.
func (e *capacityEstimator) getBlockLimit(verifiedCount, incomingCount int) int {
	limit := e.capacity
	if incomingCount > verifiedCount/8 {
		limit = max(int(e.provenCapacity), e.capacityFloor/4, minCapacity)
	}
	// The blocks in flight share the backlog. That still lets the final rate rise.
	return e.drain.applyLimit(min(limit, e.maxCapacity), e.depth)
}

// getBacklogLimit covers the blocks in flight and the next one. Its arguments are those of getBlockLimit.
func (e *capacityEstimator) getBacklogLimit(verifiedCount, incomingCount int) int {
	return e.drain.applyLimit((e.depth+1)*e.getBlockLimit(verifiedCount, incomingCount), 1)
}

// getRetryDelay returns the time until the next commit is expected to free space, and at least a quarter of the time between commits.
func (e *capacityEstimator) getRetryDelay(now time.Time) time.Duration {
	cycle := min(max(e.stageTime, e.interval), e.period)
	return min(max(e.commitTime.Add(cycle).Sub(now), cycle/4), cycle)
}
