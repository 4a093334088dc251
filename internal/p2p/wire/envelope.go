package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// The codes 120 to 122 belong to this file.
func init() {
	register[Envelope](120, Urgent, 2*mediumMessageSize)
	register[BulkEnvelope](121, Bulk, MaxHostMessageSize)
	register[SequenceNotice](122, Urgent, smallMessageSize)
}

// Envelope carries an urgent message to or from a leaf, through its uplinks. It names nodes by their node ID.
type Envelope struct {
	_      struct{} `cbor:",toarray"`
	Origin uint32
	// Sequence increases with each of the origin's messages.
	Sequence uint64
	// IsMulticast is false if Signature also covers the only recipient.
	IsMulticast bool
	// Payload is the encoded message.
	Payload   []byte
	Signature protocol.Ed25519Signature
	// UplinkIndex selects the uplink through which a leaf among Recipients is reached.
	UplinkIndex uint8
	// Recipients holds the nodes for which the receiver of this copy is responsible.
	Recipients PositionList
}

// BulkEnvelope is the Envelope of a bulk message.
type BulkEnvelope Envelope

// SequenceNotice returns to an origin the signed fields of its envelope with the highest Sequence that the sender has received.
type SequenceNotice struct {
	Sequence    uint64
	IsMulticast bool
	PayloadHash protocol.Hash
	Signature   protocol.Ed25519Signature
}

// PositionList holds node IDs or indexes. Each is encoded in 4 bytes, so decoding allocates no more than it reads.
type PositionList []uint32

// MarshalBinary implements encoding.BinaryMarshaler.
func (l PositionList) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.BigEndian, []uint32(l))
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *PositionList) UnmarshalBinary(data []byte) error {
	if len(data)%4 != 0 {
		return fmt.Errorf("position list has %d bytes, expected a multiple of 4", len(data))
	}
	*l = make(PositionList, len(data)/4)
	_, err := binary.Decode(data, binary.BigEndian, []uint32(*l))
	return err
}
