package state

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// allocatePage maps a zeroed page outside the Go heap, where it adds no garbage collector headroom and can use huge
// pages. The page is unmapped after owner becomes unreachable. See journal/state-trie.md.
func allocatePage[T any](owner *arena[T]) []T {
	size := pageSize * int(unsafe.Sizeof(*new(T)))
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("state: out of memory: mmap of %d bytes: %v", size, err))
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Only a hint: it fails on kernels without huge pages.
	runtime.AddCleanup(owner, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), pageSize)
}

// releasePage frees the memory of a page from allocatePage, which stays mapped.
func releasePage[T any](page []T) {
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&page[0])), pageSize*unsafe.Sizeof(page[0]))
	_ = unix.Madvise(memory, unix.MADV_DONTNEED) // After a failure, the cleanup frees it.
}
