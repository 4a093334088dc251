package protocol

import (
	"cmp"
	"errors"
)

// FraudProof holds exactly the inputs on which VerifyBucket fails, under the signature of those who vouched for them.
type FraudProof struct {
	Header Header
	// IsSealed selects Seal, which voids the height, or Proposer, which only exposes one producer.
	IsSealed bool
	Seal     Signature
	Proposer ProposerSignature
	// Parent is nil at pipeline depth 1.
	Parent *Header
	Named  Certificate
	Lists  []ListProposal
	Data   BucketData
	// Payouts is empty unless Header is an epoch's first. It is encoded only in version 3.
	Payouts Payouts
}

func (p *FraudProof) transcode(c *codec) {
	p.Header.transcode(c)
	const sealedFlag, parentFlag = 1, 2
	var flags uint8
	if p.IsSealed {
		flags |= sealedFlag
	}
	if p.Parent != nil {
		flags |= parentFlag
	}
	c.codeUint8(&flags)
	if flags > sealedFlag|parentFlag {
		c.fail("fraud proof flags are %d, expected 0 to 3", flags)
	}
	if c.isDecoding {
		if p.IsSealed, p.Parent = flags&sealedFlag != 0, nil; flags&parentFlag != 0 {
			p.Parent = &Header{}
		}
	}
	if p.IsSealed {
		c.codeFixed(p.Seal[:])
	} else {
		p.Proposer.transcode(c)
	}
	if p.Parent != nil {
		p.Parent.transcode(c)
	}
	p.Named.transcode(c)
	codeList(c, &p.Lists, MaxListSetSize, 16+len(Signature{}), (*ListProposal).transcode)
	p.Data.transcode(c)
	if p.Header.IsVersion3 {
		p.Payouts.transcode(c)
	}
}

// NewFraudProof returns the proof against a sealed block.
func NewFraudProof(block *BlockContext, seal Signature, data *BucketData) *FraudProof {
	proof := NewProposalFraudProof(block, ProposerSignature{}, data)
	proof.IsSealed, proof.Seal = true, seal
	return proof
}

// NewProposalFraudProof returns the proof against a block that one producer proposed.
func NewProposalFraudProof(block *BlockContext, proposer ProposerSignature, data *BucketData) *FraudProof {
	proof := &FraudProof{Header: block.Header, Proposer: proposer, Named: *block.Named, Lists: block.Lists, Data: *data, Payouts: block.payouts}
	if block.Epoch.GetDepth() > 1 {
		proof.Parent = &block.Parent
	}
	return proof
}

// GetParent returns the parent header that the proof holds at either pipeline depth.
func (p *FraudProof) GetParent() *Header { return cmp.Or(p.Parent, &p.Named.Header) }

// GetFraudEpoch returns the epoch of the proof's block. It follows from the parent, because the header's own number may be false.
func (c *Chain) GetFraudEpoch(proof *FraudProof) *Epoch {
	return c.GetChildEpoch(proof.GetParent())
}

// VerifyFraudProof returns the fraud that proof demonstrates, or an error if it demonstrates none.
// It does not verify the named certificate: the header commits to it, so its signers answer for it.
// They may be the producers of any epoch, so a node also needs FindHeaderEpoch.
func (c *Chain) VerifyFraudProof(proof *FraudProof) (*FraudError, error) {
	if proof.Parent != nil && c.GetDepth() == 1 {
		return nil, newInvalidError("the proof has a parent header, but the pipeline depth is 1")
	}
	block, err := newBlockContext(c, &proof.Header, proof.Parent, &proof.Named, proof.Lists, &proof.Payouts)
	if err != nil {
		return nil, err
	}
	if proof.IsSealed {
		err = block.Epoch.VerifySeal(&SealedHeader{Header: proof.Header, Seal: proof.Seal})
	} else {
		err = block.Epoch.VerifyProposerSignature(&proof.Header, &proof.Proposer)
	}
	if err != nil {
		return nil, err
	}
	_, err = VerifyBucket(block, &proof.Data)
	var fraud *FraudError
	switch {
	case errors.As(err, &fraud):
		return fraud, nil
	case err != nil:
		return nil, err
	}
	return nil, newInvalidError("bucket %d at height %d is valid", proof.Data.Bucket, proof.Header.Height)
}
