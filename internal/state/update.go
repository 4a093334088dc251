package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// A partition with about this many keys keeps its overlay in the L2 cache. See journal/state-trie.md.
const (
	keysPerPartition  = 256
	maxPartitionDepth = 8
)

// update computes the roots and multiproofs of a sequence of buckets. The trie is cut into partitions by key prefix,
// and each partition runs through all buckets independently of the others. The steps, in order:
//
//  1. Set every bucket's keys, then call load.
//  2. For each bucket in order: readSlots, change the slots, writeSlots.
//  3. Call hashPartitions.
//  4. For each bucket, concurrently: proveBucket.
type update struct {
	buckets     []bucket
	partitions  []partition // per subtree of the cut
	cut         *cut[nodeID]
	base        baseVersion
	workerCount int
}

// bucket is the trie's view of one bucket.
type bucket struct {
	keys    []trie.Key   // sorted and unique
	slots   []trie.Slot  // parallel to keys
	sources []*trie.Slot // parallel to keys: the current value, which all buckets share
	offsets []int        // partition p covers keys[offsets[p]:offsets[p+1]]
	writer  trie.ProofWriter
	proof   []byte // scratch memory

	senders, recipients []int32 // per transfer, an index in keys
}

type partition struct {
	overlay
	// marks[b] describes the overlay before bucket b, and the last mark describes it after all buckets.
	marks []bucketMark
	uses  []keyUse // scratch memory
}

type bucketMark struct {
	root  trie.HashIndex
	proof proofPosition
}

// keyUse refers to buckets[bucket].keys[index], whose first 8 bytes are prefix.
type keyUse struct {
	prefix        uint64
	bucket, index int32
}

var updatePool = sync.Pool{New: func() any { return new(update) }}

// release returns u to updatePool, without a reference that would keep a discarded state in memory.
func (u *update) release() {
	u.base = baseVersion{}
	updatePool.Put(u)
}

// load copies all that the update needs from s, which must be at baseNumber. Later steps do not access s.
func (u *update) load(s *State, baseNumber uint64) error {
	keyCount := 0
	for i := range u.buckets {
		keyCount += len(u.buckets[i].keys)
	}
	u.workerCount = getWorkerCount(keyCount)
	// Every bucket hashes all branches above the partitions, so an average bucket should cover most of them.
	partitionCount := min(keyCount/keysPerPartition, keyCount/max(len(u.buckets), 1))
	partitionDepth := min(bits.Len(uint(partitionCount)), maxPartitionDepth)

	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.number != baseNumber {
		return fmt.Errorf("%w: it follows number %d, but the state is at number %d", ErrStale, baseNumber, s.number)
	}
	u.base = s.getVersion()
	u.cut = cutTree(s.tree, func(_ *branch, depth int) bool { return depth < partitionDepth })
	u.partitions = resize(u.partitions, len(u.cut.subtrees))
	runParallel(u.workerCount, len(u.buckets), func(index int) { u.buckets[index].splitKeys(u.cut) })
	runParallel(u.workerCount, len(u.partitions), func(index int) {
		u.mergeKeys(index)
		root := u.cut.getSubtree(index)
		u.partitions[index].load(s.tree, root.value, root.depth)
	})
	return nil
}

func (b *bucket) splitKeys(c *cut[nodeID]) {
	b.slots, b.sources = resize(b.slots, len(b.keys)), resize(b.sources, len(b.keys))
	b.offsets = b.offsets[:0]
	offset := 0
	for index := range c.subtrees {
		// The prefixes differ in their first byte, because maxPartitionDepth is at most 8.
		for prefix := c.getSubtree(index).prefix[0]; offset < len(b.keys) && b.keys[offset][0] < prefix; {
			offset++
		}
		b.offsets = append(b.offsets, offset)
	}
	b.offsets = append(b.offsets, len(b.keys))
}

