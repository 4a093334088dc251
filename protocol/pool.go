package protocol

import (
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/protocol/bls"
)

// poolCacheSize covers the current and next epochs, and two earlier ones. An entry of 20,000 checkers has 5.8 MB.
const poolCacheSize = 4

// pool is the checker keys of consecutive epochs, held as the difference from the previous pool. A chain of a thousand epochs
// thus needs the memory of its records and of a few pools. It is safe for concurrent use.
type pool struct {
	// index counts the earlier pools.
	index, size int
	// previous and record are nil in the first pool, which has genesisKeys.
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
	// Each function computes its result at its first call, outside the cache's mutex.
	getKeys     func() []byte
	getRegistry func() *bls.Registry
}

func newGenesisPool(keys []byte) *pool {
	return &pool{size: len(keys) / bls.PublicKeySize, genesisKeys: keys, cache: &poolCache{}}
}

// applyRecord returns the next epoch's pool, which is p if no checker changes. It checks everything on which loading that pool could fail.
func (p *pool) applyRecord(record *EpochRecord) (*pool, error) {
	if len(record.Removed)+len(record.Added) == 0 {
		return p, nil
	}
	next := &pool{index: p.index + 1, size: p.size - len(record.Removed) + len(record.Added), previous: p, record: record, cache: p.cache}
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

func (p *pool) getKey(index uint32) BLSKey {
	return BLSKey(p.load().getKeys()[index*bls.PublicKeySize:])
}

// load returns the pool's cache entry. Anyone can send an old certificate, so a miss neither blocks nor evicts the
// two newest pools, in which votes are verified.
func (p *pool) load() *poolEntry {
	cache := p.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	var entry *poolEntry
	if position := cache.findEntry(p); position >= 0 {
		entry = cache.entries[position]
		cache.entries = slices.Delete(cache.entries, position, position+1)
	} else {
		entry = p.newEntry()
	}
	if cache.entries = append(cache.entries, entry); len(cache.entries) > poolCacheSize {
		newestIndex := slices.MaxFunc(cache.entries, func(a, b *poolEntry) int { return a.pool.index - b.pool.index }).pool.index
		position := max(0, slices.IndexFunc(cache.entries, func(entry *poolEntry) bool { return entry.pool.index < newestIndex-1 }))
		cache.entries = slices.Delete(cache.entries, position, position+1)
	}
	return entry
}

// findEntry returns the position of p's entry, or -1. The caller holds the mutex.
func (c *poolCache) findEntry(p *pool) int {
	return slices.IndexFunc(c.entries, func(entry *poolEntry) bool { return entry.pool == p })
}

// newEntry returns an entry that replays the records since the nearest cached pool. The caller holds the cache's mutex.
func (p *pool) newEntry() *poolEntry {
	var records []*EpochRecord
	base := p
	for ; base.previous != nil && p.cache.findEntry(base) < 0; base = base.previous {
		records = append(records, base.record)
	}
	getBaseKeys := func() []byte { return base.genesisKeys }
	if base.previous != nil {
		getBaseKeys = p.cache.entries[p.cache.findEntry(base)].getKeys
	}
	slices.Reverse(records)
	getKeys := sync.OnceValue(func() []byte { return replayRecords(getBaseKeys(), records) })
	return &poolEntry{pool: p, getKeys: getKeys, getRegistry: sync.OnceValue(func() *bls.Registry {
		registry, err := bls.ParseRegistry(getKeys())
		if err != nil {
			panic(err) // Opening the genesis and applyRecord have parsed every key, and no valid epoch has an empty pool.
		}
		return registry
	})}
}

// replayRecords returns the concatenated keys of the last record's pool, from those before the first record.
// It moves pointers, and copies the keys once.
func replayRecords(baseKeys []byte, records []*EpochRecord) []byte {
	if len(records) == 0 {
		return baseKeys
	}
	var keys, spare []*BLSKey
	for key := range slices.Chunk(baseKeys, bls.PublicKeySize) {
		keys = append(keys, (*BLSKey)(key))
	}
	for _, record := range records {
		keys, spare = appendChangedKeys(spare[:0], keys, record), keys
	}
	concatenated := make([]byte, 0, len(keys)*bls.PublicKeySize)
	for _, key := range keys {
		concatenated = append(concatenated, key[:]...)
	}
	return concatenated
}

// appendChangedKeys appends the record's pool to the empty slice keys.
func appendChangedKeys(keys, previous []*BLSKey, record *EpochRecord) []*BLSKey {
	removed, added := record.Removed, record.Added
	size := len(previous) + len(added) - len(removed)
	for previousIndex := uint32(0); len(keys) < size; {
		switch {
		case len(added) > 0 && int(added[0].Index) == len(keys):
			keys, added = append(keys, &added[0].Key), added[1:]
		case len(removed) > 0 && removed[0] == previousIndex:
			previousIndex, removed = previousIndex+1, removed[1:]
		default:
			keys = append(keys, previous[previousIndex])
			previousIndex++
		}
	}
	return keys
}
