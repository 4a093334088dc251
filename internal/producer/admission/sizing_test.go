package admission

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// blockModel is a network whose blocks take fixedDuration plus transferDuration for each transfer.
type blockModel struct {
	blockSizer
	fixedDuration, transferDuration time.Duration
}

func newBlockModel(fixedDuration, transferDuration time.Duration) *blockModel {
	chain := &protocol.Chain{}
	chain.MaxBlockTransactions, chain.BlockIntervalMS = 100_000, 1000
	m := &blockModel{newBlockSizer(chain), fixedDuration, transferDuration}
	m.runBlocks(20, 0)
	return m
}

// runBlocks runs blockCount blocks with pendingCount transfers available for each, and returns the last one's duration.
func (m *blockModel) runBlocks(blockCount, pendingCount int) (duration time.Duration) {
	for range blockCount {
		count := min(pendingCount, m.getBlockLimit(pendingCount))
		duration = m.fixedDuration + time.Duration(count)*m.transferDuration
		m.observeBlock(count, duration)
	}
	return duration
}

func TestBlockLimitConvergesJustBelowTheInterval(t *testing.T) {
	for _, fixedDuration := range []time.Duration{0, 100 * time.Millisecond, 400 * time.Millisecond, 650 * time.Millisecond} {
		for _, transferDuration := range []time.Duration{12 * time.Microsecond, 30 * time.Microsecond} {
			m := newBlockModel(fixedDuration, transferDuration)
			m.runBlocks(6, 2*m.maxLimit)
			for range 20 {
				if duration := m.runBlocks(1, 2*m.maxLimit); duration < 870*time.Millisecond || duration > time.Second {
					t.Fatalf("with %s + %s per transfer a block takes %s, expected 870 ms to 1 s", fixedDuration, transferDuration, duration)
				}
			}
			if limit := m.getBacklogLimit(0); limit != m.getOverloadLimit()*5/2 {
				t.Errorf("backlog limit is %d for blocks of %d", limit, m.getOverloadLimit())
			}
		}
	}
}

func TestBlockLimitReachesAStepInLoadWithinTwoBlocks(t *testing.T) {
	m := newBlockModel(400*time.Millisecond, 10*time.Microsecond)
	if limit := m.getBlockLimit(60_000); limit < 60_000 {
		t.Fatalf("limit of an idle network is %d, expected at least 60000", limit)
	}
	m.observeBlock(5000, time.Second)
	if m.getOverloadLimit() > minBlockLimit {
		t.Fatalf("limit after a slow block is %d, expected at most %d", m.getOverloadLimit(), minBlockLimit)
	}
	if m.runBlocks(2, 50_000); m.getOverloadLimit() < 50_000 {
		t.Errorf("limit is %d, expected at least 50000", m.getOverloadLimit())
	}
}

func TestBlockLimitIsLearnedFromTimelyBlocksAndOutlastsAPause(t *testing.T) {
	m := newBlockModel(100*time.Millisecond, 60*time.Microsecond)
	m.runBlocks(3, 10_000)
	m.runBlocks(4, 0)
	if duration := m.runBlocks(1, 2*m.maxLimit); duration > time.Second {
		t.Errorf("the first block of a burst takes %s, expected at most 1 s", duration)
	}
}

func TestFaultsDoNotLimitTheNominalLoad(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, 1500 * time.Millisecond, 2 * time.Second} {
		m, pendingCount := newBlockModel(duration, 0), int(5000*duration.Seconds())
		if m.runBlocks(10, pendingCount); m.getOverloadLimit() < pendingCount {
			t.Errorf("limit is %d with blocks of %s, expected at least %d", m.getOverloadLimit(), duration, pendingCount)
		}
	}
}

func TestFloodAfterAPauseStartsWithHalfABlock(t *testing.T) {
	m := newBlockModel(100*time.Millisecond, 20*time.Microsecond)
	m.runBlocks(10, 40_000)
	capacity := m.getCapacity()
	m.runBlocks(10, 0)
	// The flood starts 150 ms before the build, so the capacity covers the pending transfers.
	for range 3 {
		m.observeArrivals(10_000, 50*time.Millisecond)
	}
	if limit := m.getBlockLimit(30_000); limit > capacity/2 {
		t.Errorf("limit after a pause is %d, expected at most half of the capacity %d", limit, capacity)
	}
	for range 3 {
		m.runBlocks(1, m.getBacklogLimit(0))
	}
	if limit := m.getBacklogLimit(0); limit < 2*capacity {
		t.Errorf("backlog limit after three blocks is %d, expected at least twice the capacity %d", limit, capacity)
	}
}

func TestFloodAfterAPauseStartsWithASmallBacklog(t *testing.T) {
	m := newBlockModel(100*time.Millisecond, 20*time.Microsecond)
	m.runBlocks(3, 10_000)
	m.runBlocks(10, 0)
	capacity := m.getCapacity()
	for range 5 {
		m.observeArrivals(10_000, 50*time.Millisecond)
	}
	if limit := m.getBacklogLimit(0); limit > capacity/2 {
		t.Errorf("backlog limit after a pause is %d, expected at most half of the capacity %d", limit, capacity)
	}
}

