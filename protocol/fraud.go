package protocol

import "errors"

// FraudProof holds exactly the inputs on which VerifyBucket fails, under the signature of those who vouched for them.
type FraudProof struct {
	Header Header
	// IsSealed selects Seal, which voids the height, or Proposer, which only exposes one producer.
	IsSealed bool
	Seal     Signature
	Proposer ProposerSignature
	Parent   Certificate
	Lists    []ListProposal
	Data     BucketData
}

func (p *FraudProof) transcode(c *codec) {
	p.Header.transcode(c)
	c.codeBool(&p.IsSealed)
	if p.IsSealed {
		c.codeFixed(p.Seal[:])
	} else {
		p.Proposer.transcode(c)
	}
	p.Parent.transcode(c)
	codeList(c, &p.Lists, MaxListAuthorCount, 16+len(Signature{}), (*ListProposal).transcode)
	p.Data.transcode(c)
}

// NewFraudProof returns the proof against a sealed block.
func NewFraudProof(block *BlockContext, seal Signature, data *BucketData) *FraudProof {
	return &FraudProof{Header: block.Header, IsSealed: true, Seal: seal, Parent: *block.Parent, Lists: block.Lists, Data: *data}
}

// NewProposalFraudProof returns the proof against a block that one producer proposed.
func NewProposalFraudProof(block *BlockContext, proposer ProposerSignature, data *BucketData) *FraudProof {
	return &FraudProof{Header: block.Header, Proposer: proposer, Parent: *block.Parent, Lists: block.Lists, Data: *data}
}

// VerifyFraudProof returns the fraud that proof demonstrates, or an error if it demonstrates none.
// It does not verify the parent certificate: the header commits to it, so its signers answer for it.
func (c *Chain) VerifyFraudProof(proof *FraudProof) (*FraudError, error) {
	block, err := c.NewBlockContext(&proof.Header, &proof.Parent, proof.Lists)
	if err != nil {
		return nil, err
	}
	if proof.IsSealed {
		err = c.VerifySeal(&SealedHeader{Header: proof.Header, Seal: proof.Seal})
	} else {
		err = c.VerifyProposerSignature(&proof.Header, &proof.Proposer)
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
