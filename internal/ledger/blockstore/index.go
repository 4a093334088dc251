package blockstore

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// An index maps the first 8 bytes of an ID or address to positions, so a reader checks each transaction that it finds.
// The entries of a segment, a run of blocks, are packed into one value per page, which is a range of keys.
// Epochs keep compaction local and let pruning delete whole ranges. A lookup scans one page in each epoch.
const (
	epochBlockCount = 1 << 10
	pageBits        = 12
	// storedEntrySize is the size of a key, a number's offset in its epoch and a transaction index.
	storedEntrySize = 8 + 2 + 4
)

// Position locates a transaction in the final chain.
type Position struct {
	Number uint64
	Index  uint32
}

func (p Position) isBefore(other Position) bool {
	return p.Number < other.Number || p.Number == other.Number && p.Index < other.Index
}

// indexEntry belongs to one block. A block's entries are sorted by key, then by descending index.
type indexEntry struct {
	key   uint64
	index uint32
}

func getIndexKey(value [32]byte) uint64 { return binary.BigEndian.Uint64(value[:]) }

func getPage(key uint64) uint64 { return key >> (64 - pageBits) }

func sortEntries(entries []indexEntry) []indexEntry {
	slices.SortFunc(entries, func(a, b indexEntry) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return cmp.Compare(b.index, a.index)
	})
	return slices.Compact(entries)
}

func newIDEntries(ids []protocol.Hash) []indexEntry {
	entries := make([]indexEntry, len(ids))
	for index := range ids {
		entries[index] = indexEntry{getIndexKey(ids[index]), uint32(index)}
	}
	return sortEntries(entries)
}

// newAccountEntries omits skipped transactions, which change no account.
func newAccountEntries(block *protocol.Block) []indexEntry {
	entries := make([]indexEntry, 0, 2*len(block.Transfers))
	for index := range block.Transfers {
		if transfer := &block.Transfers[index]; block.Results[index] != protocol.ResultSkipped {
			entries = append(entries,
				indexEntry{getIndexKey(transfer.Sender.Address()), uint32(index)}, indexEntry{getIndexKey(transfer.Recipient), uint32(index)})
		}
	}
	return sortEntries(entries)
}

func (b *Block) getEntries(table table) []indexEntry {
	if table == tableIDs {
		return b.getIDEntries()
	}
	return b.getAccountEntries()
}

// encodeIndexes returns the index pages of consecutive blocks, with one segment per epoch.
func encodeIndexes(blocks []Final) []storage.Entry {
	var pages []storage.Entry
	for len(blocks) > 0 {
		count := min(len(blocks), int(epochBlockCount-blocks[0].Block.Header.Number%epochBlockCount))
		pages = appendSegment(appendSegment(pages, tableAccounts, blocks[:count]), tableIDs, blocks[:count])
		blocks = blocks[count:]
	}
	return pages
}

// appendSegment appends one entry per page. Within a page, the positions of one key descend.
func appendSegment(pages []storage.Entry, table table, blocks []Final) []storage.Entry {
	remaining, entryCount := make([][]indexEntry, len(blocks)), 0
	for offset, final := range blocks {
		remaining[offset] = final.Block.getEntries(table)
		entryCount += len(remaining[offset])
	}
	first, buffer := blocks[0].Block.Header.Number, make([]byte, 0, entryCount*storedEntrySize)
	for page := uint64(0); cap(buffer) > 0; page++ {
		for offset := len(blocks) - 1; offset >= 0; offset-- {
			entries := remaining[offset]
			for ; len(entries) > 0 && getPage(entries[0].key) == page; entries = entries[1:] {
				buffer = binary.BigEndian.AppendUint64(buffer, entries[0].key)
				buffer = binary.BigEndian.AppendUint16(buffer, uint16(first%epochBlockCount)+uint16(offset))
				buffer = binary.BigEndian.AppendUint32(buffer, entries[0].index)
			}
			remaining[offset] = entries
		}
		if len(buffer) > 0 {
			pages = append(pages, storage.Entry{Key: makeKey(table, first/epochBlockCount, page, ^first), Value: buffer})
			buffer = buffer[len(buffer):]
		}
	}
	return pages
}

// visitRecent visits key's positions before limit, newest first. It returns false once visit has.
func visitRecent(recent []Final, table table, key uint64, limit Position, visit func(Final, uint32) bool) bool {
	for _, final := range slices.Backward(recent) {
		entries := final.Block.getEntries(table)
		entries = entries[sort.Search(len(entries), func(index int) bool { return entries[index].key >= key }):]
		for ; len(entries) > 0 && entries[0].key == key; entries = entries[1:] {
			if (Position{final.Block.Header.Number, entries[0].index}).isBefore(limit) && !visit(final, entries[0].index) {
				return false
			}
		}
	}
	return true
}

// scanEpoch returns up to count of key's stored positions in epoch that are before limit, newest first.
func (s *Store) scanEpoch(table table, key, epoch uint64, limit Position, count int) ([]Position, error) {
	var positions []Position
	start, end := makeKey(table, epoch, getPage(key), ^limit.Number), makeKey(table, epoch, getPage(key)+1)
	err := s.Database.Scan(start, end, func(_, page []byte) bool {
		for ; len(page) >= storedEntrySize && len(positions) < count; page = page[storedEntrySize:] {
			if binary.BigEndian.Uint64(page) != key {
				continue
			}
			position := Position{epoch*epochBlockCount + uint64(binary.BigEndian.Uint16(page[8:])), binary.BigEndian.Uint32(page[10:])}
			if position.isBefore(limit) {
				positions = append(positions, position)
			}
		}
		return len(positions) < count
	})
	return positions, err
}
