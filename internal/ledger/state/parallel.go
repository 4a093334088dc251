package state

import "runtime"

// keysPerWorker is the least work, in keys, that is worth one goroutine.
const keysPerWorker = 64

func getWorkerCount(keyCount int) int {
	if keyCount < 2*keysPerWorker {
		return 1
	}
	return min(runtime.GOMAXPROCS(0), keyCount/keysPerWorker)
}

// resize returns a slice of the given length that reuses the memory of values. Its contents are unspecified.
func resize[T any](values []T, length int) []T {
	if length <= cap(values) {
		return values[:length]
	}
	return append(values[:cap(values)], make([]T, length-cap(values))...)
}
