package protocol

import "github.com/sitarapay/bucketchain/protocol/trie"

// maxAccountProofSize exceeds the size of a path with a sibling at each of the trie's 256 levels.
const maxAccountProofSize = 16 << 10

// TransactionProof proves a transaction and its result under one header.
type TransactionProof struct {
	// Transfer has zero signatures, which neither its ID nor this encoding covers.
	Transfer Transfer
	Result   Result
	// HasPaidFee is set for a failed result of version 3. PaidFee is then what the sender or its sponsor paid.
	HasPaidFee bool
	PaidFee    uint64
	Bucket     uint32
	// Index is the position in the bucket.
	Index      uint32
	Path       []Hash
	Descriptor DescriptorProof
}

func (p *TransactionProof) transcode(c *codec) {
	p.Transfer.transcodeUnsigned(c)
	c.codeResult(&p.Result, &p.HasPaidFee, &p.PaidFee)
	c.codeUint32(&p.Bucket)
	c.codeUint32(&p.Index)
	c.codeHashes(&p.Path, maxMerkleDepth)
	p.Descriptor.transcode(c)
}

// NewTransactionProof returns the proof of the transaction at index in bucket. results is the bucket's NewResultTree.
// For a failed result of version 3, WithPaidFee must follow.
func NewTransactionProof(bucket uint32, descriptor DescriptorProof, results *MerkleTree, index int, transfer Transfer, result Result) TransactionProof {
	transfer.RemoveSignatures()
	return TransactionProof{Transfer: transfer, Result: result, Bucket: bucket, Index: uint32(index), Path: results.Path(index), Descriptor: descriptor}
}

// WithPaidFee returns the proof with paidFees[index], if its result is failed and paidFees, a Payload.PaidFees, is not nil.
func (p TransactionProof) WithPaidFee(paidFees []uint64, index int) TransactionProof {
	if p.HasPaidFee = paidFees != nil && p.Result == ResultFailed; p.HasPaidFee {
		p.PaidFee = paidFees[index]
	}
	return p
}

// VerifyTransactionProof checks proof under a header that the caller knows to be final, and returns the transfer's ID.
func (c *Chain) VerifyTransactionProof(header *Header, proof *TransactionProof) (Hash, error) {
	id, descriptor := proof.Transfer.ComputeID(c.ID), &proof.Descriptor.Descriptor
	epoch, leaf := c.GetEpoch(header.Number), hashResult(id, proof.Result)
	if err := epoch.checkKindExists(&proof.Transfer); err != nil {
		return Hash{}, err
	}
	if proof.HasPaidFee != (epoch.isVersion3 && proof.Result == ResultFailed) {
		return Hash{}, newInvalidError("result %s does not have the encoding of protocol version %d", proof.Result, epoch.GetVersion())
	}
	if proof.HasPaidFee {
		leaf = hashResultWithFee(id, proof.Result, proof.PaidFee)
	}
	if !epoch.isDescriptorCommitted(header, proof.Bucket, &proof.Descriptor) ||
		!VerifyMerklePath(descriptor.ResultRoot, leaf, proof.Index, descriptor.TransactionCount, proof.Path) {
		return Hash{}, newInvalidError("transaction %s with result %s is not in bucket %d of number %d", id, proof.Result, proof.Bucket, header.Number)
	}
	return id, nil
}

// Receipt proves a transaction's final result to anyone who has the light genesis.
type Receipt struct {
	Certificate Certificate
	Proof       TransactionProof
}

func (r *Receipt) transcode(c *codec) {
	r.Certificate.transcode(c)
	r.Proof.transcode(c)
}

// VerifyReceipt checks the certificate and the proof, and returns the transfer's ID.
// Money moved only if Proof.Result is ResultExecuted.
func (c *Chain) VerifyReceipt(receipt *Receipt) (Hash, error) {
	// The proof's rules depend on the epoch, so ErrUnknownEpoch must take precedence.
	if err := checkCertifiedEpoch(c, &receipt.Certificate.Header); err != nil {
		return Hash{}, err
	}
	id, err := c.VerifyTransactionProof(&receipt.Certificate.Header, &receipt.Proof)
	if err != nil {
		return Hash{}, err
	}
	if err := c.VerifyCertificate(&receipt.Certificate); err != nil {
		return Hash{}, err
	}
	return id, nil
}

// AccountProof proves an account's state, or its absence, after a block or after one of its buckets.
// A checker holds no state, so it can only prove an account after a bucket that touches it.
type AccountProof struct {
	Address Address
	// IsAfterBucket selects the state root of Descriptor in place of the header's. The account may then have
	// changed in a later bucket of the same block, so the proof is current only as of the block's parent.
	IsAfterBucket bool
	Bucket        uint32
	Descriptor    DescriptorProof
	// Path is the trie proof.
	Path []byte
}

func (p *AccountProof) transcode(c *codec) {
	c.codeFixed(p.Address[:])
	c.codeBool(&p.IsAfterBucket)
	if p.IsAfterBucket {
		c.codeUint32(&p.Bucket)
		p.Descriptor.transcode(c)
	}
	c.codeBytes(&p.Path, maxAccountProofSize)
}

// VerifyAccountProof checks proof under a header that the caller knows to be final, and returns the account.
func (c *Chain) VerifyAccountProof(header *Header, proof *AccountProof) (trie.Slot, error) {
	stateRoot := header.StateRoot
	if proof.IsAfterBucket {
		if !c.GetEpoch(header.Number).isDescriptorCommitted(header, proof.Bucket, &proof.Descriptor) {
			return trie.Slot{}, newInvalidError("descriptor is not that of bucket %d of number %d", proof.Bucket, header.Number)
		}
		stateRoot = proof.Descriptor.Descriptor.StateRoot
	}
	slot, err := trie.VerifyProof(stateRoot, proof.Address.TrieKey(), proof.Path)
	if err != nil {
		return trie.Slot{}, newInvalidError("account %s at number %d: %v", proof.Address, header.Number, err)
	}
	return slot, nil
}
