// Package prefetch starts to load memory into the cache. Unlike a read, a prefetch retires at once, so that dozens of
// cache misses overlap even across mispredicted branches (journal/mempool-cost.md).
package prefetch

import "unsafe"

// Load prefetches every cache line of value, which may be nil. T must not be empty.
func Load[T any](value *T) { loadLines(unsafe.Pointer(value), unsafe.Sizeof(*value)-1) }
