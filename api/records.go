package api

import "github.com/sitarapay/bucketchain/protocol"

// Votes answers GET /v1/votes/{height}.
type Votes struct {
	Height uint64 `json:"height"`
	// Blocks has more than one element only if producers sealed several headers at the height.
	Blocks          []BlockVotes `json:"blocks"`
	VoidCertificate []byte       `json:"void_certificate,omitempty" doc:"Present for a voided height, even if the node never saw the voided header."`
}

// BlockVotes holds the votes that a node sent or received for one sealed header.
type BlockVotes struct {
	HeaderHash      protocol.Hash `json:"header_hash"`
	SealedHeader    []byte        `json:"sealed_header"`
	Votes           []Vote        `json:"votes"`
	VoidCertificate []byte        `json:"void_certificate,omitempty"`
}

// Vote is one signed vote. A producer serves votes as received, so the signature may be invalid.
type Vote struct {
	Draw    uint32        `json:"draw"`
	Buckets []VotedBucket `json:"buckets"`
	Vote    []byte        `json:"vote" doc:"The encoded vote."`
}

// VotedBucket names the signers of a vote that are in one bucket's committee.
type VotedBucket struct {
	Bucket   uint32        `json:"bucket"`
	Root     protocol.Hash `json:"root,omitzero" doc:"The state root after the bucket, if this node has its descriptor."`
	Checkers []uint32      `json:"checkers"`
}

// FraudProof is an element of GET /v1/fraud-proofs and answers POST /v1/fraud-proofs.
type FraudProof struct {
	Height     uint64             `json:"height"`
	Number     uint64             `json:"number"`
	HeaderHash protocol.Hash      `json:"header_hash"`
	Bucket     uint32             `json:"bucket"`
	Sealed     bool               `json:"sealed" doc:"False for a proposal that one producer signed."`
	Kind       protocol.FraudKind `json:"kind"`
	Detail     string             `json:"detail"`
	Proof      []byte             `json:"proof"`
}

// FraudProofRequest is the body of POST /v1/fraud-proofs.
type FraudProofRequest struct {
	Proof []byte `json:"proof"`
}

// FraudProofPage answers GET /v1/fraud-proofs.
type FraudProofPage struct {
	FraudProofs []FraudProof `json:"fraud_proofs"`
	NextCursor  string       `json:"next_cursor,omitempty"`
}

// Evidence is an element of GET /v1/evidence.
type Evidence struct {
	Kind     string   `json:"kind" enum:"double_seal,double_vote,double_list"`
	Height   uint64   `json:"height" doc:"The height, or the anchor of a double list."`
	Checkers []uint32 `json:"checkers,omitempty"`
	Evidence []byte   `json:"evidence"`
}

// EvidencePage answers GET /v1/evidence.
type EvidencePage struct {
	Evidence   []Evidence `json:"evidence"`
	NextCursor string     `json:"next_cursor,omitempty"`
}

// The names of the server-sent events of GET /v1/events. Their data is the type of the same name.
const (
	EventCertificate   = "certificate"
	EventFraudProof    = "fraud_proof"
	EventInclusionList = "inclusion_list"
	EventEvidence      = "evidence"
)
