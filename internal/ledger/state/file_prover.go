package state

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// FileProver proves accounts from a snapshot file. It holds only the manifest, and reads one chunk for each proof.
// It is safe for concurrent use.
type FileProver struct {
	*Manifest
	file io.ReaderAt
	// nodeHashes is parallel to the nodes of the cut, and offsets to the chunks.
	nodeHashes []trie.Hash
	offsets    []int64
}

// OpenFileProver reads the manifest and the size of each chunk. The caller must compare Root with the expected one.
func OpenFileProver(file io.ReaderAt) (*FileProver, error) {
	reader := io.NewSectionReader(file, 0, math.MaxInt64)
	manifest, err := ReadManifest(reader)
	if err != nil {
		return nil, err
	}
	p := &FileProver{Manifest: manifest, file: file}
	p.nodeHashes = foldCut(manifest.cut, func(index int) trie.Hash { return manifest.hashes[index] },
		func(_ *cutNode[struct{}], left, right trie.Hash) trie.Hash { return trie.HashBranch(left, right) })
	offset, err := reader.Seek(0, io.SeekCurrent)
	for index := 0; index < len(manifest.chunks) && err == nil; index++ {
		var size [4]byte
		err = readFull(io.NewSectionReader(file, offset, int64(len(size))), size[:])
		p.offsets, offset = append(p.offsets, offset), offset+int64(len(size))+int64(binary.BigEndian.Uint32(size[:]))
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Prove returns the proof of key under Root.
func (p *FileProver) Prove(key trie.Key) ([]byte, error) {
	var writer trie.ProofWriter
	if err := p.writeNode(&writer, &p.cut.nodes[0], key); err != nil {
		return nil, err
	}
	return writer.AppendProof(nil), nil
}

func (p *FileProver) writeNode(writer *trie.ProofWriter, node *cutNode[struct{}], key trie.Key) error {
	if node.isSubtree() {
		leaves, err := p.readLeaves(node.start)
		writer.WriteSubtree(leaves, []trie.Key{key}, node.depth)
		return err
	}
	writer.WriteBranch()
	for bit, child := range [2]int{node.left, node.right} {
		if bit != key.GetBit(node.depth) {
			writer.WriteSibling(&p.nodeHashes[child])
		} else if err := p.writeNode(writer, &p.cut.nodes[child], key); err != nil {
			return err
		}
	}
	return nil
}

// readLeaves returns the verified accounts of a subtree of the cut.
func (p *FileProver) readLeaves(subtreeIndex int) ([]trie.Leaf, error) {
	index, hasChunk := slices.BinarySearch(p.chunks, subtreeIndex)
	if !hasChunk {
		return nil, nil
	}
	chunk, err := readRecord(io.NewSectionReader(p.file, p.offsets[index], 4+MaxChunkSize), nil, MaxChunkSize)
	if err != nil {
		return nil, fmt.Errorf("chunk %d: %w", index, err)
	}
	var decoded subtree
	if err := p.decodeChunk(index, chunk, &decoded); err != nil {
		return nil, err
	}
	return decoded.leaves, nil
}
