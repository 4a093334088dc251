package admission

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// stageCost is the time for which a block occupies one stage.
type stageCost struct{ fixed, perTransfer time.Duration }

func (c stageCost) getDuration(count int) time.Duration {
	return c.fixed + time.Duration(count)*c.perTransfer
}

// networkModel is a fluid model of a chain, whose blocks pass through ordering and then certification, one at a time in
// each. latency delays each certificate without occupying a stage.
type networkModel struct {
	capacityEstimator
	ordering, certification stageCost
	latency                 time.Duration
	// handover follows ordering, and is in no stage that the estimator sees.
	handover      stageCost
	fullBlockSize int

	now, nextBuildTime, certificationEnd time.Duration
	inFlight                             []modelBlock
	// pendingCount includes the transfers in flight, and queuedCount does not.
	pendingCount, queuedCount int
}

type modelBlock struct {
	count                     int
	start, ordered, certified time.Duration
}

type modelResult struct {
	finalCount, refusedCount, maxLeftCount int
	// maxDuration is the longest time from a build to its certificate.
	maxDuration time.Duration
}

func newNetworkModel(interval time.Duration, depth int, latency, transferDuration time.Duration) *networkModel {
	parameters := protocol.Parameters{BlockIntervalMS: uint32(interval.Milliseconds()), PipelineDepth: uint32(depth)}
	return &networkModel{
		capacityEstimator: newCapacityEstimator(&parameters, protocol.MaxBlockTransactionsLimit), fullBlockSize: protocol.MaxBlockTransactionsLimit,
		latency: latency, certification: stageCost{0, transferDuration},
	}
}

// newLargeBlockModel has a max_block_transactions of 262,144, and takes transferDuration to certify a transfer.
func newLargeBlockModel(transferDuration time.Duration) *networkModel {
	m := newNetworkModel(time.Second, 2, 100*time.Millisecond, transferDuration)
	m.fullBlockSize, m.ordering = 1<<18, stageCost{50 * time.Millisecond, 2 * time.Microsecond}
	m.capacityEstimator = newCapacityEstimator(&protocol.Parameters{BlockIntervalMS: 1000, PipelineDepth: 2, MaxBlockTransactions: 1 << 18}, m.fullBlockSize)
	return m
}

// offerLoad submits rate transfers a second for duration. A refused transfer is not sent again.
func (m *networkModel) offerLoad(rate int, duration time.Duration) (result modelResult) {
	getTime := func(offset time.Duration) time.Time { return time.Unix(1e9, 0).Add(offset) }
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		admittedCount := min(rate/1000, max(0, m.getBacklogLimit(m.pendingCount, 0)-m.pendingCount))
		m.pendingCount, m.queuedCount = m.pendingCount+admittedCount, m.queuedCount+admittedCount
		result.refusedCount += rate/1000 - admittedCount
		for ; len(m.inFlight) > 0 && m.inFlight[0].certified <= m.now; m.inFlight = m.inFlight[1:] {
			block := m.inFlight[0]
			m.observeBlock(block.count, BlockTimes{getTime(block.start), getTime(block.ordered), getTime(block.certified)}, getTime(m.now))
			m.pendingCount, result.finalCount = m.pendingCount-block.count, result.finalCount+block.count
			m.drain.observeCommit(block.count, m.pendingCount, getTime(m.now))
			result.maxDuration = max(result.maxDuration, block.certified-block.start)
		}
		if len(m.inFlight) < m.depth && m.now >= m.nextBuildTime {
			for _, parent := range m.inFlight {
				m.observeOrdering(parent.count, parent.ordered-parent.start)
			}
			count := min(m.queuedCount, m.getBlockLimit(m.pendingCount, 0), m.fullBlockSize)
			ordered := m.now + m.ordering.getDuration(count)
			m.queuedCount, m.nextBuildTime = m.queuedCount-count, max(m.now+m.interval, ordered+m.handover.getDuration(count))
			m.certificationEnd = max(m.certificationEnd, ordered) + m.certification.getDuration(count)
			m.inFlight = append(m.inFlight, modelBlock{count, m.now, ordered, m.certificationEnd + m.latency})
			result.maxLeftCount = max(result.maxLeftCount, m.queuedCount)
		}
	}
	return result
}

func forEachChain(run func(interval time.Duration, depth int)) {
	for _, interval := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, time.Second} {
		run(interval, 1)
		run(interval, 2)
	}
}

