package state

import (
	"math"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// proofRecorder holds multiproof nodes in proof order until their hashes have been evaluated.
type proofRecorder struct {
	steps     []trie.HashIndex // a sibling's hash, branchStep or terminalStep
	terminals []recordedTerminal
}

const (
	branchStep   trie.HashIndex = math.MaxUint32
	terminalStep trie.HashIndex = math.MaxUint32 - 1
)

type recordedTerminal struct {
	leaf     trie.Leaf
	keyCount int32
	hasLeaf  bool
}

// proofPosition is a length of a proofRecorder.
type proofPosition struct{ step, terminal int32 }

func (r *proofRecorder) reset() { r.steps, r.terminals = r.steps[:0], r.terminals[:0] }

func (r *proofRecorder) getPosition() proofPosition {
	return proofPosition{int32(len(r.steps)), int32(len(r.terminals))}
}

func (r *proofRecorder) recordBranch()                     { r.steps = append(r.steps, branchStep) }
func (r *proofRecorder) recordSibling(hash trie.HashIndex) { r.steps = append(r.steps, hash) }

func (r *proofRecorder) recordTerminal(keyCount int, leaf *trie.Leaf) {
	terminal := recordedTerminal{keyCount: int32(keyCount), hasLeaf: leaf != nil}
	if leaf != nil {
		terminal.leaf = *leaf
	}
	r.steps, r.terminals = append(r.steps, terminalStep), append(r.terminals, terminal)
}

// writeRange writes the nodes recorded between start and end, which prove keys. plan must have been evaluated.
func (r *proofRecorder) writeRange(writer *trie.ProofWriter, plan *trie.HashPlan, start, end proofPosition, keys []trie.Key) {
	terminals := r.terminals[start.terminal:end.terminal]
	for _, step := range r.steps[start.step:end.step] {
		switch step {
		case branchStep:
			writer.WriteBranch()
		case terminalStep:
			var leaf *trie.Leaf
			if terminals[0].hasLeaf {
				leaf = &terminals[0].leaf
			}
			writer.WriteTerminal(keys[:terminals[0].keyCount], leaf)
			keys, terminals = keys[terminals[0].keyCount:], terminals[1:]
		default:
			writer.WriteSibling(plan.GetHash(step))
		}
	}
}
