package mempool

import (
	"hash/maphash"

	"github.com/sitarapay/bucketchain/internal/platform/prefetch"
)

// prefetchWidth is the count of keys whose cache misses overlap. Their memory must fit the L1 or L2 cache.
const prefetchWidth = 64

// index is a hash table with linear probing. Unlike a map, it lets a batch load its slots beforehand, so that their
// cache misses overlap (journal/mempool.md). Its seed is random, so that senders cannot choose colliding keys.
type index[K comparable, V any] struct {
	seed   maphash.Seed
	slots  []indexSlot[V] // a power of two of them, at most half in use
	count  int
	getKey func(*V) K
}

type indexSlot[V any] struct {
	hash  uint64
	value *V
}

func newIndex[K comparable, V any](getKey func(*V) K) index[K, V] {
	return index[K, V]{seed: maphash.MakeSeed(), slots: make([]indexSlot[V], 16), getKey: getKey}
}

func (x *index[K, V]) hashKey(key K) uint64 { return maphash.Comparable(x.seed, key) }

func (x *index[K, V]) getSlot(position uint64) *indexSlot[V] {
	return &x.slots[position&uint64(len(x.slots)-1)]
}

// prefetchKey starts to load the first slot of key, and returns the key's hash.
func (x *index[K, V]) prefetchKey(key K) uint64 {
	hash := x.hashKey(key)
	prefetch.Load(x.getSlot(hash))
	return hash
}

// findValues sets values[i] to the value of getKey(i) or nil, and leaves the values in the cache.
func (x *index[K, V]) findValues(values []*V, getKey func(i int) K) {
	var buffer [prefetchWidth]uint64
	for start := 0; start < len(values); start += prefetchWidth {
		hashes := buffer[:min(prefetchWidth, len(values)-start)]
		for i := range hashes {
			hashes[i] = x.prefetchKey(getKey(start + i))
		}
		for _, hash := range hashes {
			for position := hash; x.getSlot(position).value != nil; position++ {
				if slot := x.getSlot(position); slot.hash == hash {
					prefetch.Load(slot.value)
					break
				}
			}
		}
		for i, hash := range hashes {
			values[start+i] = x.findSlot(getKey(start+i), hash).value
		}
	}
}

// findValue returns the value with the given key, or nil.
func (x *index[K, V]) findValue(key K) *V { return x.findSlot(key, x.hashKey(key)).value }

// findSlot returns the slot that holds key, or else the empty one in which it belongs.
func (x *index[K, V]) findSlot(key K, hash uint64) *indexSlot[V] {
	for position := hash; ; position++ {
		if slot := x.getSlot(position); slot.value == nil || slot.hash == hash && x.getKey(slot.value) == key {
			return slot
		}
	}
}

// addValue ignores a value whose key is present.
func (x *index[K, V]) addValue(value *V) {
	key := x.getKey(value)
	hash := x.hashKey(key)
	slot := x.findSlot(key, hash)
	if slot.value != nil {
		return
	}
	*slot = indexSlot[V]{hash, value}
	if x.count++; 2*x.count > len(x.slots) {
		slots := x.slots
		x.slots = make([]indexSlot[V], 2*len(slots))
		for _, slot := range slots {
			if slot.value != nil {
				x.storeSlot(slot)
			}
		}
	}
}

func (x *index[K, V]) storeSlot(slot indexSlot[V]) {
	position := slot.hash
	for x.getSlot(position).value != nil {
		position++
	}
	*x.getSlot(position) = slot
}

// deleteValue ignores a value that is absent.
func (x *index[K, V]) deleteValue(value *V) {
	position := x.hashKey(x.getKey(value))
	for ; x.getSlot(position).value != value; position++ {
		if x.getSlot(position).value == nil {
			return
		}
	}
	// The rest of the cluster may have probed past the deleted slot.
	mask := uint64(len(x.slots) - 1)
	for next := position + 1; x.getSlot(next).value != nil; next++ {
		if slot := x.getSlot(next); (next-slot.hash)&mask >= next-position {
			*x.getSlot(position), position = *slot, next
		}
	}
	*x.getSlot(position), x.count = indexSlot[V]{}, x.count-1
}
