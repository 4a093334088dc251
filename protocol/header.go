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
	// RegistryHash is Epoch.RegistryHash, which version 3 calls epoch_hash.
	RegistryHash     Hash
	StateRoot        Hash
	TransactionCount uint32
	DescriptorRoot   Hash
	// ResolvedListsHash is the hash of the list set in the named certificate.
	ResolvedListsHash Hash
	// IsVersion3 selects the encoding that has NextEpochHash. Versions 1 and 2 share the other.
	IsVersion3 bool
	// NextEpochHash is zero until a header announces the next EpochRecord. The epoch's later headers repeat it.
	NextEpochHash Hash
}

func (h *Header) transcode(c *codec) {
	version := uint8(Version)
	if h.IsVersion3 {
		version = Version3
	}
	c.codeUint8(&version)
	if version != Version && version != Version3 {
		c.fail("version is %d, expected %d or %d", version, Version, Version3)
	}
	if c.isDecoding {
		h.IsVersion3 = version == Version3
	}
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
	if h.IsVersion3 {
		h.NextEpochHash.transcode(c)
	}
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
	last, epoch := &descriptors[len(descriptors)-1], c.GetChildEpoch(parent)
	return Header{
		ChainID:               c.ID,
		Height:                height,
		Number:                parent.Number + 1,
		TimestampMS:           timestampMS,
		ParentHash:            parent.Hash(),
		ParentCertificateHash: named.Hash(),
		RegistryHash:          epoch.RegistryHash,
		IsVersion3:            epoch.isVersion3,
		NextEpochHash:         epoch.getAnnouncedHash(parent),
		StateRoot:             last.StateRoot,
		TransactionCount:      last.EndIndex,
		DescriptorRoot:        NewDescriptorTree(descriptors).Root(),
		ResolvedListsHash:     named.ListSet.Hash(),
	}
}

// getAnnouncedHash returns the NextEpochHash that a child of parent must repeat, or zero. e is the child's epoch.
func (e *Epoch) getAnnouncedHash(parent *Header) Hash {
	if parent.Number < e.FirstNumber {
		return Hash{}
	}
	return parent.NextEpochHash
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
	if err := e.checkHeaderVersion(&sealed.Header); err != nil {
		return err
	}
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
	if err := e.checkHeaderVersion(header); err != nil {
		return err
	}
	if int(proposer.Producer) >= len(e.Producers) {
		return newInvalidError("producer index %d is not below the producer count %d", proposer.Producer, len(e.Producers))
	}
	message := e.chain.BuildProposalMessage(e.chain.GetInstanceID(header), proposer.Round, proposer.ValidRound, header.Hash())
	if !e.Producers[proposer.Producer].NodeKey.Verify(message, proposer.Signature) {
		return newInvalidError("proposal at height %d is not signed by producer %d", header.Height, proposer.Producer)
	}
	return nil
}
