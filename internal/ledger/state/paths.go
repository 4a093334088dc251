package state

import (
	"slices"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// paths is a copy of the paths from one subtree's root to a set of keys, with their siblings.
type paths struct {
	keys  []trie.Key  // sorted and unique; set by the caller before load
	slots []trie.Slot // parallel to keys; allocated by the caller and set by load

	nodes  []pathNode // the root is first
	leaves []pathLeaf
	hashes []trie.Hash // hashes[i] has trie.HashIndex i+1
}

const noLeaf = -1

type pathNode struct {
	id           nodeID // in the tree; emptyID if the node is empty or a new branch
	hash         trie.HashIndex
	accountCount uint32 // when loaded
	firstChild   int32  // the right child follows it; zero unless the node is a branch that covers a key
	leaf         int32  // index in leaves, or noLeaf
	changed      bool
}

type pathLeaf struct {
	trie.Leaf
	id      nodeID // in the tree; emptyID for a new account
	changed bool
}

// keyRange is the part of paths.keys that a node covers.
type keyRange struct{ start, end int32 }

// pathLoader is one worker's scratch memory for loading paths.
type pathLoader struct {
	ranges, nextRanges []keyRange // per node of the current and the next level
	ids, nextIDs       []nodeID
}

// load copies the paths from the subtree root at depth. The tree must be read-locked.
// It goes level by level, so that the cache misses of one level overlap.
func (p *paths) load(t *tree, root nodeID, depth int, l *pathLoader) {
	p.nodes, p.leaves, p.hashes = p.nodes[:0], p.leaves[:0], p.hashes[:0]
	clear(p.slots)
	l.ids, l.ranges = append(l.ids[:0], root), append(l.ranges[:0], keyRange{end: int32(len(p.keys))})
	for ; len(l.ids) > 0; depth++ {
		t.prefetch(l.ids)
		nextLevel := len(p.nodes) + len(l.ids)
		l.nextIDs, l.nextRanges = l.nextIDs[:0], l.nextRanges[:0]
		for i, id := range l.ids {
			node, covered := pathNode{id: id, leaf: noLeaf}, l.ranges[i]
			if id.isBranch() {
				source := t.getBranch(id)
				p.hashes = append(p.hashes, source.hash)
				node.hash, node.accountCount = trie.HashIndex(len(p.hashes)), source.accountCount
				if covered.start < covered.end {
					split := covered.start + int32(trie.SplitKeys(p.keys[covered.start:covered.end], depth))
					node.firstChild = int32(nextLevel + len(l.nextIDs))
					l.nextIDs = append(l.nextIDs, source.children[0], source.children[1])
					l.nextRanges = append(l.nextRanges, keyRange{covered.start, split}, keyRange{split, covered.end})
				}
			} else if id.isLeaf() {
				p.addLeaf(pathLeaf{Leaf: *t.getLeaf(id), id: id}, covered)
				node.hash, node.accountCount, node.leaf = trie.HashIndex(len(p.hashes)), 1, int32(len(p.leaves)-1)
			}
			p.nodes = append(p.nodes, node)
		}
		l.ids, l.nextIDs, l.ranges, l.nextRanges = l.nextIDs, l.ids, l.nextRanges, l.ranges
	}
}

func (p *paths) addLeaf(leaf pathLeaf, covered keyRange) {
	p.leaves, p.hashes = append(p.leaves, leaf), append(p.hashes, trie.HashLeaf(&leaf.Key, leaf.Account))
	if index := slices.Index(p.keys[covered.start:covered.end], leaf.Key); index >= 0 {
		p.slots[int(covered.start)+index] = trie.Slot{Account: leaf.Account, Exists: true}
	}
}
