// Package multihash computes many SHA-2 digests at once: 16 of SHA-256 or 8 of SHA-512 in the lanes of AVX-512, and
// one after another on other processors.
package multihash

//go:generate go run -C ../kernelgen . -out ../multihash/kernels_amd64.s multihash

import "encoding/binary"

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
