package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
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
	buckets    []bucket
	partitions []partition // per subtree of the cut
	cut        *cut[nodeRef]
	base       version
	workers    []worker
}

// bucket is the trie's view of one bucket.
type bucket struct {
	keys    []trie.Key        // sorted and unique
	slots   []trie.Slot       // parallel to keys
	sources []*trie.Slot      // parallel to keys: the current value, which all buckets share
	offsets []int             // partition p covers keys[offsets[p]:offsets[p+1]]
	outputs []partitionOutput // per partition

	plan *protocol.ExecutionPlan // of keys; nil after applyTransfers
}

type partition struct {
	paths
	proofs []byte // the memory of its fragments
}

// worker is one goroutine's scratch memory.
type worker struct {
	uses    []keyUse
	loader  pathLoader
	overlay overlay
	marks   []bucketMark
	writer  trie.ProofWriter
	proof   []byte
	_       [64]byte // keeps two workers out of one cache line
}

// keyUse refers to buckets[bucket].keys[index], whose first 8 bytes are prefix.
type keyUse struct {
	prefix        uint64
	bucket, index int32
}

// load copies all that the update needs from v, which must be at baseNumber. Later steps do not access v.
func (u *update) load(v View, baseNumber uint64) error {
	keyCount := 0
	for i := range u.buckets {
		keyCount += len(u.buckets[i].keys)
	}
	u.workers = resize(u.workers, getWorkerCount(keyCount))
	// Every bucket hashes all branches above the partitions, so an average bucket should cover most of them.
	partitionCount := min(keyCount/keysPerPartition, keyCount/max(len(u.buckets), 1))
	// Several partitions for each worker even out their sizes.
	partitionDepth := min(bits.Len(uint(max(partitionCount, 2*(len(u.workers)-1)))), maxPartitionDepth)

	v.state.mutex.RLock()
	defer v.state.mutex.RUnlock()
	r, err := v.newReader()
	if err != nil {
		return err
	}
	if r.number != baseNumber {
		return fmt.Errorf("%w: it follows number %d, but the state is at number %d", ErrStale, baseNumber, r.number)
	}
	u.base = r.version
	u.cut = newCut(r.root, func(ref nodeRef, depth int) ([2]nodeRef, bool) {
		if !ref.id.isBranch() || depth == partitionDepth {
			return [2]nodeRef{}, false
		}
		return [2]nodeRef{r.getChild(ref, 0), r.getChild(ref, 1)}, true
	})
	u.partitions = resize(u.partitions, len(u.cut.subtrees))
	parallel.Run(len(u.workers), len(u.buckets), func(index int) { u.buckets[index].splitKeys(u.cut) })
	parallel.RunWorkers(len(u.workers), len(u.partitions), func(worker, index int) {
		w, root := &u.workers[worker], u.cut.getSubtree(index)
		u.mergeKeys(w, index)
		u.partitions[index].load(r, root.value, root.depth, &w.loader)
	})
	return nil
}

func (b *bucket) splitKeys(c *cut[nodeRef]) {
	b.slots, b.sources = resize(b.slots, len(b.keys)), resize(b.sources, len(b.keys))
	b.offsets, b.outputs = b.offsets[:0], resize(b.outputs, len(c.subtrees))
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
func (u *update) mergeKeys(w *worker, index int) {
	p := &u.partitions[index]
	uses := w.uses[:0]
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
	w.uses, p.keys, p.slots = uses, p.keys[:0], resize(p.slots, len(uses))
	for _, use := range uses {
		b := &u.buckets[use.bucket]
		if len(p.keys) == 0 || p.keys[len(p.keys)-1] != b.keys[use.index] {
			p.keys = append(p.keys, b.keys[use.index])
		}
		b.sources[use.index] = &p.slots[len(p.keys)-1]
	}
	p.slots = p.slots[:len(p.keys)]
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
