package trie_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// hashModel computes a subtree's hash from the specification, without the package's code.
func hashModel(accounts map[trie.Key]trie.Account, depth int) trie.Hash {
	halves := [2]map[trie.Key]trie.Account{{}, {}}
	for key, account := range accounts {
		if len(accounts) == 1 {
			input := binary.BigEndian.AppendUint64(append([]byte{0}, key[:]...), account.Balance)
			if input = binary.BigEndian.AppendUint64(input, account.Nonce); account.SponsoredCount != 0 {
				input = binary.BigEndian.AppendUint64(input, account.SponsoredCount)
			}
			return sha256.Sum256(input)
		}
		halves[key[depth/8]>>(7-depth%8)&1][key] = account
	}
	if len(accounts) == 0 {
		return trie.Hash{}
	}
	left, right := hashModel(halves[0], depth+1), hashModel(halves[1], depth+1)
	return sha256.Sum256(append(left[:], right[:]...))
}

func sortLeaves(accounts map[trie.Key]trie.Account) (leaves []trie.Leaf) {
	for _, key := range slices.SortedFunc(maps.Keys(accounts), trie.CompareKeys) {
		leaves = append(leaves, trie.Leaf{Key: key, Account: accounts[key]})
	}
	return leaves
}

// keyGenerator makes keys that often collide or share up to 255 bits.
var keyGenerator = rapid.Custom(func(t *rapid.T) trie.Key {
	return trie.Key{0: byte(rapid.IntRange(0, 15).Draw(t, "first") << 4), 31: byte(rapid.IntRange(0, 2).Draw(t, "last"))}
})

var accountGenerator = rapid.Custom(func(t *rapid.T) trie.Account {
	account := rapid.Make[trie.Account]().Draw(t, "account")
	if rapid.Bool().Draw(t, "hasNeverSponsored") {
		account.SponsoredCount = 0
	}
	return account
})

func drawTrie(t *rapid.T, maxCount int) (map[trie.Key]trie.Account, []trie.Key) {
	accounts := rapid.MapOfN(keyGenerator, accountGenerator, 0, maxCount).Draw(t, "accounts")
	keys := rapid.SliceOfN(keyGenerator, 0, maxCount).Draw(t, "keys")
	slices.SortFunc(keys, trie.CompareKeys)
	return accounts, slices.Compact(keys)
}

func TestMultiproofYieldsModelSlotsAndRoots(t *testing.T) {
	var partial trie.Partial // shared by all cases, to cover the reuse of its memory
	rapid.Check(t, func(t *rapid.T) {
		accounts, keys := drawTrie(t, 16)
		proof := trie.BuildMultiproof(sortLeaves(accounts), keys)
		if len(proof) > 0 && partial.Open(hashModel(accounts, 0), keys, proof[:len(proof)-1]) == nil {
			t.Fatal("a truncated proof was accepted")
		}
		if err := partial.Open(hashModel(accounts, 0), keys, proof); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			for i, key := range keys {
				if account, exists := accounts[key]; partial.Slots[i] != (trie.Slot{Account: account, Exists: exists}) {
					t.Fatalf("slot %d is %+v, expected %+v, exists %v", i, partial.Slots[i], account, exists)
				}
				if rapid.Bool().Draw(t, "write") {
					accounts[key] = accountGenerator.Draw(t, "account")
					partial.Slots[i] = trie.Slot{Account: accounts[key], Exists: true}
				}
			}
			if root, expected := partial.ComputeRoot(), hashModel(accounts, 0); root != expected {
				t.Fatalf("root is %x, expected %x", root, expected)
			}
		}
	})
}

