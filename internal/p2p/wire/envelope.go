package wire

import "github.com/sitarapay/bucketchain/protocol"

// The codes 120 and 121 belong to this file.
func init() {
	register[Envelope](120, Urgent, 2*mediumMessageSize)
	register[BulkEnvelope](121, Bulk, MaxHostMessageSize)
}

// Envelope carries an urgent message to or from a leaf, through its uplinks. It names nodes by their genesis position.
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
	Recipients []uint32
}

// BulkEnvelope is the Envelope of a bulk message.
type BulkEnvelope Envelope
