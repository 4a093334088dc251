package trie

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrInvalidProof is wrapped by every error of VerifyProof and OpenMultiproof.
var ErrInvalidProof = errors.New("invalid state proof")

// proofReader reads a proof's tag bits and data bytes. After the first error, every read returns zero.
type proofReader struct {
	tags     []byte
	tagCount int // tags read so far
	data     []byte
	err      error
}

func newProofReader(proof []byte) proofReader {
	reader := proofReader{data: proof}
	tagByteCount := reader.readUvarint()
	if tagByteCount > uint64(len(reader.data)) {
		reader.fail("tag_byte_count %d exceeds the remaining %d bytes", tagByteCount, len(reader.data))
		return reader
	}
	reader.tags, reader.data = reader.data[:tagByteCount], reader.data[tagByteCount:]
	return reader
}

func (r *proofReader) fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrInvalidProof, fmt.Sprintf(format, arguments...))
	}
	r.tags, r.data = nil, nil
}

func (r *proofReader) readTag() bool {
	index := r.tagCount
	if index>>3 >= len(r.tags) {
		r.fail("tags end after %d bits", index)
		return false
	}
	r.tagCount++
	return r.tags[index>>3]<<(index&7)&0x80 != 0
}

// readHash returns the next 32 bytes without copying them.
func (r *proofReader) readHash() *Hash {
	if len(r.data) < len(Hash{}) {
		r.fail("data ends inside a 32-byte field: %d bytes remain", len(r.data))
		return &Hash{}
	}
	hash := (*Hash)(r.data)
	r.data = r.data[len(hash):]
	return hash
}

func (r *proofReader) readUvarint() uint64 {
	value, size := binary.Uvarint(r.data)
	if size != getUvarintSize(value) {
		r.fail("varint is truncated, exceeds 64 bits or is not minimal")
		return 0
	}
	r.data = r.data[size:]
	return value
}

func (r *proofReader) readAccount() (account Account) {
	if len(r.data) >= len(sponsorMarker) && string(r.data[:len(sponsorMarker)]) == sponsorMarker {
		r.data = r.data[len(sponsorMarker):]
		if account.SponsoredCount = r.readUvarint(); account.SponsoredCount == 0 {
			r.fail("sponsored_count is an explicit 0")
		}
	}
	account.Balance, account.Nonce = r.readUvarint(), r.readUvarint()
	return account
}

// finish returns the first error, or an error if any input is unread.
func (r *proofReader) finish() error {
	for r.err == nil && r.tagCount&7 != 0 {
		if r.readTag() {
			r.fail("padding bit %d is not zero", r.tagCount-1)
		}
	}
	if unreadTagBytes := len(r.tags) - r.tagCount/8; unreadTagBytes > 0 || len(r.data) > 0 {
		r.fail("%d tag bytes and %d data bytes are unread", unreadTagBytes, len(r.data))
	}
	return r.err
}
