//go:build !linux

package state

// allocatePage returns a zeroed page on the Go heap.
func allocatePage[T any](*arena[T]) []T {
	return make([]T, pageSize)
}

func releasePage[T any]([]T) {}
