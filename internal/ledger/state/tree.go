package state

import (
	"encoding/binary"
	"math/bits"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// nodeID identifies a subtree of a tree: emptyID, a branch's index plus one, or a leaf's index with leafFlag set.
// Nodes are updated in place and never freed, so an ID stays valid for the life of its tree.
type nodeID uint32

const (
	emptyID  nodeID = 0
	leafFlag nodeID = 1 << 31
)

func makeBranchID(index uint32) nodeID { return nodeID(index + 1) }
func makeLeafID(index uint32) nodeID   { return nodeID(index) | leafFlag }

func (id nodeID) isLeaf() bool   { return id&leafFlag != 0 }
func (id nodeID) isBranch() bool { return int32(id) > 0 }

func (id nodeID) getLeafIndex() uint32 { return uint32(id &^ leafFlag) }

type branch struct {
	hash         trie.Hash
	children     [2]nodeID
	accountCount uint32
}

// tree stores a trie. Leaf hashes are recomputed when needed, which saves 32 bytes per account.
// The owner must stay reachable during every access (see arena); unlocking its mutex afterwards ensures that.
type tree struct {
	branches arena[branch]
	leaves   leafStore
	root     nodeID
	// shortcuts holds the branch at shortcutDepth for each key prefix, or emptyID. A branch never moves, so each stays valid.
	shortcuts     []nodeID
	shortcutDepth int
}

// setShortcuts lets a lookup skip all but the last few levels, with one entry for each 8 to 16 accounts (journal/transfer-cost.md).
func (t *tree) setShortcuts() {
	t.shortcutDepth = max(bits.Len(uint(t.leaves.length))-4, 0)
	t.shortcuts = make([]nodeID, 1<<t.shortcutDepth)
	t.fillShortcuts(t.root, t.shortcuts)
}

func (t *tree) fillShortcuts(id nodeID, shortcuts []nodeID) {
	if half := len(shortcuts) / 2; id.isBranch() && half == 0 {
		shortcuts[0] = id
	} else if id.isBranch() {
		children := t.getBranch(id).children
		t.fillShortcuts(children[0], shortcuts[:half])
		t.fillShortcuts(children[1], shortcuts[half:])
	}
}

func (t *tree) getShortcut(key *trie.Key) *nodeID {
	return &t.shortcuts[binary.BigEndian.Uint64(key[:])>>(64-t.shortcutDepth)]
}

func (t *tree) getBranch(id nodeID) *branch { return t.branches.get(uint32(id) - 1) }
func (t *tree) getLeaf(id nodeID) trie.Leaf { return t.leaves.getLeaf(id.getLeafIndex()) }

func (t *tree) getHash(id nodeID) trie.Hash {
	switch {
	case id.isBranch():
		return t.getBranch(id).hash
	case id.isLeaf():
		leaf := t.getLeaf(id)
		return trie.HashLeaf(&leaf.Key, leaf.Account)
	}
	return trie.Hash{}
}

func (t *tree) getAccountCount(id nodeID) uint32 {
	switch {
	case id.isBranch():
		return t.getBranch(id).accountCount
	case id.isLeaf():
		return 1
	}
	return 0
}

// setChildren points a branch at two up-to-date subtrees and recomputes its hash and account count.
func (t *tree) setChildren(id, left, right nodeID) {
	*t.getBranch(id) = branch{
		hash:         trie.HashBranch(t.getHash(left), t.getHash(right)),
		children:     [2]nodeID{left, right},
		accountCount: t.getAccountCount(left) + t.getAccountCount(right),
	}
}

// writeProof writes the multiproof nodes of the subtree id at depth for the sorted keys that it covers.
func (t *tree) writeProof(writer *trie.ProofWriter, id nodeID, keys []trie.Key, depth int) {
	switch {
	case len(keys) == 0:
		hash := t.getHash(id)
		writer.WriteSibling(&hash)
	case id.isBranch():
		children, split := t.getBranch(id).children, trie.SplitKeys(keys, depth)
		writer.WriteBranch()
		t.writeProof(writer, children[0], keys[:split], depth+1)
		t.writeProof(writer, children[1], keys[split:], depth+1)
	case id.isLeaf():
		leaf := t.getLeaf(id)
		writer.WriteTerminal(keys, &leaf)
	default:
		writer.WriteTerminal(keys, nil)
	}
}

// visitLeaves calls visit for the leaves of the subtree id in key order.
func (t *tree) visitLeaves(id nodeID, visit func(nodeID)) {
	if id.isBranch() {
		children := t.getBranch(id).children
		t.visitLeaves(children[0], visit)
		t.visitLeaves(children[1], visit)
	} else if id.isLeaf() {
		visit(id)
	}
}
