package parallel_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
)

func TestEachIndexRunsOnceAndNoWorkerRunsTwoAtATime(t *testing.T) {
	for _, workerCount := range []int{1, 3, 64} {
		for _, count := range []int{0, 1, 2, 1000} {
			isBusy, callCounts := make([]atomic.Bool, workerCount), make([]int, count)
			parallel.RunWorkers(workerCount, count, func(worker, index int) {
				if isBusy[worker].Swap(true) {
					t.Errorf("worker %d has two concurrent calls", worker)
				}
				callCounts[index]++
				isBusy[worker].Store(false)
			})
			if !slices.Equal(callCounts, slices.Repeat([]int{1}, count)) {
				t.Errorf("%d workers made the calls %v, expected one for each index", workerCount, callCounts)
			}
		}
	}
}

func TestRunChunksReturnsTheErrorOfTheLowestRange(t *testing.T) {
	err := parallel.RunChunks(1000, 7, func(start, end int) error {
		if end > 500 {
			return fmt.Errorf("range %d to %d", start, end)
		}
		return nil
	})
	if expected := "range 497 to 504"; err == nil || err.Error() != expected {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestRunEachVisitsEachIndexOnce(t *testing.T) {
	for _, count := range []int{0, 1, 7, 8, 1000} {
		callCounts := make([]int, count)
		parallel.RunEach(count, 7, func(index int) { callCounts[index]++ })
		if !slices.Equal(callCounts, slices.Repeat([]int{1}, count)) {
			t.Errorf("count %d gave the calls %v, expected one for each index", count, callCounts)
		}
	}
}