func TestAnyBitFlipTruncationOrExtensionIsRejected(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		accounts, keys := drawTrie(t, 4)
		root, proof := hashModel(accounts, 0), trie.BuildMultiproof(sortLeaves(accounts), keys)
		mutants := [][]byte{append(slices.Clone(proof), 0)}
		for bit := range 8 * len(proof) {
			mutant := slices.Clone(proof)
			mutant[bit/8] ^= 1 << (bit % 8)
			mutants = append(mutants, mutant)
		}
		for size := range proof {
			mutants = append(mutants, proof[:size])
		}
		for _, mutant := range mutants {
			if _, err := trie.OpenMultiproof(root, keys, mutant); !errors.Is(err, trie.ErrInvalidProof) {
				t.Fatalf("mutant %x of proof %x gave error %v", mutant, proof, err)
			}
		}
	})
}

// Random keys give long single-key paths with siblings on both sides, and runs of empty siblings at several depths.
func TestProofOfRandomKeysRejectsEveryBitFlip(t *testing.T) {
	accounts, keys := map[trie.Key]trie.Account{}, []trie.Key{}
	for index := range 300 {
		key := trie.Key(sha256.Sum256(binary.AppendUvarint(nil, uint64(index))))
		if index%20 == 0 {
			keys = append(keys, key)
		}
		if index%100 != 0 {
			accounts[key] = trie.Account{Balance: uint64(index)}
		}
	}
	slices.SortFunc(keys, trie.CompareKeys)
	root, proof := hashModel(accounts, 0), trie.BuildMultiproof(sortLeaves(accounts), keys)
	var partial trie.Partial
	for bit := range 8 * len(proof) {
		mutant := slices.Clone(proof)
		mutant[bit/8] ^= 1 << (bit % 8)
		if partial.Open(root, keys, mutant) == nil || bit%8 == 0 && partial.Open(root, keys, proof[:bit/8]) == nil {
			t.Fatalf("a flip of bit %d, or a truncation there, was accepted", bit)
		}
	}
	if err := partial.Open(root, keys, proof); err != nil {
		t.Fatal(err)
	}
}

// Each invalid proof would hash to the root, so only the canonical encoding rules reject it.
func TestNonCanonicalProofsAreRejected(t *testing.T) {
	key, outside := trie.Key{}, trie.Key{0x80}
	account := trie.Account{Balance: 5, Nonce: 1}
	leaf, outsideLeaf := trie.HashLeaf(&key, account), trie.HashLeaf(&outside, account)
	if slot, err := trie.VerifyProof(leaf, key, []byte{1, 0x40, 5, 1}); err != nil || slot.Account != account {
		t.Fatalf("canonical proof gave %+v, %v", slot, err)
	}
	for name, test := range map[string]struct {
		root  trie.Hash
		proof []byte
	}{
		"padded balance":           {leaf, []byte{1, 0x40, 0x85, 0, 1}},
		"padded tag_byte_count":    {leaf, []byte{0x81, 0, 0x40, 5, 1}},
		"extra tag byte":           {leaf, []byte{2, 0x40, 0, 5, 1}},
		"balance above 64 bits":    {leaf, slices.Concat([]byte{1, 0x40, 0x85}, bytes.Repeat([]byte{0x80}, 8), []byte{2, 1})},
		"proven key as other leaf": {leaf, slices.Concat([]byte{1, 0x20}, key[:], []byte{5, 1})},
		"explicit zero sibling":    {trie.HashBranch(leaf, trie.Hash{}), slices.Concat([]byte{1, 0xb0, 5, 1}, make([]byte, 32))},
		"misplaced other leaf":     {trie.HashBranch(outsideLeaf, trie.Hash{}), slices.Concat([]byte{1, 0x90}, outside[:], []byte{5, 1})},
		"branch at depth 256":      {leaf, append([]byte{100}, bytes.Repeat([]byte{0xff}, 100)...)},
	} {
		if _, err := trie.VerifyProof(test.root, key, test.proof); !errors.Is(err, trie.ErrInvalidProof) {
			t.Errorf("%s: error is %v, expected ErrInvalidProof", name, err)
		}
	}
}

