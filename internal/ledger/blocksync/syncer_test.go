package blocksync

import (
	"testing"
	"time"
)

func TestSnapshotDistanceShrinksWithLargeBlocks(t *testing.T) {
	for _, test := range []struct {
		accountCount int
		blockSize    uint32
		interval     time.Duration
		expected     uint64
	}{
		{10_000, 0, time.Second, 128}, {3_000_000, 5000, time.Minute, 128}, {3_000_000, 500, 100 * time.Millisecond, 1280},
		{3_000_000, 50_000, time.Second, 40}, {3_000_000, 5000, 100 * time.Millisecond, 400},
		{3_000_000, 200_000, time.Second, 16}, {30_000_000, 50_000, time.Second, 400},
	} {
		if distance := computeSnapshotDistance(test.accountCount, test.blockSize, test.interval); distance != test.expected {
			t.Errorf("%+v: the distance is %d blocks", test, distance)
		}
	}
}
