package signer

import "github.com/sitarapay/bucketchain/protocol"

// SignSurvey signs an answer to a survey with all checkers. The signature only authenticates the answer and restricts
// no later one, so it needs neither a record nor Enable. Outside the pool of epoch, the host signs nothing.
func (s *Signer) SignSurvey(epoch *protocol.Epoch, root, claimsHash protocol.Hash, done func(signature protocol.Signature, hint []byte)) {
	keys := s.GetKeys(epoch)
	if keys.Err != nil {
		return
	}
	s.options.Loop.Go(func() func() {
		signature := s.computeSignature(keys, s.options.Chain.BuildSurveyMessage(root, claimsHash), keys.Checkers)
		hint := epoch.Scheme.ComputeHint(signature)
		return func() { done(signature, hint) }
	})
}
