package parallel_test

import (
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
