package inclusion

import (
	"maps"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// retainedAnchorCount bounds the anchors in lists on a host that is behind.
	retainedAnchorCount = 8
	// producerCopyCount is the expected count of confirming hosts that pass a list to the producers. Any other
	// confirmer passes it when a producer asks for a list set without it.
	producerCopyCount = 16
)

// proposalState holds the verified proposals of one slot.
type proposalState struct {
	// hashes has a second element only for a double list. The host acknowledges the first.
	hashes          []protocol.Hash
	acknowledgement signatureState
}

// listState is a verified certified list.
type listState struct {
	certified    *protocol.CertifiedList
	confirmation signatureState
	isConfirmed  bool
}

// signatureState is this host's signature for an author.
type signatureState struct {
	isStarted bool
	message   *wire.ListSignature
}

// GetCertifiedList returns the verified list with a proposal hash, or nil.
func (m *Manager) GetCertifiedList(hash protocol.Hash) *protocol.CertifiedList {
	if state := m.lists[hash]; state != nil {
		return state.certified
	}
	return nil
}

// FindUnknownLists returns the hashes for which GetCertifiedList returns nil.
func (m *Manager) FindUnknownLists(set protocol.ListSet) protocol.ListSet {
	return slices.DeleteFunc(slices.Clone(set), func(hash protocol.Hash) bool { return m.lists[hash] != nil })
}

func (m *Manager) handleProposal(sender wire.Peer, message *wire.ListProposal) {
	proposal := &message.Proposal
	if proposal.Anchor > m.finalNumber {
		m.deferMessage(sender, message)
		m.compareFinalNumber(sender, proposal.Anchor)
		return
	}
	if m.isClosed(proposal.Anchor) {
		return
	}
	hash := proposal.Hash()
	switch state := m.proposals[slot{proposal.Anchor, proposal.Author}]; {
	case state != nil && state.hashes[0] == hash:
		if sender == m.getAuthorPeer(proposal.Author) {
			m.acknowledgeProposal(proposal, state)
		}
	case state == nil || len(state.hashes) == 1:
		m.Verify(sender, verification.ComputeKey(proposal), func() error { return m.Chain.VerifyListProposal(proposal) }, func() {
			if state := m.addProposal(proposal, hash); state != nil {
				// One more copy lets honest hosts discover an author that sends them different proposals.
				m.Network.Send(message, m.Hosts[m.Random.IntN(len(m.Hosts))])
				if state.hashes[0] == hash {
					m.acknowledgeProposal(proposal, state)
				}
			}
		})
	}
}

// addProposal records a verified proposal. It returns nil unless the proposal is new.
func (m *Manager) addProposal(proposal *protocol.ListProposal, hash protocol.Hash) *proposalState {
	key := slot{proposal.Anchor, proposal.Author}
	state := m.proposals[key]
	if state == nil {
		state = &proposalState{}
	}
	if slices.Contains(state.hashes, hash) || len(state.hashes) == 2 {
		return nil
	}
	m.OnProposal(proposal)
	if m.isClosed(key.anchor) || key.anchor > m.finalNumber+retainedAnchorCount {
		return nil
	}
	m.enableHold()
	state.hashes, m.proposals[key] = append(state.hashes, hash), state
	return state
}

func (m *Manager) acknowledgeProposal(proposal *protocol.ListProposal, state *proposalState) {
	m.sendSignature(&state.acknowledgement, proposal, false, func(done func(protocol.Signature)) error {
		return m.Signer.SignAcknowledgement(proposal, done)
	})
}

// sendSignature signs once, and repeats the signature on later calls. It reports whether it started to sign.
func (m *Manager) sendSignature(state *signatureState, proposal *protocol.ListProposal, isConfirmation bool, sign func(done func(protocol.Signature)) error) bool {
	author := m.getAuthorPeer(proposal.Author)
	if state.isStarted {
		if state.message != nil && m.Replies.Allow(author) {
			m.send(state.message, author)
		}
		return false
	}
	err := sign(func(signature protocol.Signature) {
		state.message = &wire.ListSignature{ProposalHash: proposal.Hash(), IsConfirmation: isConfirmation, Signature: signature}
		m.send(state.message, author)
	})
	if err != nil {
		m.Logger.Debug("not signing a list", "anchor", proposal.Anchor, "author", proposal.Author, "reason", err)
	}
	state.isStarted = err == nil
	return state.isStarted
}

func (m *Manager) handleCertifiedList(sender wire.Peer, list *protocol.CertifiedList) {
	if m.isExpired(list.Proposal.Anchor) {
		return
	}
	hash := list.Proposal.Hash()
	if state := m.lists[hash]; state != nil {
		if sender == m.getAuthorPeer(list.Proposal.Author) {
			m.confirmList(state)
		}
		return
	}
	m.Verify(sender, verification.ComputeKey(list), func() error { return m.Chain.VerifyCertifiedList(list) }, func() {
		if m.lists[hash] != nil || m.isExpired(list.Proposal.Anchor) {
			return
		}
		state := &listState{certified: list}
		m.lists[hash] = state
		maps.DeleteFunc(m.lists, func(_ protocol.Hash, other *listState) bool {
			return other.certified.Proposal.Anchor+retainedAnchorCount <= list.Proposal.Anchor
		})
		m.addProposal(&list.Proposal, hash)
		m.confirmList(state)
		m.replayDeferred()
		m.OnCertifiedList()
	})
}

func (m *Manager) confirmList(state *listState) {
	list := state.certified
	if m.isClosed(list.Proposal.Anchor) {
		return
	}
	isFirst := m.sendSignature(&state.confirmation, &list.Proposal, true, func(done func(protocol.Signature)) error {
		return m.Signer.SignConfirmation(list, done)
	})
	if isFirst && m.Random.IntN(len(m.Hosts)) < producerCopyCount {
		m.Network.Send(&wire.CertifiedList{List: *list}, m.Producers...)
	}
}

func (m *Manager) handleListRequest(sender wire.Peer, request *wire.ListRequest) {
	for _, hash := range request.Hashes {
		if list := m.GetCertifiedList(hash); list != nil && m.Replies.Allow(sender) {
			m.Network.Send(&wire.CertifiedList{List: *list}, sender)
		}
	}
}

func (m *Manager) handleListConfirmed(sender wire.Peer, message *wire.ListConfirmed) {
	state := m.lists[message.ProposalHash]
	if state == nil {
		m.deferMessage(sender, message)
		if m.Replies.Allow(sender) {
			m.Network.Send(&wire.ListRequest{Hashes: protocol.ListSet{message.ProposalHash}}, sender)
		}
		return
	}
	if state.isConfirmed {
		return
	}
	list := &protocol.InclusionList{Proposal: state.certified.Proposal, Quorum: message.Quorum}
	m.Verify(sender, verification.ComputeKey(list), func() error { return m.Chain.VerifyInclusionList(list) }, func() {
		if state.isConfirmed {
			return
		}
		state.isConfirmed = true
		m.Write(func() error { return m.Records.PutInclusionList(list) }, nil)
		for _, id := range protocol.ComputeTransferIDs(m.Chain.ID, list.Proposal.Transfers) {
			if earlier := m.listed[id]; earlier == nil || earlier.Proposal.Anchor < list.Proposal.Anchor {
				m.listed[id] = list
			}
		}
		m.retryPendingTransfers()
	})
}
