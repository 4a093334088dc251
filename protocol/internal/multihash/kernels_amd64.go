//go:build !purego

package multihash

import (
	"crypto/sha512"

	"golang.org/x/sys/cpu"
)

// HasVectorKernels reports whether the AVX-512 kernels run. GODEBUG=cpu.avx512f=off clears it.
var HasVectorKernels = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

//go:noescape
func hashNodeLanes(digests, nodes *byte)

//go:noescape
func sum256Lanes(digests, messages *byte, paddedSize int)

//go:noescape
func sum512Lanes(digests, messages *byte, paddedSize int)

// Sum512 hashes LaneCount512 adjacent padded messages, each of size bytes before its padding.
func Sum512(digests *[LaneCount512][64]byte, messages []byte, size int) {
	if len(messages)%(LaneCount512*128) != 0 {
		panic("multihash: messages is not a whole count of blocks in each lane")
	}
	paddedSize := len(messages) / LaneCount512
	if HasVectorKernels {
		sum512Lanes(&digests[0][0], &messages[0], paddedSize)
		return
	}
	for lane := range digests {
		digests[lane] = sha512.Sum512(messages[lane*paddedSize:][:size])
	}
}
