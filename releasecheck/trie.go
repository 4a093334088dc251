package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
)

type account struct {
	exists                         bool
	balance, nonce, sponsoredCount uint64
}

func computeTrieKey(address Hash) Hash { return hashTagged(tagTrieKey, address[:]) }

func getKeyBit(key *Hash, depth int) byte { return key[depth/8] >> (7 - depth%8) & 1 }

func hashLeaf(key Hash, value account) Hash {
	input := [57]byte{tagLeaf}
	copy(input[1:], key[:])
	binary.BigEndian.PutUint64(input[33:], value.balance)
	binary.BigEndian.PutUint64(input[41:], value.nonce)
	if value.sponsoredCount == 0 {
		return sha256.Sum256(input[:49])
	}
	binary.BigEndian.PutUint64(input[49:], value.sponsoredCount)
	return sha256.Sum256(input[:])
}

type trieLeaf struct {
	key   Hash
	value account
}

// trieNode is a leaf or a branch of the state trie. A nil node is empty, and a zero hash is not yet computed.
type trieNode struct {
	hash     Hash
	children [2]*trieNode
	leaf     *trieLeaf
}

func (node *trieNode) getAccount(key Hash) account {
	for depth := 0; node != nil && node.leaf == nil; depth++ {
		node = node.children[getKeyBit(&key, depth)]
	}
	if node == nil || node.leaf.key != key {
		return account{}
	}
	return node.leaf.value
}

// setAccount returns the node that replaces the receiver.
func (node *trieNode) setAccount(key Hash, value account, depth int) *trieNode {
	if node == nil {
		return &trieNode{leaf: &trieLeaf{key, value}}
	}
	if node.leaf != nil && node.leaf.key == key {
		node.hash, node.leaf.value = Hash{}, value
		return node
	}
	if node.leaf != nil {
		branch := &trieNode{}
		branch.children[getKeyBit(&node.leaf.key, depth)] = node
		node = branch
	}
	bit := getKeyBit(&key, depth)
	node.hash, node.children[bit] = Hash{}, node.children[bit].setAccount(key, value, depth+1)
	return node
}

func (node *trieNode) computeHash() Hash {
	switch {
	case node == nil:
		return Hash{}
	case node.hash != Hash{}:
	case node.leaf != nil:
		node.hash = hashLeaf(node.leaf.key, node.leaf.value)
	default:
		node.hash = hashPair(node.children[0].computeHash(), node.children[1].computeHash())
	}
	return node.hash
}

func readAccount(d *decoder) account {
	var sponsoredCount uint64
	if bytes.HasPrefix(d.data[d.offset:], []byte{0x80, 0}) {
		d.readFixed(2)
		sponsoredCount = d.readVarint()
		d.require(sponsoredCount != 0, "a sponsored count above 0")
	}
	return account{true, d.readVarint(), d.readVarint(), sponsoredCount}
}

// verifyTrieProof verifies the multiproof of one key.
func verifyTrieProof(root, key Hash, proof []byte) (account, error) {
	return decodeAll(proof, func(d *decoder) (value account) {
		tags, tagIndex := d.readFixed(int(min(d.readVarint(), uint64(len(proof))))), 0
		readTag := func() bool {
			d.require(tagIndex < 8*len(tags), "more tags")
			tagIndex++
			return d.err == nil && tags[(tagIndex-1)/8]>>(7-(tagIndex-1)%8)&1 == 1
		}
		readSibling := func() (sibling Hash) {
			if readTag() {
				sibling = d.readHash()
				d.require(sibling != Hash{}, "a sibling that is not empty")
			}
			return sibling
		}
		var readSubtree func(depth int) Hash
		readSubtree = func(depth int) Hash {
			switch {
			case readTag():
				if d.require(depth < 256, "a depth below 256"); d.err != nil {
					return Hash{}
				}
				if getKeyBit(&key, depth) == 0 {
					return hashPair(readSubtree(depth+1), readSibling())
				}
				return hashPair(readSibling(), readSubtree(depth+1))
			case readTag():
				value = readAccount(d)
				return hashLeaf(key, value)
			case readTag():
				other := d.readHash()
				d.require(other != key, "another key")
				for bit := range depth {
					d.require(getKeyBit(&other, bit) == getKeyBit(&key, bit), "a key with the same prefix")
				}
				return hashLeaf(other, readAccount(d))
			}
			return Hash{}
		}
		d.require(readSubtree(0) == root, "the state root")
		d.require(8*len(tags)-tagIndex < 8, "fewer than 8 unread tags")
		for d.err == nil && tagIndex < 8*len(tags) {
			d.require(!readTag(), "zero padding")
		}
		return value
	})
}
