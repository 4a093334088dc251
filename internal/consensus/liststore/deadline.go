package liststore

import (
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// checkDeadlines reports a confirmed list that the final blocks provably ignored. It runs before lists expire.
func (s *Store) checkDeadlines(finalNumber uint64) {
	chain := s.options.Chain
	for _, list := range s.lists {
		if list.confirmed == nil || s.options.OnMissed == nil {
			continue
		}
		lastNumber, resolvedNumber := chain.GetLastResolvingNumber(list.confirmed), s.resolvedNumbers[list.Hash]
		if lastNumber <= finalNumber && (resolvedNumber == 0 || resolvedNumber > lastNumber) && chain.IsDeadlineMissed(list.confirmed, s.getResolvedSet) {
			s.options.OnMissed(fmt.Sprintf("number %d is final, but no block has resolved inclusion list %s by that deadline", lastNumber, list.Hash))
		}
	}
}

func (s *Store) getResolvedSet(number uint64) (protocol.ListSet, bool) {
	hash, _ := s.resolvedHashes.Get(number)
	set := s.FindListSet(hash)
	return set, set.Hash() == hash
}
