package state

import (
	"errors"
	"fmt"
	"math/bits"
	"sync"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Errors for account lists that cannot be a state.
var (
	ErrDuplicateAccount = errors.New("duplicate account")
	ErrSupplyOverflow   = errors.New("total supply exceeds 2^64-1")
)

// subtree is a hashed subtree that is not yet part of a tree. Its node IDs index its own slices.
type subtree struct {
	leaves   []trie.Leaf
	branches []branch
	hashes   []trie.HashIndex // parallel to branches
	plan     trie.HashPlan
	root     nodeID
	hash     trie.Hash
	supply   uint64
}

var subtreePool = sync.Pool{New: func() any { return new(subtree) }}

// build validates and hashes s.leaves as the subtree with the given prefix and depth.
func (s *subtree) build(prefix *trie.Key, depth int) (err error) {
	s.supply = 0
	for i := range s.leaves {
		leaf := &s.leaves[i]
		switch {
		case !leaf.Key.HasPrefix(prefix, depth):
			return fmt.Errorf("key %x does not start with the first %d bits of %x", leaf.Key, depth, *prefix)
		case i > 0 && s.leaves[i-1].Key == leaf.Key:
			return fmt.Errorf("%w: key %x", ErrDuplicateAccount, leaf.Key)
		case i > 0 && trie.CompareKeys(s.leaves[i-1].Key, leaf.Key) > 0:
			return fmt.Errorf("key %x is out of order", leaf.Key)
		}
		if s.supply, err = addSupply(s.supply, leaf.Balance); err != nil {
			return err
		}
	}
	s.branches, s.hashes = s.branches[:0], s.hashes[:0]
	s.plan.Reset()
	var rootHash trie.HashIndex
	s.root, rootHash = s.addNode(0, len(s.leaves), depth)
	s.plan.Evaluate()
	for i, index := range s.hashes {
		s.branches[i].hash = *s.plan.GetHash(index)
	}
	s.hash = *s.plan.GetHash(rootHash)
	return nil
}

func (s *subtree) addNode(start, end, depth int) (nodeID, trie.HashIndex) {
	switch end - start {
	case 0:
		return emptyID, trie.EmptyIndex
	case 1:
		return makeLeafID(uint32(start)), s.plan.AddLeaf(&s.leaves[start])
	}
	split := start + trie.SplitLeaves(s.leaves[start:end], depth)
	left, leftHash := s.addNode(start, split, depth+1)
	right, rightHash := s.addNode(split, end, depth+1)
	hash := s.plan.AddBranch(depth, leftHash, rightHash)
	s.branches = append(s.branches, branch{children: [2]nodeID{left, right}, accountCount: uint32(end - start)})
	s.hashes = append(s.hashes, hash)
	return makeBranchID(uint32(len(s.branches) - 1)), hash
}

// copyTo appends the subtree's nodes to t and returns the ID of its root there.
func (s *subtree) copyTo(t *tree) nodeID {
	firstBranch, firstLeaf := t.branches.grow(len(s.branches)), t.leaves.grow(len(s.leaves))
	relocate := func(id nodeID) nodeID {
		switch {
		case id.isBranch():
			return id + nodeID(firstBranch)
		case id.isLeaf():
			return id + nodeID(firstLeaf)
		}
		return emptyID
	}
	for i := range s.leaves {
		t.leaves.setLeaf(firstLeaf+uint32(i), &s.leaves[i])
	}
	for i := range s.branches {
		node := t.branches.get(firstBranch + uint32(i))
		*node = s.branches[i]
		node.children = [2]nodeID{relocate(node.children[0]), relocate(node.children[1])}
	}
	return relocate(s.root)
}

func addSupply(a, b uint64) (uint64, error) {
	sum, carry := bits.Add64(a, b, 0)
	if carry != 0 {
		return 0, fmt.Errorf("%w: %d + %d", ErrSupplyOverflow, a, b)
	}
	return sum, nil
}

// assembler joins the subtrees of a cut, added concurrently and in any order, into a State.
type assembler struct {
	mutex  sync.Mutex // guards the fields below
	tree   *tree
	roots  []nodeID // per subtree of the cut; emptyID until it is added
	supply uint64
}

// addSubtree ignores an index that was added before.
func (a *assembler) addSubtree(index int, s *subtree) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.roots[index] != emptyID {
		return nil
	}
	supply, err := addSupply(a.supply, s.supply)
	if err != nil {
		return err
	}
	a.supply, a.roots[index] = supply, s.copyTo(a.tree)
	return nil
}

// assembleState adds the branches of c above the subtrees. No subtree may be added during or after the call.
func assembleState[T any](a *assembler, c *cut[T], number uint64) *State {
	t := a.tree
	t.root = foldCut(c, func(index int) nodeID { return a.roots[index] }, func(_ *cutNode[T], left, right nodeID) nodeID {
		id := makeBranchID(t.branches.grow(1))
		t.setChildren(id, left, right)
		return id
	})[0]
	t.setShortcuts()
	s := &State{version: version{tree: t, number: number, root: t.getHash(t.root), branchCount: uint32(t.branches.length), leafCount: uint32(t.leaves.length)}}
	s.deposits.droppedCount = s.findSlot(treasuryKey).Nonce
	return s
}
