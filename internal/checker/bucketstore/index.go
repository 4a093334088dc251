package bucketstore

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxIndexSize bounds the index's memory. It covers about 8 minutes of a host with 20 of 20,000 checkers
	// at 5,000 transfers a second, and 2 minutes of a host that verifies every bucket.
	maxIndexSize = 6 << 20
	// entryOverhead is the size of an indexEntry without its prefixes.
	entryOverhead = 128
	filterSize    = 1 << 16
)

// indexEntry holds the first 4 bytes of the transaction IDs of one bucket, and of the nonce IDs of those that it does not skip.
// It is immutable.
type indexEntry struct {
	key        Key
	number     uint64
	parentRoot protocol.Hash
	// prefixes starts with the skippedCount skipped transactions.
	prefixes     []uint32
	skippedCount int
}

func newIndexEntry(key Key, block *protocol.BlockContext, result protocol.BucketResult) *indexEntry {
	entry := &indexEntry{key: key, number: block.Header.Number, parentRoot: block.Parent.StateRoot, prefixes: make([]uint32, len(result.IDs), 2*len(result.IDs))}
	for index, id := range result.IDs {
		if entry.prefixes[index] = getPrefix(id); result.Payload.Results[index] == protocol.ResultSkipped {
			entry.prefixes[index], entry.prefixes[entry.skippedCount] = entry.prefixes[entry.skippedCount], entry.prefixes[index]
			entry.skippedCount++
		} else {
			entry.prefixes = append(entry.prefixes, getPrefix(ComputeNonceID(&result.Payload.Transfers[index])))
		}
	}
	return entry
}

// ComputeNonceID returns the ID under which a receipt query finds the one transaction that has used the nonce of transfer.
func ComputeNonceID(transfer *protocol.Transfer) protocol.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clip(transfer.Sender[:]), transfer.Nonce))
}

// storedIndexHeader precedes the prefixes of a stored indexEntry.
type storedIndexHeader struct {
	Key          Key
	Number       uint64
	ParentRoot   protocol.Hash
	SkippedCount uint32
}

func (e *indexEntry) encode() []byte {
	// Values of fixed size always encode.
	encoded, _ := binary.Append(nil, binary.BigEndian, storedIndexHeader{e.key, e.number, e.parentRoot, uint32(e.skippedCount)})
	encoded, _ = binary.Append(encoded, binary.BigEndian, e.prefixes)
	return encoded
}

func decodeIndexEntry(encoded []byte) (*indexEntry, error) {
	var header storedIndexHeader
	length, err := binary.Decode(encoded, binary.BigEndian, &header)
	prefixes := make([]uint32, (len(encoded)-length)/4)
	if err != nil || int(header.SkippedCount) > len(prefixes) {
		return nil, fmt.Errorf("%w: an index entry of %d bytes has %d skipped transactions", storage.ErrFormat, len(encoded), header.SkippedCount)
	}
	_, err = binary.Decode(encoded[length:], binary.BigEndian, prefixes)
	return &indexEntry{header.Key, header.Number, header.ParentRoot, prefixes, int(header.SkippedCount)}, err
}

// loadIndex reads the entries of the latest segments, until they fill the index.
func (s *Store) loadIndex() error {
	var entries []*indexEntry
	for position, size := len(s.segments.segments)-1, 0; position >= 0 && size < maxIndexSize; position-- {
		var firstHeight uint64
		if position > 0 {
			firstHeight = s.segments.segments[position-1].lastHeight + 1
		}
		var loaded []*indexEntry
		var err error
		scanErr := s.database.Scan(buildHeightKey(indexTag, firstHeight), buildHeightKey(indexTag, s.segments.segments[position].lastHeight+1), func(_, value []byte) bool {
			var entry *indexEntry
			if entry, err = decodeIndexEntry(value); err == nil {
				loaded, size = append(loaded, entry), size+entry.getSize()
			}
			return err == nil
		})
		if err := cmp.Or(err, scanErr); err != nil {
			return err
		}
		entries = append(loaded, entries...)
	}
	for _, entry := range entries {
		s.index.add(entry)
	}
	s.index.entries = slices.Clone(s.index.entries) // releases the evicted entries
	return nil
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

// findCandidates returns up to limit buckets that probably hold one of ids, which may be nonce IDs: those that only skip them, and then the others,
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
