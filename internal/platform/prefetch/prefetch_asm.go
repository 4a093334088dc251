//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadLines prefetches the bytes from address to address + offset, inclusive.
//
//go:noescape
func loadLines(address unsafe.Pointer, offset uintptr)
