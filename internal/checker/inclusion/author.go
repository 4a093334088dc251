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
	// maxBatchDelay is how long an author waits for more transfers, since it has one proposal per anchor.
	maxBatchDelay = 25 * time.Millisecond
	// Each host may forward candidatesPerDraft/hostCount transfers of each class to one author, at least minForwardQuota.
	candidatesPerDraft = 4096
	minForwardQuota    = 8
	minResendDelay     = 250 * time.Millisecond
	maxResendDelay     = time.Second
)

// draft is the proposal of one of this host's checkers, from the first forwarded transfer to the inclusion list.
type draft struct {
	slot
	candidates []*candidate
	indexes    map[protocol.Hash]int
	// counts holds the candidates of each class that each host has forwarded.
	counts map[wire.Peer][classCount]int
	// isStarted is set while the proposal is scheduled, and for good once it is signed.
	isStarted bool

	hash protocol.Hash
	// announcement is the wire.ListProposal and then the wire.CertifiedList for which collector gathers signatures.
	announcement wire.Message
	collector    *aggregator.Collector
	isCertified  bool
	confirmed    *wire.ListConfirmed
	sendTime     time.Time
	resendDelay  time.Duration
}

// getForwardQuota returns how many transfers of one class an author accepts from one host.
func (m *Manager) getForwardQuota() int {
	return min(max(candidatesPerDraft/len(m.Hosts), minForwardQuota), int(m.Chain.MaxListTransactions))
}

func (m *Manager) handleForward(sender wire.Peer, forward *wire.ListForward) {
	if forward.Anchor < m.finalNumber || forward.Anchor > m.finalNumber+1 {
		m.compareFinalNumber(sender, forward.Anchor)
	}
	if m.isClosed(forward.Anchor) || forward.Anchor > m.finalNumber+2 || m.Verifications.IsBanned(sender) ||
		!slices.Contains(m.getAuthors(forward.Anchor), forward.Author) || m.getAuthorPeer(forward.Author) != m.Self {
		return
	}
	m.enableHold()
	draft := m.openDraft(slot{forward.Anchor, forward.Author})
	if draft.announcement != nil {
		// The sender missed the outcome, or does not know that this author has proposed.
		if m.Replies.Allow(sender) {
			m.send(draft.announcement, sender)
			if draft.confirmed != nil {
				m.send(draft.confirmed, sender)
			}
		}
		return
	}
	var accepted []*candidate
	counts, source := draft.counts[sender], strconv.Itoa(int(sender))
	for _, forwarded := range forward.Candidates {
		if class := getClass(&forwarded); counts[class] < m.getForwardQuota() {
			entry := &candidate{ListCandidate: forwarded, id: forwarded.Transfer.ComputeID(m.Chain.ID), source: source}
			if draft.isImprovedBy(entry) {
				counts[class]++
				accepted = append(accepted, entry)
			}
		}
	}
	if len(accepted) == 0 {
		return
	}
	draft.counts[sender] = counts
	m.Verify(sender, verification.Key{}, func() error { return m.verifyCandidates(accepted) }, func() {
		for _, entry := range accepted {
			draft.addCandidate(entry)
		}
		m.scheduleProposal(draft)
	})
}

// verifyCandidates runs outside the loop.
func (m *Manager) verifyCandidates(candidates []*candidate) error {
	transfers := make([]protocol.Transfer, len(candidates))
	for index, entry := range candidates {
		transfers[index] = entry.Transfer
	}
	if _, errs := m.Chain.VerifyTransfers(transfers); errors.Join(errs...) != nil {
		return errors.Join(errs...)
	}
	for _, entry := range candidates {
		if err := m.verifyFunds(&entry.ListCandidate); err != nil {
			return err
		}
		if entry.FundsProof != nil {
			// Only the class matters from here on.
			entry.FundsCertificate, entry.FundsProof = nil, &protocol.AccountProof{}
		}
	}
	return nil
}

func (m *Manager) openDraft(key slot) *draft {
	if index := slices.IndexFunc(m.drafts, func(draft *draft) bool { return draft.slot == key }); index >= 0 {
		return m.drafts[index]
	}
	opened := &draft{slot: key, indexes: map[protocol.Hash]int{}, counts: map[wire.Peer][classCount]int{}}
	m.drafts = append(m.drafts, opened)
	return opened
}

// isImprovedBy reports whether entry is new, or adds a funds proof.
func (d *draft) isImprovedBy(entry *candidate) bool {
	index, exists := d.indexes[entry.id]
	return !exists || getClass(&entry.ListCandidate) < getClass(&d.candidates[index].ListCandidate)
}

func (d *draft) addCandidate(entry *candidate) {
	if index, exists := d.indexes[entry.id]; !exists {
		d.indexes[entry.id], d.candidates = len(d.candidates), append(d.candidates, entry)
	} else if d.isImprovedBy(entry) {
		d.candidates[index] = entry
	}
}

