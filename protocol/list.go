package protocol

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// ListProposal is an author's list of transfers for one slot. It binds nobody until a pool quorum confirms it.
type ListProposal struct {
	// Slot is the final number that drew the author.
	Slot uint64
	// Author is the pool index of one of SampleAuthors(Slot).
	Author    uint32
	Transfers []Transfer
	Signature Signature
}

func (p *ListProposal) transcode(c *codec) {
	c.codeUint64(&p.Slot)
	c.codeUint32(&p.Author)
	codeList(c, &p.Transfers, MaxListTransactionsLimit, MinTransferSize, (*Transfer).transcode)
	c.codeFixed(p.Signature[:])
}

// Hash returns the hash of the full bytes, signatures included.
func (p *ListProposal) Hash() Hash { return hashEncoded(tagListProposal, p) }

// GetFirstNumber returns the lowest number that can resolve the list. An earlier skipped result is another list's.
func (p *ListProposal) GetFirstNumber() uint64 { return p.Slot + ListDeadlineOffset }

// VerifyListProposal makes every check that precedes an acknowledgement, apart from uniqueness and timing.
func (c *Chain) VerifyListProposal(proposal *ListProposal) error {
	epoch := c.GetListEpoch(proposal.Slot)
	if count := len(proposal.Transfers); count == 0 || count > epoch.GetListLengthLimit() {
		return newInvalidError("list has %d transactions, expected 1 to %d", count, epoch.GetListLengthLimit())
	}
	if !slices.Contains(c.SampleAuthors(proposal.Slot), proposal.Author) {
		return newInvalidError("checker %d is not an author for slot %d", proposal.Author, proposal.Slot)
	}
	if err := epoch.verifyAuthorSignature(proposal); err != nil {
		return err
	}
	_, errs := epoch.VerifyTransfers(proposal.Transfers)
	for index, err := range errs {
		if err != nil {
			return fmt.Errorf("listed transaction %d: %w", index, err)
		}
	}
	return nil
}

func (e *Epoch) verifyAuthorSignature(proposal *ListProposal) error {
	if proposal.Author >= e.CheckerCount {
		return newInvalidError("author %d is not below checker_count %d", proposal.Author, e.CheckerCount)
	}
	if err := e.checkKindsExist(proposal.Transfers); err != nil {
		return err
	}
	author := SignerGroup{Message: e.chain.BuildListMessage(proposal), Checkers: []uint32{proposal.Author}}
	return e.VerifyCheckerSignature(proposal.Signature, author)
}

// CertifiedList is a proposal with a pool quorum of acknowledgements, so its author has no other for the slot.
type CertifiedList struct {
	Proposal ListProposal
	Quorum   QuorumSignature
}

func (l *CertifiedList) transcode(c *codec) {
	l.Proposal.transcode(c)
	l.Quorum.transcode(c)
}

// VerifyCertifiedList checks the acknowledgements. Their honest signers have verified the proposal.
func (c *Chain) VerifyCertifiedList(list *CertifiedList) error {
	return c.GetListEpoch(list.Proposal.Slot).verifyListQuorum(&list.Proposal, c.BuildAcknowledgementMessage(list.Proposal.Hash()), &list.Quorum)
}

func (e *Epoch) verifyListQuorum(proposal *ListProposal, message []byte, quorum *QuorumSignature) error {
	if err := e.checkKindsExist(proposal.Transfers); err != nil {
		return err
	}
	return e.VerifyQuorumSignature(message, quorum)
}

// InclusionList is a proposal with a pool quorum of confirmations. Its transactions are in a final block
// up to the number Deadline, which may be final already, or no block with that number becomes final.
type InclusionList struct {
	Proposal ListProposal
	Quorum   QuorumSignature
	// Anchor is the final number that the confirmations name. In version 1 it is Proposal.Slot.
	Anchor uint64
}

// transcode omits an anchor that equals the slot, so the list must end its encoding.
func (l *InclusionList) transcode(c *codec) {
	l.Proposal.transcode(c)
	l.Quorum.transcode(c)
	if c.isDecoding && len(c.data) == 0 {
		l.Anchor = l.Proposal.Slot
	} else if c.isDecoding || l.Anchor != l.Proposal.Slot {
		c.codeUint64(&l.Anchor)
		if l.Anchor <= l.Proposal.Slot {
			c.fail("anchor is %d, expected none or one above the slot %d", l.Anchor, l.Proposal.Slot)
		}
	}
}

// Deadline returns the number of the last block that can hold the listed transactions.
func (l *InclusionList) Deadline() uint64 { return l.Anchor + ListDeadlineOffset }

// VerifyInclusionList checks the confirmations.
func (c *Chain) VerifyInclusionList(list *InclusionList) error {
	if err := c.CheckAnchor(list.Proposal.Slot, list.Anchor); err != nil {
		return err
	}
	return c.GetListEpoch(list.Proposal.Slot).verifyListQuorum(&list.Proposal, c.BuildConfirmationMessage(list.Proposal.Hash(), list.Anchor), &list.Quorum)
}

// CheckAnchor checks that a list of slot can have anchor.
func (c *Chain) CheckAnchor(slot, anchor uint64) error {
	epoch := c.GetListEpoch(slot)
	if anchor < slot || anchor > slot && epoch.GetVersion() == 1 {
		return newInvalidError("a list of slot %d cannot have anchor %d in version %d", slot, anchor, epoch.GetVersion())
	}
	return nil
}

// ListSet holds the hashes of the certified proposals that a block's votes cover, in ascending order.
type ListSet []Hash

// NewListSet returns the canonical set of hashes.
func NewListSet(hashes ...Hash) ListSet {
	return slices.Compact(slices.SortedFunc(slices.Values(hashes), compareHashes))
}

func compareHashes(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

func (s *ListSet) transcode(c *codec) { c.codeHashes((*[]Hash)(s), MaxListSetSize) }

// Hash returns the hash that votes and headers hold.
func (s ListSet) Hash() Hash { return hashEncoded(tagListSet, &s) }

// CheckListSet checks that set is strictly ascending and has at most GetListSetLimit elements.
func (e *Epoch) CheckListSet(set ListSet) error {
	if len(set) > e.GetListSetLimit() || !slices.Equal(set, NewListSet(set...)) {
		return newInvalidError("list set of %d hashes is not strictly ascending or exceeds the limit of %d", len(set), e.GetListSetLimit())
	}
	return nil
}

// MergeLists returns the transactions that a block must begin with: those of lists, sorted by sender, nonce and ID.
// Of transactions with one ID it keeps the one with the lowest signature bytes.
func (c *Chain) MergeLists(lists []ListProposal) []Transfer {
	type entry struct {
		transfer *Transfer
		id       Hash
	}
	var entries []entry
	for _, list := range lists {
		for index := range list.Transfers {
			entries = append(entries, entry{&list.Transfers[index], list.Transfers[index].ComputeID(c.ID)})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(
			bytes.Compare(a.transfer.Sender[:], b.transfer.Sender[:]),
			cmp.Compare(a.transfer.Nonce, b.transfer.Nonce),
			compareHashes(a.id, b.id),
			compareSignatures(a.transfer, b.transfer))
	})
	var merged []Transfer
	for _, unique := range slices.CompactFunc(entries, func(a, b entry) bool { return a.id == b.id }) {
		merged = append(merged, *unique.transfer)
	}
	return merged
}
