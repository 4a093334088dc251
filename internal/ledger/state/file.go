package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// fileMagic starts a snapshot file. The format's version is the first byte of the manifest.
const fileMagic = "BKTSTATE"

// chunksPerRead is the number of chunks that ReadSnapshot holds and loads in parallel.
const chunksPerRead = 64

// AppendFileHeader appends the start of a snapshot file, which each chunk follows in order, with AppendFileRecord.
func AppendFileHeader(file, manifest []byte) []byte {
	// The checksum protects the block number, which the root does not cover.
	return AppendFileRecord(binary.BigEndian.AppendUint32(append(file, fileMagic...), crc32.ChecksumIEEE(manifest)), manifest)
}

// AppendFileRecord appends a manifest or chunk with its size.
func AppendFileRecord(file, record []byte) []byte {
	return append(binary.BigEndian.AppendUint32(file, uint32(len(record))), record...)
}

// WriteTo writes the snapshot as a snapshot file. The caller syncs the file and closes the snapshot.
func (s *Snapshot) WriteTo(writer io.Writer) (total int64, _ error) {
	for index, part := 0, AppendFileHeader(nil, s.manifest); ; index++ {
		count, err := writer.Write(part)
		if total += int64(count); err != nil {
			return total, fmt.Errorf("write snapshot at offset %d: %w", total, err)
		}
		if index == s.GetChunkCount() {
			return total, nil
		}
		part = AppendFileRecord(part[:0], s.EncodeChunk(index))
	}
}

// ReadSnapshot loads and verifies a snapshot file. The caller must compare GetHead with the expected number and root.
func ReadSnapshot(reader io.Reader) (*State, error) {
	manifest, err := ReadManifest(reader)
	if err != nil {
		return nil, err
	}
	builder, chunkCount := NewBuilder(manifest), manifest.GetChunkCount()
	chunks, errs := make([][]byte, min(chunkCount, chunksPerRead)), make([]error, min(chunkCount, chunksPerRead))
	for start := 0; start < chunkCount; start += chunksPerRead {
		count := min(chunkCount-start, chunksPerRead)
		for i := range count {
			if chunks[i], err = readRecord(reader, chunks[i], MaxChunkSize); err != nil {
				return nil, fmt.Errorf("chunk %d: %w", start+i, err)
			}
		}
		parallel.Run(getWorkerCount(count*maxChunkAccounts), count, func(i int) {
			errs[i] = builder.AddChunk(start+i, chunks[i])
		})
		if err := cmp.Or(errs...); err != nil {
			return nil, err
		}
	}
	if err := expectEnd(reader); err != nil {
		return nil, err
	}
	return builder.Finish()
}

// ScanSnapshot verifies a snapshot file in constant memory and calls visit for each account in key order.
// It stops at the first error, which may follow visits of earlier chunks.
func ScanSnapshot(reader io.Reader, visit func(trie.Leaf) error) (*Manifest, error) {
	manifest, err := ReadManifest(reader)
	if err != nil {
		return nil, err
	}
	var chunk []byte
	var decoded subtree
	var supply uint64
	for index := range manifest.GetChunkCount() {
		if chunk, err = readRecord(reader, chunk, MaxChunkSize); err != nil {
			return nil, fmt.Errorf("chunk %d: %w", index, err)
		}
		if err := manifest.decodeChunk(index, chunk, &decoded); err != nil {
			return nil, err
		}
		if supply, err = addSupply(supply, decoded.supply); err != nil {
			return nil, fmt.Errorf("%w: chunk %d: %w", ErrInvalidSnapshot, index, err)
		}
		for _, leaf := range decoded.leaves {
			if err := visit(leaf); err != nil {
				return nil, err
			}
		}
	}
	if err := expectEnd(reader); err != nil {
		return nil, err
	}
	return manifest, nil
}

// ReadManifest reads only the manifest at the start of a snapshot file.
func ReadManifest(reader io.Reader) (*Manifest, error) {
	var header [len(fileMagic) + 4]byte
	if err := readFull(reader, header[:]); err != nil {
		return nil, err
	}
	if magic := header[:len(fileMagic)]; string(magic) != fileMagic {
		return nil, fmt.Errorf("%w: file starts with %q, expected %q", ErrInvalidSnapshot, magic, fileMagic)
	}
	encoded, err := readRecord(reader, nil, MaxManifestSize)
	if err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	checksum, expected := crc32.ChecksumIEEE(encoded), binary.BigEndian.Uint32(header[len(fileMagic):])
	if checksum != expected {
		return nil, fmt.Errorf("%w: manifest checksum is %08x, expected %08x", ErrInvalidSnapshot, checksum, expected)
	}
	return DecodeManifest(encoded)
}

func readRecord(reader io.Reader, buffer []byte, maxSize uint32) ([]byte, error) {
	var prefix [4]byte
	if err := readFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(prefix[:])
	if size > maxSize {
		return nil, fmt.Errorf("%w: record has %d bytes, the limit is %d", ErrInvalidSnapshot, size, maxSize)
	}
	buffer = resize(buffer, int(size))
	return buffer, readFull(reader, buffer)
}

func readFull(reader io.Reader, buffer []byte) error {
	_, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: file is truncated", ErrInvalidSnapshot)
	}
	return err
}

func expectEnd(reader io.Reader) error {
	_, err := io.ReadFull(reader, make([]byte, 1))
	if err == nil {
		return fmt.Errorf("%w: file continues after the last chunk", ErrInvalidSnapshot)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
