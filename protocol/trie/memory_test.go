package trie_test

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// buildDeepProof returns a well-formed proof in which each key is absent below 256 branches. On a key's own part
// of the path, every siblingInterval-th sibling is a hash and the others are empty.
func buildDeepProof(keyCount, siblingInterval int) (keys []trie.Key, proof []byte) {
	for index := range uint32(keyCount) {
		keys = append(keys, sha256.Sum256(binary.BigEndian.AppendUint32(nil, index)))
	}
	slices.SortFunc(keys, trie.CompareKeys)
	var tags []bool
	var data []byte
	var write func(keys []trie.Key, depth int)
	write = func(keys []trie.Key, depth int) {
		switch {
		case len(keys) == 0 && depth%siblingInterval == 0:
			tags, data = append(tags, true), append(data, slices.Repeat([]byte{1}, 32)...)
		case len(keys) == 0:
			tags = append(tags, false)
		case depth == trie.KeyBits:
			tags = append(tags, false, false, false)
		default:
			tags = append(tags, true)
			split := trie.SplitKeys(keys, depth)
			write(keys[:split], depth+1)
			write(keys[split:], depth+1)
		}
	}
	write(keys, 0)
	packed := make([]byte, (len(tags)+7)/8)
	for index, tag := range tags {
		if tag {
			packed[index/8] |= 0x80 >> (index % 8)
		}
	}
	return keys, slices.Concat(binary.AppendUvarint(nil, uint64(len(packed))), packed, data)
}

func TestEmptySiblingsTakeNoMemory(t *testing.T) {
	const keyCount, maxBytesPerKey = 1000, 1000 // A hash for each of a key's branches would take 7,800 bytes.
	keys, proof := buildDeepProof(keyCount, trie.KeyBits+1)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := trie.OpenMultiproof(trie.Hash{}, keys, proof)
	runtime.ReadMemStats(&after)
	if !errors.Is(err, trie.ErrInvalidProof) || !strings.Contains(err.Error(), "root is") {
		t.Fatalf("error is %v, expected a root mismatch", err)
	}
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > keyCount*maxBytesPerKey {
		t.Fatalf("%d keys allocated %d bytes, expected at most %d each", keyCount, allocated, maxBytesPerKey)
	}
}

// BenchmarkOpenDeepProof opens the most expensive proofs that fit a payload of 4 MiB with 82 bytes of transfer per key.
func BenchmarkOpenDeepProof(b *testing.B) {
	for _, shape := range [][2]int{{29_000, trie.KeyBits + 1}, {6600, 16}, {1040, 2}} {
		keys, proof := buildDeepProof(shape[0], shape[1])
		b.Run(fmt.Sprintf("keys=%d/payload=%d", len(keys), len(proof)+82*len(keys)), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _ = trie.OpenMultiproof(trie.Hash{}, keys, proof)
			}
		})
	}
}
