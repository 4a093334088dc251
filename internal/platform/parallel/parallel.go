// Package parallel runs a loop on a bounded count of goroutines.
package parallel

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
)

// Run calls run for each index in [0, count) and waits. With one worker it starts no goroutine.
func Run(workerCount, count int, run func(index int)) {
	RunWorkers(workerCount, count, func(_, index int) { run(index) })
}

// RunWorkers is like Run, and also passes a worker index below workerCount that no concurrent call has.
func RunWorkers(workerCount, count int, run func(worker, index int)) {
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

// RunChunks calls process for consecutive ranges of at most chunkSize of count items, on all cores if there are
// several ranges. It returns the error of the lowest range, so the result does not depend on scheduling.
func RunChunks(count, chunkSize int, process func(start, end int) error) error {
	if count <= chunkSize {
		return process(0, count)
	}
	errs := make([]error, (count+chunkSize-1)/chunkSize)
	Run(runtime.GOMAXPROCS(0), len(errs), func(chunk int) {
		errs[chunk] = process(chunk*chunkSize, min(count, (chunk+1)*chunkSize))
	})
	return cmp.Or(errs...)
}

// RunEach is RunChunks for a function that handles one index and cannot fail.
func RunEach(count, chunkSize int, run func(index int)) {
	_ = RunChunks(count, chunkSize, func(start, end int) error {
		for index := start; index < end; index++ {
			run(index)
		}
		return nil
	})
}
