package audit

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const (
	// maxPartitionSize is the mean count of accounts at which every partition is split.
	maxPartitionSize = 20
	// parallelDepth is the depth of the subtrees that are hashed concurrently.
	parallelDepth = 5
)

// accountTree holds the accounts and computes state roots from the trie's definition. It splits the keys by their first
// depth bits into sorted partitions, and rehashes only the changed partitions and the nodes above them.
type accountTree struct {
	depth, accountCount int
	partitions          [][]trie.Leaf
	// nodes is a complete binary tree over the partitions. The root has index 1, and the children of i are 2i and 2i + 1.
	nodes []treeNode
}

type treeNode struct {
	hash trie.Hash
	// accountCount is capped at 2.
	accountCount uint8
	isCurrent    bool
}

func newAccountTree() accountTree {
	return accountTree{partitions: make([][]trie.Leaf, 1), nodes: make([]treeNode, 2)}
}

func (t *accountTree) getPartitionIndex(key trie.Key) int {
	return int(binary.BigEndian.Uint64(key[:]) >> (64 - t.depth))
}

func findLeaf(leaves []trie.Leaf, key trie.Key) (int, bool) {
	return slices.BinarySearchFunc(leaves, key, func(leaf trie.Leaf, key trie.Key) int { return trie.CompareKeys(leaf.Key, key) })
}

func (t *accountTree) getAccount(key trie.Key) (account trie.Account, exists bool) {
	leaves := t.partitions[t.getPartitionIndex(key)]
	if position, exists := findLeaf(leaves, key); exists {
		return leaves[position].Account, true
	}
	return account, false
}

func (t *accountTree) setAccount(key trie.Key, account trie.Account) {
	index := t.getPartitionIndex(key)
	for node := len(t.partitions) + index; t.nodes[node].isCurrent; node /= 2 {
		t.nodes[node].isCurrent = false
	}
	position, exists := findLeaf(t.partitions[index], key)
	if exists {
		t.partitions[index][position].Account = account
		return
	}
	t.partitions[index] = slices.Insert(t.partitions[index], position, trie.Leaf{Key: key, Account: account})
	t.accountCount++
	t.reserveAccounts(t.accountCount)
}

// reserveAccounts splits the partitions until they suit accountCount accounts.
func (t *accountTree) reserveAccounts(accountCount int) {
	for accountCount > maxPartitionSize*len(t.partitions) {
		t.depth++
		halves := make([][]trie.Leaf, 0, 2*len(t.partitions))
		for index, leaves := range t.partitions {
			middle := sort.Search(len(leaves), func(position int) bool { return t.getPartitionIndex(leaves[position].Key)%2 == 1 })
			halves, t.partitions[index] = append(halves, slices.Clone(leaves[:middle]), slices.Clone(leaves[middle:])), nil
		}
		t.partitions, t.nodes = halves, make([]treeNode, 2*len(halves))
	}
}

func (t *accountTree) computeRoot() trie.Hash {
	width := 1 << min(t.depth, parallelDepth)
	parallel.RunEach(width, 1, func(index int) { t.hashNode(width + index) })
	return t.hashNode(1).hash
}

func (t *accountTree) hashNode(index int) *treeNode {
	switch node := &t.nodes[index]; {
	case node.isCurrent:
	case index >= len(t.partitions):
		leaves := t.partitions[index-len(t.partitions)]
		*node = treeNode{trie.HashSubtree(leaves, t.depth), uint8(min(len(leaves), 2)), true}
	default:
		if left, right := t.hashNode(2*index), t.hashNode(2*index+1); left.accountCount+right.accountCount > 1 {
			*node = treeNode{trie.HashBranch(left.hash, right.hash), 2, true}
		} else if *node = *left; right.accountCount == 1 {
			*node = *right
		}
	}
	return &t.nodes[index]
}
