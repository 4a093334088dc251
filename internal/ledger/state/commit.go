package state

import (
	"fmt"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// ChangeSet holds the node writes of an executed block, with their hashes. It applies only to the State that made it,
// and only until that state's next commit.
type ChangeSet struct {
	base    baseVersion
	number  uint64
	cut     *cut[nodeID]
	patches []patch // per subtree of the cut
}

// baseVersion identifies the contents of a tree when a change set was computed.
type baseVersion struct {
	tree                   *tree
	number                 uint64
	branchCount, leafCount uint32
}

func (s *State) getVersion() baseVersion {
	return baseVersion{s.tree, s.number, uint32(s.tree.branches.length), uint32(s.tree.leaves.length)}
}

// patch holds the writes to one subtree. Its new nodes are numbered as if no other patch added any.
type patch struct {
	root                         nodeID
	branches                     []nodeWrite[branch]
	leaves                       []nodeWrite[trie.Leaf]
	newBranchCount, newLeafCount uint32
}

type nodeWrite[T any] struct {
	id    nodeID
	value T
}

// makePatch returns the overlay's changes. Its plan must have been evaluated.
func (o *overlay) makePatch(base *baseVersion, keyCount int) patch {
	// A branch has two children, and only a proven key's account can change.
	p := patch{branches: make([]nodeWrite[branch], 0, len(o.nodes)/2), leaves: make([]nodeWrite[trie.Leaf], 0, keyCount)}
	p.root, _ = p.addNode(o, &o.nodes[0], base)
	return p
}

func (p *patch) addNode(o *overlay, node *pathNode, base *baseVersion) (id nodeID, accountCount uint32) {
	switch {
	case !node.changed:
		return node.id, node.accountCount
	case node.leaf != noLeaf:
		leaf := &o.leaves[node.leaf]
		if id = leaf.id; id == emptyID {
			id = makeLeafID(base.leafCount + p.newLeafCount)
			p.newLeafCount++
		}
		if leaf.changed {
			p.leaves = append(p.leaves, nodeWrite[trie.Leaf]{id, leaf.Leaf})
		}
		return id, 1
	case node.firstChild == 0:
		return emptyID, 0
	}
	left, leftCount := p.addNode(o, &o.nodes[node.firstChild], base)
	right, rightCount := p.addNode(o, &o.nodes[node.firstChild+1], base)
	if id = node.id; id == emptyID {
		id = makeBranchID(base.branchCount + p.newBranchCount)
		p.newBranchCount++
	}
	value := branch{hash: *o.plan.GetHash(node.hash), children: [2]nodeID{left, right}, accountCount: leftCount + rightCount}
	p.branches = append(p.branches, nodeWrite[branch]{id, value})
	return id, value.accountCount
}

// apply writes the patch, with its new nodes at the given indexes, and returns the subtree's root.
func (p *patch) apply(base *baseVersion, firstBranch, firstLeaf uint32) nodeID {
	relocate := func(id nodeID) nodeID {
		switch {
		case id >= makeLeafID(base.leafCount):
			return id + nodeID(firstLeaf-base.leafCount)
		case id.isBranch() && id >= makeBranchID(base.branchCount):
			return id + nodeID(firstBranch-base.branchCount)
		}
		return id
	}
	for i := range p.leaves {
		*base.tree.getLeaf(relocate(p.leaves[i].id)) = p.leaves[i].value
	}
	for i := range p.branches {
		write := &p.branches[i]
		node := base.tree.getBranch(relocate(write.id))
		node.hash, node.accountCount = write.value.hash, write.value.accountCount
		node.children = [2]nodeID{relocate(write.value.children[0]), relocate(write.value.children[1])}
	}
	return relocate(p.root)
}

// Commit atomically advances the state to the block that produced changes. It returns an error that wraps ErrStale,
// and changes nothing, if changes came from another State or another block was committed since.
func (s *State) Commit(changes *ChangeSet) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if changes.base != s.getVersion() {
		return fmt.Errorf("%w: change set is for another state or for number %d, but the state is at number %d",
			ErrStale, changes.base.number, s.number)
	}
	type placement struct {
		firstBranch, firstLeaf uint32
		root                   nodeID
	}
	placements, leafCount := make([]placement, len(changes.patches)), 0
	for index := range changes.patches {
		p := &changes.patches[index]
		for _, snapshot := range s.snapshots {
			for i := range p.leaves {
				snapshot.preserveLeaf(p.leaves[i].id)
			}
		}
		placements[index].firstBranch = s.tree.branches.grow(int(p.newBranchCount))
		placements[index].firstLeaf = s.tree.leaves.grow(int(p.newLeafCount))
		leafCount += len(p.leaves)
	}
	parallel.Run(getWorkerCount(leafCount), len(placements), func(index int) {
		placement := &placements[index]
		placement.root = changes.patches[index].apply(&changes.base, placement.firstBranch, placement.firstLeaf)
	})
	s.tree.root = foldCut(changes.cut, func(index int) nodeID { return placements[index].root },
		func(node *cutNode[nodeID], left, right nodeID) nodeID {
			s.tree.setChildren(node.value, left, right)
			return node.value
		})[0]
	s.number, s.root = changes.number, s.tree.getHash(s.tree.root)
	return nil
}