func (m *Manager) scheduleProposal(draft *draft) {
	if !draft.isStarted && len(draft.candidates) > 0 && draft.anchor <= m.finalNumber && m.Signer.CheckAnchor(draft.anchor) == nil {
		draft.isStarted = true
		m.Loop.After(min(maxBatchDelay, m.Chain.BlockInterval()/20), func() { m.propose(draft) })
	}
}

func (m *Manager) propose(draft *draft) {
	candidates := slices.DeleteFunc(draft.candidates, func(entry *candidate) bool {
		// A transfer whose deadline has passed may be listed again, because it may have been skipped.
		list := m.listed[entry.id]
		return list != nil && list.Proposal.Deadline() > m.finalNumber
	})
	draft.candidates = nil
	clear(draft.indexes)
	if len(candidates) == 0 {
		draft.isStarted = false
		return
	}
	proposal := protocol.ListProposal{Anchor: draft.anchor, Author: draft.author}
	for _, index := range rankCandidates(candidates)[:min(len(candidates), int(m.Chain.MaxListTransactions))] {
		proposal.Transfers = append(proposal.Transfers, candidates[index].Transfer)
	}
	err := m.Signer.SignProposal(&proposal, func(signature protocol.Signature) {
		proposal.Signature = signature
		draft.hash = proposal.Hash()
		m.Verifications.MarkValid(verification.ComputeKey(&proposal))
		m.collectQuorum(draft, &wire.ListProposal{Proposal: proposal}, m.Chain.BuildAcknowledgementMessage(draft.hash), func(quorum protocol.QuorumSignature) {
			m.announceCertified(draft, &protocol.CertifiedList{Proposal: proposal, Quorum: quorum})
		})
	})
	if err != nil {
		m.Logger.Debug("not proposing a list", "anchor", draft.anchor, "author", draft.author, "reason", err)
	}
}

func (m *Manager) announceCertified(draft *draft, list *protocol.CertifiedList) {
	announcement := &wire.CertifiedList{List: *list}
	draft.isCertified = true
	m.Verifications.MarkValid(verification.ComputeKey(list))
	m.collectQuorum(draft, announcement, m.Chain.BuildConfirmationMessage(draft.hash), func(quorum protocol.QuorumSignature) {
		draft.collector, draft.confirmed = nil, &wire.ListConfirmed{ProposalHash: draft.hash, Quorum: quorum}
		m.Verifications.MarkValid(verification.ComputeKey(&protocol.InclusionList{Proposal: list.Proposal, Quorum: quorum}))
		m.send(draft.confirmed, slices.Concat(m.Hosts, m.Producers)...)
	})
	m.Network.Send(announcement, m.Producers...)
}

// collectQuorum sends announcement to every host, and gathers their signatures of message.
func (m *Manager) collectQuorum(draft *draft, announcement wire.Message, message []byte, onQuorum func(protocol.QuorumSignature)) {
	draft.announcement, draft.collector = announcement, aggregator.NewCollector(m.verifier, message, onQuorum)
	draft.sendTime, draft.resendDelay = m.Loop.Now(), minResendDelay
	m.send(announcement, m.Hosts...)
}

func (m *Manager) handleSignature(sender wire.Peer, message *wire.ListSignature) {
	for _, draft := range m.drafts {
		if draft.collector == nil || draft.hash != message.ProposalHash || draft.isCertified != message.IsConfirmation {
			continue
		}
		host := sender.HostIndex(m.Chain)
		checkers := make([]uint32, 0, m.Chain.Hosts[host].CheckerCount)
		for checker, end := m.Chain.CheckerRange(host); checker < end; checker++ {
			checkers = append(checkers, checker)
		}
		if err := draft.collector.AddSignature(host, checkers, message.Signature); err != nil {
			m.Logger.Debug("ignoring a list signature", "host", host, "error", err)
		}
	}
}

// advanceDrafts starts the proposals whose anchor has arrived, repeats announcements, and drops closed anchors.
func (m *Manager) advanceDrafts() {
	m.drafts = slices.DeleteFunc(m.drafts, func(draft *draft) bool {
		// Confirmations that were signed before the cutoff may still be on their way when it becomes final.
		isOver := m.isClosed(draft.anchor + 1)
		if isOver && draft.collector != nil {
			draft.collector.Close()
		}
		return isOver
	})
	now := m.Loop.Now()
	for _, draft := range m.drafts {
		m.scheduleProposal(draft)
		if draft.collector != nil && !m.isClosed(draft.anchor) && now.Sub(draft.sendTime).Abs() >= draft.resendDelay {
			draft.sendTime, draft.resendDelay = now, min(2*draft.resendDelay, maxResendDelay)
			m.send(draft.announcement, slices.DeleteFunc(slices.Clone(m.Hosts), func(peer wire.Peer) bool {
				return draft.collector.HasSignatureOf(peer.HostIndex(m.Chain))
			})...)
		}
	}
}
