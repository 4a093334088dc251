package notify

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	unlistedFileName = "notify-unlisted-v1.log"
	// lookbackTime is how long an address can be missing from the file without losing a webhook.
	lookbackTime = time.Hour
	// maxUnlistedCount bounds the memory at 8 bytes a prefix. It covers lookbackTime at 9,000 unlisted recipients a second.
	maxUnlistedCount = 1 << 25
	// minCompactionCount keeps a small log from being rewritten often.
	minCompactionCount = 1 << 16
)

// addressPrefix is the start of an address. Equal prefixes of different addresses cause only a superfluous webhook.
type addressPrefix uint64

func getAddressPrefix(address protocol.Address) addressPrefix {
	return addressPrefix(binary.BigEndian.Uint64(address[:]))
}

// blockKey names a block across a chain and its successors.
type blockKey struct {
	ChainID protocol.Hash `json:"chain_id"`
	Number  uint64        `json:"number"`
}

// unlistedHeader precedes the prefixes in a record of the log. A later record of a block replaces the earlier one.
type unlistedHeader struct {
	Block blockKey
	// ProcessedMS is the timestamp of the latest known block when Block was processed, so a backlog gets the whole lookbackTime.
	ProcessedMS uint64
}

type unlistedBlock struct {
	unlistedHeader
	// prefixes is sorted.
	prefixes []addressPrefix
}

// unlistedRecipients holds the recipients of recent blocks that the address file lacked. Nothing tells a partly
// written file from a complete one, so an address that appears later gets the webhooks of these blocks.
type unlistedRecipients struct {
	log *storage.FileLog
	// hasHadAddresses is stored as a record without a block.
	hasHadAddresses bool
	// blocks is in the order of processing, and unsaved holds those whose record is missing or outdated.
	blocks, unsaved []*unlistedBlock
	// count and logCount are the sums of getCount over blocks and over the log's records.
	count, logCount int
}

// getCount returns the block's size in units of a prefix.
func (b *unlistedBlock) getCount() int { return len(b.prefixes) + 10 }

// openUnlistedRecipients discards the stored blocks if isReplaced is set.
func openUnlistedRecipients(directory string, isReplaced bool) (*unlistedRecipients, error) {
	fileSystem, u := storage.NewFileSystem(directory), &unlistedRecipients{}
	if isReplaced {
		if err := fileSystem.Remove(unlistedFileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	log, records, err := storage.OpenLog(fileSystem, unlistedFileName)
	if errors.Is(err, fs.ErrNotExist) {
		log, err = storage.CreateLog(fileSystem, unlistedFileName)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; pass --after with the last block that the receiver has processed", filepath.Join(directory, unlistedFileName), err)
	}
	u.log = log
	blocksByKey := map[blockKey]*unlistedBlock{}
	for _, record := range records {
		block := &unlistedBlock{}
		size, err := binary.Decode(record, binary.BigEndian, &block.unlistedHeader)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("a record of %s: %w", unlistedFileName, err), log.Close())
		}
		block.prefixes = make([]addressPrefix, (len(record)-size)/8)
		for index := range block.prefixes {
			block.prefixes[index] = addressPrefix(binary.BigEndian.Uint64(record[size+8*index:]))
		}
		u.logCount += block.getCount()
		if earlier := blocksByKey[block.Block]; earlier != nil {
			earlier.prefixes = block.prefixes
		} else if block.Block == (blockKey{}) {
			u.hasHadAddresses = true
		} else {
			blocksByKey[block.Block], u.blocks = block, append(u.blocks, block)
		}
	}
	for _, block := range u.blocks {
		u.count += block.getCount()
	}
	return u, nil
}

// addBlock also forgets the blocks that were processed over lookbackTime before latestMS.
func (u *unlistedRecipients) addBlock(header *protocol.Header, latestMS uint64, prefixes []addressPrefix) {
	if len(prefixes) > 0 {
		slices.Sort(prefixes)
		block := &unlistedBlock{unlistedHeader{blockKey{header.ChainID, header.Number}, latestMS}, slices.Clone(slices.Compact(prefixes))}
		u.blocks, u.unsaved, u.count = append(u.blocks, block), append(u.unsaved, block), u.count+block.getCount()
	}
	for len(u.blocks) > 0 && (u.count > maxUnlistedCount || u.blocks[0].ProcessedMS+uint64(lookbackTime.Milliseconds()) < latestMS) {
		u.count -= u.blocks[0].getCount()
		u.blocks[0], u.blocks = nil, u.blocks[1:]
	}
}

// removeListed passes each block's prefixes that listed has to enqueue, and forgets them once that has succeeded.
func (u *unlistedRecipients) removeListed(listed map[addressPrefix]struct{}, enqueue func(blockKey, []addressPrefix) error) error {
	if !u.hasHadAddresses {
		u.hasHadAddresses, u.unsaved = true, append(u.unsaved, &unlistedBlock{})
	}
	isListed := func(prefix addressPrefix) bool {
		_, exists := listed[prefix]
		return exists
	}
	for _, block := range u.blocks {
		var found []addressPrefix
		if len(listed) < len(block.prefixes)/8 {
			for prefix := range listed {
				if _, exists := slices.BinarySearch(block.prefixes, prefix); exists {
					found = append(found, prefix)
				}
			}
		} else if slices.ContainsFunc(block.prefixes, isListed) {
			found = slices.DeleteFunc(slices.Clone(block.prefixes), func(prefix addressPrefix) bool { return !isListed(prefix) })
		}
		if len(found) > 0 {
			if err := enqueue(block.Block, found); err != nil {
				return err
			}
			block.prefixes, u.unsaved, u.count = slices.DeleteFunc(block.prefixes, isListed), append(u.unsaved, block), u.count-len(found)
		}
	}
	return u.saveChanges()
}

// saveChanges appends the unsaved blocks, or rewrites a log of which over half is outdated.
func (u *unlistedRecipients) saveChanges() error {
	if len(u.unsaved) == 0 {
		return nil
	}
	blocks, write := u.unsaved, u.log.Append
	if u.logCount > 2*u.count+minCompactionCount {
		if blocks, write, u.logCount = slices.Clone(u.blocks), u.log.Replace, 0; u.hasHadAddresses {
			blocks = append(blocks, &unlistedBlock{})
		}
	}
	records := make([][]byte, len(blocks))
	for index, block := range blocks {
		records[index], _ = binary.Append(make([]byte, 0, 8*block.getCount()), binary.BigEndian, block.unlistedHeader) // fails only for a type without a fixed size
		for _, prefix := range block.prefixes {
			records[index] = binary.BigEndian.AppendUint64(records[index], uint64(prefix))
		}
		u.logCount += block.getCount()
	}
	if err := write(records...); err != nil {
		return err
	}
	u.unsaved = nil
	return nil
}
