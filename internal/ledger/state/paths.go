package state

import (
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// paths is a copy of the paths from one subtree's root to a set of keys, with their siblings.
type paths struct {
	keys  []trie.Key  // sorted and unique; set by the caller before load
	slots []trie.Slot // parallel to keys; allocated by the caller and set by load

	nodes  []pathNode // the root is first
	leaves []pathLeaf
	hashes []trie.Hash // hashes[i] has trie.HashIndex i+1; a leaf's is not computed
}

const noLeaf = -1

type pathNode struct {
	nodeRef      // when loaded; zero if the node is empty or a new branch
	hash         trie.HashIndex
	accountCount uint32 // when loaded
	firstChild   int32  // the right child follows it; zero unless the node is a branch that covers a key
	leaf         int32  // index in leaves, or noLeaf
	changed      bool
}

type pathLeaf struct {
	trie.Leaf
	id   nodeID         // in the tree; emptyID for a new account
	hash trie.HashIndex // when loaded
}

// keyRange is the part of paths.keys that a node covers.
type keyRange struct{ start, end int32 }

// pathLoader is one worker's scratch memory for loading paths.
type pathLoader struct {
	ranges, nextRanges []keyRange // per node of the current and the next level
	refs, nextRefs     []nodeRef
}

// reset empties the paths, and allocates their expected size at once. Growth by append would allocate five times that
// in the first large block.
func (p *paths) reset(r *reader, root nodeRef) {
	nodeCount := 1
	if root.id.isBranch() && len(p.keys) > 0 {
		// A key has about this many branches below those that it shares, each with two children.
		branchCount := math.Log2(1+float64(r.getBranch(root).accountCount)/float64(len(p.keys))) + 1.5
		nodeCount = int(2 * branchCount * float64(min(len(p.keys), int(r.getBranch(root).accountCount))))
	}
	p.nodes, p.hashes = slices.Grow(p.nodes[:0], nodeCount), slices.Grow(p.hashes[:0], nodeCount)
	p.leaves = slices.Grow(p.leaves[:0], min(nodeCount, 2*len(p.keys)))
}

// load copies the paths from the subtree root at depth.
// It goes level by level, so that the cache misses of one level overlap.
func (p *paths) load(r *reader, root nodeRef, depth int, l *pathLoader) {
	p.reset(r, root)
	clear(p.slots)
	l.refs, l.ranges = append(l.refs[:0], root), append(l.ranges[:0], keyRange{end: int32(len(p.keys))})
	for ; len(l.refs) > 0; depth++ {
		nextLevel := len(p.nodes) + len(l.refs)
		l.nextRefs, l.nextRanges = l.nextRefs[:0], l.nextRanges[:0]
		for i, ref := range l.refs {
			node, covered := pathNode{nodeRef: ref, leaf: noLeaf}, l.ranges[i]
			if ref.id.isBranch() {
				source := r.getBranch(ref)
				p.hashes = append(p.hashes, source.hash)
				node.hash, node.accountCount = trie.HashIndex(len(p.hashes)), source.accountCount
				if covered.start < covered.end {
					split := covered.start + int32(trie.SplitKeys(p.keys[covered.start:covered.end], depth))
					node.firstChild = int32(nextLevel + len(l.nextRefs))
					left, right := r.getChild(ref, 0), r.getChild(ref, 1)
					r.prefetchNode(left)
					r.prefetchNode(right)
					l.nextRefs = append(l.nextRefs, left, right)
					l.nextRanges = append(l.nextRanges, keyRange{covered.start, split}, keyRange{split, covered.end})
				}
			} else if ref.id.isLeaf() {
				p.addLeaf(pathLeaf{Leaf: r.getLeaf(ref), id: ref.id}, covered)
				node.hash, node.accountCount, node.leaf = trie.HashIndex(len(p.hashes)), 1, int32(len(p.leaves)-1)
			}
			p.nodes = append(p.nodes, node)
		}
		l.refs, l.nextRefs, l.ranges, l.nextRanges = l.nextRefs, l.refs, l.nextRanges, l.ranges
	}
}

func (p *paths) addLeaf(leaf pathLeaf, covered keyRange) {
	leaf.hash = trie.HashIndex(len(p.hashes) + 1)
	p.leaves, p.hashes = append(p.leaves, leaf), append(p.hashes, trie.Hash{})
	if index := slices.Index(p.keys[covered.start:covered.end], leaf.Key); index >= 0 {
		p.slots[int(covered.start)+index] = trie.Slot{Account: leaf.Account, Exists: true}
	}
}
