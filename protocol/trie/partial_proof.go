package trie

import (
	"cmp"
	"slices"
	"sort"
)

// ProveKey returns the proof of the proven key at index, under the root that ComputeRoot last returned.
// Slots must not have changed since that call.
func (p *Partial) ProveKey(index int) []byte {
	node := p.terminals[sort.Search(len(p.terminals), func(i int) bool { return index < p.terminals[i].end })]
	var writer ProofWriter
	p.writePath(&writer, index, node, p.root, 0)
	return writer.AppendProof(nil)
}

// writePath writes the subtree at depth with the given hash, which covers the key at index and its terminal node.
func (p *Partial) writePath(writer *ProofWriter, index int, node terminal, hash HashIndex, depth int) {
	if depth == node.depth {
		writer.WriteSubtree(p.collectLeaves(nil, node), p.keys[index:index+1], depth)
		return
	}
	writer.WriteBranch()
	for bit, child := range p.findChildren(hash, &p.keys[index], depth) {
		if bit == p.keys[index].GetBit(depth) {
			p.writePath(writer, index, node, child, depth+1)
		} else {
			writer.WriteSibling(p.plan.GetHash(child))
		}
	}
}

// findChildren returns the children of the branch at depth on the path of key.
func (p *Partial) findChildren(hash HashIndex, key *Key, depth int) (children [2]HashIndex) {
	if position, isRun := slices.BinarySearchFunc(p.runs, hash, func(run branchRun, hash HashIndex) int { return cmp.Compare(run.output, hash) }); isRun {
		children[key.GetBit(depth)] = p.runs[position].getChild(depth)
		return children
	}
	branches := p.plan.levels[depth]
	position, _ := slices.BinarySearchFunc(branches, hash, func(job branchJob, hash HashIndex) int { return cmp.Compare(job.output, hash) })
	return [2]HashIndex{branches[position].left, branches[position].right}
}
