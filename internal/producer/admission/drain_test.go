package admission

import (
	"testing"
	"time"
)

func TestBacklogFollowsTheBlocksWhileVerificationLags(t *testing.T) {
	const verifiedCount, incomingCount = 100_000, 50_000
	s := newBlockSequence()
	for range 10 {
		s.runBlock(minCapacity, 70*time.Microsecond)
	}
	if limit := s.getBacklogLimit(verifiedCount, incomingCount); limit > (s.depth+1)*s.getBlockLimit(verifiedCount, incomingCount) {
		t.Errorf("the backlog limit is %d, expected at most %d blocks of %d", limit, s.depth+1, s.getBlockLimit(verifiedCount, incomingCount))
	}
}

func TestDelayStaysOnTargetWhenNoStageShowsTheBottleneck(t *testing.T) {
	const peakRate = 25_000
	forEachChain(func(interval time.Duration, depth int) {
		m := newNetworkModel(interval, depth, 70*time.Millisecond, 5*time.Microsecond)
		m.handover = stageCost{0, time.Second / peakRate}
		m.offerLoad(4*peakRate, 30*time.Second)
		limitSum, finalCount := 0, 0
		for range 200 {
			finalCount += m.offerLoad(4*peakRate, time.Second).finalCount
			limitSum += m.getBacklogLimit(m.pendingCount, 0)
		}
		if delay := time.Duration(limitSum) * time.Second / time.Duration(finalCount); finalCount < 180*peakRate || delay > m.drain.targetDelay*5/4 {
			t.Errorf("interval %s, depth %d: %d/s are final with a delay of %s, expected %d/s within %s", interval, depth, finalCount/200, delay, peakRate, m.drain.targetDelay)
		}
		m.handover = stageCost{}
		m.offerLoad(4*peakRate, 15*time.Second)
		if result := m.offerLoad(4*peakRate, 10*time.Second); result.refusedCount > 0 {
			t.Errorf("interval %s, depth %d: %d refusals 15 s after the bottleneck has ended, expected none", interval, depth, result.refusedCount)
		}
	})
}

func TestOneStallUnderHighLoadSetsNoDrainLimit(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Second} {
		for _, stall := range []time.Duration{2 * time.Second, 9 * time.Second} {
			m := newFullSizeModel(interval, 0)
			m.offerLoad(50_000, 10*time.Second)
			m.certificationEnd = m.now + stall
			if m.offerLoad(50_000, stall+10*time.Second); m.drain.limit > 0 && m.drain.limit < 150_000 {
				t.Errorf("interval %s, stall of %s: the drain limit is %d, expected none below 150000", interval, stall, m.drain.limit)
			}
		}
	}
}

func TestPeriodicBurstsWithinTheCapacitySetNoDrainLimit(t *testing.T) {
	const burstSize = 50_000
	for depth := 1; depth <= 2; depth++ {
		for blockCount := 2; blockCount <= 2*drainWindow; blockCount++ {
			m, refusedCount := newNetworkModel(time.Second, depth, 70*time.Millisecond, 5*time.Microsecond), 0
			for range 10 {
				refusedCount += m.offerLoad(10*burstSize, 100*time.Millisecond).refusedCount
				refusedCount += m.offerLoad(1000, time.Duration(blockCount)*time.Second-100*time.Millisecond).refusedCount
			}
			if refusedCount > 0 || m.drain.limit > 0 {
				t.Errorf("depth %d, a burst every %d blocks: %d refusals and a drain limit of %d, expected neither", depth, blockCount, refusedCount, m.drain.limit)
			}
		}
	}
}
