package wire

import "github.com/sitarapay/bucketchain/protocol"

// Size limits of encoded messages.
const (
	// smallMessageSize fits a few fixed-size fields.
	smallMessageSize = 4 << 10
	// mediumMessageSize fits a certificate or a list of the largest pool.
	mediumMessageSize = 1 << 20
	// bucketMessageSize fits the largest payload with its lists and certificate. It is a multiple of the transport's
	// chunk size, in whose units frames are limited.
	bucketMessageSize = protocol.MaxFraudProofSize + 32<<10
	// MaxHostMessageSize is the size limit of any message that a host sends.
	MaxHostMessageSize = bucketMessageSize
)

// The codes 1 to 19 belong to this file.
func init() {
	register[SealedBlock](1, Urgent, mediumMessageSize)
	register[SealedBlockRequest](2, Urgent, smallMessageSize)
	register[BackupRequest](3, Urgent, mediumMessageSize)
	register[Vote](4, Urgent, bucketMessageSize)
	register[VoidVote](5, Urgent, smallMessageSize)
	register[Final](6, Urgent, mediumMessageSize)
	register[FinalRequest](7, Urgent, smallMessageSize)
	register[Void](8, Urgent, mediumMessageSize)
	register[CertifiedList](9, Urgent, mediumMessageSize)
	register[ListRequest](10, Urgent, listSetMessageSize)
	register[SealQuery](11, Urgent, smallMessageSize)
	register[SealAnswer](12, Urgent, smallMessageSize)
	register[StoredBucketsRequest](13, Urgent, smallMessageSize)
	register[StoredBuckets](14, Bulk, bucketMessageSize)
	register[SealedBody](15, Bulk, blockMessageSize)
	register[StoredLists](16, Bulk, bucketMessageSize)
	register[MissedDeadline](17, Bulk, bucketMessageSize)
}

// SealedBlock announces a sealed header. From a producer it also asks for draw 0 votes over ListSet, and a repeat
// asks the host to send its votes again. From a host it is gossip and asks for nothing.
type SealedBlock struct {
	Sealed  protocol.SealedHeader
	ListSet protocol.ListSet
	// Named is the certificate that the header names. It is nil if the receiver probably has it.
	Named *protocol.Certificate
	// Void is the void certificate of the previous height, if that height was voided.
	Void *protocol.VoidCertificate
	// IsDelegated is set if leaves get the message through their active host, and answer through it.
	IsDelegated bool
}

// SealedBody gives a gateway what it needs to execute a block before its certificate exists.
type SealedBody struct {
	Sealed protocol.SealedHeader
	// EndIndexes holds each bucket's protocol.Descriptor.EndIndex, in 4 big-endian bytes.
	EndIndexes []byte
	Transfers  protocol.TransferList
}

// SealedBlockRequest asks for the SealedBlock of a header, with Named set.
type SealedBlockRequest struct {
	HeaderHash protocol.Hash
}

// Committee names one bucket's committee in one draw.
type Committee struct {
	Draw, Bucket uint32
}

// BackupRequest asks the hosts of backup committees to verify their bucket and vote over ListSet.
type BackupRequest struct {
	Height     uint64
	HeaderHash protocol.Hash
	ListSet    protocol.ListSet
	Committees []Committee
	// IsDelegated is that of SealedBlock.
	IsDelegated bool
}

// Vote goes from a host to every producer. A draw 0 vote covers every checker of the host that has verified its
// bucket so far, so it replaces the host's earlier one. A backup vote covers the host's checkers in Bucket.
type Vote struct {
	Height uint64
	// Bucket is unused in draw 0.
	Bucket uint32
	Vote   protocol.Vote
	// Hint is protocol.Scheme.ComputeHint of the signature, or nil.
	Hint []byte
}

// VoidVote goes from a host to every producer. All of the host's checkers sign it.
type VoidVote struct {
	Height     uint64
	HeaderHash protocol.Hash
	ParentHash protocol.Hash
	Signature  protocol.Signature
}

// Final announces a certificate.
type Final struct {
	Certificate protocol.Certificate
	// IsDelegated is that of SealedBlock.
	IsDelegated bool
}

// FinalRequest asks any node for a Final with the given number, or with its latest number if Number is 0.
type FinalRequest struct {
	Number uint64
}

// Void announces a void certificate.
type Void struct {
	Certificate protocol.VoidCertificate
}

// MissedDeadline is the evidence that no final block resolved List in time.
type MissedDeadline struct {
	List protocol.InclusionList
	// Certificate is of the last number that may resolve List.
	Certificate protocol.Certificate
	// Ancestors holds the headers from Certificate's parent down to the first number that may resolve List.
	Ancestors []protocol.Header
	// ListSets holds the distinct sets that those headers and Certificate's resolve.
	ListSets []ResolvedSet
}

// ResolvedSet wraps a list set, so that one byte of a message cannot decode to a whole slice.
type ResolvedSet struct {
	Hashes protocol.ListSet
}

// CertifiedList carries a certified proposal to hosts and producers. It also answers a ListRequest.
type CertifiedList struct {
	List protocol.CertifiedList
}

// ListRequest asks any node for the CertifiedList of each proposal hash.
type ListRequest struct {
	Hashes protocol.ListSet
}

// StoredLists answers a gateway's ListRequest.
type StoredLists struct {
	Lists []protocol.CertifiedList
}

// SealQuery asks a host for a sealed header of Instance, for a producer that lost its log.
type SealQuery struct {
	Nonce    uint64
	Instance protocol.InstanceID
}

// SealAnswer answers a SealQuery.
type SealAnswer struct {
	Nonce uint64
	// Sealed is nil if the host knows no sealed header of the instance, and none that shows that its height is decided.
	Sealed *protocol.SealedHeader
}

// StoredBucketsRequest asks a host for buckets that it verified, to rebuild a block.
type StoredBucketsRequest struct {
	Height     uint64
	HeaderHash protocol.Hash
	Buckets    protocol.Bitmap
}

// StoredBuckets answers a StoredBucketsRequest with the buckets that the host stores, that have a transaction and that fit.
type StoredBuckets struct {
	HeaderHash protocol.Hash
	// The payloads lack their multiproofs, so the receiver checks the transactions against the result roots, and
	// their signatures.
	Buckets []protocol.BucketData
}
