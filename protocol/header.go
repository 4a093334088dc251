package protocol

// Header commits to a whole block. Its hash is the block's identity.
type Header struct {
	ChainID Hash
	// Height counts attempts at a block, voided ones included.
	Height uint64
	// Number is the position in the final chain.
	Number uint64
	// TimestampMS is the Unix time in milliseconds at which the leader started to build the block.
	TimestampMS uint64
	ParentHash  Hash
	// ParentCertificateHash names a certificate of the block that Chain.GetNamedBlockHash gives.
	ParentCertificateHash Hash
	RegistryHash          Hash
	StateRoot             Hash
	TransactionCount      uint32
	DescriptorRoot        Hash
	// ResolvedListsHash is the hash of the list set in the named certificate.
	ResolvedListsHash Hash
}

func (h *Header) transcode(c *codec) {
	c.codeVersion()
	h.ChainID.transcode(c)
	c.codeUint64(&h.Height)
	c.codeUint64(&h.Number)
	c.codeUint64(&h.TimestampMS)
	h.ParentHash.transcode(c)
	h.ParentCertificateHash.transcode(c)
	h.RegistryHash.transcode(c)
	h.StateRoot.transcode(c)
	c.codeUint32(&h.TransactionCount)
	h.DescriptorRoot.transcode(c)
	h.ResolvedListsHash.transcode(c)
}

// Hash returns the block's identity.
func (h *Header) Hash() Hash { return hashEncoded(tagHeader, h) }

// InstanceID identifies one run of the ordering algorithm, which decides one header.
type InstanceID struct {
	Height uint64
	// ParentHash is zero at pipeline depth 1, where a height has only one parent.
	ParentHash Hash
}

// NewInstanceID returns the instance that orders a child of parentHash at height.
func (c *Chain) NewInstanceID(height uint64, parentHash Hash) InstanceID {
	if c.GetDepth() == 1 {
		return InstanceID{Height: height}
	}
	return InstanceID{height, parentHash}
}

// GetInstanceID returns the instance that orders header.
func (c *Chain) GetInstanceID(header *Header) InstanceID {
	return c.NewInstanceID(header.Height, header.ParentHash)
}

// GetNamedBlockHash returns the hash of the block whose certificate a child of parent must name.
func (c *Chain) GetNamedBlockHash(parent *Header) Hash {
	if c.GetDepth() == 1 || parent.Number == 0 {
		return parent.Hash()
	}
	return parent.ParentHash
}

// NewHeader returns the header of a child of parent with the given descriptors, one per bucket.
func (c *Chain) NewHeader(parent *Header, named *Certificate, height, timestampMS uint64, descriptors []Descriptor) Header {
	last := &descriptors[len(descriptors)-1]
	return Header{
		ChainID:               c.ID,
		Height:                height,
		Number:                parent.Number + 1,
		TimestampMS:           timestampMS,
		ParentHash:            parent.Hash(),
		ParentCertificateHash: named.Hash(),
		RegistryHash:          c.GetChildEpoch(parent).RegistryHash,
		StateRoot:             last.StateRoot,
		TransactionCount:      last.EndIndex,
		DescriptorRoot:        NewDescriptorTree(descriptors).Root(),
		ResolvedListsHash:     named.ListSet.Hash(),
	}
}

// SealedHeader is a header with the producers' threshold signature. A seal alone makes nothing final.
type SealedHeader struct {
	Header Header
	Seal   Signature
}

func (s *SealedHeader) transcode(c *codec) {
	s.Header.transcode(c)
	c.codeFixed(s.Seal[:])
}

// Seed returns the seed of the block's committees. A header has exactly one valid seal, so exactly one seed.
func (s *SealedHeader) Seed() Hash { return hashTagged(tagSeed, s.Seal[:]) }

// VerifySeal checks the producers' threshold signature.
func (e *Epoch) VerifySeal(sealed *SealedHeader) error {
	if !e.Scheme.VerifySeal(e.chain.BuildSealMessage(sealed.Header.Hash()), sealed.Seal) {
		return newInvalidError("seal at height %d is not the producers' signature for chain %s", sealed.Header.Height, e.chain.ID)
	}
	return nil
}

// ProposerSignature is a leader's signature of a header in one ordering round.
type ProposerSignature struct {
	Producer uint32
	Round    uint32
	// ValidRound is the round in which the header had a prevote quorum, or -1.
	ValidRound int32
	Signature  Ed25519Signature
}

func (p *ProposerSignature) transcode(c *codec) {
	validRound := uint32(p.ValidRound)
	c.codeUint32(&p.Producer)
	c.codeUint32(&p.Round)
	c.codeUint32(&validRound)
	c.codeFixed(p.Signature[:])
	if c.isDecoding {
		p.ValidRound = int32(validRound)
	}
}

// VerifyProposerSignature checks that the named producer proposed header. It does not check that it led the round.
func (e *Epoch) VerifyProposerSignature(header *Header, proposer *ProposerSignature) error {
	if int(proposer.Producer) >= len(e.Producers) {
		return newInvalidError("producer index %d is not below the producer count %d", proposer.Producer, len(e.Producers))
	}
	message := e.chain.BuildProposalMessage(e.chain.GetInstanceID(header), proposer.Round, proposer.ValidRound, header.Hash())
	if !e.Producers[proposer.Producer].NodeKey.Verify(message, proposer.Signature) {
		return newInvalidError("proposal at height %d is not signed by producer %d", header.Height, proposer.Producer)
	}
	return nil
}
