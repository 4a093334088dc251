package protocol

// This file holds the methods that assume one epoch, for callers that have no Epoch yet. New code calls the methods of Epoch.

// NewCommittees is Epoch.NewCommittees in the genesis epoch.
func (c *Chain) NewCommittees(seed Hash) *Committees {
	return c.GetGenesisEpoch().NewCommittees(seed)
}

// VerifyVoidCertificate is Epoch.VerifyVoidCertificate in the genesis epoch.
func (c *Chain) VerifyVoidCertificate(void *VoidCertificate) error {
	return c.GetGenesisEpoch().VerifyVoidCertificate(void)
}

// CheckTransferFields is Epoch.CheckTransferFields in the genesis epoch.
func (c *Chain) CheckTransferFields(transfer *Transfer) error {
	return c.GetGenesisEpoch().CheckTransferFields(transfer)
}

// VerifyTransfers is Epoch.VerifyTransfers in the genesis epoch.
func (c *Chain) VerifyTransfers(transfers []Transfer) ([]Hash, []error) {
	return c.GetGenesisEpoch().VerifyTransfers(transfers)
}
