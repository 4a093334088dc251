package verification

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/protocol"
)

const validSealCount = 64

type sealKey struct {
	message string
	seal    protocol.Signature
}

// sealCachingScheme remembers valid seals, which recur in certificates, fraud proofs and evidence.
type sealCachingScheme struct {
	protocol.Scheme
	valid *lru.Cache[sealKey, struct{}]
}

// CacheSeals returns a copy of chain that verifies each recent valid seal once, or chain itself if it does.
func CacheSeals(chain *protocol.Chain) *protocol.Chain {
	if _, isCaching := chain.GetLatestEpoch().Scheme.(*sealCachingScheme); isCaching {
		return chain
	}
	return chain.WrapSchemes(func(scheme protocol.Scheme) protocol.Scheme {
		return &sealCachingScheme{Scheme: scheme, valid: NewCache[sealKey, struct{}](validSealCount)}
	})
}

func (s *sealCachingScheme) VerifySeal(message []byte, seal protocol.Signature) bool {
	key := sealKey{string(message), seal}
	if s.valid.Contains(key) {
		return true
	}
	isValid := s.Scheme.VerifySeal(message, seal)
	if isValid {
		s.valid.Add(key, struct{}{})
	}
	return isValid
}
