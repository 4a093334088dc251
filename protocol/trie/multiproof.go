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
	runs      []branchRun // in ascending order of output
	// runOrder holds the indexes of runs by descending end, and activeRuns the runs that cover the current depth.
	runOrder   []int32
	activeRuns []branchRun
	runJobs    []branchJob
	plan       HashPlan
	root       HashIndex
	// levelCount is the greatest depth of a terminal.
	levelCount int
}

// subtree is a hash with the depth of its node.
type subtree struct {
	hash  HashIndex
	depth int
}

// branchRun stands for the branches at depths [start, end) on the path of one key, whose siblings are all empty.
// Such a branch takes only two bits of a proof, so it gets no memory of its own.
type branchRun struct {
	output, child HashIndex
	keyIndex      uint32
	start, end    uint16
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
// change while the result is in use. Time is linear in min(len(proof), KeyBits*len(keys)). Memory is linear in the
// count of keys and of 32-byte siblings.
func OpenMultiproof(root Hash, keys []Key, proof []byte) (*Partial, error) {
	partial := &Partial{}
	if err := partial.Open(root, keys, proof); err != nil {
		return nil, err
	}
	return partial, nil
}

// Open is OpenMultiproof in the memory of p. After an error, only Open may be called.
func (p *Partial) Open(root Hash, keys []Key, proof []byte) error {
	for i := 1; i < len(keys); i++ {
		if CompareKeys(keys[i-1], keys[i]) >= 0 {
			return fmt.Errorf("%w: key %d is not greater than key %d", ErrInvalidProof, i, i-1)
		}
	}
	p.Slots, p.keys = append(p.Slots[:0], make([]Slot, len(keys))...), keys
	p.terminals, p.runs, p.levelCount = slices.Grow(p.terminals[:0], len(keys)), p.runs[:0], 0
	// A typical proof has one branch per 32-byte sibling, and a terminal, a branch and a run per key.
	p.plan.hashes = slices.Grow(p.plan.hashes[:0], min(len(proof)/16, 128*len(keys))+3*len(keys)+2)
	p.plan.Reset()
	if len(keys) == 0 {
		if len(proof) != 0 {
			return fmt.Errorf("%w: %d bytes for no keys, expected 0", ErrInvalidProof, len(proof))
		}
		p.root = p.plan.AddHash(&root)
		return nil
	}
	reader := newProofReader(proof)
	p.root = p.addRun(p.readSubtree(&reader, 0, len(keys), 0), 0, 0)
	if err := reader.finish(); err != nil {
		return err
	}
	p.sortRuns()
	if computedRoot := p.ComputeRoot(); computedRoot != root {
		return fmt.Errorf("%w: root is %x, expected %x", ErrInvalidProof, computedRoot, root)
	}
	return nil
}

// readSubtree returns the first node at or below depth that is not a branch with an empty sibling.
func (p *Partial) readSubtree(reader *proofReader, start, end, depth int) subtree {
	tag := reader.readTag()
	switch {
	case start == end && !tag:
		return subtree{EmptyIndex, depth}
	case start == end:
		hash := reader.readHash()
		if *hash == (Hash{}) {
			reader.fail("sibling at depth %d has an explicit zero hash", depth)
		}
		return subtree{p.plan.AddHash(hash), depth}
	case !tag:
		return subtree{p.readTerminal(reader, start, end, depth), depth}
	case depth == KeyBits:
		reader.fail("branch at depth %d", depth)
		return subtree{EmptyIndex, depth}
	}
	split := start + SplitKeys(p.keys[start:end], depth)
	left := p.readSubtree(reader, start, split, depth+1)
	right := p.readSubtree(reader, split, end, depth+1)
	switch {
	case left.hash == EmptyIndex:
		return right
	case right.hash == EmptyIndex:
		return left
	}
	return subtree{p.plan.AddBranch(depth, p.addRun(left, start, depth+1), p.addRun(right, split, depth+1)), depth}
}

// addRun returns the hash at depth of the node that readSubtree returned for keys from keyIndex.
func (p *Partial) addRun(node subtree, keyIndex, depth int) HashIndex {
	if node.depth == depth {
		return node.hash
	}
	output := p.plan.AddHash(&Hash{})
	p.runs = append(p.runs, branchRun{output, node.hash, uint32(keyIndex), uint16(depth), uint16(node.depth)})
	return output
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
	p.terminals, p.levelCount = append(p.terminals, node), max(p.levelCount, depth)
	return node.hash
}

// ComputeRoot returns the root of the trie in which the proven keys have the current Slots.
func (p *Partial) ComputeRoot() Hash {
	leaves := make([]Leaf, 0, 4)
	for _, node := range p.terminals {
		if leaves = p.collectLeaves(leaves, node); len(leaves) == 1 {
			p.plan.SetLeaf(node.hash, &leaves[0].Key, leaves[0].Account)
		} else {
			*p.plan.GetHash(node.hash) = HashSubtree(leaves, node.depth)
		}
	}
	p.plan.evaluateLeaves()
	order := p.runOrder
	for depth := p.levelCount - 1; depth >= 0; depth-- {
		for ; len(order) > 0 && int(p.runs[order[0]].end) > depth; order = order[1:] {
			p.activeRuns = append(p.activeRuns, p.runs[order[0]])
		}
		p.evaluateRuns(depth)
		if depth < len(p.plan.levels) {
			p.plan.evaluateJobs(p.plan.levels[depth])
		}
	}
	return *p.plan.GetHash(p.root)
}

// sortRuns sets runOrder by a counting sort.
func (p *Partial) sortRuns() {
	var positions [KeyBits + 1]int32
	for _, run := range p.runs {
		positions[run.end-1]++
	}
	// positions[end] becomes the count of runs with a greater end.
	for end := p.levelCount - 1; end >= 0; end-- {
		positions[end] += positions[end+1]
	}
	p.runOrder = slices.Grow(p.runOrder[:0], len(p.runs))[:len(p.runs)]
	for index, run := range p.runs {
		p.runOrder[positions[run.end]] = int32(index)
		positions[run.end]++
	}
}

// evaluateRuns replaces the output of each active run with the hash of its branch at depth, and drops those that start there.
func (p *Partial) evaluateRuns(depth int) {
	p.runJobs = p.runJobs[:0]
	for _, run := range p.activeRuns {
		var children [2]HashIndex
		children[p.keys[run.keyIndex].GetBit(depth)] = run.getChild(depth)
		p.runJobs = append(p.runJobs, branchJob{run.output, children[0], children[1]})
	}
	p.plan.evaluateJobs(p.runJobs)
	p.activeRuns = slices.DeleteFunc(p.activeRuns, func(run branchRun) bool { return int(run.start) == depth })
}

// getChild returns the index of the non-empty child of the run's branch at depth.
func (r branchRun) getChild(depth int) HashIndex {
	if depth+1 == int(r.end) {
		return r.child
	}
	return r.output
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
