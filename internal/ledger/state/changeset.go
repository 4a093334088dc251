package state

import (
	"sync"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// ChangeSet holds the node writes of an executed block, with their hashes. It applies only to the State that made it,
// directly after the block's parent. To discard a block and its descendants, drop their change sets.
type ChangeSet struct {
	base, result version
	// parent produced base. Commit clears it under the state's lock, so that a chain of change sets stays short.
	parent   *ChangeSet
	root     nodeRef
	patches  []patch // one per subtree of the cut, then one for the branches above them
	deposits depositChanges
}

// version identifies the contents and the node IDs of a tree.
type version struct {
	tree                   *tree
	number                 uint64
	root                   trie.Hash
	branchCount, leafCount uint32
	// history is a hash chain of the executed payloads, which determine the IDs of new nodes. Two executions of one
	// block are therefore interchangeable.
	history trie.Hash
}

// patch holds the writes to one subtree. Its new nodes are numbered from firstBranch and firstLeaf as if no other
// patch added any, and relocate adds the offsets.
type patch struct {
	patchWrites
	root                         subtreeRoot
	firstBranch, firstLeaf       nodeID
	newBranchCount, newLeafCount uint32
	branchOffset, leafOffset     uint32
}

type patchWrites struct {
	branches []branchWrite
	leaves   []leafWrite
}

// spareWrites holds the *patchWrites of committed change sets, which take as much memory as a block's payloads.
var spareWrites sync.Pool

// allocateWrites returns empty writes with at least these capacities. It drops the memory of a far larger block.
func allocateWrites(branchCount, leafCount int) patchWrites {
	spare, _ := spareWrites.Get().(*patchWrites)
	if spare != nil && cap(spare.branches) >= branchCount && cap(spare.branches) <= 4*branchCount && cap(spare.leaves) >= leafCount {
		return patchWrites{spare.branches[:0], spare.leaves[:0]}
	}
	// The margin lets the memory fit another partition.
	return patchWrites{make([]branchWrite, 0, branchCount+branchCount/8), make([]leafWrite, 0, leafCount+leafCount/8)}
}

// releaseWrites needs the state's write lock, and c must be committed. From then on newReader reads the tree in place of c.
func (c *ChangeSet) releaseWrites() {
	// The last patch is not from allocateWrites.
	for index := range len(c.patches) - 1 {
		spareWrites.Put(new(c.patches[index].patchWrites))
	}
	c.patches = nil
}

type subtreeRoot struct {
	nodeRef
	hash         trie.Hash
	accountCount uint32
}

type branchWrite struct {
	id      nodeID
	value   branch
	sources [2]location // of the children
}

type leafWrite struct {
	id    nodeID
	value trie.Leaf
}

// relocate returns the ID in the tree of a node that the patch names.
func (p *patch) relocate(id nodeID) nodeID {
	switch {
	case id >= p.firstLeaf:
		return id + nodeID(p.leafOffset)
	case id.isBranch() && id >= p.firstBranch:
		return id + nodeID(p.branchOffset)
	}
	return id
}

// setPatch stores the overlay's changes as patch index. Its plan must have been evaluated.
func (c *ChangeSet) setPatch(index int, o *overlay, keyCount int) {
	// A branch has two children, and only a proven key's account can change.
	p := patch{
		patchWrites: allocateWrites(len(o.nodes)/2, min(len(o.leaves), keyCount+keyCount/8)),
		firstBranch: makeBranchID(c.base.branchCount), firstLeaf: makeLeafID(c.base.leafCount),
	}
	p.root.nodeRef, p.root.accountCount = p.addNode(o, &o.nodes[0], uint16(index))
	p.root.hash = *o.plan.GetHash(o.nodes[0].hash)
	c.patches[index] = p
}

func (p *patch) addNode(o *overlay, node *pathNode, patchIndex uint16) (ref nodeRef, accountCount uint32) {
	switch {
	case !node.changed:
		if ref = node.nodeRef; ref.layer != 0 {
			ref.layer++
		}
		return ref, node.accountCount
	case node.leaf != noLeaf:
		leaf := &o.leaves[node.leaf]
		id := leaf.id
		if id == emptyID {
			id = p.firstLeaf + nodeID(p.newLeafCount)
			p.newLeafCount++
		}
		p.leaves = append(p.leaves, leafWrite{id, leaf.Leaf})
		return nodeRef{id, location{1, patchIndex, uint32(len(p.leaves) - 1)}}, 1
	case node.firstChild == 0:
		return nodeRef{}, 0
	}
	left, leftCount := p.addNode(o, &o.nodes[node.firstChild], patchIndex)
	right, rightCount := p.addNode(o, &o.nodes[node.firstChild+1], patchIndex)
	id := node.id
	if id == emptyID {
		id = p.firstBranch + nodeID(p.newBranchCount)
		p.newBranchCount++
	}
	return p.addBranch(patchIndex, id, o.plan.GetHash(node.hash), left, right, leftCount+rightCount), leftCount + rightCount
}

func (p *patch) addBranch(patchIndex uint16, id nodeID, hash *trie.Hash, left, right nodeRef, accountCount uint32) nodeRef {
	p.branches = append(p.branches, branchWrite{id, branch{*hash, [2]nodeID{left.id, right.id}, accountCount}, [2]location{left.location, right.location}})
	return nodeRef{id, location{1, patchIndex, uint32(len(p.branches) - 1)}}
}

// joinPatches gives the new nodes their IDs, adds the branches above the patches, and sets root and result.
func (c *ChangeSet) joinPatches(partitions *cut[nodeRef], number uint64) {
	c.result = c.base
	var top patch
	root := foldCut(partitions, func(index int) subtreeRoot {
		p := &c.patches[index]
		p.branchOffset, p.leafOffset = c.result.branchCount-c.base.branchCount, c.result.leafCount-c.base.leafCount
		c.result.branchCount += p.newBranchCount
		c.result.leafCount += p.newLeafCount
		p.root.id = p.relocate(p.root.id)
		return p.root
	}, func(node *cutNode[nodeRef], left, right subtreeRoot) subtreeRoot {
		hash, accountCount := trie.HashBranch(left.hash, right.hash), left.accountCount+right.accountCount
		return subtreeRoot{top.addBranch(uint16(len(c.patches)), node.value.id, &hash, left.nodeRef, right.nodeRef, accountCount), hash, accountCount}
	})[0]
	c.patches, c.root, c.result.number, c.result.root = append(c.patches, top), root.nodeRef, number, root.hash
}
