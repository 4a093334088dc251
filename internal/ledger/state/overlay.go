package state

import "github.com/sitarapay/bucketchain/protocol/trie"

// overlay applies one bucket after another to a copy of some paths, and defers all hashes to one vectorized
// evaluation. Each worker reuses one overlay for all its partitions, so that it stays in the core's cache.
type overlay struct {
	depth  int // of nodes[0], the root
	nodes  []pathNode
	leaves []pathLeaf
	plan   trie.HashPlan
	// proof holds the last update's multiproof nodes, and siblings the hashes that all updates have reserved.
	proof    trie.ProofWriter
	siblings []reservedSibling

	leafIndexes []int32 // scratch memory
}

type reservedSibling struct {
	offset uint32
	hash   trie.HashIndex
}

func (o *overlay) reset(source *paths, depth int) {
	o.depth, o.nodes, o.leaves = depth, append(o.nodes[:0], source.nodes...), append(o.leaves[:0], source.leaves...)
	o.plan.Reset()
	o.plan.AddHashes(source.hashes)
	for i := range o.leaves {
		o.plan.SetLeaf(o.leaves[i].hash, &o.leaves[i].Key, o.leaves[i].Account)
	}
	o.siblings = o.siblings[:0]
}

// update writes the multiproof nodes of keys, a sorted subset of the loaded keys, and then sets them to slots.
func (o *overlay) update(keys []trie.Key, slots []trie.Slot) {
	o.proof.Reset()
	if len(keys) > 0 {
		o.updateNode(0, keys, slots, o.depth)
	}
}

func (o *overlay) updateNode(index int32, keys []trie.Key, slots []trie.Slot, depth int) (changed bool) {
	child := o.nodes[index].firstChild
	if child == 0 {
		return o.updateTerminal(index, keys, slots, depth)
	}
	o.proof.WriteBranch()
	switch split := trie.SplitKeys(keys, depth); split {
	case 0:
		o.writeSibling(o.nodes[child].hash)
		changed = o.updateNode(child+1, keys, slots, depth+1)
	case len(keys):
		changed = o.updateNode(child, keys, slots, depth+1)
		o.writeSibling(o.nodes[child+1].hash)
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

func (o *overlay) writeSibling(hash trie.HashIndex) {
	if hash == trie.EmptyIndex {
		o.proof.WriteSibling(&trie.Hash{})
	} else {
		o.siblings = append(o.siblings, reservedSibling{uint32(o.proof.ReserveSibling()), hash})
	}
}

func (o *overlay) updateTerminal(index int32, keys []trie.Key, slots []trie.Slot, depth int) (changed bool) {
	oldLeaf, members := o.nodes[index].leaf, o.leafIndexes[:0]
	if oldLeaf == noLeaf {
		o.proof.WriteTerminal(keys, nil)
	} else {
		o.proof.WriteTerminal(keys, &o.leaves[oldLeaf].Leaf)
		members = append(members, oldLeaf)
	}
	for i, slot := range slots {
		if oldLeaf != noLeaf && o.leaves[oldLeaf].Key == keys[i] {
			if leaf := &o.leaves[oldLeaf]; leaf.Account != slot.Account {
				leaf.Account, changed = slot.Account, true
			}
		} else if slot.Exists {
			members, changed = append(members, int32(len(o.leaves))), true
			o.leaves = append(o.leaves, pathLeaf{Leaf: trie.Leaf{Key: keys[i], Account: slot.Account}})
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
	node := pathNode{leaf: noLeaf, changed: true}
	if len(members) == 1 {
		node.leaf, node.hash = members[0], o.plan.AddLeaf(&o.leaves[members[0]].Leaf)
	} else if len(members) > 1 {
		split := 0
		for i, member := range members {
			if o.leaves[member].Key.GetBit(depth) == 0 {
				members[i], members[split] = members[split], member
				split++
			}
		}
		node.firstChild, o.nodes = int32(len(o.nodes)), append(o.nodes, pathNode{}, pathNode{})
		o.setLeaves(node.firstChild, members[:split], depth+1)
		o.setLeaves(node.firstChild+1, members[split:], depth+1)
		node.hash = o.plan.AddBranch(depth, o.nodes[node.firstChild].hash, o.nodes[node.firstChild+1].hash)
	}
	o.nodes[index] = node
}
