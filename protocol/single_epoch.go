package protocol

// This file holds the methods that assume one epoch, for callers that have no Epoch yet. New code calls the methods of Epoch.

// ProducerQuorum is Epoch.ProducerQuorum in the genesis epoch.
func (c *Chain) ProducerQuorum() int { return Quorum(len(c.Producers)) }

// NewCommittees is Epoch.NewCommittees in the genesis epoch.
func (c *Chain) NewCommittees(seed Hash) *Committees {
	return c.GetGenesisEpoch().NewCommittees(seed)
}

// CheckVoteFields is Epoch.CheckVoteFields in the genesis epoch.
func (c *Chain) CheckVoteFields(vote *Vote) error {
	return c.GetGenesisEpoch().CheckVoteFields(vote)
}

// VerifyVote is Epoch.VerifyVote in the genesis epoch.
func (c *Chain) VerifyVote(sealed *SealedHeader, vote *Vote) error {
	return c.GetGenesisEpoch().VerifyVote(sealed, vote)
}

// VerifyVoidCertificate is Epoch.VerifyVoidCertificate in the genesis epoch.
func (c *Chain) VerifyVoidCertificate(void *VoidCertificate) error {
	return c.GetGenesisEpoch().VerifyVoidCertificate(void)
}

// VerifySeal is Epoch.VerifySeal in the genesis epoch.
func (c *Chain) VerifySeal(sealed *SealedHeader) error {
	return c.GetGenesisEpoch().VerifySeal(sealed)
}

// VerifyProposerSignature is Epoch.VerifyProposerSignature in the genesis epoch.
func (c *Chain) VerifyProposerSignature(header *Header, proposer *ProposerSignature) error {
	return c.GetGenesisEpoch().VerifyProposerSignature(header, proposer)
}

// VerifyCheckerSignature is Epoch.VerifyCheckerSignature in the genesis epoch.
func (c *Chain) VerifyCheckerSignature(signature Signature, groups ...SignerGroup) error {
	return c.GetGenesisEpoch().VerifyCheckerSignature(signature, groups...)
}

// VerifyQuorumSignature is Epoch.VerifyQuorumSignature in the genesis epoch.
func (c *Chain) VerifyQuorumSignature(message []byte, quorum *QuorumSignature) error {
	return c.GetGenesisEpoch().VerifyQuorumSignature(message, quorum)
}

// CheckListSet is Epoch.CheckListSet in the genesis epoch.
func (c *Chain) CheckListSet(set ListSet) error {
	return c.GetGenesisEpoch().CheckListSet(set)
}

// AreDescriptorsCommitted is Epoch.AreDescriptorsCommitted in the genesis epoch.
func (c *Chain) AreDescriptorsCommitted(header *Header, data *BucketData) bool {
	return c.GetGenesisEpoch().AreDescriptorsCommitted(header, data)
}

// CheckBucketCommitment is Epoch.CheckBucketCommitment in the genesis epoch.
func (c *Chain) CheckBucketCommitment(header *Header, data *BucketData) error {
	return c.GetGenesisEpoch().CheckBucketCommitment(header, data)
}

// CheckTransferFields is Epoch.CheckTransferFields in the genesis epoch.
func (c *Chain) CheckTransferFields(transfer *Transfer) error {
	return c.GetGenesisEpoch().CheckTransferFields(transfer)
}

// VerifyTransfers is Epoch.VerifyTransfers in the genesis epoch.
func (c *Chain) VerifyTransfers(transfers []Transfer) ([]Hash, []error) {
	return c.GetGenesisEpoch().VerifyTransfers(transfers)
}

// CheckerRange is Epoch.CheckerRange in the genesis epoch.
func (c *Chain) CheckerRange(host int) (first, end uint32) {
	return c.GetGenesisEpoch().CheckerRange(host)
}

// FindHost is Epoch.FindHost in the genesis epoch.
func (c *Chain) FindHost(checker uint32) int {
	return c.GetGenesisEpoch().FindHost(checker)
}
