//go:build android || ios || nohashtree

package multihash

import (
	"crypto/sha256"
	"unsafe"
)

// hashNodesSerially serves the verifier of sdk/native. Package hashtree links a prebuilt static library, which a
// c-archive does not include, and which is not built for phones.
func hashNodesSerially(parents, children [][32]byte) {
	for index := range parents {
		pair := children[2*index : 2*index+2]
		parents[index] = sha256.Sum256(unsafe.Slice(&pair[0][0], 64))
	}
}
