package protocol

// WithoutMinFee returns a copy of the epoch whose stateless checks accept any fee. A transfer that fails those is
// invalid in every block, whereas a fee below min_fee may have been valid in an earlier epoch.
func (e *Epoch) WithoutMinFee() *Epoch {
	epoch := *e
	epoch.MinFee = 0
	return &epoch
}
