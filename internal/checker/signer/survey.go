package signer

import "github.com/sitarapay/bucketchain/protocol"

// SignSurvey signs an answer to a survey with all checkers. The signature only authenticates the answer and restricts
// no later one, so it needs neither a record nor Enable.
func (s *Signer) SignSurvey(root, claimsHash protocol.Hash, done func(signature protocol.Signature, hint []byte)) {
	s.options.Loop.Go(func() func() {
		signature := s.computeSignature(s.options.Chain.BuildSurveyMessage(root, claimsHash), s.checkers)
		hint := s.epoch.Scheme.ComputeHint(signature)
		return func() { done(signature, hint) }
	})
}
