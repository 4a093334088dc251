package bucketstore

import (
	"encoding/binary"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxIndexSize bounds the index's memory. It covers about 15 minutes of a host with 20 of 20,000 checkers
	// at 5,000 transfers a second, and 3 minutes of a host that verifies every bucket.
	maxIndexSize = 6 << 20
	// entryOverhead is the size of an indexEntry without its prefixes.
	entryOverhead = 128
	filterSize    = 1 << 16
)

// indexEntry holds the first 4 bytes of the transaction IDs of one bucket. It is immutable.
type indexEntry struct {
	key        Key
	number     uint64
	parentRoot protocol.Hash
	prefixes   []uint32
}

func newIndexEntry(key Key, block *protocol.BlockContext, ids []protocol.Hash) *indexEntry {
	entry := &indexEntry{key: key, number: block.Header.Number, parentRoot: block.Parent.StateRoot, prefixes: make([]uint32, len(ids))}
	for index, id := range ids {
		entry.prefixes[index] = getPrefix(id)
	}
	return entry
}

func getPrefix(id protocol.Hash) uint32 { return binary.BigEndian.Uint32(id[:]) }

func (e *indexEntry) getSize() int { return entryOverhead + 4*len(e.prefixes) }

// transactionIndex lists recent buckets, oldest first. It has no lookup structure, so adding costs almost nothing
// and the rare search scans it. Elements of entries are never overwritten, so a copy of the slice is a snapshot.
type transactionIndex struct {
	entries []*indexEntry
	size    int
}

func (i *transactionIndex) add(entry *indexEntry) {
	if len(entry.prefixes) == 0 {
		return
	}
	i.entries, i.size = append(i.entries, entry), i.size+entry.getSize()
	for i.size > maxIndexSize {
		i.size -= i.entries[0].getSize()
		i.entries = i.entries[1:]
	}
}

// findCandidates returns up to limit buckets that probably hold one of ids, newest first.
func (i transactionIndex) findCandidates(ids []protocol.Hash, limit int) []*indexEntry {
	filter, prefixes := protocol.NewBitmap(filterSize), make(map[uint32]bool, len(ids))
	for _, id := range ids {
		filter.Set(getPrefix(id) % filterSize)
		prefixes[getPrefix(id)] = true
	}
	var candidates []*indexEntry
	for position := len(i.entries) - 1; position >= 0 && len(candidates) < limit; position-- {
		entry := i.entries[position]
		if slices.ContainsFunc(entry.prefixes, func(prefix uint32) bool { return filter.Has(prefix%filterSize) && prefixes[prefix] }) {
			candidates = append(candidates, entry)
		}
	}
	return candidates
}
