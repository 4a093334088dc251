package inclusion

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// Once a draft has taken candidatesPerClass transfers of a class, which fill two lists, a host may still forward forwardQuota.
	candidatesPerClass = 2 * protocol.MaxListTransactionsLimit
	forwardQuota       = 8
)

// author runs the proposals of this host's checkers.
type author struct {
	*shared
	verifier    *aggregator.Verifier
	pacer       *pacer
	drafts      []*draft
	collections []*collection
}

// draft gathers the transfers for one proposal.
type draft struct {
	proposalKey
	candidates []*candidate
	byID       map[protocol.Hash]*candidate
	// counts holds the candidates of each class that each host has forwarded, and totalCounts their sums.
	counts      map[wire.Peer][classCount]int
	totalCounts [classCount]int
	isProposed  bool
	// spacing is that of the scheduled turn, or 0.
	spacing    time.Duration
	cancelTurn func()
}

func (a *author) isBusy() bool {
	return len(a.collections) > 0 || slices.ContainsFunc(a.drafts, func(draft *draft) bool { return len(draft.candidates) > 0 })
}

func (a *author) handleForward(sender wire.Peer, forward *wire.ListForward) {
	lookahead := a.GetCurrentEpoch().GetOpenSlotCount()
	a.fetchCertificate(sender, forward.Slot-min(forward.Slot, 2*lookahead-1))
	if forward.Slot < a.getFirstOpenSlot() || forward.Slot > a.finalNumber+2*lookahead || a.Verifications.IsBanned(sender) ||
		!slices.Contains(a.getAuthors(forward.Slot), forward.Author) || a.getAuthorPeer(forward.Slot, forward.Author) != a.Self {
		return
	}
	a.hold.enable()
	var accepted []*candidate
	var missed *protocol.InclusionList
	draft, source := a.openDraft(proposalKey{forward.Slot, forward.Author}), strconv.Itoa(int(sender))
	for _, forwarded := range forward.Candidates[:min(len(forward.Candidates), classCount*a.Chain.GetListEpoch(forward.Slot).GetListLengthLimit())] {
		entry := &candidate{ListCandidate: forwarded, id: forwarded.Transfer.ComputeID(a.Chain.ID), source: source}
		if list := a.listed[entry.id]; list != nil {
			missed = list
		}
		if draft.admitCandidate(sender, entry) {
			accepted = append(accepted, entry)
		}
	}
	if missed != nil {
		a.reply(&wire.ListConfirmed{ProposalHash: missed.Proposal.Hash(), Anchor: missed.Anchor, Quorum: missed.Quorum}, sender)
	}
	if len(accepted) > 0 {
		a.Verify(sender, verification.Key{}, func() error { return a.verifyCandidates(forward.Slot, accepted) }, func() {
			for _, entry := range accepted {
				draft.addCandidate(entry)
			}
			a.scheduleProposal(draft)
		})
	}
}

// verifyCandidates runs outside the loop.
func (a *author) verifyCandidates(slot uint64, candidates []*candidate) error {
	transfers := make([]protocol.Transfer, len(candidates))
	for index, entry := range candidates {
		transfers[index] = entry.Transfer
	}
	if _, errs := a.Chain.GetListEpoch(slot).VerifyTransfers(transfers); errors.Join(errs...) != nil {
		return errors.Join(errs...)
	}
	for _, entry := range candidates {
		if err := a.funds.verifyFunds(&entry.ListCandidate); err != nil {
			return err
		}
		if entry.FundsProof != nil {
			// Only the class matters from here on.
			entry.FundsCertificate, entry.FundsProof = nil, &protocol.AccountProof{}
		}
	}
	return nil
}

func (a *author) openDraft(key proposalKey) *draft {
	if index := slices.IndexFunc(a.drafts, func(draft *draft) bool { return draft.proposalKey == key }); index >= 0 {
		return a.drafts[index]
	}
	opened := &draft{proposalKey: key, byID: map[protocol.Hash]*candidate{}, counts: map[wire.Peer][classCount]int{}}
	a.drafts = append(a.drafts, opened)
	return opened
}

// isImprovedBy reports whether entry is new, or adds a funds proof.
func (d *draft) isImprovedBy(entry *candidate) bool {
	existing := d.byID[entry.id]
	return !d.isProposed && (existing == nil || getClass(&entry.ListCandidate) < getClass(&existing.ListCandidate))
}

