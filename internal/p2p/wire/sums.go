package wire

import "github.com/sitarapay/bucketchain/protocol"

// MaxShareDetailsSize bounds Share.Details.
const MaxShareDetailsSize = 2 << 10

// The codes 131 to 133 belong to this file.
func init() {
	register[SumRequest](131, Urgent, 16*smallMessageSize)
	register[Share](132, Urgent, smallMessageSize)
	register[PartialSum](133, Urgent, mediumMessageSize)
}

// SumRoute is a field of each request for signatures. It is the index of the uplink to which a leaf sends its Share,
// or DirectRoute.
type SumRoute uint8

// DirectRoute makes each host answer the collector itself. The uplink with that index is a producer, which sums nothing.
const DirectRoute SumRoute = 0

// SumRequest goes from a collector to the mesh hosts. Each adds up its own Share and those of the leaves whose uplink at Route it is.
type SumRequest struct {
	RoundID uint64
	// FirstNumber names the epoch whose host indexes the round uses.
	FirstNumber uint64
	// Subject tells the collector's requests apart.
	Subject protocol.Hash
	Route   SumRoute
	// Hosts holds the hosts whose signature the collector lacks. If it is empty, it lacks all.
	Hosts protocol.Bitmap
}

// Share is the signature of Message by all checkers of its sender.
type Share struct {
	// Topic is the hash of the collector's node key and SumRequest.Subject.
	Topic   protocol.Hash
	Message []byte
	// Details is what the collector needs to interpret Message. Only shares with equal Details are added up.
	Details   []byte
	Signature protocol.Signature
}

// PartialSum is the sum of some shares of a round that no earlier PartialSum of it has included.
type PartialSum struct {
	RoundID          uint64
	Message, Details []byte
	// Hosts holds host indexes in ascending order.
	Hosts     PositionList
	Signature protocol.Signature
	// Hint is protocol.Scheme.ComputeHint of Signature.
	Hint []byte
}
