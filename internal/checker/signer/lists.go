package signer

import (
	"cmp"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// ListConfirmed returns the recorded lists that votes must still cover.
func (s *Signer) ListConfirmed() []*protocol.CertifiedList {
	lists := make([]*protocol.CertifiedList, len(s.record.Confirmed))
	for index, entry := range s.record.Confirmed {
		lists[index] = &entry.List.value
	}
	return lists
}

// CheckSlot returns an error unless proposals of slot may be authored and acknowledged, and may become due.
func (s *Signer) CheckSlot(slot uint64) error {
	if err := s.checkAnchor(slot); err != nil {
		return err
	}
	if !s.record.isSlotOpen(s.options.Chain, slot) {
		return newRefusal("slot %d is closed: the lowest slot is %d and number %d has a vote", slot, s.record.MinSlot, s.record.VotedNumber)
	}
	return nil
}

func (s *Signer) checkAnchor(anchor uint64) error {
	return cmp.Or(s.checkEnabled(), s.getListKeys(anchor).Err, s.record.checkLastNumber(anchor+1))
}

// signForAll signs with all of the host's checkers in the epoch of slot, for which checkAnchor has passed.
func (s *Signer) signForAll(slot uint64, message []byte, done func(protocol.Signature)) {
	keys := s.getListKeys(slot)
	s.sign(keys, message, keys.Checkers, done)
}

// newSlotChange returns the floor that follows from slot being final. It keeps the record bounded on a host that
// handles lists but does not vote.
func newSlotChange(slot uint64) *record { return &record{Floors: Floors{MinNumber: slot}} }

// recordProposal allows one proposal per author and slot.
func (s *Signer) recordProposal(proposal *protocol.ListProposal) error {
	if err := s.CheckSlot(proposal.Slot); err != nil {
		return err
	}
	unsigned := *proposal
	unsigned.Signature = protocol.Signature{}
	entry := acknowledgement{Slot: proposal.Slot, Author: proposal.Author, ContentHash: unsigned.Hash()}
	if existing := s.record.findAcknowledgement(entry.Slot, entry.Author); existing == nil {
		change := newSlotChange(entry.Slot)
		change.Acknowledgements = []acknowledgement{entry}
		s.applyOrDefer(change)
	} else if *existing != entry {
		return newRefusal("another proposal of author %d is recorded for slot %d", entry.Author, entry.Slot)
	}
	return nil
}

// SignProposal signs as proposal.Author, a checker of this host. The caller knows that the slot is final.
func (s *Signer) SignProposal(proposal *protocol.ListProposal, done func(protocol.Signature)) error {
	if err := s.recordProposal(proposal); err != nil {
		return err
	}
	s.sign(s.getListKeys(proposal.Slot), s.options.Chain.BuildListMessage(proposal), []uint32{proposal.Author}, done)
	return nil
}

// SignAcknowledgement signs for all of the host's checkers. The caller has verified proposal, and knows that its
// slot is final.
func (s *Signer) SignAcknowledgement(proposal *protocol.ListProposal, done func(protocol.Signature)) error {
	if err := s.recordProposal(proposal); err != nil {
		return err
	}
	s.signForAll(proposal.Slot, s.options.Chain.BuildAcknowledgementMessage(proposal.Hash()), done)
	return nil
}

// RequireList makes a verified list due: SignVote enforces it from the first anchor that no earlier vote concerns,
// until a restart. It returns that anchor.
func (s *Signer) RequireList(list *protocol.CertifiedList) (firstAnchor uint64, err error) {
	entry := newRequiredList(list)
	if due := findList(s.dueLists, entry.Hash); due != nil {
		return due.getFirstAnchor(), nil
	}
	if err := s.CheckSlot(entry.getSlot()); err != nil {
		return 0, err
	}
	if s.record.VotedNumber > entry.getSlot()+1 {
		entry.FirstAnchor = s.record.VotedNumber - 1
	}
	s.dueLists = append(s.dueLists, entry)
	s.merge(newSlotChange(entry.getSlot()))
	return entry.getFirstAnchor(), nil
}

// SignConfirmation makes list due, stores it, and signs for all of the host's checkers. The caller has verified
// list, and knows that anchor is final.
func (s *Signer) SignConfirmation(list *protocol.CertifiedList, anchor uint64, done func(protocol.Signature)) error {
	firstAnchor, err := s.RequireList(list)
	if err := cmp.Or(err, s.checkAnchor(anchor)); err != nil {
		return err
	}
	if anchor < firstAnchor {
		return newRefusal("anchor %d is below the list's first anchor %d", anchor, firstAnchor)
	}
	hash := list.Proposal.Hash()
	if findList(s.record.Confirmed, hash) == nil {
		change := newSlotChange(list.Proposal.Slot)
		change.Confirmed = []requiredList{*findList(s.dueLists, hash)}
		s.applyOrDefer(change)
	}
	s.signForAll(anchor, s.options.Chain.BuildConfirmationMessage(hash, anchor), done)
	return nil
}

// EnforceList makes votes enforce a verified list from its slot on, as if this host had confirmed it for that anchor.
func (s *Signer) EnforceList(list *protocol.CertifiedList) {
	s.enforcedListCount++
	entry := newRequiredList(list)
	if recorded := findList(s.record.Confirmed, entry.Hash); recorded == nil || recorded.FirstAnchor != 0 {
		s.applyOrDefer(&record{Confirmed: []requiredList{entry}})
	}
}

// GetEnforcedListCount returns the count of calls of EnforceList. Only such a call can invalidate a list set on
// a number that the host has recorded for a vote.
func (s *Signer) GetEnforcedListCount() int { return s.enforcedListCount }

// SignResolvedConfirmation confirms a list that the final block with number has resolved. That needs no record.
func (s *Signer) SignResolvedConfirmation(hash protocol.Hash, number, anchor uint64, done func(protocol.Signature)) error {
	if err := s.checkAnchor(anchor); err != nil {
		return err
	}
	if number > anchor+protocol.ListDeadlineOffset {
		return newRefusal("the list is resolved in number %d, after the deadline of anchor %d", number, anchor)
	}
	s.signForAll(anchor, s.options.Chain.BuildConfirmationMessage(hash, anchor), done)
	return nil
}

// ReleaseLists stops enforcing the lists that a final block has resolved. A restart may undo that.
func (s *Signer) ReleaseLists(resolved protocol.ListSet) {
	isResolved := func(entry requiredList) bool { return slices.Contains(resolved, entry.Hash) }
	s.dueLists, s.record.Confirmed = slices.DeleteFunc(s.dueLists, isResolved), slices.DeleteFunc(s.record.Confirmed, isResolved)
}

// FindMissingLists returns the lists that votes on block must cover and that set lacks.
func (s *Signer) FindMissingLists(block Block, set protocol.ListSet) protocol.ListSet {
	var missing []protocol.Hash
	chain, number := s.options.Chain, block.getNumber()
	for _, entries := range [][]requiredList{s.dueLists, s.record.Confirmed} {
		for index := range entries {
			entry := &entries[index]
			epoch := chain.GetListEpoch(entry.getSlot())
			isRequired := number >= epoch.GetListVoteNumber(entry.getFirstAnchor()) && chain.IsListAllowed(entry.getSlot(), number)
			if isRequired && !slices.Contains(set, entry.Hash) && !slices.Contains(block.ResolvedLists, entry.Hash) {
				missing = append(missing, entry.Hash)
			}
		}
	}
	return protocol.NewListSet(missing...)
}
