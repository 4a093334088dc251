package signer

import (
	"cmp"

	"github.com/sitarapay/bucketchain/protocol"
)

// ListConfirmed returns the certified lists that votes must still cover.
func (s *Signer) ListConfirmed() []*protocol.CertifiedList {
	lists := make([]*protocol.CertifiedList, len(s.record.Confirmed))
	for index, entry := range s.record.Confirmed {
		lists[index] = &entry.List.value
	}
	return lists
}

// CheckAnchor returns an error unless proposals of anchor may be authored, acknowledged and confirmed.
func (s *Signer) CheckAnchor(anchor uint64) error {
	if err := cmp.Or(s.checkEnabled(), s.record.checkLastNumber(anchor+1)); err != nil {
		return err
	}
	if !s.record.isAnchorOpen(anchor) {
		return newRefusal("anchor %d is closed: the lowest anchor is %d and number %d has a vote", anchor, s.record.MinAnchor, s.record.VotedNumber)
	}
	return nil
}

// newAnchorChange returns the floors that follow from anchor being final. They keep the record bounded on a host
// that handles lists but does not vote.
func newAnchorChange(anchor uint64) *record {
	return &record{Floors: Floors{MinNumber: anchor, MinAnchor: max(anchor, 1) - 1}}
}

// recordProposal allows one proposal per author and anchor.
func (s *Signer) recordProposal(proposal *protocol.ListProposal) error {
	if err := s.CheckAnchor(proposal.Anchor); err != nil {
		return err
	}
	unsigned := *proposal
	unsigned.Signature = protocol.Signature{}
	entry := acknowledgement{Anchor: proposal.Anchor, Author: proposal.Author, ContentHash: unsigned.Hash()}
	if existing := s.record.findAcknowledgement(entry.Anchor, entry.Author); existing == nil {
		change := newAnchorChange(entry.Anchor)
		change.Acknowledgements = []acknowledgement{entry}
		s.apply(change)
	} else if *existing != entry {
		return newRefusal("another proposal of author %d is recorded for anchor %d", entry.Author, entry.Anchor)
	}
	return nil
}

// SignProposal signs as proposal.Author, a checker of this host. The caller knows that the anchor is final.
func (s *Signer) SignProposal(proposal *protocol.ListProposal, done func(protocol.Signature)) error {
	if err := s.recordProposal(proposal); err != nil {
		return err
	}
	s.sign(s.options.Chain.BuildListMessage(proposal), []uint32{proposal.Author}, done)
	return nil
}

// SignAcknowledgement signs for all of the host's checkers. The caller has verified proposal, and knows that its
// anchor is final.
func (s *Signer) SignAcknowledgement(proposal *protocol.ListProposal, done func(protocol.Signature)) error {
	if err := s.recordProposal(proposal); err != nil {
		return err
	}
	s.sign(s.options.Chain.BuildAcknowledgementMessage(proposal.Hash()), s.checkers, done)
	return nil
}

// SignConfirmation stores list and signs for all of the host's checkers. From then on SignVote enforces the list.
// The caller has verified list.
func (s *Signer) SignConfirmation(list *protocol.CertifiedList, done func(protocol.Signature)) error {
	if err := s.CheckAnchor(list.Proposal.Anchor); err != nil {
		return err
	}
	entry := newConfirmedList(list)
	if !s.record.hasConfirmed(entry.Hash) {
		change := newAnchorChange(entry.getAnchor())
		change.Confirmed = []confirmedList{entry}
		s.apply(change)
	}
	s.sign(s.options.Chain.BuildConfirmationMessage(entry.Hash), s.checkers, done)
	return nil
}
