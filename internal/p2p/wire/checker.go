package wire

import "github.com/sitarapay/bucketchain/protocol"

// Element limits of the messages between hosts.
const (
	// MaxReceiptQuerySize is the most IDs in one ReceiptQuery.
	MaxReceiptQuerySize = 256
	// MaxAnswerHeaderCount is the most sealed headers in one RecoveryAnswer.
	MaxAnswerHeaderCount = 16
	// MaxAnswerListCount is the most confirmed lists in one RecoveryAnswer.
	MaxAnswerListCount = 2 * protocol.MaxListSetSize
)

// proposalMessageSize fits the largest list proposal.
const proposalMessageSize = smallMessageSize + protocol.MaxListTransactionsLimit*protocol.MaxVersion3TransferSize

// listSetMessageSize fits the largest list set.
const listSetMessageSize = smallMessageSize + protocol.MaxListSetSize*len(protocol.Hash{})

// The codes 60 to 89 belong to this file.
func init() {
	register[RecoveryQuery](60, Urgent, smallMessageSize)
	register[RecoveryAnswer](61, Urgent, mediumMessageSize)
	register[ListDemand](62, Urgent, smallMessageSize)
	register[ListForward](63, Urgent, mediumMessageSize)
	register[ListProposal](64, Urgent, proposalMessageSize)
	register[ListSignature](65, Urgent, smallMessageSize)
	register[ListConfirmed](66, Urgent, mediumMessageSize)
	register[ReceiptQuery](67, Urgent, 4*smallMessageSize)
	register[ReceiptAnswer](68, Bulk, 4*mediumMessageSize)
	register[ConfirmationRequest](69, Urgent, smallMessageSize)
	register[ListNotice](70, Urgent, smallMessageSize)
	register[MissingLists](71, Urgent, listSetMessageSize)
}

// RecoveryQuery asks a host what it has signed. A host sends it after every start.
type RecoveryQuery struct {
	Nonce uint64
	// DecidedHeight is the highest height that the sender knows to be final or void.
	DecidedHeight uint64
	// SenderLimit is nil unless the sender has signed a stop statement. The receiver stores it before it answers.
	SenderLimit *SigningLimit
	// KnownLimits is empty unless the sender lacks a signing record, or joins the pool. It then holds the hosts whose limit the sender has.
	KnownLimits protocol.Bitmap
}

// MaxAnswerLimitCount bounds RecoveryAnswer.PeerLimits.
const MaxAnswerLimitCount = 16

// HostLimit is the limit of the host with index Host.
type HostLimit struct {
	_     struct{} `cbor:",toarray"`
	Host  uint32
	Limit SigningLimit
}

// SigningLimit is the last number of a host's stop statement, signed by all of its checkers. Other hosts verify and
// store it. They return it to that host, and pass it to any host that has lost its record.
type SigningLimit struct {
	_          struct{}           `cbor:",toarray"`
	LastNumber uint64             `json:"last_number"`
	Signature  protocol.Signature `json:"signature"`
	// PoolNumber names the pool of the signer's index and keys. In other pools, only the signer accepts the limit.
	PoolNumber uint64 `json:"pool_number,omitzero"`
}

// RecoveryAnswer answers a RecoveryQuery. It counts once the receiver has verified certificates that reach
// DecidedHeight and SignedHeight-1.
type RecoveryAnswer struct {
	Nonce        uint64
	IsRecovering bool
	// IsResuming reports that the sender trusted its record during a stall, and has seen no final block since.
	IsResuming bool
	// SignedHeight is at least the highest height at which the sender signed a vote or a void vote.
	// From a recovering host it only reflects a record that may be old or missing.
	SignedHeight uint64
	// DecidedHeight is the highest height that the sender knows to be final or void.
	DecidedHeight uint64
	// Final and Void are the sender's latest certificates, if they are above the query's DecidedHeight.
	Final *protocol.Certificate
	Void  *protocol.VoidCertificate
	// Headers holds the sealed headers that the sender knows above DecidedHeight.
	Headers []protocol.SealedHeader
	// Confirmed names the certified lists that the sender still enforces.
	Confirmed []ListReference
	// LastNumber is that of the sender's stop statement, or nil.
	LastNumber *uint64
	// SenderLimit is LastNumber with its signature, and ReceiverLimit is the sender's copy of the receiver's.
	// Either may be nil. Surveys carry neither.
	SenderLimit, ReceiverLimit *SigningLimit
	// PeerLimits holds copies of other hosts' limits, if the query has KnownLimits. Surveys carry none.
	PeerLimits []HostLimit
	// HasLimits reports that the sender has a limit that the answer omits, and that the receiver may lack.
	HasLimits bool
}

