package wire

import "github.com/sitarapay/bucketchain/protocol"

const (
	// blockMessageSize fits the largest block with its results, descriptors, lists and named certificate.
	blockMessageSize = protocol.MaxBlockTransactionCount*(protocol.MaxVersion3TransferSize+9) + 8<<20
	// selectionMessageSize fits the short IDs of the largest block, its listed transfers and its end indexes.
	selectionMessageSize = 8*protocol.MaxBlockTransactionCount + (protocol.MaxPayoutCount+protocol.MaxListedCount)*protocol.MaxVersion3TransferSize + 64<<10
	// MaxForwardedCount of the largest transfers fit one Transfers message.
	MaxForwardedCount = (mediumMessageSize - smallMessageSize) / protocol.MaxVersion3TransferSize
	// snapshotMessageSize fits the largest snapshot manifest or chunk.
	snapshotMessageSize = 10 << 20
)

// The codes 30 to 59 belong to this file. Only producers exchange these messages.
func init() {
	register[Heartbeat](30, Urgent, smallMessageSize)
	register[Ordering](31, Urgent, 64<<10)
	register[SealShare](32, Urgent, smallMessageSize)
	register[Transfers](33, Bulk, mediumMessageSize)
	register[ProposalBody](34, Bulk, blockMessageSize)
	register[ProposalBodyRequest](35, Urgent, smallMessageSize)
	register[MissingTransfersRequest](36, Urgent, mediumMessageSize)
	register[MissingTransfers](37, Bulk, blockMessageSize)
	register[ProposalPayloadRequest](38, Urgent, smallMessageSize)
	register[ProposalPayload](39, Bulk, bucketMessageSize)
	register[BlocksRequest](40, Urgent, smallMessageSize)
	register[Blocks](41, Bulk, blockMessageSize+16<<20)
	register[SnapshotRequest](42, Urgent, smallMessageSize)
	register[SnapshotManifest](43, Bulk, snapshotMessageSize)
	register[SnapshotChunkRequest](44, Urgent, smallMessageSize)
	register[SnapshotChunk](45, Bulk, snapshotMessageSize)
	register[Announcement](46, Urgent, mediumMessageSize)
	register[ProposalSelection](55, Bulk, selectionMessageSize)
}

// Heartbeat tells the other producers that the sender is running, and how far it is. It is only a claim.
type Heartbeat struct {
	FinalNumber uint64
	// Height is the lowest height whose outcome the sender has not applied.
	Height uint64
	// IsVoting is false while the sender catches up or abstains at Height, so that its rounds can be skipped.
	IsVoting bool
	// ReferenceMS is the Unix time that final timestamps or hosts have confirmed to the sender.
	ReferenceMS int64
	// SealCount is the count of open instances, from Height on, whose seal the sender has.
	SealCount uint8
	// LateProducers has a bit for each producer whose rounds the sender skips because it is late or absent.
	LateProducers uint64
	// Probe is 0, or a nonce that the receiver returns at once, as the Echo of a heartbeat.
	Probe, Echo uint64
	// DelaysMS holds the delay that the sender measures of each producer. Leaders are nominated by it.
	DelaysMS []uint16
	// Missing holds, in ascending order, the numbers up to FinalNumber whose blocks the sender does not store.
	Missing []BlockRange
}

// MaxMissingRangeCount bounds the Missing of an honest Heartbeat.
const MaxMissingRangeCount = 32

// BlockRange is an inclusive range of block numbers.
type BlockRange struct {
	First, Last uint64
}

// OrderingMessage is a signed proposal, prevote or precommit. Its fields are those of ordering.Message.
type OrderingMessage struct {
	_ struct{} `cbor:",toarray"`
	// Step is 1 for a proposal, 2 for a prevote and 3 for a precommit.
	Step       uint8
	Round      int32
	Signer     uint32
	HeaderHash protocol.Hash
	ValidRound int32
	Signature  protocol.Ed25519Signature
}

// Ordering carries signed messages of one instance. Any producer may forward another's.
type Ordering struct {
	Height     uint64
	ParentHash protocol.Hash
	Messages   []OrderingMessage
	// NextLeader is 1 plus the index of the producer that the sender's current leader nominated for the next height, or 0.
	NextLeader uint8
}

