package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

const (
	// A manifest has depositSnapshotVersion, and a depositRange after its header, once a deposit has executed.
	snapshotVersion, depositSnapshotVersion = 1, 2
	manifestHeaderSize                      = 1 + 8 + 32 // version, number, root
	manifestEntrySize                       = 2 + 32     // depth, hash
	recordSize                              = 32 + 8 + 8 // key, balance, nonce
	maxChunkAccounts                        = 1 << 14

	// MaxManifestSize is the limit of an encoded manifest, enough for 2^31 accounts with uniform keys.
	MaxManifestSize = manifestHeaderSize + depositRangeSize + manifestEntrySize<<18
	// MaxChunkSize is the limit of an encoded chunk, in which an account has one or two records.
	MaxChunkSize = 2 * maxChunkAccounts * recordSize
)

// ErrInvalidSnapshot is wrapped by every error about the bytes of a manifest, chunk or snapshot file.
var ErrInvalidSnapshot = errors.New("invalid snapshot")

// Manifest lists the subtree hash of each chunk of a snapshot. DecodeManifest has checked that they hash to Root, so
// once the caller has compared Number and Root with a final header, each chunk is verifiable on its own.
// Honest producers have identical manifests for one block.
type Manifest struct {
	Number uint64
	Root   trie.Hash

	cut    *cut[struct{}]
	hashes []trie.Hash // per subtree of the cut
	chunks []int       // per chunk, its subtree; empty subtrees have no chunk
	// deposits describes the chunks that follow those of the accounts.
	deposits depositRange
}

// GetChunkCount returns the number of chunks.
func (m *Manifest) GetChunkCount() int { return len(m.chunks) + m.deposits.countChunks() }

func encodeManifest(number uint64, root trie.Hash, deposits depositRange, t *tree, c *cut[nodeID]) []byte {
	encoded := make([]byte, 0, manifestHeaderSize+len(c.subtrees)*manifestEntrySize)
	encoded = append(binary.BigEndian.AppendUint64(append(encoded, snapshotVersion), number), root[:]...)
	if deposits.End > 0 {
		encoded[0] = depositSnapshotVersion
		encoded, _ = binary.Append(encoded, binary.BigEndian, deposits) // Encoding cannot fail.
	}
	for index := range c.subtrees {
		node := c.getSubtree(index)
		hash := t.getHash(node.value)
		encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(node.depth)), hash[:]...)
	}
	return encoded
}

// DecodeManifest parses untrusted bytes and checks that the listed subtrees cover all keys and hash to the stated root.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	size, headerSize := len(encoded), manifestHeaderSize
	if size > 0 && encoded[0] == depositSnapshotVersion {
		headerSize += depositRangeSize
	}
	if size <= headerSize || size > MaxManifestSize || (size-headerSize)%manifestEntrySize != 0 {
		return nil, fmt.Errorf("%w: manifest has %d bytes, expected %d plus a positive multiple of %d, at most %d",
			ErrInvalidSnapshot, size, headerSize, manifestEntrySize, MaxManifestSize)
	}
	if encoded[0] != snapshotVersion && encoded[0] != depositSnapshotVersion {
		return nil, fmt.Errorf("%w: manifest version is %d, expected %d or %d", ErrInvalidSnapshot, encoded[0], snapshotVersion, depositSnapshotVersion)
	}
	m := &Manifest{Number: binary.BigEndian.Uint64(encoded[1:]), Root: trie.Hash(encoded[9:])}
	if headerSize > manifestHeaderSize {
		if err := m.deposits.decode(encoded[manifestHeaderSize:]); err != nil {
			return nil, err
		}
	}
	entries, valid := encoded[headerSize:], true
	m.cut = newCut(struct{}{}, func(_ struct{}, depth int) (children [2]struct{}, split bool) {
		if valid = valid && len(entries) > 0; !valid {
			return children, false
		}
		entryDepth := int(binary.BigEndian.Uint16(entries))
		if valid = depth <= entryDepth && entryDepth <= trie.KeyBits; valid && entryDepth == depth {
			m.hashes, entries = append(m.hashes, trie.Hash(entries[2:])), entries[manifestEntrySize:]
		}
		return children, valid && entryDepth > depth
	})
	if !valid || len(entries) > 0 {
		return nil, fmt.Errorf("%w: manifest depths do not form a trie at entry %d", ErrInvalidSnapshot, len(m.hashes))
	}
	root := foldCut(m.cut, func(index int) trie.Hash { return m.hashes[index] },
		func(_ *cutNode[struct{}], left, right trie.Hash) trie.Hash { return trie.HashBranch(left, right) })[0]
	if root != m.Root {
		return nil, fmt.Errorf("%w: manifest entries hash to %x, expected %x", ErrInvalidSnapshot, root, m.Root)
	}
	for index, hash := range m.hashes {
		if hash != (trie.Hash{}) {
			m.chunks = append(m.chunks, index)
		}
	}
	return m, nil
}

