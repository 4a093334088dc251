package liststore

import (
	"maps"

	"github.com/sitarapay/bucketchain/protocol"
)

// recentSetCount plus the list window bounds the list sets that are matched with final headers. Either may arrive first.
const recentSetCount = 32

// recentSet is what is known of the list set with some hash.
type recentSet struct {
	// set is nil while only a header has named the hash.
	set protocol.ListSet
	// resolvedNumber is that of a final header with the hash, or 0.
	resolvedNumber uint64
}

// HandleCertificate takes every verified certificate.
func (s *Store) HandleCertificate(certificate *protocol.Certificate) {
	header := &certificate.Header
	if window := int(s.options.Chain.GetLatestEpoch().GetListWindow()); window > s.window {
		s.window = window
		s.recentSets.Resize(recentSetCount + window)
		s.deadlines.certificates.Resize(s.getCertificateCacheSize())
	}
	s.AddListSet(certificate.ListSet)
	s.updateSet(header.ResolvedListsHash, recentSet{s.FindListSet(header.ResolvedListsHash), header.Number})
	s.deadlines.addCertificate(certificate)
	s.advance(header.Number)
	maps.DeleteFunc(s.resolvedNumbers, func(_ protocol.Hash, number uint64) bool {
		return number+s.options.Chain.GetEpoch(number).GetListWindow() < s.finalNumber
	})
}

// AddListSet takes a set that a header may resolve, since the header has only its hash.
func (s *Store) AddListSet(set protocol.ListSet) {
	hash := set.Hash()
	known, _ := s.recentSets.Get(hash)
	s.updateSet(hash, recentSet{set, known.resolvedNumber})
}

func (s *Store) updateSet(hash protocol.Hash, known recentSet) {
	s.recentSets.Add(hash, known)
	if len(known.set) > 0 && known.resolvedNumber > 0 {
		s.markResolved(known.set, known.resolvedNumber)
	}
}

func (s *Store) markResolved(set protocol.ListSet, number uint64) {
	for _, hash := range set {
		if earlier, exists := s.resolvedNumbers[hash]; !exists || number < earlier {
			s.resolvedNumbers[hash] = number
		}
	}
	if s.options.OnResolved != nil {
		s.options.OnResolved(set)
	}
}

// FindListSet returns the recent set with hash, or nil.
func (s *Store) FindListSet(hash protocol.Hash) protocol.ListSet {
	known, _ := s.recentSets.Get(hash)
	return known.set
}

// GetResolvedNumber returns the lowest final number that is known to resolve the list with hash, or 0.
func (s *Store) GetResolvedNumber(hash protocol.Hash) uint64 { return s.resolvedNumbers[hash] }
