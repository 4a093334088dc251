package protocol

import "math"

const descriptorSize = 3*32 + 3*4

// Descriptor commits to one bucket.
type Descriptor struct {
	// StateRoot is the root after the bucket.
	StateRoot Hash
	// EndIndex is the count of the block's transactions up to and including this bucket.
	EndIndex uint32
	// TransactionCount is the leaf count under ResultRoot.
	TransactionCount uint32
	ResultRoot       Hash
	PayloadSize      uint32
	PayloadHash      Hash
}

func (d *Descriptor) transcode(c *codec) {
	d.StateRoot.transcode(c)
	c.codeUint32(&d.EndIndex)
	c.codeUint32(&d.TransactionCount)
	d.ResultRoot.transcode(c)
	c.codeUint32(&d.PayloadSize)
	d.PayloadHash.transcode(c)
}

// Hash returns the descriptor's leaf in the descriptor tree.
func (d *Descriptor) Hash() Hash { return hashEncoded(tagDescriptor, d) }

var (
	emptyPayload     = new(Payload).Encode()
	emptyPayloadHash = HashPayload(emptyPayload)
)

// NewEmptyDescriptor returns the only valid descriptor of a bucket without transactions after previous.
func NewEmptyDescriptor(previous *Descriptor) Descriptor {
	return Descriptor{StateRoot: previous.StateRoot, EndIndex: previous.EndIndex, PayloadSize: uint32(len(emptyPayload)), PayloadHash: emptyPayloadHash}
}

// NewDescriptorTree returns the tree whose root a header holds.
func NewDescriptorTree(descriptors []Descriptor) *MerkleTree {
	leaves := make([]Hash, len(descriptors))
	for index := range descriptors {
		leaves[index] = descriptors[index].Hash()
	}
	return NewMerkleTree(leaves)
}

// DescriptorProof is a descriptor with its path to the header's descriptor root.
type DescriptorProof struct {
	Descriptor Descriptor
	Path       []Hash
}

func (p *DescriptorProof) transcode(c *codec) {
	p.Descriptor.transcode(c)
	c.codeHashes(&p.Path, maxMerkleDepth)
}

func (e *Epoch) isDescriptorCommitted(header *Header, bucket uint32, proof *DescriptorProof) bool {
	return VerifyMerklePath(header.DescriptorRoot, proof.Descriptor.Hash(), bucket, e.BucketCount, proof.Path)
}

// Payload is a bucket's transactions, their results and the multiproof of GetTouchedKeys in the state before it.
type Payload struct {
	Transfers []Transfer
	// Results is parallel to Transfers.
	Results []Result
	// PaidFees is parallel to Transfers, with the fee that each failed one paid and otherwise 0.
	// It is nil in versions 1 and 2, and may be nil if no transfer failed.
	PaidFees   []uint64
	Multiproof []byte
}

func (p *Payload) transcode(c *codec) {
	c.codeTransactions(&p.Transfers, &p.Results, &p.PaidFees)
	c.codeBytes(&p.Multiproof, math.MaxInt32)
}

// codeTransactions transcodes a list of transfers, then one result for each.
func (c *codec) codeTransactions(transfers *[]Transfer, results *[]Result, paidFees *[]uint64) {
	codeList(c, transfers, math.MaxInt32, MinTransferSize+1, (*Transfer).transcode)
	if c.isDecoding && len(*transfers) > 0 {
		*results = make([]Result, len(*transfers))
	}
	c.codeResults(*results, paidFees)
}

// Encode returns the canonical bytes, like the function Encode, in one allocation.
func (p *Payload) Encode() []byte {
	size := 8 + len(p.Results) + 8*len(p.PaidFees) + len(p.Multiproof)
	for index := range p.Transfers {
		size += p.Transfers[index].Size()
	}
	c := codec{data: make([]byte, 0, size)}
	p.transcode(&c)
	return c.data
}

// HashPayload returns the hash of an encoded payload.
func HashPayload(payload []byte) Hash { return hashTagged(tagPayload, payload) }

// BucketData is the input of one bucket's committee, apart from the BlockContext that all buckets share.
type BucketData struct {
	Bucket uint32
	// Previous is the descriptor of Bucket-1. It is unused and not encoded for bucket 0.
	Previous DescriptorProof
	Current  DescriptorProof
	// Payload is the encoded payload. It is empty if the descriptor's size exceeds max_payload_size.
	Payload []byte
}

func (d *BucketData) transcode(c *codec) {
	c.codeUint32(&d.Bucket)
	if d.Bucket > 0 {
		d.Previous.transcode(c)
	}
	d.Current.transcode(c)
	c.codeBytes(&d.Payload, MaxPayloadSizeLimit)
}

// AreDescriptorsCommitted reports whether header commits to both descriptors of data.
func (e *Epoch) AreDescriptorsCommitted(header *Header, data *BucketData) bool {
	return e.isDescriptorCommitted(header, data.Bucket, &data.Current) && (data.Bucket == 0 || e.isDescriptorCommitted(header, data.Bucket-1, &data.Previous))
}

// NewBucketData returns the data of every bucket. payloads is parallel to descriptors and is not copied.
func NewBucketData(descriptors []Descriptor, payloads [][]byte) []BucketData {
	tree := NewDescriptorTree(descriptors)
	buckets := make([]BucketData, len(descriptors))
	for index := range buckets {
		current := DescriptorProof{Descriptor: descriptors[index], Path: tree.Path(index)}
		buckets[index] = BucketData{Bucket: uint32(index), Current: current, Payload: payloads[index]}
		if index > 0 {
			buckets[index].Previous = buckets[index-1].Current
		}
	}
	return buckets
}
