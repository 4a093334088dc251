package wire

import "github.com/sitarapay/bucketchain/protocol"

// EpochStatePartSize is the size of each part of an encoded protocol.EpochState but the last.
const EpochStatePartSize = 512 << 10

// The codes 138 to 147 belong to this file.
func init() {
	register[UpdateRequest](138, Urgent, smallMessageSize)
	register[StoredUpdate](139, Bulk, bucketMessageSize)
	register[UpdateProposal](140, Bulk, bucketMessageSize)
	register[UpdateSignature](141, Urgent, smallMessageSize)
	register[ApprovedEpoch](142, Urgent, mediumMessageSize)
	register[ApprovedEpochRequest](143, Urgent, smallMessageSize)
	register[EpochProofsRequest](144, Urgent, smallMessageSize)
	register[EpochProofs](145, Bulk, bucketMessageSize)
	register[EpochStateRequest](146, Urgent, smallMessageSize)
	register[EpochStatePart](147, Bulk, mediumMessageSize)
}

// UpdateProposal goes from a producer to the pool, which answers with UpdateSignature, and to the other producers.
type UpdateProposal struct {
	Update protocol.Update
	Route  SumRoute
}

// UpdateSignature approves the epoch that an UpdateProposal results in. All of the host's checkers sign it.
type UpdateSignature struct {
	EpochHash protocol.Hash
	Signature protocol.Signature
}

// ApprovedEpoch holds a record that a header may announce. It also answers an ApprovedEpochRequest.
type ApprovedEpoch struct {
	Record   protocol.EpochRecord
	Approval protocol.QuorumSignature
}

// ApprovedEpochRequest asks any node for the ApprovedEpoch with a hash.
type ApprovedEpochRequest struct {
	EpochHash protocol.Hash
}

// UpdateRequest asks another producer for the update that results in an approved epoch.
type UpdateRequest struct {
	EpochHash protocol.Hash
}

// StoredUpdate answers an UpdateRequest.
type StoredUpdate struct {
	EpochHash protocol.Hash
	Update    protocol.Update
}

// EpochProofsRequest asks any node for the proofs of the epochs from FirstIndex on.
type EpochProofsRequest struct {
	FirstIndex uint64
}

// EpochProofs answers an EpochProofsRequest with consecutive proofs.
type EpochProofs struct {
	Proofs  []protocol.EpochProof
	HasMore bool
}

// EpochStateRequest asks any node for the part at Offset of an encoded protocol.EpochState.
type EpochStateRequest struct {
	Index  uint64
	Offset uint32
}

// EpochStatePart answers an EpochStateRequest. Data is empty if the sender lacks the state.
type EpochStatePart struct {
	Index  uint64
	Offset uint32
	// Size is that of the whole state.
	Size uint32
	Data []byte
}
