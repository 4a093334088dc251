package proposal

import (
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/protocol"
)

// newHeader returns the instance's header that announces nextEpochHash, unless it must repeat its parent's announcement.
// It is safe for concurrent use.
func (s *Candidates) newHeader(named *protocol.Certificate, timestampMS uint64, descriptors []protocol.Descriptor, nextEpochHash protocol.Hash) protocol.Header {
	header := s.Chain.NewHeader(s.Parent, named, s.Height, timestampMS, descriptors)
	if header.IsVersion3 && header.NextEpochHash == (protocol.Hash{}) {
		header.NextEpochHash = nextEpochHash
	}
	return header
}

// checkAnnouncement applies the hosts' rule before a prevote, because a seal that they refuse halts the chain.
// A prevote quorum has applied it already.
func (s *Candidates) checkAnnouncement(c *candidate) epochs.Verdict {
	if c.hasQuorum {
		return epochs.Accepted
	}
	return s.Epochs.CheckProposedAnnouncement(c.header, s.Parent)
}

// HandleEpochChange answers the validations that have waited for an approval or its update.
func (s *Candidates) HandleEpochChange() {
	for _, c := range s.candidates {
		s.Loop.Post(func() { s.reportValidity(c) })
	}
}
