// Package parallel runs a loop on a bounded count of goroutines.
package parallel

import (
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
