package state

import (
	"slices"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// overlay is a private copy of the paths from one subtree's root to a set of keys. It is updated once per bucket
// without touching the tree, and defers all branch hashes to one vectorized evaluation.
type overlay struct {
	keys  []trie.Key  // sorted and unique; set by the caller before load
	slots []trie.Slot // parallel to keys; set by load

	depth  int // of nodes[0], the root
	nodes  []overlayNode
	leaves []overlayLeaf
	plan   trie.HashPlan
	proof  proofRecorder

	// Scratch memory.
	ranges, nextRanges []keyRange
	leafIndexes        []int32
}

const noLeaf = -1

type overlayNode struct {
	id           nodeID // in the tree; emptyID if the node is empty or a new branch
	hash         trie.HashIndex
	accountCount uint32 // when loaded
	firstChild   int32  // the right child follows it; zero unless the node is a branch that covers a key
	leaf         int32  // index in overlay.leaves, or noLeaf
	changed      bool
}

type overlayLeaf struct {
	trie.Leaf
	id      nodeID // in the tree; emptyID for a new account
	changed bool
}

// keyRange is the part of overlay.keys that a node covers, with the node's children in the tree.
type keyRange struct {
	start, end int32
	children   [2]nodeID
}

// load copies the paths to o.keys, and their siblings, from the subtree root at depth. The tree must be read-locked.
// It goes level by level, so that the cache misses of one level overlap.
func (o *overlay) load(t *tree, root nodeID, depth int) {
	o.depth, o.leaves = depth, o.leaves[:0]
	o.nodes = append(o.nodes[:0], overlayNode{id: root, leaf: noLeaf})
	o.ranges = append(o.ranges[:0], keyRange{end: int32(len(o.keys))})
	o.slots = resize(o.slots, len(o.keys))
	clear(o.slots)
	o.plan.Reset()
	o.proof.reset()
	for first := 0; first < len(o.nodes); depth++ {
		end := len(o.nodes)
		o.fetchLevel(t, o.nodes[first:end])
		o.expandLevel(first, depth)
		first = end
	}
}

// fetchLevel reads the tree. No address or condition in its loop depends on a value that it reads there.
func (o *overlay) fetchLevel(t *tree, level []overlayNode) {
	for i := range level {
		if node := &level[i]; node.id.isBranch() {
			source := t.getBranch(node.id)
			node.hash, node.accountCount = o.plan.AddHash(&source.hash), source.accountCount
			o.ranges[i].children = source.children
		} else if node.id.isLeaf() {
			node.leaf, node.accountCount = int32(len(o.leaves)), 1
			o.leaves = append(o.leaves, overlayLeaf{Leaf: *t.getLeaf(node.id), id: node.id})
		}
	}
}

// expandLevel hashes the leaves of the level that starts at nodes[first], and appends the next level.
func (o *overlay) expandLevel(first, depth int) {
	next := o.nextRanges[:0]
	for i, covered := range o.ranges {
		node, keys := &o.nodes[first+i], o.keys[covered.start:covered.end]
		if node.leaf != noLeaf {
			leaf := &o.leaves[node.leaf]
			node.hash = o.addLeafHash(leaf)
			if index := slices.Index(keys, leaf.Key); index >= 0 {
				o.slots[int(covered.start)+index] = trie.Slot{Account: leaf.Account, Exists: true}
			}
		} else if node.id.isBranch() && len(keys) > 0 {
			split := covered.start + int32(trie.SplitKeys(keys, depth))
			next = append(next, keyRange{start: covered.start, end: split}, keyRange{start: split, end: covered.end})
			child := o.addChildren(covered.children) // This invalidates node.
			o.nodes[first+i].firstChild = child
		}
	}
	o.ranges, o.nextRanges = next, o.ranges
}

func (o *overlay) addChildren(ids [2]nodeID) (firstChild int32) {
	o.nodes = append(o.nodes, overlayNode{id: ids[0], leaf: noLeaf}, overlayNode{id: ids[1], leaf: noLeaf})
	return int32(len(o.nodes) - 2)
}

func (o *overlay) addLeafHash(leaf *overlayLeaf) trie.HashIndex {
	hash := trie.HashLeaf(&leaf.Key, leaf.Account)
	return o.plan.AddHash(&hash)
}

// update records the multiproof nodes of keys, a sorted subset of o.keys, and then sets them to slots.
func (o *overlay) update(keys []trie.Key, slots []trie.Slot) {
	if len(keys) > 0 {
		o.updateNode(0, keys, slots, o.depth)
	}
}

func (o *overlay) updateNode(index int32, keys []trie.Key, slots []trie.Slot, depth int) (changed bool) {
	child := o.nodes[index].firstChild
	if child == 0 {
		return o.updateTerminal(index, keys, slots, depth)
	}
	o.proof.recordBranch()
	switch split := trie.SplitKeys(keys, depth); split {
	case 0:
		o.proof.recordSibling(o.nodes[child].hash)
		changed = o.updateNode(child+1, keys, slots, depth+1)
	case len(keys):
		changed = o.updateNode(child, keys, slots, depth+1)
		o.proof.recordSibling(o.nodes[child+1].hash)
	default:
		changed = o.updateNode(child, keys[:split], slots[:split], depth+1)
		changed = o.updateNode(child+1, keys[split:], slots[split:], depth+1) || changed
	}
	if changed {
		node := &o.nodes[index]
		node.hash, node.changed = o.plan.AddBranch(depth, o.nodes[child].hash, o.nodes[child+1].hash), true
	}
	return changed
}

func (o *overlay) updateTerminal(index int32, keys []trie.Key, slots []trie.Slot, depth int) (changed bool) {
	oldLeaf, members := o.nodes[index].leaf, o.leafIndexes[:0]
	if oldLeaf == noLeaf {
		o.proof.recordTerminal(len(keys), nil)
	} else {
		o.proof.recordTerminal(len(keys), &o.leaves[oldLeaf].Leaf)
		members = append(members, oldLeaf)
	}
	for i, slot := range slots {
		if oldLeaf != noLeaf && o.leaves[oldLeaf].Key == keys[i] {
			if leaf := &o.leaves[oldLeaf]; leaf.Account != slot.Account {
				leaf.Account, leaf.changed, changed = slot.Account, true, true
			}
		} else if slot.Exists {
			members, changed = append(members, int32(len(o.leaves))), true
			o.leaves = append(o.leaves, overlayLeaf{Leaf: trie.Leaf{Key: keys[i], Account: slot.Account}, changed: true})
		}
	}
	if changed {
		o.setLeaves(index, members, depth)
	}
	o.leafIndexes = members
	return changed
}

// setLeaves replaces a terminal node with the subtree that holds members, which it reorders.
func (o *overlay) setLeaves(index int32, members []int32, depth int) {
	node := overlayNode{leaf: noLeaf, changed: true}
	if len(members) == 1 {
		node.leaf, node.hash = members[0], o.addLeafHash(&o.leaves[members[0]])
	} else if len(members) > 1 {
		split := 0
		for i, member := range members {
			if o.leaves[member].Key.GetBit(depth) == 0 {
				members[i], members[split] = members[split], member
				split++
			}
		}
		node.firstChild = o.addChildren([2]nodeID{})
		o.setLeaves(node.firstChild, members[:split], depth+1)
		o.setLeaves(node.firstChild+1, members[split:], depth+1)
		node.hash = o.plan.AddBranch(depth, o.nodes[node.firstChild].hash, o.nodes[node.firstChild+1].hash)
	}
	o.nodes[index] = node
}