func TestOverloadKeepsTheBottleneckBusyAndTheDelayOnTarget(t *testing.T) {
	forEachChain(func(interval time.Duration, depth int) {
		for _, transferDuration := range []time.Duration{12 * time.Microsecond, 60 * time.Microsecond} {
			for _, factor := range []int{3, 10} {
				m, peakRate := newNetworkModel(interval, depth, 70*time.Millisecond, transferDuration), int(time.Second/transferDuration)
				m.offerLoad(factor*peakRate, 30*time.Second)
				result, targetDelay := m.offerLoad(factor*peakRate, 100*time.Second), time.Duration(depth+1)*m.period
				delay := time.Duration(m.getBacklogLimit(m.pendingCount, 0)) * 100 * time.Second / time.Duration(result.finalCount)
				if result.finalCount < 90*peakRate || delay > targetDelay*21/20 {
					t.Errorf("interval %s, depth %d: result is %+v with a delay of %s, expected %d final transfers within %s", interval, depth, result, delay, 90*peakRate, targetDelay)
				}
			}
		}
	})
}

func TestStepToASustainableRateIsNeverRefusedAtAnyInterval(t *testing.T) {
	forEachChain(func(interval time.Duration, depth int) {
		for _, earlierRate := range []int{0, 5000, 12_000} {
			for _, transferDuration := range []time.Duration{5 * time.Microsecond, 15 * time.Microsecond} {
				m := newNetworkModel(interval, depth, 150*time.Millisecond, transferDuration)
				m.offerLoad(earlierRate, 5*time.Second)
				if result := m.offerLoad(50_000, 10*time.Second); result.refusedCount > 0 {
					t.Errorf("interval %s, depth %d, %s a transfer: %d refusals after %d/s", m.interval, depth, transferDuration, result.refusedCount, earlierRate)
				}
			}
		}
	})
}

// newFullSizeModel has the stages of 992 hosts, where 36,000 transfers took 290 ms to order and 400 ms to certify.
func newFullSizeModel(interval, roundTrip time.Duration) *networkModel {
	m := newNetworkModel(interval, 2, roundTrip, 0)
	m.ordering, m.certification = stageCost{30*time.Millisecond + roundTrip, 7 * time.Microsecond}, stageCost{130 * time.Millisecond, 7500 * time.Nanosecond}
	return m
}

func TestOverlappingStagesAndLongRoundTripsCarryTheSlowestStagesRate(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Second} {
		for roundTrip, rate := range map[time.Duration]int{0: 100_000, 150 * time.Millisecond: 85_000} {
			m := newFullSizeModel(interval, roundTrip)
			m.offerLoad(5000, 5*time.Second)
			first, later := m.offerLoad(rate, 10*time.Second), m.offerLoad(rate, time.Minute)
			if first.refusedCount+later.refusedCount > 0 || later.maxLeftCount > rate/50 {
				t.Errorf("interval %s, round trip %s: results are %+v and %+v, expected no refusal, and at most 2%% postponed after 10 s", interval, roundTrip, first, later)
			}
		}
	}
}

func TestOneSlowBlockLeavesTheCapacityAboveTheOfferedRate(t *testing.T) {
	const rate = 50_000
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Second} {
		m := newFullSizeModel(interval, 0)
		m.offerLoad(rate, 10*time.Second)
		m.certificationEnd = m.now + 2*time.Second
		for range 100 {
			if m.offerLoad(rate, 100*time.Millisecond); float64(m.capacity) < rate*m.period.Seconds() {
				t.Fatalf("interval %s: capacity is %d in %s, expected at least %d/s", interval, m.capacity, m.period, rate)
			}
		}
	}
}

func TestFloodAfterAPauseMakesNoLongBlock(t *testing.T) {
	forEachChain(func(interval time.Duration, _ int) {
		m := newNetworkModel(interval, 1, 100*time.Millisecond, 60*time.Microsecond)
		m.offerLoad(15_000, 10*time.Second)
		m.offerLoad(0, 30*time.Second)
		if result := m.offerLoad(200_000, 10*time.Second); result.maxDuration > 1100*time.Millisecond {
			t.Errorf("interval %s: a block takes %s, expected at most 1.1 s", interval, result.maxDuration)
		}
		if m.offerLoad(100, boundLifetime+5*time.Second); m.capacity != m.getAssumedCapacity() {
			t.Errorf("interval %s: capacity after a minute of small blocks is %d, expected %d", interval, m.capacity, m.getAssumedCapacity())
		}
	})
}

func TestSlowOrderingLimitsTheChildOfTheFirstBlockOfAFlood(t *testing.T) {
	m := newNetworkModel(time.Second, 2, 0, 30*time.Microsecond)
	m.ordering = stageCost{0, 30 * time.Microsecond}
	m.offerLoad(0, 1800*time.Millisecond)
	m.offerLoad(200_000, 1500*time.Millisecond)
	if len(m.inFlight) != 2 || m.inFlight[1].count > 34_000 {
		t.Errorf("blocks in flight are %+v, expected a second one of at most 34000", m.inFlight)
	}
}

func TestLaggingVerificationLimitsABlockToTheProvenCapacity(t *testing.T) {
	for rate, expected := range map[int]int{0: minCapacity, 20_000: 40_000} {
		m := newNetworkModel(time.Second, 2, 0, 5*time.Microsecond)
		m.offerLoad(rate, 5*time.Second)
		if timely, lagging := m.getBlockLimit(45_000, 2000), m.getBlockLimit(45_000, 50_000); timely != assumedRate || lagging != expected {
			t.Errorf("limits after %d/s are %d and %d, expected %d and %d", rate, timely, lagging, assumedRate, expected)
		}
	}
}