func TestProofHasASponsoredCountExactlyIfItIsNotZero(t *testing.T) {
	for _, test := range []struct {
		proof          string
		sponsoredCount uint64
		isValid        bool
	}{
		{"01400501", 0, true}, {"01408000020501", 2, true},
		{"01408000000501", 0, false}, {"01400501", 2, false}, {"01408000020501", 0, false}, {"0140800082000501", 2, false}, {"01408000028000020501", 2, false},
	} {
		proof, _ := hex.DecodeString(test.proof)
		account := trie.Account{Balance: 5, Nonce: 1, SponsoredCount: test.sponsoredCount}
		slot, err := trie.VerifyProof(hashModel(map[trie.Key]trie.Account{{}: account}, 0), trie.Key{}, proof)
		if (err == nil) != test.isValid || test.isValid && slot.Account != account {
			t.Errorf("%+v: account is %+v, error is %v", test, slot.Account, err)
		}
	}
}

func TestExplicitZeroSiblingOnTheLeftIsRejected(t *testing.T) {
	key := trie.Key{0x80}
	root := trie.HashBranch(trie.Hash{}, trie.HashLeaf(&key, trie.Account{Balance: 5, Nonce: 1}))
	_, err := trie.VerifyProof(root, key, slices.Concat([]byte{1, 0xd0}, make([]byte, 32), []byte{5, 1}))
	if !errors.Is(err, trie.ErrInvalidProof) || !strings.Contains(err.Error(), "explicit zero hash") {
		t.Fatalf("error is %v, expected one about an explicit zero hash", err)
	}
}

func TestUnsortedOrRepeatedKeysAreRejected(t *testing.T) {
	for _, keys := range [][]trie.Key{{{2}, {1}}, {{1}, {1}}} {
		if _, err := trie.OpenMultiproof(trie.Hash{}, keys, []byte{1, 0}); !errors.Is(err, trie.ErrInvalidProof) {
			t.Errorf("keys %x: error is %v, expected ErrInvalidProof", keys, err)
		}
	}
}

var exampleLeaves = []trie.Leaf{
	{Key: trie.Key{0x00}, Account: trie.Account{Balance: 300, Nonce: 1}},
	{Key: trie.Key{0x20}, Account: trie.Account{Balance: 7}},
	{Key: trie.Key{0x80}, Account: trie.Account{Balance: math.MaxUint64, Nonce: 2}},
}

func TestDocumentedExampleHasItsDocumentedProof(t *testing.T) {
	second, third := trie.HashSubtree(exampleLeaves[1:2], 3), trie.HashSubtree(exampleLeaves[2:], 1)
	expected := "01edac0201" + hex.EncodeToString(second[:]) + hex.EncodeToString(third[:])
	if proof := hex.EncodeToString(trie.BuildMultiproof(exampleLeaves, []trie.Key{{}})); proof != expected {
		t.Fatalf("proof is %s, expected %s", proof, expected)
	}
}

func FuzzOpenMultiproofAcceptsOnlyTheCanonicalProof(f *testing.F) {
	makeKeys := func(firstBytes []byte) (keys []trie.Key) {
		for _, first := range slices.Compact(slices.Sorted(slices.Values(firstBytes))) {
			keys = append(keys, trie.Key{first})
		}
		return keys
	}
	for _, firstBytes := range [][]byte{{}, {0}, {0x10, 0x40}, {0, 0x20, 0x80, 0xff}} {
		f.Add(firstBytes, trie.BuildMultiproof(exampleLeaves, makeKeys(firstBytes)))
	}
	root := trie.HashSubtree(exampleLeaves, 0)
	f.Fuzz(func(t *testing.T, firstBytes, proof []byte) {
		keys := makeKeys(firstBytes)
		_, err := trie.OpenMultiproof(root, keys, proof)
		if canonical := bytes.Equal(proof, trie.BuildMultiproof(exampleLeaves, keys)); canonical != (err == nil) {
			t.Fatalf("canonical is %v, but error is %v", canonical, err)
		}
	})
}
