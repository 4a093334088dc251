package wire

import "github.com/sitarapay/bucketchain/protocol"

// The codes 134 and 135 belong to this file.
func init() {
	register[AddressQuery](134, Urgent, smallMessageSize)
	register[AddressRecords](135, Bulk, mediumMessageSize)
}

// AddressRecord is a node's own statement of the host and port at which it accepts connections.
type AddressRecord struct {
	_       struct{} `cbor:",toarray"`
	NodeKey protocol.PublicKey
	// Sequence increases with each of the node's records.
	Sequence uint64
	// Address is empty if the node has withdrawn an earlier one.
	Address   []byte
	Signature protocol.Ed25519Signature
}

// AddressQuery asks a connected node for all of its records, unless they have the hash Digest.
type AddressQuery struct {
	Digest protocol.Hash
}

// AddressRecords answers an AddressQuery, or passes on new records.
type AddressRecords struct {
	Records []AddressRecord
}