// ListReference names a certified list.
type ListReference struct {
	Slot uint64
	Hash protocol.Hash
}

// ListDemand tells every host that the sender has transfers to list, which enables the vote hold.
type ListDemand struct{}

// ListForward asks an author's host to propose transfers.
type ListForward struct {
	// Slot is open at the sender, or will be soon.
	Slot uint64
	// Author is the pool index of one of the slot's authors.
	Author     uint32
	Candidates []ListCandidate
}

// SplitBySize divides the candidates, in order, among messages within the size limit. Each proof of funds has its own copy of a
// certificate, whose size grows with the pool and its backup committees.
func (f *ListForward) SplitBySize() (parts []*ListForward) {
	const candidateOverhead = 32
	certificateSizes, freeSize := map[*protocol.Certificate]int{nil: 0}, 0
	for _, candidate := range f.Candidates {
		if _, isKnown := certificateSizes[candidate.FundsCertificate]; !isKnown {
			certificateSizes[candidate.FundsCertificate] = len(protocol.Encode(candidate.FundsCertificate))
		}
		size := candidateOverhead + protocol.MaxVersion3TransferSize + certificateSizes[candidate.FundsCertificate]
		if candidate.FundsProof != nil {
			size += len(protocol.Encode(candidate.FundsProof))
		}
		if size > freeSize {
			parts, freeSize = append(parts, &ListForward{Slot: f.Slot, Author: f.Author}), mediumMessageSize-smallMessageSize
		}
		last := parts[len(parts)-1]
		last.Candidates, freeSize = append(last.Candidates, candidate), freeSize-size
	}
	return parts
}

// ListCandidate is a transfer with an optional proof of its sender's funds.
type ListCandidate struct {
	Transfer         protocol.Transfer
	FundsCertificate *protocol.Certificate
	FundsProof       *protocol.AccountProof
}

// ListProposal asks a host to acknowledge a proposal to its author's host. Any host may send it.
type ListProposal struct {
	Proposal protocol.ListProposal
	Route    SumRoute
}

// ListSignature goes to an author's host. All of the sender's checkers sign it.
type ListSignature struct {
	ProposalHash protocol.Hash
	// IsConfirmation selects the confirmation message for Anchor in place of the acknowledgement message.
	IsConfirmation bool
	Anchor         uint64
	Signature      protocol.Signature
}

// ListConfirmed carries the confirmations that make a certified list an inclusion list.
// The author's host sends it to every node, after the CertifiedList.
type ListConfirmed struct {
	ProposalHash protocol.Hash
	Anchor       uint64
	Quorum       protocol.QuorumSignature
}

// ConfirmationRequest goes from an author's host to every host, after the CertifiedList.
type ConfirmationRequest struct {
	ProposalHash protocol.Hash
	Anchor       uint64
	Route        SumRoute
}

// ListNotice tells a host that a producer has a certified list.
type ListNotice struct {
	Hash protocol.Hash
}

// MissingLists answers a request for votes on Number whose list set lacks lists that the host requires.
type MissingLists struct {
	Number uint64
	Hashes protocol.ListSet
}

// ReceiptQuery asks a host for the transactions with these IDs in the final buckets that it verified.
type ReceiptQuery struct {
	IDs []protocol.Hash
}

// ReceiptAnswer holds what a host found in one final block. A host that finds nothing does not answer.
type ReceiptAnswer struct {
	Certificate  protocol.Certificate
	Transactions []protocol.TransactionProof
	// Accounts proves the senders and recipients of Transactions after their bucket, if the block is recent.
	Accounts []protocol.AccountProof
}
