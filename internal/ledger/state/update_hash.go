package state

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// partitionOutput is one partition's part of a bucket's multiproof, and the partition's hash after the bucket.
type partitionOutput struct {
	fragment trie.Fragment
	root     trie.Hash
}

// bucketMark describes an overlay after a bucket.
type bucketMark struct {
	root         trie.HashIndex
	siblingCount int
}

// hashPartitions applies every bucket's slots, sets its outputs, and returns the changes that lead to block number.
func (u *update) hashPartitions(number uint64) *ChangeSet {
	return u.makeChangeSet(number, func(w *worker, index int) {
		o, p := &w.overlay, &u.partitions[index]
		// The fragments take about three quarters of the loaded hashes' size.
		w.marks, p.proofs = w.marks[:0], slices.Grow(p.proofs[:0], len(p.hashes)*len(trie.Hash{})*3/4)
		for i := range u.buckets {
			o.update(u.buckets[i].getPartition(index))
			p.proofs, u.buckets[i].outputs[index].fragment = o.proof.AppendFragment(p.proofs)
			w.marks = append(w.marks, bucketMark{o.nodes[0].hash, len(o.siblings)})
		}
		o.plan.Evaluate()
		start := 0
		for i, mark := range w.marks {
			output := &u.buckets[i].outputs[index]
			for _, sibling := range o.siblings[start:mark.siblingCount] {
				output.fragment.SetSibling(int(sibling.offset), o.plan.GetHash(sibling.hash))
			}
			output.root, start = *o.plan.GetHash(mark.root), mark.siblingCount
		}
	})
}

func (b *bucket) getPartition(index int) ([]trie.Key, []trie.Slot) {
	start, end := b.offsets[index], b.offsets[index+1]
	return b.keys[start:end], b.slots[start:end]
}

// hashFinalSlots replaces hashPartitions and proveBucket when only the root after the last bucket is needed.
func (u *update) hashFinalSlots(number uint64) *ChangeSet {
	return u.makeChangeSet(number, func(w *worker, index int) {
		o, p := &w.overlay, &u.partitions[index]
		o.update(p.keys, p.slots)
		o.plan.Evaluate()
	})
}

// makeChangeSet calls run for each partition, to update and evaluate the worker's overlay of it.
func (u *update) makeChangeSet(number uint64, run func(w *worker, index int)) *ChangeSet {
	changes := &ChangeSet{base: u.base, patches: make([]patch, len(u.partitions), len(u.partitions)+1)}
	parallel.RunWorkers(len(u.workers), len(u.partitions), func(worker, index int) {
		w, p := &u.workers[worker], &u.partitions[index]
		w.overlay.reset(&p.paths, u.cut.getSubtree(index).depth)
		run(w, index)
		changes.setPatch(index, &w.overlay, len(p.keys))
	})
	changes.joinPatches(u.cut, number)
	return changes
}

// hashCut returns the hash of each node of the cut.
func (u *update) hashCut(outputs []partitionOutput) []trie.Hash {
	return foldCut(u.cut, func(index int) trie.Hash { return outputs[index].root },
		func(_ *cutNode[nodeRef], left, right trie.Hash) trie.Hash { return trie.HashBranch(left, right) })
}

// proveBucket returns the multiproof of a bucket's keys before it, valid until w's next use, and the root after it.
func (u *update) proveBucket(w *worker, bucketIndex int) ([]byte, trie.Hash) {
	b := &u.buckets[bucketIndex]
	hashes := u.hashCut(b.outputs)
	w.writer.Reset()
	for i := 0; i < len(u.cut.nodes) && len(b.keys) > 0; i++ {
		switch node := &u.cut.nodes[i]; {
		case b.offsets[node.start] == b.offsets[node.end]:
			w.writer.WriteSibling(&hashes[i])    // The bucket did not change it.
			i += 2 * (node.end - node.start - 1) // Skip its descendants.
		case node.isSubtree():
			w.writer.WriteFragment(b.outputs[node.start].fragment)
		default:
			w.writer.WriteBranch()
		}
	}
	w.proof = w.writer.AppendProof(w.proof[:0])
	return w.proof, hashes[0]
}
