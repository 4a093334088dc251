// Package multihash computes many SHA-2 digests at once: 16 of SHA-256 or 8 of SHA-512 in the lanes of AVX-512, and
// one after another on other processors.
package multihash

//go:generate go run -C ../kernelgen . -out ../multihash/kernels_amd64.s multihash

import (
	"encoding/binary"
	"unsafe"
)

const (
	laneCount256 = 16
	// minNodeLaneCount is the count of nodes from which a partly filled vector is faster than the SHA instructions.
	minNodeLaneCount = 10
)

// LaneCount512 is the count of messages that Sum512 hashes.
const LaneCount512 = 8

// GetPaddedSize512 returns the size of a message of size bytes with its SHA-512 padding.
func GetPaddedSize512(size int) int { return (size + 17 + 127) &^ 127 }

// Pad writes the SHA-2 padding of the message padded[:size] to the rest of padded.
func Pad(padded []byte, size int) {
	clear(padded[size:])
	padded[size] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(size))
}

// HashNodes sets parents[i] to the SHA-256 of children[2i] || children[2i+1], for each parent.
func HashNodes[Hash ~[32]byte](parents, children []Hash) {
	hashNodes(convertHashes(parents), convertHashes(children[:2*len(parents)]))
}

func convertHashes[Hash ~[32]byte](hashes []Hash) [][32]byte {
	return unsafe.Slice((*[32]byte)(unsafe.Pointer(unsafe.SliceData(hashes))), len(hashes))
}

func hashNodes(parents, children [][32]byte) {
	if HasVectorKernels {
		for ; len(parents) >= laneCount256; parents, children = parents[laneCount256:], children[2*laneCount256:] {
			hashNodeLanes(&parents[0][0], &children[0][0])
		}
		if len(parents) >= minNodeLaneCount {
			var lastParents [laneCount256][32]byte
			var lastChildren [2 * laneCount256][32]byte
			copy(lastChildren[:], children)
			hashNodeLanes(&lastParents[0][0], &lastChildren[0][0])
			copy(parents, lastParents[:])
			return
		}
	}
	hashNodesSerially(parents, children)
}
