package protocol

import (
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/protocol/bls"
)

// poolCacheSize covers the previous, current and next epochs. An entry of 20,000 checkers has 5.8 MB.
const poolCacheSize = 3

// pool is the checker keys of one epoch, held as the difference from the previous epoch's. A chain of a thousand epochs
// thus needs the memory of its records and of a few pools. It is safe for concurrent use.
type pool struct {
	size int
	// previous and record are nil in the genesis epoch, which has genesisKeys.
	previous    *pool
	record      *EpochRecord
	genesisKeys []byte
	cache       *poolCache
}

// poolCache holds the most recently used pools of one chain, the oldest first.
type poolCache struct {
	mutex   sync.Mutex
	entries []*poolEntry
}

type poolEntry struct {
	pool *pool
	keys []byte
	// getRegistry parses keys at its first call.
	getRegistry func() *bls.Registry
}

func newGenesisPool(keys []byte) *pool {
	return &pool{size: len(keys) / bls.PublicKeySize, genesisKeys: keys, cache: &poolCache{}}
}

// applyRecord returns the next pool. It checks everything on which loading that pool could fail.
func (p *pool) applyRecord(record *EpochRecord) (*pool, error) {
	next := &pool{size: p.size - len(record.Removed) + len(record.Added), previous: p, record: record, cache: p.cache}
	for position, index := range record.Removed {
		if int64(index) >= int64(p.size) || position > 0 && index <= record.Removed[position-1] {
			return nil, newInvalidError("removed checker %d of epoch %d is out of range or out of order", index, record.Index)
		}
	}
	for position, checker := range record.Added {
		if int64(checker.Index) >= int64(next.size) || position > 0 && checker.Index <= record.Added[position-1].Index {
			return nil, newInvalidError("added checker %d of epoch %d is out of range or out of order", checker.Index, record.Index)
		}
		if _, err := bls.ParsePublicKey(checker.Key[:]); err != nil {
			return nil, newInvalidError("added checker %d of epoch %d: %v", checker.Index, record.Index, err)
		}
	}
	return next, nil
}

// SumKeys returns the sum of the keys at indexes.
func (p *pool) SumKeys(indexes []uint32) *bls.PublicKey {
	return p.load().getRegistry().SumKeys(indexes)
}

func (p *pool) getKey(index uint32) BLSKey { return BLSKey(p.load().keys[index*bls.PublicKeySize:]) }

// load returns the pool's cache entry. On a miss it replays the records since the nearest earlier pool that it has.
func (p *pool) load() *poolEntry {
	cache := p.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	var records []*EpochRecord
	var keys []byte
	for base := p; keys == nil; base = base.previous {
		index := slices.IndexFunc(cache.entries, func(entry *poolEntry) bool { return entry.pool == base })
		switch {
		case index >= 0 && base == p:
			entry := cache.entries[index]
			cache.entries = append(slices.Delete(cache.entries, index, index+1), entry)
			return entry
		case index >= 0:
			keys = cache.entries[index].keys
		case base.previous == nil:
			keys = base.genesisKeys
		default:
			records = append(records, base.record)
		}
	}
	for _, record := range slices.Backward(records) {
		keys = changeKeys(keys, record)
	}
	entry := &poolEntry{pool: p, keys: keys, getRegistry: sync.OnceValue(func() *bls.Registry {
		registry, err := bls.ParseRegistry(keys)
		if err != nil {
			panic(err) // Opening the genesis and applyRecord have parsed every key, and no valid epoch has an empty pool.
		}
		return registry
	})}
	if len(cache.entries) == poolCacheSize {
		cache.entries = slices.Delete(cache.entries, 0, 1)
	}
	cache.entries = append(cache.entries, entry)
	return entry
}

// changeKeys returns the concatenated keys of the record's pool, from those of the previous one.
func changeKeys(previous []byte, record *EpochRecord) []byte {
	removed, added := record.Removed, record.Added
	size := len(previous) + (len(added)-len(removed))*bls.PublicKeySize
	keys := make([]byte, 0, size)
	for previousIndex := uint32(0); len(keys) < size; {
		switch {
		case len(added) > 0 && int(added[0].Index)*bls.PublicKeySize == len(keys):
			keys, added = append(keys, added[0].Key[:]...), added[1:]
		case len(removed) > 0 && removed[0] == previousIndex:
			previousIndex, removed = previousIndex+1, removed[1:]
		default:
			keys = append(keys, previous[previousIndex*bls.PublicKeySize:][:bls.PublicKeySize]...)
			previousIndex++
		}
	}
	return keys
}
