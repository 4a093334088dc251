package admission

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// blockSequence feeds an estimator of 1 s blocks one block at a time.
type blockSequence struct {
	capacityEstimator
	now time.Time
}

func newBlockSequence() *blockSequence {
	return &blockSequence{newCapacityEstimator(&protocol.Parameters{BlockIntervalMS: 1000, PipelineDepth: 1}, protocol.MaxBlockTransactionsLimit), time.Unix(1e9, 0)}
}

// runBlock returns the block's duration.
func (s *blockSequence) runBlock(transferCount int, transferDuration time.Duration) time.Duration {
	duration := time.Duration(transferCount) * transferDuration
	endTime := s.now.Add(duration)
	s.observeBlock(transferCount, BlockTimes{s.now, endTime, endTime}, endTime)
	s.now = s.now.Add(max(duration, s.interval))
	return duration
}

func TestOneFastBlockDoesNotRaiseTheCapacity(t *testing.T) {
	s := newBlockSequence()
	for range 10 {
		s.runBlock(25_000, 40*time.Microsecond)
	}
	if s.runBlock(25_000, 16*time.Microsecond); s.capacity != 25_000 {
		t.Errorf("capacity is %d, expected 25000", s.capacity)
	}
	// Two fast blocks prove at most twice the rate that they delivered.
	if s.runBlock(25_000, time.Microsecond); s.capacity != 50_000 {
		t.Errorf("capacity after a second fast block is %d, expected 50000", s.capacity)
	}
}

func TestCapacityDoesNotFollowAlternatingDurations(t *testing.T) {
	s := newBlockSequence()
	for index := range 30 {
		if duration := s.runBlock(s.capacity, time.Duration(50+50*(index%2))*time.Microsecond); index >= 10 && duration > time.Second {
			t.Fatalf("block %d takes %s, expected at most 1 s", index, duration)
		}
	}
}

func TestLowCapacityLastsForOneMinuteOfSmallBlocks(t *testing.T) {
	s := newBlockSequence()
	for range 5 {
		s.runBlock(minCapacity, 100*time.Microsecond)
	}
	for range 60 {
		s.runBlock(100, 100*time.Microsecond)
	}
	if s.capacity != minCapacity {
		t.Errorf("capacity is %d, expected %d", s.capacity, minCapacity)
	}
	if s.runBlock(100, 100*time.Microsecond); s.capacity != assumedRate {
		t.Errorf("capacity after a minute is %d, expected %d", s.capacity, assumedRate)
	}
}

func TestBacklogHoldsNoMoreFullBlocksThanTheTargetDelay(t *testing.T) {
	const fullBlockSize = 30_720
	for intervalMS, expected := range map[uint32]int{1000: 3 * fullBlockSize, 500: 3 * fullBlockSize * 3 / 2, 100: 3 * assumedRate * 3 / 4} {
		e := newCapacityEstimator(&protocol.Parameters{BlockIntervalMS: intervalMS, PipelineDepth: 2}, fullBlockSize)
		if limit := e.getBacklogLimit(0, 0); limit != expected {
			t.Errorf("interval %d ms: the backlog limit is %d, expected %d", intervalMS, limit, expected)
		}
	}
}
