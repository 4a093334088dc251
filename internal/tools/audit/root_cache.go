package audit

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// rootCache computes state roots from the trie's definition. It splits the keys by their first bits into partitions
// of about 16 accounts, and rehashes only those that changed.
type rootCache struct {
	depth      int
	partitions []partition
	changed    []int
}

type partition struct {
	keys      []trie.Key
	hash      trie.Hash
	isChanged bool
}

func newRootCache(accountCount uint64) *rootCache {
	depth := min(bits.Len64(accountCount/32), 24)
	return &rootCache{depth: depth, partitions: make([]partition, 1<<depth)}
}

func (c *rootCache) markChanged(key trie.Key, isNew bool) {
	index := int(uint64(binary.BigEndian.Uint32(key[:])) >> (32 - c.depth))
	changed := &c.partitions[index]
	if isNew {
		changed.keys = append(changed.keys, key)
	}
	if !changed.isChanged {
		changed.isChanged, c.changed = true, append(c.changed, index)
	}
}

func (c *rootCache) computeRoot(accounts map[trie.Key]trie.Account) trie.Hash {
	batches := slices.Collect(slices.Chunk(c.changed, 128))
	parallel.Run(runtime.GOMAXPROCS(0), len(batches), func(batch int) {
		var leaves []trie.Leaf
		for _, index := range batches[batch] {
			changed := &c.partitions[index]
			slices.SortFunc(changed.keys, trie.CompareKeys)
			leaves = leaves[:0]
			for _, key := range changed.keys {
				leaves = append(leaves, trie.Leaf{Key: key, Account: accounts[key]})
			}
			changed.hash, changed.isChanged = trie.HashSubtree(leaves, c.depth), false
		}
	})
	c.changed = nil
	root, _ := hashPartitions(c.partitions)
	return root
}

// hashPartitions returns the hash and the account count of the subtree over a power of two of partitions.
func hashPartitions(partitions []partition) (trie.Hash, int) {
	if len(partitions) == 1 {
		return partitions[0].hash, len(partitions[0].keys)
	}
	left, leftCount := hashPartitions(partitions[:len(partitions)/2])
	right, rightCount := hashPartitions(partitions[len(partitions)/2:])
	switch count := leftCount + rightCount; {
	case count > 1:
		return trie.HashBranch(left, right), count
	case leftCount == 1:
		return left, count
	default:
		return right, count
	}
}
