package signer

import (
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// SignApproval approves an epoch for all of the host's checkers. The caller has checked and synced its update.
// Approvals never conflict, so they need no record, and a recovering host signs them too.
func (s *Signer) SignApproval(epochHash protocol.Hash, done func(protocol.Signature)) {
	if s.isStopped || s.record.Alarm != "" {
		return
	}
	message := protocol.BuildApprovalMessage(s.options.Chain.ID, epochHash)
	s.options.Loop.Go(func() func() {
		signature := s.computeSignature(message, s.checkers)
		return func() { done(signature) }
	})
}

// HasCheckerKey reports whether the host can sign for a bond with key.
func (s *Signer) HasCheckerKey(key protocol.BLSKey) bool {
	return slices.ContainsFunc(s.checkers, func(checker uint32) bool { return s.epoch.GetCheckerKey(checker) == key })
}