// GetInstanceID returns the instance of the messages.
func (o *Ordering) GetInstanceID() protocol.InstanceID {
	return protocol.InstanceID{Height: o.Height, ParentHash: o.ParentHash}
}

// SealShare is the sender's share of the seal of a header. Height and ParentHash are its protocol.InstanceID.
type SealShare struct {
	Height     uint64
	ParentHash protocol.Hash
	HeaderHash protocol.Hash
	Signature  protocol.Signature
}

// Announcement is the certificate that the sender's next header will name. Receivers help to send it to the hosts.
type Announcement struct {
	Certificate protocol.Certificate
}

// Transfers forwards transfers that clients submitted to the sender.
type Transfers struct {
	Transfers protocol.TransferList
}

// ProposalSelection names the transfers of a block before its leader has executed them. It commits to nothing.
type ProposalSelection struct {
	Height     uint64
	ParentHash protocol.Hash
	// ID is the name by which the sender's ProposalBody refers to the selection.
	ID protocol.Hash
	// Listed holds the transfers that the block must begin with, and EndIndexes each bucket's end index as a big-endian uint32.
	Listed     protocol.TransferList
	EndIndexes []byte
	// ShortIDs holds the big-endian mempool.Entry.ShortID of each transfer.
	ShortIDs []byte
}

// ProposalBody holds everything that a producer needs to execute a proposed block. The header hash authenticates it.
type ProposalBody struct {
	Header      protocol.Header
	Descriptors []protocol.Descriptor
	// Named is the certificate that the header names, and Lists are the proposals of its list set.
	// A producer that rebuilt a sealed block from hosts may lack both.
	Named *protocol.Certificate
	Lists []protocol.ListProposal
	// BuildTimeUS is the time in microseconds from the start of building to sending, for pacing.
	BuildTimeUS uint32
	// SelectionID names the sender's ProposalSelection of the block. If it is zero, Transfers holds all transfers.
	SelectionID protocol.Hash
	Transfers   protocol.TransferList
}

// ProposalBodyRequest asks for a ProposalBody with whole transfers.
type ProposalBodyRequest struct {
	Height     uint64
	HeaderHash protocol.Hash
}

// MissingTransfersRequest asks for the transfers of a selection whose short IDs the sender could not resolve.
type MissingTransfersRequest struct {
	SelectionID protocol.Hash
	// Indexes holds positions in the block.
	Indexes protocol.Bitmap
}

// MissingTransfers answers a MissingTransfersRequest, in block order.
type MissingTransfers struct {
	SelectionID protocol.Hash
	Transfers   protocol.TransferList
}

// ProposalPayloadRequest asks a proposer for a payload that execution does not reproduce, for a fraud proof.
type ProposalPayloadRequest struct {
	HeaderHash protocol.Hash
	Bucket     uint32
}

// ProposalPayload answers a ProposalPayloadRequest.
type ProposalPayload struct {
	HeaderHash protocol.Hash
	Bucket     uint32
	Payload    []byte
}

// BlocksRequest asks for up to Count consecutive final blocks.
type BlocksRequest struct {
	FirstNumber uint64
	Count       uint32
}

// FinalBlock is a block with its certificate.
type FinalBlock struct {
	Certificate protocol.Certificate
	Block       protocol.Block
}

// Blocks answers a BlocksRequest with a prefix of the requested blocks.
type Blocks struct {
	FirstNumber uint64
	Blocks      []FinalBlock
}

// SnapshotRequest asks a producer to open a snapshot of a recent final state.
type SnapshotRequest struct{}

// SnapshotManifest answers a SnapshotRequest.
type SnapshotManifest struct {
	Certificate protocol.Certificate
	Manifest    []byte
}

// SnapshotChunkRequest asks for one chunk of the snapshot of Number.
type SnapshotChunkRequest struct {
	Number uint64
	Index  uint32
}

// SnapshotChunk answers a SnapshotChunkRequest.
type SnapshotChunk struct {
	Number uint64
	Index  uint32
	Chunk  []byte
}
