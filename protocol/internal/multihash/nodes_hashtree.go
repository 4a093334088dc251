//go:build !android && !ios && !nohashtree

package multihash

import hashtree "github.com/pk910/hashtree-bindings"

// hashNodesSerially lets the library select its own kernel, such as SHA-NI, AVX2 or NEON, from the processor's features.
func hashNodesSerially(parents, children [][32]byte) {
	if err := hashtree.Hash(parents, children); err != nil {
		panic(err) // Only mismatched slice lengths fail.
	}
}
