package verification

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestBatchSizesFollowTheIdleWorkers(t *testing.T) {
	for _, test := range []struct {
		name                                   string
		workerCount, runningCount, bucketCount int
		transferCount                          uint32
		isComplete                             bool
		expected                               []int
	}{
		{"an idle host starts a small batch", 4, 0, 1, 50, false, []int{1}},
		{"a small batch waits for a running one", 4, 1, 5, 50, false, nil},
		{"idle workers share the last few buckets", 4, 1, 5, 50, true, []int{2, 2, 1}},
		{"one worker takes every bucket", 1, 0, 18, 50, true, []int{18}},
		{"a busy worker takes none", 1, 1, 18, 50, true, nil},
		{"workers share the buckets", 4, 0, 100, 50, true, []int{25, 25, 25, 25}},
		{"a batch is bounded", 1, 0, 18, 500, true, []int{5}},
	} {
		batcher := Batcher[int]{runningCount: test.runningCount}
		for bucket := range test.bucketCount {
			batcher.Add(bucket, test.transferCount)
		}
		var counts []int
		for _, batch := range batcher.StartBatches(test.workerCount, test.isComplete) {
			counts = append(counts, len(batch))
		}
		if !slices.Equal(counts, test.expected) {
			t.Errorf("%s: batches have %v buckets, expected %v", test.name, counts, test.expected)
		}
	}
}

func TestEveryBucketStartsOnceWithinTheWorkerCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var batcher Batcher[int]
		workerCount, runningCount, addedCount, startedCount := rapid.IntRange(0, 4).Draw(t, "workerCount"), 0, 0, 0
		bucketCount := rapid.IntRange(1, 40).Draw(t, "bucketCount")
		for addedCount < bucketCount || runningCount > 0 {
			if runningCount > 0 && (addedCount == bucketCount || rapid.Bool().Draw(t, "isFinished")) {
				batcher.FinishBatch()
				runningCount--
			} else {
				batcher.Add(addedCount, rapid.SampledFrom([]uint32{0, 1, 50, 500, math.MaxUint32}).Draw(t, "transferCount"))
				addedCount++
			}
			batches := batcher.StartBatches(workerCount, false)
			if runningCount += len(batches); runningCount > max(workerCount, 1) {
				t.Fatalf("%d batches are running on %d workers", runningCount, workerCount)
			}
			for _, bucket := range slices.Concat(batches...) {
				if bucket != startedCount {
					t.Fatalf("bucket %d started, expected %d", bucket, startedCount)
				}
				startedCount++
			}
		}
		if startedCount != bucketCount {
			t.Fatalf("%d of %d buckets started", startedCount, bucketCount)
		}
	})
}