func TestFloodThatSlowsAdmissionStillStartsWithASmallBlockAndBacklog(t *testing.T) {
	m := newBlockModel(100*time.Millisecond, 30*time.Microsecond)
	m.runBlocks(10, 25_000)
	m.runBlocks(5, 500)
	// Once the cores are saturated, transfers reach admission only as fast as they are verified.
	m.observeArrivals(15_000, 150*time.Millisecond)
	m.observeArrivals(10_000, 400*time.Millisecond)
	if blockLimit, backlogLimit := m.getBlockLimit(25_000), m.getBacklogLimit(0); blockLimit != minBlockLimit || backlogLimit != minBlockLimit*5/2 {
		t.Errorf("block and backlog limits are %d and %d, expected %d and %d", blockLimit, backlogLimit, minBlockLimit, minBlockLimit*5/2)
	}
}

func TestFastBlockAfterTheLoadEndsDoesNotRaiseTheCapacity(t *testing.T) {
	m := newBlockModel(0, 40*time.Microsecond)
	m.observeArrivals(25_000, time.Second)
	m.runBlocks(10, 25_000)
	m.observeArrivals(0, time.Second)
	if m.observeBlock(25_000, 400*time.Millisecond); m.getCapacity() != 25_000 {
		t.Errorf("capacity is %d, expected 25000", m.getCapacity())
	}
}

func TestLowCapacityIsForgottenAfterAMinuteOfSmallBlocks(t *testing.T) {
	m := newBlockModel(100*time.Millisecond, 100*time.Microsecond)
	m.runBlocks(5, 10_000)
	if m.runBlocks(59, 100); m.getCapacity() != minBlockLimit {
		t.Errorf("capacity is %d, expected %d", m.getCapacity(), minBlockLimit)
	}
	if m.runBlocks(1, 100); m.getCapacity() != assumedCapacity {
		t.Errorf("capacity is %d, expected %d", m.getCapacity(), assumedCapacity)
	}
}

func TestStepToASustainableRateIsNeverRefused(t *testing.T) {
	const rate = 50_000
	for _, earlierCount := range []int{0, 5000, rate} {
		for _, firstCount := range []int{3000, 12_000, rate} {
			// An empty block is much faster than the intercept of the others, so small blocks underestimate the capacity.
			m := newBlockModel(300*time.Millisecond, 8*time.Microsecond)
			m.runBlocks(10, earlierCount)
			for range 10 {
				m.observeBlock(0, 100*time.Millisecond)
			}
			m.observeArrivals(rate, time.Second)
			for index, pendingCount := 0, firstCount; index < 20; index++ {
				count := min(pendingCount, m.getBlockLimit(pendingCount))
				duration := m.fixedDuration + time.Duration(count)*m.transferDuration
				if peak, limit := pendingCount+int(rate*duration.Seconds()), m.getBacklogLimit(0); peak > limit {
					t.Fatalf("after blocks of %d and a first of %d, block %d has a backlog of %d, limit is %d", earlierCount, firstCount, index, peak, limit)
				}
				m.observeBlock(count, duration)
				m.observeArrivals(rate, time.Second)
				pendingCount += rate - count
			}
		}
	}
}

func TestLoadNearTheCapacityLeavesNoTransferForTheNextBlock(t *testing.T) {
	const rate = 50_000
	m := newBlockModel(100*time.Millisecond, 0)
	for index := range 30 {
		// Blocks take 0.8 to 1.1 s.
		m.transferDuration = time.Duration(14+index%4*2) * time.Microsecond
		if limit := m.getBlockLimit(rate); limit < rate {
			t.Fatalf("selection limit of block %d is %d, expected at least %d", index, limit, rate)
		}
		m.runBlocks(1, rate)
	}
}

func TestBlockLimitDoesNotFollowAlternatingDurations(t *testing.T) {
	m := newBlockModel(0, 0)
	for index := range 30 {
		m.transferDuration = time.Duration(50+50*(index%2)) * time.Microsecond
		if duration := m.runBlocks(1, 2*m.maxLimit); index >= 10 && duration > time.Second {
			t.Fatalf("block %d takes %s, expected at most 1 s", index, duration)
		}
	}
}

func TestNominalLoadIsAdmittedDuringAStall(t *testing.T) {
	m := newBlockModel(time.Second, 0)
	m.runBlocks(10, 5000)
	for elapsed := time.Second; elapsed < 10*time.Second; elapsed += time.Second {
		if limit, expected := m.getBacklogLimit(elapsed), int(5000*elapsed.Seconds()); limit < expected {
			t.Errorf("backlog limit after %s is %d, expected at least %d", elapsed, limit, expected)
		}
	}
}

func TestOneSlowBlockDoesNotLowerTheBacklogLimit(t *testing.T) {
	m := newBlockModel(100*time.Millisecond, 12*time.Microsecond)
	m.runBlocks(10, 60_000)
	expected := m.getBacklogLimit(0)
	m.observeBlock(60_000, 10*time.Second)
	if m.getOverloadLimit() != 30_000 || m.getBacklogLimit(0) != expected {
		t.Errorf("limits are %d and %d, expected 30000 and %d", m.getOverloadLimit(), m.getBacklogLimit(0), expected)
	}
}

func TestIncomingTransfersDiscountFaultyProducers(t *testing.T) {
	if count := countIncomingTransfers([]int{60_000, 0, 100, 60_000, 200, 300, 0, 0}, 2); count != 1200 {
		t.Errorf("count is %d, expected 1200", count)
	}
}
