package state

import (
	"cmp"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Build returns the state that holds exactly accounts after block number (0 for a genesis). It reorders accounts and
// does not retain them. Its errors wrap ErrDuplicateAccount or ErrSupplyOverflow.
func Build(number uint64, accounts []trie.Leaf) (*State, error) {
	c := newCut(accounts, func(leaves []trie.Leaf, depth int) ([2][]trie.Leaf, bool) {
		if len(leaves) <= maxChunkAccounts || depth == trie.KeyBits {
			return [2][]trie.Leaf{}, false
		}
		split := partitionLeaves(leaves, depth)
		return [2][]trie.Leaf{leaves[:split], leaves[split:]}, true
	})
	target := &assembler{tree: new(tree), roots: make([]nodeID, len(c.subtrees))}
	errs := make([]error, len(c.subtrees))
	parallel.Run(getWorkerCount(len(accounts)), len(c.subtrees), func(index int) {
		node, s := c.getSubtree(index), subtreePool.Get().(*subtree)
		defer subtreePool.Put(s)
		s.leaves = append(s.leaves[:0], node.value...)
		slices.SortFunc(s.leaves, func(a, b trie.Leaf) int { return trie.CompareKeys(a.Key, b.Key) })
		if errs[index] = s.build(&node.prefix, node.depth); errs[index] == nil {
			errs[index] = target.addSubtree(index, s)
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return assembleState(target, c, number), nil
}

// partitionLeaves moves the leaves whose bit at depth is 0 to the front and returns their count.
func partitionLeaves(leaves []trie.Leaf, depth int) int {
	split := 0
	for i := range leaves {
		// Swapping unconditionally avoids an unpredictable branch.
		bit := leaves[i].Key.GetBit(depth)
		leaves[i], leaves[split] = leaves[split], leaves[i]
		split += 1 - bit
	}
	return split
}
