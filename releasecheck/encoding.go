package main

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// Hash tags of docs/protocol.md.
const (
	tagLeaf        = 0
	tagAddress     = 1
	tagTrieKey     = 2
	tagTransferID  = 3
	tagResultLeaf  = 4
	tagDescriptor  = 6
	tagHeader      = 7
	tagCertificate = 8
	tagSeed        = 9
	tagDrawKey     = 10
	tagGenerator   = 11
	tagProposal    = 13
	tagListSet     = 14
	tagGenesis     = 15
	tagRegistry    = 16
	tagTreasury    = 20
	tagMarker      = 21
	tagEpoch       = 22
	tagPayouts     = 24
	tagSponsorship = 26
	signatureSize  = 96
	publicKeySize  = 96
	maxBitmapBytes = 131072
)

// Hash is a SHA-256 digest or an Ed25519 public key. Its text form is hexadecimal.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// UnmarshalJSON decodes a hexadecimal string. An empty string is the zero hash.
func (h *Hash) UnmarshalJSON(data []byte) error {
	if string(data) == `""` {
		return nil
	}
	if len(data) != 66 {
		return fmt.Errorf("hash %s does not have 64 digits", data)
	}
	_, err := hex.Decode(h[:], data[1:65])
	return err
}

func hashTagged(tag byte, parts ...[]byte) (digest Hash) {
	hasher := sha256.New()
	hasher.Write([]byte{tag})
	for _, part := range parts {
		hasher.Write(part)
	}
	hasher.Sum(digest[:0])
	return digest
}

func hashPair(left, right Hash) Hash {
	var input [64]byte
	copy(input[:], left[:])
	copy(input[32:], right[:])
	return sha256.Sum256(input[:])
}

func encodeU32(value uint32) []byte { return binary.BigEndian.AppendUint32(nil, value) }
func encodeU64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func encodeBytes(value []byte) []byte { return append(encodeU32(uint32(len(value))), value...) }

// decoder reads the canonical encoding. After its first error, every read returns zeros.
type decoder struct {
	data   []byte
	offset int
	err    error
}

func (d *decoder) require(condition bool, description string) {
	if !condition && d.err == nil {
		d.err = fmt.Errorf("offset %d of %d bytes: expected %s", d.offset, len(d.data), description)
	}
}

func (d *decoder) readFixed(size int) []byte {
	d.require(size <= len(d.data)-d.offset, "more bytes")
	if d.err != nil {
		return make([]byte, size)
	}
	d.offset += size
	return d.data[d.offset-size : d.offset : d.offset]
}

func (d *decoder) readU8() byte    { return d.readFixed(1)[0] }
func (d *decoder) readU32() uint32 { return binary.BigEndian.Uint32(d.readFixed(4)) }
func (d *decoder) readU64() uint64 { return binary.BigEndian.Uint64(d.readFixed(8)) }
func (d *decoder) readHash() Hash  { return Hash(d.readFixed(32)) }

func (d *decoder) readBool() bool {
	value := d.readU8()
	d.require(value <= 1, "a boolean")
	return value == 1
}

func (d *decoder) readCount(limit int) int {
	count := int(d.readU32())
	d.require(count <= limit && count <= len(d.data)-d.offset, "a count within its limit")
	if d.err != nil {
		return 0
	}
	return count
}

func (d *decoder) readBytes(limit int) []byte { return d.readFixed(d.readCount(limit)) }

func (d *decoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.data[d.offset:])
	d.require(size == 1 || size > 1 && d.data[d.offset+size-1] != 0, "a minimal varint")
	d.readFixed(max(size, 0))
	return value
}

// getBytesSince returns the bytes that were read from offset start on.
func (d *decoder) getBytesSince(start int) []byte { return d.data[start:d.offset:d.offset] }

func readList[T any](d *decoder, limit int, readElement func(*decoder) T) []T {
	elements := make([]T, d.readCount(limit))
	for index := range elements {
		elements[index] = readElement(d)
	}
	return elements
}

// decodeAll rejects missing and trailing bytes.
func decodeAll[T any](data []byte, readValue func(*decoder) T) (T, error) {
	d := &decoder{data: data}
	value := readValue(d)
	d.require(d.offset == len(data), "no trailing bytes")
	return value, d.err
}

// listBitmapIndexes returns the set indexes of a bitmap over indexCount indexes.
func listBitmapIndexes(bitmap []byte, indexCount int) ([]uint32, error) {
	if len(bitmap) != (indexCount+7)/8 {
		return nil, fmt.Errorf("bitmap over %d indexes has %d bytes", indexCount, len(bitmap))
	}
	var indexes []uint32
	for index := range len(bitmap) * 8 {
		if bitmap[index/8]>>(index%8)&1 == 0 {
			continue
		}
		if index >= indexCount {
			return nil, fmt.Errorf("bitmap over %d indexes has index %d", indexCount, index)
		}
		indexes = append(indexes, uint32(index))
	}
	return indexes, nil
}

func computeMerkleRoot(level []Hash) Hash {
	if len(level) == 0 {
		return Hash{}
	}
	for len(level) > 1 {
		var next []Hash
		for index := 0; index+1 < len(level); index += 2 {
			next = append(next, hashPair(level[index], level[index+1]))
		}
		if len(level)%2 == 1 {
			next = append(next, level[len(level)-1])
		}
		level = next
	}
	return level[0]
}

func verifyMerklePath(root, node Hash, index, count uint32, path []Hash) bool {
	if index >= count {
		return false
	}
	for last := count - 1; last > 0; index, last = index/2, last/2 {
		if index^1 > last {
			continue
		}
		if len(path) == 0 {
			return false
		}
		if index%2 == 0 {
			node = hashPair(node, path[0])
		} else {
			node = hashPair(path[0], node)
		}
		path = path[1:]
	}
	return len(path) == 0 && node == root
}
