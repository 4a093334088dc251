package protocol

import (
	"crypto/sha256"
	"slices"

	"github.com/sitarapay/bucketchain/protocol/internal/multihash"
)

// maxMerkleDepth bounds a decoded path. Leaf counts are 32-bit.
const maxMerkleDepth = 32

// MerkleTree is a binary tree over a list of leaf hashes. A level's unpaired last node moves up unchanged.
// The verifier always knows the leaf count, which fixes the shape, so no two lists of one count share a root.
type MerkleTree struct {
	levels [][]Hash
}

// NewMerkleTree builds the tree and keeps leaves.
func NewMerkleTree(leaves []Hash) *MerkleTree {
	tree := &MerkleTree{levels: [][]Hash{leaves}}
	for level := leaves; len(level) > 1; {
		parents := make([]Hash, (len(level)+1)/2)
		multihash.HashNodes(parents[:len(level)/2], level)
		if len(level)%2 == 1 {
			parents[len(parents)-1] = level[len(level)-1]
		}
		tree.levels = append(tree.levels, parents)
		level = parents
	}
	return tree
}

// Root returns the root, or the zero hash for an empty list.
func (t *MerkleTree) Root() Hash {
	top := t.levels[len(t.levels)-1]
	if len(top) == 0 {
		return Hash{}
	}
	return top[0]
}

// Path returns the siblings of the leaf at index, from the leaf upward.
func (t *MerkleTree) Path(index int) []Hash {
	path := slices.Grow([]Hash(nil), len(t.levels)-1)
	for _, level := range t.levels {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		index /= 2
	}
	return path
}

// VerifyMerklePath reports whether leaf is at index among the leafCount leaves under root.
func VerifyMerklePath(root, leaf Hash, index, leafCount uint32, path []Hash) bool {
	computed, isWellFormed := ComputeMerkleRoot(leaf, index, leafCount, path)
	return isWellFormed && computed == root
}

// ComputeMerkleRoot returns the root that a path implies. isWellFormed reports whether index and the path's length fit leafCount.
func ComputeMerkleRoot(leaf Hash, index, leafCount uint32, path []Hash) (root Hash, isWellFormed bool) {
	if index >= leafCount {
		return Hash{}, false
	}
	node := leaf
	for lastIndex := leafCount - 1; lastIndex > 0; index, lastIndex = index/2, lastIndex/2 {
		if index^1 > lastIndex {
			continue
		}
		if len(path) == 0 {
			return Hash{}, false
		}
		if index%2 == 0 {
			node = hashPair(node, path[0])
		} else {
			node = hashPair(path[0], node)
		}
		path = path[1:]
	}
	return node, len(path) == 0
}

func hashPair(left, right Hash) Hash {
	var preimage [64]byte
	copy(preimage[:32], left[:])
	copy(preimage[32:], right[:])
	return sha256.Sum256(preimage[:])
}