// mergeKeys sets a partition's keys to the union of its keys in all buckets, and points their sources at its slots.
func (u *update) mergeKeys(index int) {
	p := &u.partitions[index]
	uses := p.uses[:0]
	for bucketIndex := range u.buckets {
		b := &u.buckets[bucketIndex]
		for i := b.offsets[index]; i < b.offsets[index+1]; i++ {
			uses = append(uses, keyUse{binary.BigEndian.Uint64(b.keys[i][:]), int32(bucketIndex), int32(i)})
		}
	}
	slices.SortFunc(uses, func(a, b keyUse) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return trie.CompareKeys(u.buckets[a.bucket].keys[a.index], u.buckets[b.bucket].keys[b.index])
	})
	// This capacity keeps overlay.load from moving the slots.
	p.uses, p.keys, p.slots = uses, p.keys[:0], resize(p.slots, len(uses))
	for _, use := range uses {
		b := &u.buckets[use.bucket]
		if len(p.keys) == 0 || p.keys[len(p.keys)-1] != b.keys[use.index] {
			p.keys = append(p.keys, b.keys[use.index])
		}
		b.sources[use.index] = &p.slots[len(p.keys)-1]
	}
}

func (b *bucket) readSlots() {
	for i, source := range b.sources {
		b.slots[i] = *source
	}
}

func (b *bucket) writeSlots() {
	for i, source := range b.sources {
		*source = b.slots[i]
	}
}

// hashPartitions applies every bucket's slots to the overlays and returns the changes that lead to block number.
func (u *update) hashPartitions(number uint64) *ChangeSet {
	return u.evaluate(number, func(index int, p *partition) {
		p.marks = append(p.marks[:0], bucketMark{root: p.nodes[0].hash})
		for i := range u.buckets {
			b := &u.buckets[i]
			start, end := b.offsets[index], b.offsets[index+1]
			p.update(b.keys[start:end], b.slots[start:end])
			p.marks = append(p.marks, bucketMark{p.nodes[0].hash, p.proof.getPosition()})
		}
	})
}

// hashFinalSlots replaces steps 3 and 4 when only the root after the last bucket is needed.
func (u *update) hashFinalSlots(number uint64) (*ChangeSet, trie.Hash) {
	changes := u.evaluate(number, func(_ int, p *partition) { p.update(p.keys, p.slots) })
	return changes, u.hashCut(func(p *partition) trie.HashIndex { return p.nodes[0].hash })[0]
}

func (u *update) evaluate(number uint64, updateOverlay func(index int, p *partition)) *ChangeSet {
	changes := &ChangeSet{base: u.base, number: number, cut: u.cut, patches: make([]patch, len(u.partitions))}
	runParallel(u.workerCount, len(u.partitions), func(index int) {
		p := &u.partitions[index]
		updateOverlay(index, p)
		p.plan.Evaluate()
		changes.patches[index] = p.makePatch(&u.base)
	})
	return changes
}

// hashCut returns the hash of each node of the cut, given a version of each partition's root.
func (u *update) hashCut(getRoot func(p *partition) trie.HashIndex) []trie.Hash {
	return foldCut(u.cut, func(index int) trie.Hash {
		p := &u.partitions[index]
		return *p.plan.GetHash(getRoot(p))
	}, func(_ *cutNode[nodeID], left, right trie.Hash) trie.Hash { return trie.HashBranch(left, right) })
}

// proveBucket writes the multiproof of a bucket's keys before it to the bucket's writer, and returns the root after it.
func (u *update) proveBucket(bucketIndex int) trie.Hash {
	b := &u.buckets[bucketIndex]
	hashes := u.hashCut(func(p *partition) trie.HashIndex { return p.marks[bucketIndex+1].root })
	b.writer.Reset()
	for i := 0; i < len(u.cut.nodes) && len(b.keys) > 0; i++ {
		node := &u.cut.nodes[i]
		switch keys := b.keys[b.offsets[node.start]:b.offsets[node.end]]; {
		case len(keys) == 0:
			b.writer.WriteSibling(&hashes[i]) // The bucket did not change it.
			i += 2 * (node.end - node.start - 1)
		case node.isSubtree():
			p := &u.partitions[node.start]
			p.proof.writeRange(&b.writer, &p.plan, p.marks[bucketIndex].proof, p.marks[bucketIndex+1].proof, keys)
		default:
			b.writer.WriteBranch()
		}
	}
	return hashes[0]
}
