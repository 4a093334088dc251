package protocol

import "fmt"

// Vote is the aggregate vote of some of one host's checkers in one draw.
// The sealed header fixes each signer's bucket and that bucket's root.
type Vote struct {
	HeaderHash  Hash
	ListSetHash Hash
	Draw        uint32
	// Checkers holds pool indexes in ascending order.
	Checkers  []uint32
	Signature Signature
}

func (v *Vote) transcode(c *codec) {
	v.HeaderHash.transcode(c)
	v.ListSetHash.transcode(c)
	c.codeUint32(&v.Draw)
	codeList(c, &v.Checkers, MaxCheckerCount, 4, func(checker *uint32, c *codec) { c.codeUint32(checker) })
	c.codeFixed(v.Signature[:])
}

// CheckVoteFields checks that the draw and the checker list are in range, ascending and not empty.
func (e *Epoch) CheckVoteFields(vote *Vote) error {
	if vote.Draw >= e.MaxDraws || len(vote.Checkers) == 0 {
		return newInvalidError("vote has draw %d and %d checkers, expected a draw below %d and a checker", vote.Draw, len(vote.Checkers), e.MaxDraws)
	}
	for index, checker := range vote.Checkers {
		if checker >= e.CheckerCount || index > 0 && checker <= vote.Checkers[index-1] {
			return newInvalidError("checker %d of a vote is out of range or out of order", checker)
		}
	}
	return nil
}

// VerifyVote checks that vote is signed for sealed. It does not verify the seal.
func (e *Epoch) VerifyVote(sealed *SealedHeader, vote *Vote) error {
	if err := e.CheckVoteFields(vote); err != nil {
		return err
	}
	if vote.HeaderHash != sealed.Header.Hash() {
		return newInvalidError("vote is for header %s, expected %s", vote.HeaderHash, sealed.Header.Hash())
	}
	message := e.chain.BuildVoteMessage(vote.HeaderHash, sealed.Seed(), vote.ListSetHash, vote.Draw)
	return e.VerifyCheckerSignature(vote.Signature, SignerGroup{Message: message, Checkers: vote.Checkers})
}

// VoidCertificate proves that a pool quorum saw a fraud proof against the header at Height, which is then skipped.
type VoidCertificate struct {
	Height     uint64
	HeaderHash Hash
	ParentHash Hash
	Quorum     QuorumSignature
}

func (v *VoidCertificate) transcode(c *codec) {
	c.codeUint64(&v.Height)
	v.HeaderHash.transcode(c)
	v.ParentHash.transcode(c)
	v.Quorum.transcode(c)
}

// VerifyVoidCertificate checks the pool quorum of void votes. e is the epoch of a child of the void's parent.
func (e *Epoch) VerifyVoidCertificate(void *VoidCertificate) error {
	if err := e.VerifyQuorumSignature(e.buildVoidMessage(void.Height, void.HeaderHash, void.ParentHash), &void.Quorum); err != nil {
		return fmt.Errorf("void certificate of height %d: %w", void.Height, err)
	}
	return nil
}

// CheckSuccession checks that parent certifies the parent of header, and that the height follows the parent's or a
// voided height with the same parent. At pipeline depth 1, header must also name parent. void may be nil.
// It verifies neither certificate.
func (c *Chain) CheckSuccession(header *Header, parent *Certificate, void *VoidCertificate) error {
	if header.ParentHash != parent.Header.Hash() || c.GetDepth() == 1 && header.ParentCertificateHash != parent.Hash() {
		return newInvalidError("header at height %d does not follow this certificate of number %d", header.Height, parent.Header.Number)
	}
	followsVoid := void != nil && void.Height+1 == header.Height && void.ParentHash == header.ParentHash
	if header.Height != parent.Header.Height+1 && !followsVoid {
		return newInvalidError("height %d follows neither the parent's height %d nor a void certificate", header.Height, parent.Header.Height)
	}
	return nil
}
