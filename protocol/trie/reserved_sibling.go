package trie

import "slices"

// ReserveSibling is WriteSibling for a subtree that is not empty, and whose hash is not yet known. The caller must
// pass the returned offset to SetSibling of the fragment that holds this node.
func (w *ProofWriter) ReserveSibling() (offset int) {
	w.writeTag(1)
	offset = len(w.data)
	w.data = slices.Grow(w.data, len(Hash{}))[:offset+len(Hash{})]
	return offset
}

// SetSibling writes the hash of a reserved sibling.
func (f *Fragment) SetSibling(offset int, hash *Hash) {
	*(*Hash)(f.Bytes[(f.TagCount+7)/8+offset:]) = *hash
}
