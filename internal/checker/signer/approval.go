package signer

import "github.com/sitarapay/bucketchain/protocol"

// SignApproval approves the epoch after the latest for all of the host's checkers. The caller has checked and synced its update.
// Approvals never conflict, so they need no record, and a recovering host signs them too.
func (s *Signer) SignApproval(epochHash protocol.Hash, done func(protocol.Signature)) {
	keys := s.GetKeys(s.options.Chain.GetLatestEpoch())
	if keys.Err != nil || s.isStopped || s.record.Alarm != "" {
		return
	}
	message := protocol.BuildApprovalMessage(s.options.Chain.ID, epochHash)
	s.options.Loop.Go(func() func() {
		signature := s.computeSignature(keys, message, keys.Checkers)
		return func() { done(signature) }
	})
}