// admitCandidate notes that sender awaits the list, and reports whether entry is worth its verification.
func (d *draft) admitCandidate(sender wire.Peer, entry *candidate) bool {
	counts, class := d.counts[sender], getClass(&entry.ListCandidate)
	isAccepted := d.isImprovedBy(entry) && (d.totalCounts[class] < candidatesPerClass || counts[class] < forwardQuota)
	if isAccepted {
		counts[class]++
		d.totalCounts[class]++
	}
	d.counts[sender] = counts
	return isAccepted
}

func (d *draft) addCandidate(entry *candidate) {
	switch existing := d.byID[entry.id]; {
	case !d.isImprovedBy(entry):
	case existing == nil:
		d.byID[entry.id], d.candidates = entry, append(d.candidates, entry)
	default:
		*existing = *entry
	}
}

func (d *draft) removeCandidates(isMatch func(id protocol.Hash) bool) {
	d.candidates = slices.DeleteFunc(d.candidates, func(entry *candidate) bool {
		if isMatch(entry.id) {
			delete(d.byID, entry.id)
		}
		return d.byID[entry.id] == nil
	})
}

func (a *author) dropCandidates(ids []protocol.Hash) {
	for _, draft := range a.drafts {
		draft.removeCandidates(func(id protocol.Hash) bool { return slices.Contains(ids, id) })
	}
}

// scheduleProposal moves the draft's turn whenever its spacing changes.
func (a *author) scheduleProposal(draft *draft) {
	if len(draft.candidates) == 0 || draft.slot > a.finalNumber || a.Signer.CheckSlot(draft.slot) != nil {
		return
	}
	if spacing := a.pacer.getSpacing(draft.candidates); spacing != draft.spacing {
		if draft.spacing != 0 {
			draft.cancelTurn()
		}
		draft.spacing = spacing
		draft.cancelTurn = a.Loop.After(a.pacer.getTurnDelay(draft.proposalKey, spacing), func() { a.proposeDraft(draft) })
	}
}

// handleProposal takes each new verified proposal of any author, and again once it is certified.
func (a *author) handleProposal(proposal *protocol.ListProposal, isCertified bool) {
	a.pacer.recordProposal(proposal, isCertified)
	for _, draft := range a.drafts {
		a.scheduleProposal(draft)
	}
}

func (a *author) proposeDraft(draft *draft) {
	// A transfer whose deadline has passed may be listed again, because it may have been skipped.
	draft.removeCandidates(func(id protocol.Hash) bool { return a.listed[id] != nil && a.listed[id].Deadline() > a.finalNumber })
	candidates := draft.candidates
	if draft.spacing = 0; len(candidates) == 0 || draft.slot < a.getFirstOpenSlot() || !a.pacer.isTurnNeeded(candidates) {
		return
	}
	draft.isProposed, draft.candidates, draft.byID = true, nil, nil
	// All authors have much the same candidates, and must not all choose the same ones.
	a.Random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	proposal := protocol.ListProposal{Slot: draft.slot, Author: draft.author}
	for _, index := range rankCandidates(candidates)[:min(len(candidates), a.Chain.GetListEpoch(draft.slot).GetListLengthLimit())] {
		proposal.Transfers = append(proposal.Transfers, candidates[index].Transfer)
	}
	err := a.Signer.SignProposal(&proposal, func(signature protocol.Signature) {
		proposal.Signature = signature
		isForwarder := func(peer wire.Peer) bool { _, exists := draft.counts[peer]; return exists }
		a.collections = append(a.collections, startCollection(a.shared, a.verifier, proposal, isForwarder))
	})
	if err != nil {
		a.Logger.Debug("not proposing a list", "slot", draft.slot, "author", draft.author, "reason", err)
	}
}

func (a *author) handleSignature(sender wire.Peer, message *wire.ListSignature) {
	for _, collection := range a.collections {
		if collection.hash == message.ProposalHash {
			collection.addSignature(sender, message)
		}
	}
}

// advanceDrafts starts the proposals whose slot has opened, drops those whose slot has closed, and repeats requests.
func (a *author) advanceDrafts() {
	a.drafts = slices.DeleteFunc(a.drafts, func(draft *draft) bool { return draft.slot < a.getFirstOpenSlot() })
	for _, draft := range a.drafts {
		a.scheduleProposal(draft)
	}
	a.collections = slices.DeleteFunc(a.collections, func(collection *collection) bool {
		collection.advance()
		return collection.isClosed
	})
}
