//go:build !amd64 || purego

package multihash

// HasVectorKernels reports whether the AVX-512 kernels run.
const HasVectorKernels = false

func hashNodeLanes(_, _ *byte) { panic("multihash: this build has no vector kernels") }

func sum256Lanes(_, _ *byte, _ int) { panic("multihash: this build has no vector kernels") }
