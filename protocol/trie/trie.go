// Package trie defines the binary sparse Merkle trie over all accounts: its hashes and its multiproofs.
// docs/state-trie.md is the specification.
package trie

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"sort"
)

// KeyBits is the length of a key in bits. Every branch has a smaller depth.
const KeyBits = 256

// Hash is a SHA-256 digest. The zero value is the hash of an empty subtree.
type Hash = [32]byte

// Key is an account's path in the trie, most significant bit first.
type Key [32]byte

// Account is the value stored under a key.
type Account struct {
	Balance, Nonce uint64
	// SponsoredCount is the count of transfers that the account has sponsored. No hash or encoding includes it while it is 0.
	SponsoredCount uint64
}

// CountsSponsorship reports whether sponsoring a transfer with fee, which is not skipped, raises SponsoredCount.
// An empty account is exempt unless fee is 0, since a failed transfer could otherwise create an account without paying min_fee.
func (a Account) CountsSponsorship(fee uint64) bool { return a != Account{} || fee == 0 }

// Slot is the state of a key. Account is zero unless Exists is set.
type Slot struct {
	Account
	Exists bool
}

// Leaf is an existing account with its key.
type Leaf struct {
	Key Key
	Account
}

// GetBit returns the child that the key selects at a branch of the given depth: 0 is left and 1 is right.
func (k *Key) GetBit(depth int) int {
	return int(k[uint8(depth)>>3]>>(7-depth&7)) & 1
}

// HasPrefix reports whether the first bitCount bits of k and prefix are equal.
func (k *Key) HasPrefix(prefix *Key, bitCount int) bool {
	byteCount, extraBits := bitCount/8, bitCount%8
	return bytes.Equal(k[:byteCount], prefix[:byteCount]) &&
		(extraBits == 0 || (k[byteCount]^prefix[byteCount])>>(8-extraBits) == 0)
}

// CompareKeys orders keys bytewise, which is the left-to-right order of the trie.
func CompareKeys(a, b Key) int {
	if x, y := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); x != y {
		return cmp.Compare(x, y)
	}
	return bytes.Compare(a[:], b[:])
}

// HashLeaf returns the hash of a subtree that holds exactly one account.
func HashLeaf(key *Key, account Account) Hash {
	var preimage leafPreimage
	return sha256.Sum256(preimage.encode(key, account))
}

// leafPreimage starts with the leaf's tag, which is 0.
type leafPreimage struct {
	data [57]byte
	size uint8
}

func (p *leafPreimage) encode(key *Key, account Account) []byte {
	*(*Key)(p.data[1:]) = *key
	binary.BigEndian.PutUint64(p.data[33:], account.Balance)
	binary.BigEndian.PutUint64(p.data[41:], account.Nonce)
	if p.size = 49; account.SponsoredCount != 0 {
		binary.BigEndian.PutUint64(p.data[49:], account.SponsoredCount)
		p.size = 57
	}
	return p.data[:p.size]
}

// HashBranch returns the hash of a subtree that holds at least two accounts.
func HashBranch(left, right Hash) Hash {
	var input [64]byte
	copy(input[:], left[:])
	copy(input[32:], right[:])
	return sha256.Sum256(input[:])
}

// HashSubtree returns the hash of the subtree at depth that holds exactly leaves; depth 0 gives the root.
// The keys must be sorted, unique and equal in their first depth bits.
func HashSubtree(leaves []Leaf, depth int) Hash {
	switch len(leaves) {
	case 0:
		return Hash{}
	case 1:
		return HashLeaf(&leaves[0].Key, leaves[0].Account)
	}
	split := SplitLeaves(leaves, depth)
	return HashBranch(HashSubtree(leaves[:split], depth+1), HashSubtree(leaves[split:], depth+1))
}

// SplitLeaves returns how many of the sorted leaves of a branch at depth belong to its left child.
func SplitLeaves(leaves []Leaf, depth int) int {
	return sort.Search(len(leaves), func(i int) bool { return leaves[i].Key.GetBit(depth) == 1 })
}

// SplitKeys returns how many of the sorted keys of a branch at depth belong to its left child.
func SplitKeys(keys []Key, depth int) int {
	if len(keys) == 1 {
		return 1 - keys[0].GetBit(depth)
	}
	return sort.Search(len(keys), func(i int) bool { return keys[i].GetBit(depth) == 1 })
}
