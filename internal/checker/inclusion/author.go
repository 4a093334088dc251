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
	// Once a pending proposal has taken candidatesPerClass transfers of a class, which fill two lists, a host may still forward forwardQuota.
	candidatesPerClass = 2 * protocol.MaxListTransactionsLimit
	forwardQuota       = 8
)

// author runs the proposals of this host's checkers.
type author struct {
	*componentState
	verifier         *aggregator.Verifier
	pacer            *pacer
	pendingProposals []*pendingProposal
	collections      []*collection
}

// pendingProposal gathers the transfers for one proposal.
type pendingProposal struct {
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
	return len(a.collections) > 0 || slices.ContainsFunc(a.pendingProposals, func(pending *pendingProposal) bool { return len(pending.candidates) > 0 })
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
	pending, source := a.openProposal(proposalKey{forward.Slot, forward.Author}), strconv.Itoa(int(sender))
	limit := classCount * a.Chain.GetListEpoch(forward.Slot).GetListLengthLimit()
	for _, forwarded := range a.selectListable(forward.Slot, forward.Candidates[:min(len(forward.Candidates), limit)]) {
		entry := &candidate{ListCandidate: forwarded, id: forwarded.Transfer.ComputeID(a.Chain.ID), source: source}
		if list := a.listed[entry.id]; list != nil {
			missed = list
		}
		if pending.admitCandidate(sender, entry) {
			accepted = append(accepted, entry)
		}
	}
	if missed != nil {
		a.reply(&wire.ListConfirmed{ProposalHash: missed.Proposal.Hash(), Anchor: missed.Anchor, Quorum: missed.Quorum}, sender)
	}
	if len(accepted) > 0 {
		a.Verify(sender, verification.Key{}, func() error { return a.verifyCandidates(forward.Slot, accepted) }, func() {
			for _, entry := range accepted {
				pending.addCandidate(entry)
			}
			a.scheduleProposal(pending)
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

func (a *author) openProposal(key proposalKey) *pendingProposal {
	if index := slices.IndexFunc(a.pendingProposals, func(pending *pendingProposal) bool { return pending.proposalKey == key }); index >= 0 {
		return a.pendingProposals[index]
	}
	opened := &pendingProposal{proposalKey: key, byID: map[protocol.Hash]*candidate{}, counts: map[wire.Peer][classCount]int{}}
	a.pendingProposals = append(a.pendingProposals, opened)
	return opened
}

// isImprovedBy reports whether entry is new, or adds a funds proof.
func (p *pendingProposal) isImprovedBy(entry *candidate) bool {
	existing := p.byID[entry.id]
	return !p.isProposed && (existing == nil || getClass(&entry.ListCandidate) < getClass(&existing.ListCandidate))
}

// admitCandidate notes that sender awaits the list, and reports whether entry is worth its verification.
func (p *pendingProposal) admitCandidate(sender wire.Peer, entry *candidate) bool {
	counts, class := p.counts[sender], getClass(&entry.ListCandidate)
	isAccepted := p.isImprovedBy(entry) && (p.totalCounts[class] < candidatesPerClass || counts[class] < forwardQuota)
	if isAccepted {
		counts[class]++
		p.totalCounts[class]++
	}
	p.counts[sender] = counts
	return isAccepted
}

func (p *pendingProposal) addCandidate(entry *candidate) {
	switch existing := p.byID[entry.id]; {
	case !p.isImprovedBy(entry):
	case existing == nil:
		p.byID[entry.id], p.candidates = entry, append(p.candidates, entry)
	default:
		*existing = *entry
	}
}

func (p *pendingProposal) removeCandidates(isMatch func(id protocol.Hash) bool) {
	p.candidates = slices.DeleteFunc(p.candidates, func(entry *candidate) bool {
		if isMatch(entry.id) {
			delete(p.byID, entry.id)
		}
		return p.byID[entry.id] == nil
	})
}

func (a *author) dropCandidates(ids []protocol.Hash) {
	for _, pending := range a.pendingProposals {
		pending.removeCandidates(func(id protocol.Hash) bool { return slices.Contains(ids, id) })
	}
}

// scheduleProposal moves the pending proposal's turn whenever its spacing changes.
func (a *author) scheduleProposal(pending *pendingProposal) {
	if len(pending.candidates) == 0 || pending.slot > a.finalNumber || a.Signer.CheckSlot(pending.slot) != nil {
		return
	}
	if spacing := a.pacer.getSpacing(pending.candidates); spacing != pending.spacing {
		if pending.spacing != 0 {
			pending.cancelTurn()
		}
		pending.spacing = spacing
		pending.cancelTurn = a.Loop.After(a.pacer.getTurnDelay(pending.proposalKey, spacing), func() { a.proposePending(pending) })
	}
}

// handleProposal takes each new verified proposal of any author, and again once it is certified.
func (a *author) handleProposal(proposal *protocol.ListProposal, isCertified bool) {
	a.pacer.recordProposal(proposal, isCertified)
	for _, pending := range a.pendingProposals {
		a.scheduleProposal(pending)
	}
}

func (a *author) proposePending(pending *pendingProposal) {
	// A transfer whose deadline has passed may be listed again, because it may have been skipped.
	pending.removeCandidates(func(id protocol.Hash) bool { return a.listed[id] != nil && a.listed[id].Deadline() > a.finalNumber })
	candidates := pending.candidates
	if pending.spacing = 0; len(candidates) == 0 || pending.slot < a.getFirstOpenSlot() || !a.pacer.isTurnNeeded(candidates) {
		return
	}
	pending.isProposed, pending.candidates, pending.byID = true, nil, nil
	// All authors have much the same candidates, and must not all choose the same ones.
	a.Random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	proposal := protocol.ListProposal{Slot: pending.slot, Author: pending.author}
	for _, index := range rankCandidates(candidates)[:min(len(candidates), a.Chain.GetListEpoch(pending.slot).GetListLengthLimit())] {
		proposal.Transfers = append(proposal.Transfers, candidates[index].Transfer)
	}
	err := a.Signer.SignProposal(&proposal, func(signature protocol.Signature) {
		proposal.Signature = signature
		isForwarder := func(peer wire.Peer) bool { _, exists := pending.counts[peer]; return exists }
		a.collections = append(a.collections, startCollection(a.componentState, a.verifier, proposal, isForwarder))
	})
	if err != nil {
		a.Logger.Debug("not proposing a list", "slot", pending.slot, "author", pending.author, "reason", err)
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
	a.pendingProposals = slices.DeleteFunc(a.pendingProposals, func(pending *pendingProposal) bool { return pending.slot < a.getFirstOpenSlot() })
	for _, pending := range a.pendingProposals {
		a.scheduleProposal(pending)
	}
	a.collections = slices.DeleteFunc(a.collections, func(collection *collection) bool {
		collection.advance()
		return collection.isClosed
	})
}
