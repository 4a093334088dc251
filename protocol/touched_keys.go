package protocol

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/sitarapay/bucketchain/protocol/internal/multihash"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// TouchedKeys are the accounts that a bucket's multiproof covers: every sender and recipient, whatever the result.
type TouchedKeys struct {
	// Keys is sorted and unique.
	Keys []trie.Key
	// SenderIndexes and RecipientIndexes hold each transfer's indexes into Keys.
	SenderIndexes, RecipientIndexes []int32
}

// GetTouchedKeys returns the accounts that transfers touch.
func GetTouchedKeys(transfers []Transfer) TouchedKeys {
	count := len(transfers)
	keys, queue := make([]trie.Key, 2*count), multihash.NewQueue()
	for index := range transfers {
		queueTagged(queue, (*[32]byte)(&keys[index]), tagAddress, (*[32]byte)(&transfers[index].Sender))
		keys[count+index] = trie.Key(transfers[index].Recipient)
	}
	queue.Finish()
	convertAddressesToKeys(keys)
	unique, indexes := make([]trie.Key, 0, len(keys)), make([]int32, len(keys))
	for _, position := range sortKeyPositions(keys) {
		if len(unique) == 0 || unique[len(unique)-1] != keys[position] {
			unique = append(unique, keys[position])
		}
		indexes[position] = int32(len(unique) - 1)
	}
	return TouchedKeys{Keys: unique, SenderIndexes: indexes[:count], RecipientIndexes: indexes[count:]}
}

// ComputeTrieKeys returns the TrieKey of each address.
func ComputeTrieKeys(addresses []Address) []trie.Key {
	keys := make([]trie.Key, len(addresses))
	for index := range addresses {
		keys[index] = trie.Key(addresses[index])
	}
	convertAddressesToKeys(keys)
	return keys
}

// convertAddressesToKeys replaces each address with its TrieKey.
func convertAddressesToKeys(keys []trie.Key) {
	queue := multihash.NewQueue()
	for index := range keys {
		queueTagged(queue, (*[32]byte)(&keys[index]), tagAccountKey, (*[32]byte)(&keys[index]))
	}
	queue.Finish()
}

// sortKeyPositions returns the indexes of keys in key order. Keys are hashes, so a counting sort by their first bits
// leaves few in one bin. Keys that were chosen to share a bin cost only a comparison sort.
func sortKeyPositions(keys []trie.Key) []int32 {
	binBits := bits.Len(uint(len(keys))) + 1
	getBin := func(key *trie.Key) uint64 { return binary.BigEndian.Uint64(key[:]) >> (64 - binBits) }
	ends, positions := make([]int32, 1<<binBits+1), make([]int32, len(keys))
	for index := range keys {
		ends[getBin(&keys[index])+1]++
	}
	for bin := 1; bin < len(ends); bin++ {
		ends[bin] += ends[bin-1]
	}
	for index := range keys {
		end := &ends[getBin(&keys[index])]
		positions[*end] = int32(index)
		*end++
	}
	start := int32(0)
	for _, end := range ends {
		if end-start > 1 {
			slices.SortFunc(positions[start:end], func(a, b int32) int { return trie.CompareKeys(keys[a], keys[b]) })
		}
		start = end
	}
	return positions
}