// appendAccount appends the record of leaf. A SponsoredCount follows in a second record, with the same key and a zero nonce.
func appendAccount(chunk []byte, leaf *trie.Leaf) []byte {
	chunk = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(chunk, leaf.Key[:]...), leaf.Balance), leaf.Nonce)
	if leaf.SponsoredCount != 0 {
		chunk = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(chunk, leaf.Key[:]...), leaf.SponsoredCount), 0)
	}
	return chunk
}

// decodeAccounts appends the accounts of whole records to leaves. Any other repetition of a key stays a duplicate, which subtree.build refuses.
func decodeAccounts(leaves []trie.Leaf, records []byte) []trie.Leaf {
	leaves = slices.Grow(leaves, len(records)/recordSize)
	for record := range slices.Chunk(records, recordSize) {
		leaf := trie.Leaf{Key: trie.Key(record), Account: trie.Account{Balance: binary.BigEndian.Uint64(record[32:]), Nonce: binary.BigEndian.Uint64(record[40:])}}
		if last := len(leaves) - 1; last >= 0 && leaves[last].Key == leaf.Key && leaves[last].SponsoredCount == 0 && leaf.Balance != 0 && leaf.Nonce == 0 {
			leaves[last].SponsoredCount = leaf.Balance
		} else {
			leaves = append(leaves, leaf)
		}
	}
	return leaves
}

// VerifyChunk checks an untrusted chunk. It is safe for concurrent use.
func (m *Manifest) VerifyChunk(index int, chunk []byte) error {
	s := subtreePool.Get().(*subtree)
	defer subtreePool.Put(s)
	return m.decodeChunk(index, chunk, s)
}

// decodeChunk parses and verifies an untrusted chunk into s. A chunk of deposits leaves s without accounts.
func (m *Manifest) decodeChunk(index int, chunk []byte, s *subtree) error {
	if index < 0 || index >= m.GetChunkCount() {
		return fmt.Errorf("%w: chunk index is %d, but there are %d chunks", ErrInvalidSnapshot, index, m.GetChunkCount())
	}
	if index >= len(m.chunks) {
		s.leaves, s.supply = s.leaves[:0], 0
		_, err := m.decodeDepositChunk(index, chunk)
		return err
	}
	if len(chunk) > MaxChunkSize || len(chunk)%recordSize != 0 {
		return fmt.Errorf("%w: chunk %d has %d bytes, expected a multiple of %d, at most %d",
			ErrInvalidSnapshot, index, len(chunk), recordSize, MaxChunkSize)
	}
	if s.leaves = decodeAccounts(s.leaves[:0], chunk); len(s.leaves) > maxChunkAccounts {
		return fmt.Errorf("%w: chunk %d has %d accounts, expected at most %d", ErrInvalidSnapshot, index, len(s.leaves), maxChunkAccounts)
	}
	node, expected := m.cut.getSubtree(m.chunks[index]), m.hashes[m.chunks[index]]
	if err := s.build(&node.prefix, node.depth); err != nil {
		return fmt.Errorf("%w: chunk %d: %w", ErrInvalidSnapshot, index, err)
	}
	if s.hash != expected {
		return fmt.Errorf("%w: chunk %d hashes to %x, expected %x", ErrInvalidSnapshot, index, s.hash, expected)
	}
	if treasuryKey.HasPrefix(&node.prefix, node.depth) {
		return m.deposits.checkTreasury(s.leaves)
	}
	return nil
}