func TestSlowBlocksRefuseAndPostponeNoNominalLoad(t *testing.T) {
	forEachChain(func(interval time.Duration, depth int) {
		for _, fixedDuration := range []time.Duration{time.Second, 1500 * time.Millisecond, 2 * time.Second} {
			if result := newNetworkModel(interval, depth, fixedDuration, 0).offerLoad(5000, time.Minute); result.refusedCount+result.maxLeftCount > 0 {
				t.Errorf("interval %s, depth %d, blocks of %s: result is %+v, expected no refused or postponed transfer", interval, depth, fixedDuration, result)
			}
		}
	})
}

func TestStallLowersNoLimitAndItsBacklogDrainsAtOnce(t *testing.T) {
	forEachChain(func(interval time.Duration, depth int) {
		m := newNetworkModel(interval, depth, 90*time.Millisecond, 12*time.Microsecond)
		m.offerLoad(5000, 10*time.Second)
		m.certificationEnd = m.now + 9*time.Second
		if result := m.offerLoad(5000, 11*time.Second); result.refusedCount > 0 || m.pendingCount > 6000 {
			t.Errorf("interval %s, depth %d: %d refusals and %d pending transfers, expected none and at most 6000", interval, depth, result.refusedCount, m.pendingCount)
		}
	})
}

func TestRetryDelayEndsAtTheNextExpectedCommit(t *testing.T) {
	m := newNetworkModel(time.Second, 2, 0, 0)
	m.offerLoad(0, time.Second)
	for elapsed, expected := range map[time.Duration]time.Duration{0: time.Second, 400 * time.Millisecond: 600 * time.Millisecond, time.Minute: 250 * time.Millisecond} {
		if delay := m.getRetryDelay(m.commitTime.Add(elapsed)); delay != expected {
			t.Errorf("delay is %s at %s after a commit, expected %s", delay, elapsed, expected)
		}
	}
}

func TestIncomingTransfersDiscountFaultyProducers(t *testing.T) {
	if count := countIncomingTransfers([]int{60_000, 0, 100, 60_000, 200, 300, 0, 0}, 2); count != 1200 {
		t.Errorf("count is %d, expected 1200", count)
	}
}

func TestChainWithLargeBlocksPostponesNothingOfAFirstPeak(t *testing.T) {
	for _, idleDuration := range []time.Duration{0, 5 * time.Second, 3 * boundLifetime} {
		m := newLargeBlockModel(3500 * time.Nanosecond)
		m.offerLoad(0, idleDuration)
		if limit := m.getBlockLimit(100_000, 50_000); limit != m.fullBlockSize/4 {
			t.Errorf("after %s: the block limit is %d while verification lags, expected %d", idleDuration, limit, m.fullBlockSize/4)
		}
		if result := m.offerLoad(200_000, 2*boundLifetime); result.refusedCount+result.maxLeftCount > 0 {
			t.Errorf("after %s: result is %+v, expected no refused or postponed transfer", idleDuration, result)
		}
	}
}

func TestChainWithLargeBlocksRefusesNothingWhileOrderingStalls(t *testing.T) {
	m := newLargeBlockModel(3500 * time.Nanosecond)
	for range 10 {
		for _, stall := range []time.Duration{0, 900 * time.Millisecond} {
			m.ordering.fixed = stall
			if result := m.offerLoad(150_000, 3*time.Second); result.refusedCount > 0 {
				t.Fatalf("result is %+v with a stall of %s in each block, expected no refusal", result, stall)
			}
		}
	}
}

func TestSlowChainRefutesItsDeclaredCapacity(t *testing.T) {
	const peakRate = 40_000
	m := newLargeBlockModel(time.Second / peakRate)
	m.offerLoad(200_000, 30*time.Second)
	result := m.offerLoad(200_000, time.Minute)
	if limit := m.getBacklogLimit(m.pendingCount, 0); result.finalCount < 54*peakRate || result.maxDuration > 2500*time.Millisecond || limit > 3*peakRate*21/20 {
		t.Errorf("result is %+v with a backlog limit of %d, expected 90%% of %d/s, blocks within 2.5 s and a limit of 3 s", result, limit, peakRate)
	}
}

func TestSlowOrderingRefutesADeclaredCapacityBeforeTheCommit(t *testing.T) {
	m := newLargeBlockModel(0)
	for _, duration := range []time.Duration{1500 * time.Millisecond, 1600 * time.Millisecond} {
		m.observeOrdering(120_000, duration)
		if limit := m.getBlockLimit(200_000, 0); (limit < 120_000) != (duration > 1500*time.Millisecond) {
			t.Errorf("the block limit is %d after an ordering of 120000 transfers in %s", limit, duration)
		}
	}
}
