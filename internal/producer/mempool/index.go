package mempool

import "hash/maphash"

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

// prefetchKeys loads the first slot of count keys. The result and the directive keep the compiler from removing the loads.
//
//go:noinline
func (x *index[K, V]) prefetchKeys(count int, getKey func(i int) K) (sum uint64) {
	var buffer [64]uint64
	for start := 0; start < count; start += len(buffer) {
		hashes := buffer[:min(len(buffer), count-start)]
		for i := range hashes {
			hashes[i] = x.hashKey(getKey(start + i))
		}
		for _, hash := range hashes {
			sum += x.getSlot(hash).hash + x.getSlot(hash+1).hash
		}
	}
	return sum
}

// findValue returns the value with the given key, or nil.
func (x *index[K, V]) findValue(key K) *V {
	hash := x.hashKey(key)
	for position := hash; ; position++ {
		if slot := x.getSlot(position); slot.value == nil || slot.hash == hash && x.getKey(slot.value) == key {
			return slot.value
		}
	}
}

// addValue ignores a value whose key is present.
func (x *index[K, V]) addValue(value *V) {
	key := x.getKey(value)
	if x.findValue(key) != nil {
		return
	}
	if x.count++; 2*x.count > len(x.slots) {
		slots := x.slots
		x.slots = make([]indexSlot[V], 2*len(slots))
		for _, slot := range slots {
			if slot.value != nil {
				x.storeSlot(slot)
			}
		}
	}
	x.storeSlot(indexSlot[V]{x.hashKey(key), value})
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
	*x.getSlot(position), x.count = indexSlot[V]{}, x.count-1
	// The rest of the cluster may have probed past the deleted slot.
	for position++; x.getSlot(position).value != nil; position++ {
		slot := *x.getSlot(position)
		*x.getSlot(position) = indexSlot[V]{}
		x.storeSlot(slot)
	}
}
