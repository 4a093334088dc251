package checker

// RestoreLastNumber applies the last number of a stop statement that was stored outside the data directory.
// It runs on the loop, before Start.
func (h *Host) RestoreLastNumber(lastNumber uint64) { h.signer.RestoreLastNumber(lastNumber) }
