package trie

import (
	"fmt"
	"slices"
)

// Partial is the part of a trie that a verified multiproof reveals. It is not safe for concurrent use.
type Partial struct {
	// Slots is parallel to the proven keys. The caller may change and create accounts, but not delete them.
	Slots []Slot

	keys      []Key
	terminals []terminal
	plan      HashPlan
	root      HashIndex
}

// terminal is a subtree that covers keys[start:end] and held at most one account when the proof was made.
type terminal struct {
	start, end, depth int
	hash              HashIndex
	otherLeaf         *Leaf // the subtree's account, if its key is not a proven key
}

// VerifyProof returns the state of key under root. proof is the multiproof of that one key.
func VerifyProof(root Hash, key Key, proof []byte) (Slot, error) {
	partial, err := OpenMultiproof(root, []Key{key}, proof)
	if err != nil {
		return Slot{}, err
	}
	return partial.Slots[0], nil
}

// OpenMultiproof verifies the states of keys under root. keys must be sorted and unique, may be empty, and must not
// change while the result is in use. Time and memory are linear in min(len(proof), KeyBits*len(keys)).
func OpenMultiproof(root Hash, keys []Key, proof []byte) (*Partial, error) {
	for i := 1; i < len(keys); i++ {
		if CompareKeys(keys[i-1], keys[i]) >= 0 {
			return nil, fmt.Errorf("%w: key %d is not greater than key %d", ErrInvalidProof, i, i-1)
		}
	}
	partial := &Partial{Slots: make([]Slot, len(keys)), keys: keys, terminals: make([]terminal, 0, len(keys))}
	// A typical proof has one branch per 32-byte sibling, and a terminal and two more branches per key.
	partial.plan.hashes = make([]Hash, 0, min(len(proof)/16, 128*len(keys))+3*len(keys)+2)
	partial.plan.Reset()
	if len(keys) == 0 {
		if len(proof) != 0 {
			return nil, fmt.Errorf("%w: %d bytes for no keys, expected 0", ErrInvalidProof, len(proof))
		}
		partial.root = partial.plan.AddHash(&root)
		return partial, nil
	}
	reader := newProofReader(proof)
	partial.root = partial.readSubtree(&reader, 0, len(keys), 0)
	if err := reader.finish(); err != nil {
		return nil, err
	}
	if computedRoot := partial.ComputeRoot(); computedRoot != root {
		return nil, fmt.Errorf("%w: root is %x, expected %x", ErrInvalidProof, computedRoot, root)
	}
	return partial, nil
}

func (p *Partial) readSubtree(reader *proofReader, start, end, depth int) HashIndex {
	tag := reader.readTag()
	switch {
	case start == end && !tag:
		return EmptyIndex
	case start == end:
		hash := reader.readHash()
		if *hash == (Hash{}) {
			reader.fail("sibling at depth %d has an explicit zero hash", depth)
		}
		return p.plan.AddHash(hash)
	case !tag:
		return p.readTerminal(reader, start, end, depth)
	case depth == KeyBits:
		reader.fail("branch at depth %d", depth)
		return EmptyIndex
	}
	split := start + SplitKeys(p.keys[start:end], depth)
	left := p.readSubtree(reader, start, split, depth+1)
	right := p.readSubtree(reader, split, end, depth+1)
	return p.plan.AddBranch(depth, left, right)
}

func (p *Partial) readTerminal(reader *proofReader, start, end, depth int) HashIndex {
	node := terminal{start: start, end: end, depth: depth, hash: p.plan.AddHash(&Hash{})}
	index := start
	for index < end && !reader.readTag() {
		index++
	}
	if index < end {
		p.Slots[index] = Slot{Account: reader.readAccount(), Exists: true}
	} else if reader.readTag() {
		leaf := &Leaf{Key: *reader.readHash(), Account: reader.readAccount()}
		if !leaf.Key.HasPrefix(&p.keys[start], depth) || slices.Contains(p.keys[start:end], leaf.Key) {
			reader.fail("other leaf %x at depth %d is outside its subtree or is a proven key", leaf.Key, depth)
		}
		node.otherLeaf = leaf
	}
	p.terminals = append(p.terminals, node)
	return node.hash
}

// ComputeRoot returns the root of the trie in which the proven keys have the current Slots.
func (p *Partial) ComputeRoot() Hash {
	leaves := make([]Leaf, 0, 4)
	for _, node := range p.terminals {
		leaves = p.collectLeaves(leaves, node)
		*p.plan.GetHash(node.hash) = HashSubtree(leaves, node.depth)
	}
	p.plan.Evaluate()
	return *p.plan.GetHash(p.root)
}

// collectLeaves returns the current accounts under node in key order, reusing the memory of buffer.
func (p *Partial) collectLeaves(buffer []Leaf, node terminal) []Leaf {
	leaves := buffer[:0]
	for i := node.start; i < node.end; i++ {
		if p.Slots[i].Exists {
			leaves = append(leaves, Leaf{Key: p.keys[i], Account: p.Slots[i].Account})
		}
	}
	if node.otherLeaf != nil {
		index, _ := slices.BinarySearchFunc(leaves, node.otherLeaf.Key, func(leaf Leaf, key Key) int {
			return CompareKeys(leaf.Key, key)
		})
		leaves = slices.Insert(leaves, index, *node.otherLeaf)
	}
	return leaves
}
