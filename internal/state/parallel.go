package state

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// keysPerWorker is the least work, in keys, that is worth one goroutine.
const keysPerWorker = 256

func getWorkerCount(keyCount int) int {
	if keyCount < 2*keysPerWorker {
		return 1
	}
	return min(runtime.GOMAXPROCS(0), keyCount/keysPerWorker)
}

// runParallel calls run for each index in [0, count) and waits. With one worker it starts no goroutine.
func runParallel(workerCount, count int, run func(index int)) {
	runWorkers(workerCount, count, func(_, index int) { run(index) })
}

// runWorkers is like runParallel, and also passes a worker index below workerCount that no concurrent call has.
func runWorkers(workerCount, count int, run func(worker, index int)) {
	if workerCount == 1 || count == 1 {
		for index := range count {
			run(0, index)
		}
		return
	}
	var next atomic.Int64
	var done sync.WaitGroup
	done.Add(count)
	work := func(worker int) {
		for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
			run(worker, index)
			done.Done()
		}
	}
	for worker := 1; worker < min(workerCount, count); worker++ {
		go work(worker)
	}
	work(0)
	done.Wait()
}

// resize returns a slice of the given length that reuses the memory of values. Its contents are unspecified.
func resize[T any](values []T, length int) []T {
	if length <= cap(values) {
		return values[:length]
	}
	return append(values[:cap(values)], make([]T, length-cap(values))...)
}
