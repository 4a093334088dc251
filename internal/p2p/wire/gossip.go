package wire

import "github.com/sitarapay/bucketchain/protocol"

// MaxNoticeOffers is the most offers that one GossipNotice may hold.
const MaxNoticeOffers = 64

// The codes 90 to 99 belong to this file.
func init() {
	register[GossipNotice](90, Urgent, 2*smallMessageSize)
	register[GossipRequest](91, Urgent, smallMessageSize)
	register[GossipRecord](92, Bulk, bucketMessageSize)
	register[ProofListRequest](93, Bulk, smallMessageSize)
	register[ProofList](94, Bulk, 2*smallMessageSize)
}

// RecordKind is the type of a stored record. The values are part of the storage format.
type RecordKind uint8

// The kinds of records. Every kind but KindInclusionList and KindCertificate is gossiped.
const (
	KindSealedFraud RecordKind = iota + 1
	KindProposalFraud
	KindDoubleSeal
	KindDoubleVote
	KindDoubleList
	KindInclusionList
	KindCertificate
)

// IsFraudProof reports whether a record of this kind is an encoded protocol.FraudProof.
func (k RecordKind) IsFraudProof() bool { return k == KindSealedFraud || k == KindProposalFraud }

// IsEvidence reports whether a record of this kind is an encoded protocol.Evidence.
func (k RecordKind) IsEvidence() bool { return k >= KindDoubleSeal && k <= KindDoubleList }

// RecordKey identifies what a record proves. Records with equal keys are interchangeable, so a node keeps one.
type RecordKey struct {
	_    struct{} `cbor:",toarray"`
	Kind RecordKind
	// Height is the slot for KindDoubleList and KindInclusionList.
	Height uint64
	// Signer is the producer index for KindProposalFraud, the host index for KindDoubleVote and KindDoubleList, else 0.
	Signer uint32
	// Hash is the header hash for KindSealedFraud, the proposal hash for KindInclusionList, else zero.
	Hash protocol.Hash
}

// GossipOffer claims that the sender has a record of Size bytes.
type GossipOffer struct {
	_    struct{} `cbor:",toarray"`
	Key  RecordKey
	Size uint32
}

// GossipNotice offers fraud proofs and evidence.
type GossipNotice struct {
	Offers []GossipOffer
}

// GossipRequest asks for the GossipRecord of an offer.
type GossipRequest struct {
	Key RecordKey
}

// GossipRecord carries an encoded fraud proof or evidence.
type GossipRecord struct {
	Key  RecordKey
	Data []byte
}

// ProofListRequest asks for the fraud proofs that the receiver stored after its sequence After.
type ProofListRequest struct {
	After uint64
}

// ProofList answers a ProofListRequest, oldest first. It has no offer if no later proof is stored.
type ProofList struct {
	// Last is the sender's sequence of the last offer.
	After, Last uint64
	Offers      []GossipOffer
}
