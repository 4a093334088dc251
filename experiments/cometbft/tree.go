package main

import (
	"crypto/sha256"

	"github.com/cometbft/cometbft/crypto/merkle"
)

// merkleTree holds the levels of an RFC 6962 tree, from the leaf hashes to the root. Unlike
// merkle.ProofsFromByteSlices, it builds only the proofs that are requested.
type merkleTree [][][32]byte

func buildTree(leafCount int, appendLeaf func(buffer []byte, index int) []byte) merkleTree {
	level, buffer := make([][32]byte, leafCount), make([]byte, 0, 65)
	for index := range level {
		level[index] = sha256.Sum256(appendLeaf(append(buffer, 0), index))
	}
	tree := merkleTree{level}
	for len(level) > 1 {
		parents := make([][32]byte, (len(level)+1)/2)
		for index := range parents {
			if parents[index] = level[2*index]; 2*index+1 < len(level) {
				parents[index] = sha256.Sum256(append(append(append(buffer, 1), level[2*index][:]...), level[2*index+1][:]...))
			}
		}
		tree, level = append(tree, parents), parents
	}
	return tree
}

func (t merkleTree) buildProof(index int) merkle.Proof {
	proof := merkle.Proof{Total: int64(len(t[0])), Index: int64(index), LeafHash: t[0][index][:], Aunts: make([][]byte, 0, len(t))}
	for _, level := range t {
		if index^1 < len(level) {
			proof.Aunts = append(proof.Aunts, level[index^1][:])
		}
		index /= 2
	}
	return proof
}

// getRoot returns zeros for an empty tree.
func (t merkleTree) getRoot() []byte {
	if len(t[0]) == 0 {
		return make([]byte, sha256.Size)
	}
	return t[len(t)-1][0][:]
}
