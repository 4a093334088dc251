package admission

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// networkModel is a fluid model of a chain. A block takes fixedDuration, which blocks in flight overlap, plus
// transferDuration for each transfer at a bottleneck that they share.
type networkModel struct {
	blockSizer
	fixedDuration, transferDuration time.Duration

	now, lastBuildTime, nextBuildTime, bottleneckTime time.Duration
	inFlight                                          []modelBlock
	// pendingCount includes the transfers in flight, and queuedCount does not.
	pendingCount, queuedCount int
}

type modelBlock struct {
	count                 int
	startTime, commitTime time.Duration
}

type modelResult struct {
	finalCount, refusedCount, maxLeftCount int
	maxDuration                            time.Duration
}

func newNetworkModel(interval time.Duration, depth int, fixedDuration, transferDuration time.Duration) *networkModel {
	chain := &protocol.Chain{}
	chain.MaxBlockTransactions, chain.BlockIntervalMS = 100_000, uint32(interval.Milliseconds())
	m := &networkModel{blockSizer: newBlockSizer(chain), fixedDuration: fixedDuration, transferDuration: transferDuration}
	m.depth = depth
	return m
}

// offerLoad submits rate transfers a second for duration. A refused transfer is not sent again.
func (m *networkModel) offerLoad(rate int, duration time.Duration) (result modelResult) {
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		admittedCount := min(rate/1000, max(0, m.getBacklogLimit(m.now-m.lastBuildTime)-m.pendingCount))
		m.pendingCount, m.queuedCount = m.pendingCount+admittedCount, m.queuedCount+admittedCount
		m.observeArrivals(rate/1000, time.Millisecond)
		result.refusedCount += rate/1000 - admittedCount
		for ; len(m.inFlight) > 0 && m.inFlight[0].commitTime <= m.now; m.inFlight = m.inFlight[1:] {
			block := m.inFlight[0]
			m.observeBlock(block.count, m.now-block.startTime)
			m.lastBuildTime = block.startTime
			m.pendingCount, result.finalCount = m.pendingCount-block.count, result.finalCount+block.count
			result.maxDuration = max(result.maxDuration, m.now-block.startTime)
		}
		if len(m.inFlight) < m.depth && m.now >= m.nextBuildTime {
			count := min(m.queuedCount, m.getBlockLimit(m.pendingCount))
			m.queuedCount, m.nextBuildTime = m.queuedCount-count, m.now+m.interval
			m.bottleneckTime = max(m.bottleneckTime, m.now) + time.Duration(count)*m.transferDuration
			m.inFlight = append(m.inFlight, modelBlock{count, m.now, m.bottleneckTime + m.fixedDuration})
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

func TestOverloadKeepsTheBottleneckBusyAndBlocksOnTime(t *testing.T) {
	const fixedDuration = 90 * time.Millisecond
	forEachChain(func(interval time.Duration, depth int) {
		// The last cost is that of hosts with 20 Mbit/s.
		for _, transferDuration := range []time.Duration{12 * time.Microsecond, 60 * time.Microsecond, 200 * time.Microsecond} {
			m, peakRate := newNetworkModel(interval, depth, fixedDuration, transferDuration), int(time.Second/transferDuration)
			m.offerLoad(2*peakRate, 10*time.Second)
			// The model advances by 1 ms. A slow bottleneck cannot carry the smallest blocks in flight within 1 s.
			maxDuration := max(time.Second, fixedDuration+time.Duration(depth)*minBlockLimit*transferDuration) + time.Millisecond
			result := m.offerLoad(2*peakRate, 100*time.Second)
			if result.finalCount < 90*peakRate || result.maxDuration > maxDuration {
				t.Errorf("interval %s, depth %d: result is %+v, expected %d final transfers and blocks within %s", interval, depth, result, 90*peakRate, maxDuration)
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

func TestFloodAfterAPauseMakesNoLongBlock(t *testing.T) {
	forEachChain(func(interval time.Duration, _ int) {
		m := newNetworkModel(interval, 1, 100*time.Millisecond, 60*time.Microsecond)
		m.offerLoad(0, 200*time.Second)
		if result := m.offerLoad(200_000, 10*time.Second); result.maxDuration > time.Second {
			t.Errorf("interval %s: a block takes %s, expected at most 1 s", interval, result.maxDuration)
		}
	})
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
		m.bottleneckTime = m.now + 9*time.Second
		if result := m.offerLoad(5000, 11*time.Second); result.refusedCount > 0 || m.pendingCount > 6000 {
			t.Errorf("interval %s, depth %d: %d refusals and %d pending transfers, expected none and at most 6000", interval, depth, result.refusedCount, m.pendingCount)
		}
	})
}
