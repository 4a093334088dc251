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
	// prefixes starts with the skippedCount skipped transactions.
	prefixes     []uint32
	skippedCount int
}

func newIndexEntry(key Key, block *protocol.BlockContext, result protocol.BucketResult) *indexEntry {
	entry := &indexEntry{key: key, number: block.Header.Number, parentRoot: block.Parent.StateRoot, prefixes: make([]uint32, len(result.IDs))}
	for index, id := range result.IDs {
		if entry.prefixes[index] = getPrefix(id); result.Payload.Results[index] == protocol.ResultSkipped {
			entry.prefixes[index], entry.prefixes[entry.skippedCount] = entry.prefixes[entry.skippedCount], entry.prefixes[index]
			entry.skippedCount++
		}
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

// findCandidates returns up to limit buckets that probably hold one of ids: those that only skip them, and then the others,
// each newest first. The others have priority, because producers can have one transfer skipped in hundreds of later blocks.
func (i transactionIndex) findCandidates(ids []protocol.Hash, limit int) []*indexEntry {
	filter, prefixes := protocol.NewBitmap(filterSize), make(map[uint32]bool, len(ids))
	for _, id := range ids {
		filter.Set(getPrefix(id) % filterSize)
		prefixes[getPrefix(id)] = true
	}
	isRequested := func(prefix uint32) bool { return filter.Has(prefix%filterSize) && prefixes[prefix] }
	var skipped, settled []*indexEntry
	for position := len(i.entries) - 1; position >= 0 && len(settled) < limit; position-- {
		if entry := i.entries[position]; slices.ContainsFunc(entry.prefixes[entry.skippedCount:], isRequested) {
			settled = append(settled, entry)
		} else if len(skipped) < limit && slices.ContainsFunc(entry.prefixes[:entry.skippedCount], isRequested) {
			skipped = append(skipped, entry)
		}
	}
	return append(skipped[:min(len(skipped), limit-len(settled))], settled...)
}
