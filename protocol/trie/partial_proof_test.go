package trie_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

func TestProveKeyEqualsTheProofFromTheWholeUpdatedTrie(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawKeys := func(minCount int) []trie.Key {
			var keys []trie.Key
			for _, prefix := range rapid.SliceOfNDistinct(rapid.Byte(), minCount, 40, rapid.ID).Draw(t, "prefixes") {
				keys = append(keys, trie.Key{prefix})
			}
			return slices.SortedFunc(slices.Values(keys), trie.CompareKeys)
		}
		accounts := map[trie.Key]trie.Account{}
		listLeaves := func() (leaves []trie.Leaf) {
			for _, key := range slices.SortedFunc(maps.Keys(accounts), trie.CompareKeys) {
				leaves = append(leaves, trie.Leaf{Key: key, Account: accounts[key]})
			}
			return leaves
		}
		for _, key := range drawKeys(0) {
			accounts[key] = trie.Account{Balance: 1}
		}
		keys := drawKeys(1)
		partial, err := trie.OpenMultiproof(trie.HashSubtree(listLeaves(), 0), keys, trie.BuildMultiproof(listLeaves(), keys))
		if err != nil {
			t.Fatal(err)
		}
		for index, key := range keys {
			if rapid.Bool().Draw(t, "isChanged") {
				accounts[key] = trie.Account{Balance: 2, Nonce: uint64(index)}
				partial.Slots[index] = trie.Slot{Account: accounts[key], Exists: true}
			}
		}
		partial.ComputeRoot()
		for index := range keys {
			if !bytes.Equal(partial.ProveKey(index), trie.BuildMultiproof(listLeaves(), keys[index:index+1])) {
				t.Fatalf("the proof of key %x differs", keys[index][0])
			}
		}
	})
}
