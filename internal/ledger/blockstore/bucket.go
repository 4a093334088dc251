package blockstore

import (
	"encoding/binary"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// A bucket's value is bucketVersion, the 16-bit size of the descriptor proof, that proof and the transfer list.
// Without a proof it is only the list, whose first byte is 0.
const (
	bucketVersion    = 1
	bucketHeaderSize = 3
	// minProofTransferCount bounds a proof to about an eighth of its bucket, however a leader cuts the block.
	minProofTransferCount = 16
)

// storedBucket is a bucket with at least one transfer.
type storedBucket struct {
	// descriptor is nil below minProofTransferCount transfers, and in a value of layout 1.
	descriptor *protocol.DescriptorProof
	transfers  protocol.TransferList
}

func (b *storedBucket) encode() (value []byte) {
	if b.descriptor != nil {
		proof := protocol.Encode(b.descriptor)
		value = append(binary.BigEndian.AppendUint16([]byte{bucketVersion}, uint16(len(proof))), proof...)
	}
	value, _ = b.transfers.AppendBinary(value) // Encoding cannot fail.
	return value
}

// decode does not retain value.
func (b *storedBucket) decode(value []byte) error {
	if len(value) >= bucketHeaderSize && value[0] == bucketVersion {
		proofEnd := bucketHeaderSize + int(binary.BigEndian.Uint16(value[1:]))
		if proofEnd > len(value) {
			return fmt.Errorf("the descriptor proof ends at byte %d of %d", proofEnd, len(value))
		}
		b.descriptor = &protocol.DescriptorProof{}
		if err := protocol.Decode(value[bucketHeaderSize:proofEnd], b.descriptor); err != nil {
			return err
		}
		value = value[proofEnd:]
	}
	return protocol.Decode(value, &b.transfers)
}

// hasRange reports whether the bucket is consistent with the transaction indexes [start, end).
func (b *storedBucket) hasRange(start, end uint32) bool {
	return len(b.transfers) == int(end-start) && (b.descriptor == nil || b.descriptor.Descriptor.EndIndex == end)
}

// readBucket returns the bucket at index. The error wraps ErrCorrupt unless it has the transactions [start, end).
func (t tables) readBucket(key bodyKey, index int, start, end uint32) (bucket storedBucket, err error) {
	isValid := false
	err = t.database.View(key.encodeBucket(index), func(value []byte) { isValid = bucket.decode(value) == nil && bucket.hasRange(start, end) })
	if err == nil && !isValid {
		err = fmt.Errorf("%w: bucket %d at height %d does not have the transfers [%d, %d)", ErrCorrupt, index, key.height, start, end)
	}
	return bucket, err
}
