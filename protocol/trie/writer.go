package trie

import (
	"encoding/binary"
	"math/bits"
)

// ProofWriter encodes a multiproof, or a fragment of one, from nodes given in depth-first, left-first order.
// The zero value is an empty writer.
type ProofWriter struct {
	tags     []byte
	tagCount int
	data     []byte
}

// Reset empties the writer and keeps its memory.
func (w *ProofWriter) Reset() {
	w.tags, w.tagCount, w.data = w.tags[:0], 0, w.data[:0]
}

func (w *ProofWriter) writeTag(bit byte) {
	if w.tagCount&7 == 0 {
		w.tags = append(w.tags, 0)
	}
	w.tags[len(w.tags)-1] |= bit << (7 - w.tagCount&7)
	w.tagCount++
}

// WriteBranch writes a branch that covers at least one proven key. Its two children must follow.
func (w *ProofWriter) WriteBranch() {
	w.writeTag(1)
}

// WriteSibling writes a subtree that covers no proven key.
func (w *ProofWriter) WriteSibling(hash *Hash) {
	if *hash == (Hash{}) {
		w.writeTag(0)
		return
	}
	w.writeTag(1)
	w.data = append(w.data, hash[:]...)
}

// WriteTerminal writes a subtree that covers the proven keys and holds only leaf, or no account if leaf is nil.
func (w *ProofWriter) WriteTerminal(keys []Key, leaf *Leaf) {
	w.writeTag(0)
	for i := range keys {
		if leaf != nil && keys[i] == leaf.Key {
			w.writeTag(1)
			w.writeAccount(leaf.Account)
			return
		}
		w.writeTag(0)
	}
	if leaf == nil {
		w.writeTag(0)
		return
	}
	w.writeTag(1)
	w.data = append(w.data, leaf.Key[:]...)
	w.writeAccount(leaf.Account)
}

// sponsorMarker precedes the SponsoredCount of an account. It is not a minimal varint, so no balance starts with it.
const sponsorMarker = "\x80\x00"

func (w *ProofWriter) writeAccount(account Account) {
	if account.SponsoredCount != 0 {
		w.data = binary.AppendUvarint(append(w.data, sponsorMarker...), account.SponsoredCount)
	}
	w.data = binary.AppendUvarint(binary.AppendUvarint(w.data, account.Balance), account.Nonce)
}

// Fragment is the encoding of consecutive proof nodes.
type Fragment struct {
	// Bytes holds the tags, padded to whole bytes, and then the data.
	Bytes    []byte
	TagCount int
}

// AppendFragment appends the written nodes to buffer. The fragment refers to the returned buffer.
func (w *ProofWriter) AppendFragment(buffer []byte) ([]byte, Fragment) {
	start := len(buffer)
	buffer = append(append(buffer, w.tags...), w.data...)
	return buffer, Fragment{Bytes: buffer[start:], TagCount: w.tagCount}
}

// WriteFragment writes the nodes of a fragment.
func (w *ProofWriter) WriteFragment(fragment Fragment) {
	tagByteCount, shift := (fragment.TagCount+7)/8, w.tagCount&7
	if shift == 0 {
		w.tags = append(w.tags, fragment.Bytes[:tagByteCount]...)
	} else {
		for _, tags := range fragment.Bytes[:tagByteCount] {
			w.tags[len(w.tags)-1] |= tags >> shift
			w.tags = append(w.tags, tags<<(8-shift))
		}
	}
	w.tagCount += fragment.TagCount
	w.tags, w.data = w.tags[:(w.tagCount+7)/8], append(w.data, fragment.Bytes[tagByteCount:]...)
}

// AppendProof appends the encoded proof to buffer. A writer without nodes encodes the proof of no keys.
func (w *ProofWriter) AppendProof(buffer []byte) []byte {
	if w.tagCount == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(w.tags)))
	return append(append(buffer, w.tags...), w.data...)
}

func getUvarintSize(value uint64) int {
	return (bits.Len64(value|1) + 6) / 7
}

// BuildMultiproof returns the multiproof of keys in the trie that holds exactly leaves. Both must be sorted and
// unique. It rehashes the whole trie, so it suits small states only.
func BuildMultiproof(leaves []Leaf, keys []Key) []byte {
	var writer ProofWriter
	if len(keys) > 0 {
		writer.WriteSubtree(leaves, keys, 0)
	}
	return writer.AppendProof(nil)
}

// WriteSubtree writes the subtree at depth that holds exactly leaves and covers the proven keys. Both must be sorted and unique.
func (w *ProofWriter) WriteSubtree(leaves []Leaf, keys []Key, depth int) {
	switch {
	case len(keys) == 0:
		hash := HashSubtree(leaves, depth)
		w.WriteSibling(&hash)
	case len(leaves) == 0:
		w.WriteTerminal(keys, nil)
	case len(leaves) == 1:
		w.WriteTerminal(keys, &leaves[0])
	default:
		leafSplit, keySplit := SplitLeaves(leaves, depth), SplitKeys(keys, depth)
		w.WriteBranch()
		w.WriteSubtree(leaves[:leafSplit], keys[:keySplit], depth+1)
		w.WriteSubtree(leaves[leafSplit:], keys[keySplit:], depth+1)
	}
}
