package wire

import "github.com/sitarapay/bucketchain/protocol"

// The codes 123 to 130 belong to this file.
func init() {
	register[AttachmentQuery](123, Urgent, smallMessageSize)
	register[AttachmentOffer](124, Urgent, smallMessageSize)
	register[Attachments](125, Urgent, 2*smallMessageSize)
	register[LeafAssignment](126, Urgent, smallMessageSize)
	register[LeafBucket](127, Bulk, bucketMessageSize)
	register[AggregateVote](128, Urgent, mediumMessageSize)
	register[AggregateVoidVote](129, Urgent, mediumMessageSize)
	register[MissingVote](130, Urgent, smallMessageSize)
}

// MaxLeafCount is the most leaves of one active host.
const MaxLeafCount = 40

// AttachmentQuery asks a mesh host for an AttachmentOffer.
type AttachmentQuery struct{}

// AttachmentOffer answers a leaf's query. Without HasCapacity it also refuses or ends the leaf's attachment.
type AttachmentOffer struct {
	HasCapacity bool
}

// Attachment is a leaf's choice of its active host. Its signature covers no index, so it stays valid when the pool changes.
type Attachment struct {
	_    struct{} `cbor:",toarray"`
	Leaf uint32
	// Host equals Leaf if the leaf has no active host.
	Host uint32
	// Sequence increases with each of the leaf's attachments.
	Sequence  uint64
	Signature protocol.Ed25519Signature
}

// Attachments goes from a leaf to its active host, with one element, and from an active host to every producer, with
// those of all its leaves. A leaf that leaves its active host tells that host and the producers.
type Attachments struct {
	// PoolNumber names the pool of the host indexes.
	PoolNumber  uint64
	Attachments []Attachment
}

// LeafAssignment names the leaves whose votes on a header the sending producer accepts from the receiving host.
type LeafAssignment struct {
	_          struct{} `cbor:",toarray"`
	HeaderHash protocol.Hash
	// Leaves holds host indexes in ascending order.
	Leaves PositionList
}

// LeafBucket goes from an active host to a leaf that a producer has assigned to it.
type LeafBucket struct {
	HeaderHash protocol.Hash
	Data       protocol.BucketData
}

// AggregateVote is the sum of the votes of an active host and its assigned leaves, as far as it has them. In draw 0 it
// covers whole hosts. It replaces the sender's earlier one, whose checkers it must include.
type AggregateVote Vote

// AggregateVoidVote is to VoidVote what AggregateVote is to Vote.
type AggregateVoidVote struct {
	HeaderHash protocol.Hash
	// Checkers holds pool indexes in ascending order, in the encoding of PositionList.
	Checkers  PositionList
	Signature protocol.Signature
}

// MissingVote tells a leaf that no aggregate of the host with index ActiveHost has covered its vote in time.
type MissingVote struct {
	HeaderHash protocol.Hash
	ActiveHost uint32
}

// IsDelegated reports whether message travels to each leaf through the mesh host that precedes it among the recipients.
func IsDelegated(message Message) bool {
	switch message := message.(type) {
	case *SealedBlock:
		return message.IsDelegated
	case *BackupRequest:
		return message.IsDelegated
	case *Final:
		return message.IsDelegated
	}
	return false
}
