//go:build !purego

package multihash

import "golang.org/x/sys/cpu"

// HasVectorKernels reports whether the AVX-512 kernels run. GODEBUG=cpu.avx512f=off clears it.
var HasVectorKernels = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

//go:noescape
func hashNodeLanes(digests, nodes *byte)

//go:noescape
func sum256Lanes(digests, messages *byte, paddedSize int)

//go:noescape
func sum512Lanes(digests, messages *byte, paddedSize int)

// Sum512 hashes LaneCount512 adjacent padded messages of one padded size. It needs HasVectorKernels.
func Sum512(digests *[LaneCount512][64]byte, messages []byte) {
	if len(messages)%(LaneCount512*128) != 0 {
		panic("multihash: messages is not a whole count of blocks in each lane")
	}
	sum512Lanes(&digests[0][0], &messages[0], len(messages)/LaneCount512)
}
