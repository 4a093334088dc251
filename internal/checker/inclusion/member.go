package inclusion

import (
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/liststore"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// producerCopyCount is the most hosts, in expectation, that pass a new certified list to a producer. A list that
	// 3.3% of the stake has, which can deny a quorum, stays hidden with probability 0.02%.
	producerCopyCount = 256
	// maxConfirmationCount bounds the anchors for which a host confirms one list.
	maxConfirmationCount = 6
)

// member acknowledges proposals and confirms certified lists.
type member struct {
	*componentState
	proposals map[proposalKey]*proposalState
	lists     map[protocol.Hash]*listState
	deferred  deferredQueue
	// onOpenProposal receives each new proposal of a slot that is not past its cutoff, and each new certified list's.
	onOpenProposal func(proposal *protocol.ListProposal, isCertified bool)
}

// proposalState holds the verified proposals of one author and slot.
type proposalState struct {
	// hashes has a second element only for a double list. The host acknowledges the first.
	hashes          []protocol.Hash
	acknowledgement signatureState
	// startTime is when the verification of the first began, or 0 if a certified list brought it.
	startTime time.Duration
}

// listState belongs to a certified list that arrived in this process.
type listState struct {
	isDue bool
	// confirmations is keyed by anchor.
	confirmations map[uint64]*signatureState
}

// signatureState is this host's signature for an author.
type signatureState struct {
	isStarted bool
	answer    *pool.SignedAnswer
	// route is that of the latest request.
	route wire.SumRoute
}

func newMember(s *componentState, onOpenProposal func(*protocol.ListProposal, bool)) *member {
	return &member{
		onOpenProposal: onOpenProposal,
		componentState: s, proposals: map[proposalKey]*proposalState{}, lists: map[protocol.Hash]*listState{},
		deferred: deferredQueue{Environment: s.Environment, counts: map[wire.Peer]int{}},
	}
}

func (m *member) hasProposal(key proposalKey) bool { return m.proposals[key] != nil }

func (m *member) handleFinal() {
	maps.DeleteFunc(m.proposals, func(key proposalKey, _ *proposalState) bool { return m.isPastCutoff(key.slot) })
	m.deferred.replay()
}

func (m *member) forgetExpiredLists([]*protocol.CertifiedList) {
	maps.DeleteFunc(m.lists, func(hash protocol.Hash, _ *listState) bool { return m.store.GetCertifiedList(hash) == nil })
}

func (m *member) handleProposal(sender wire.Peer, message *wire.ListProposal) {
	m.deferred.add(deferredRequest{
		sender:            sender,
		isReady:           func() bool { return message.Proposal.Slot <= m.finalNumber },
		fetchDependencies: func() { m.fetchCertificate(sender, message.Proposal.Slot) },
		handle:            func() { m.verifyProposal(sender, message) },
	})
}

func (m *member) verifyProposal(sender wire.Peer, message *wire.ListProposal) {
	proposal := &message.Proposal
	if m.isPastCutoff(proposal.Slot) {
		return
	}
	hash, startTime := proposal.Hash(), m.Loop.Elapsed()
	switch state := m.proposals[proposalKey{proposal.Slot, proposal.Author}]; {
	case state != nil && state.hashes[0] == hash:
		if sender == m.getAuthorPeer(proposal.Slot, proposal.Author) {
			m.acknowledgeProposal(message, state)
		}
	case state == nil || len(state.hashes) == 1:
		m.Verify(sender, verification.ComputeKey(proposal), func() error { return m.Chain.VerifyListProposal(proposal) }, func() {
			if state := m.addProposal(proposal, hash); state != nil {
				m.onOpenProposal(proposal, m.lists[state.hashes[0]] != nil)
				// One more copy lets honest hosts discover an author that sends them different proposals.
				m.Network.Send(message, m.NeighborHosts[m.Random.IntN(len(m.NeighborHosts))])
				if state.hashes[0] == hash {
					state.startTime = startTime
					m.acknowledgeProposal(message, state)
				}
			}
		})
	}
}

// addProposal records a verified proposal. It returns nil unless the proposal is new.
func (m *member) addProposal(proposal *protocol.ListProposal, hash protocol.Hash) *proposalState {
	key := proposalKey{proposal.Slot, proposal.Author}
	state := m.proposals[key]
	if state == nil {
		state = &proposalState{}
	}
	if slices.Contains(state.hashes, hash) || len(state.hashes) == 2 {
		return nil
	}
	m.OnProposal(proposal)
	m.hold.enable()
	if m.isPastCutoff(key.slot) || key.slot > m.finalNumber {
		return nil
	}
	state.hashes, m.proposals[key] = append(state.hashes, hash), state
	return state
}

func (m *member) acknowledgeProposal(request *wire.ListProposal, state *proposalState) {
	proposal := &request.Proposal
	state.acknowledgement.route = request.Route
	m.sendSignature(&state.acknowledgement, proposal, &wire.ListSignature{ProposalHash: state.hashes[0]}, func(done func(protocol.Signature)) error {
		return m.Signer.SignAcknowledgement(proposal, func(signature protocol.Signature) {
			if now := m.Loop.Elapsed(); state.startTime != 0 {
				m.processing = processingSample{duration: now - state.startTime, endTime: now}
			}
			done(signature)
		})
	})
}

// sendSignature signs once to complete message, and repeats that signature on later calls.
func (m *member) sendSignature(state *signatureState, proposal *protocol.ListProposal, message *wire.ListSignature, sign func(done func(protocol.Signature)) error) {
	author := m.getAuthorPeer(proposal.Slot, proposal.Author)
	if state.isStarted {
		if state.answer != nil && m.Replies.Allow(author) {
			m.SendSignature(state.answer, author, state.route)
		}
		return
	}
	err := sign(func(signature protocol.Signature) {
		signed := m.Chain.BuildAcknowledgementMessage(message.ProposalHash)
		if message.IsConfirmation {
			signed = m.Chain.BuildConfirmationMessage(message.ProposalHash, message.Anchor)
		}
		message.Signature, state.answer = signature, pool.NewSignedAnswer(m.Directory.GetListEpoch(proposal.Slot), message, signed, signature)
		m.SendSignature(state.answer, author, state.route)
	})
	if state.isStarted = err == nil; err != nil {
		m.Logger.Debug("not signing a list", "slot", proposal.Slot, "author", proposal.Author, "reason", err)
	}
}

// acceptList makes a new certified list due once honest producers have had time to put it in their list sets.
func (m *member) acceptList(sender wire.Peer, list *liststore.List) {
	state := &listState{confirmations: map[uint64]*signatureState{}}
	m.lists[list.Hash] = state
	m.addProposal(&list.Proposal, list.Hash)
	m.onOpenProposal(&list.Proposal, true)
	m.postponeDemand() // The acknowledging pool quorum has enabled the hold.
	epoch := m.Directory.GetListEpoch(list.Proposal.Slot)
	if !m.Directory.IsProducer(sender) && m.Random.IntN(int(epoch.CheckerCount)) < producerCopyCount*epoch.GetStake(m.Self) {
		m.Network.Send(&wire.CertifiedList{List: *list.CertifiedList}, wire.SamplePeers(m.Network.IsConnected, m.Random, m.Producers, 1)...)
	}
	m.Loop.After(epoch.GetDueDelay(), func() {
		if state.isDue = true; m.store.GetResolvedNumber(list.Hash) == 0 {
			_, _ = m.Signer.RequireList(list.CertifiedList) // A late list is neither required nor confirmed.
		}
		m.deferred.replay()
	})
	m.OnCertifiedList()
}

func (m *member) handleConfirmationRequest(sender wire.Peer, request *wire.ConfirmationRequest) {
	hash, anchor := request.ProposalHash, request.Anchor
	m.deferred.add(deferredRequest{
		sender: sender,
		isReady: func() bool {
			// The acknowledgements prove that the slot is final.
			return m.lists[hash] != nil && m.lists[hash].isDue && anchor <= max(m.finalNumber, m.store.GetCertifiedList(hash).Proposal.Slot) &&
				m.IsEpochKnown(anchor+protocol.ListDeadlineOffset)
		},
		fetchDependencies: func() {
			m.fetchList(sender, hash)
			m.fetchCertificate(sender, anchor)
		},
		handle: func() { m.confirmList(sender, request) },
	})
}

func (m *member) confirmList(sender wire.Peer, request *wire.ConfirmationRequest) {
	hash, anchor := request.ProposalHash, request.Anchor
	list, confirmations := m.store.GetCertifiedList(hash), m.lists[hash].confirmations
	if sender != m.getAuthorPeer(list.Proposal.Slot, list.Proposal.Author) || !m.isAnchorAllowed(list.Proposal.Slot, anchor) {
		return
	}
	if confirmations[anchor] == nil {
		if len(confirmations) == maxConfirmationCount {
			return
		}
		confirmations[anchor] = &signatureState{}
	}
	confirmations[anchor].route = request.Route
	message := &wire.ListSignature{ProposalHash: hash, IsConfirmation: true, Anchor: anchor}
	m.sendSignature(confirmations[anchor], &list.Proposal, message, func(done func(protocol.Signature)) error {
		if number := m.store.GetResolvedNumber(hash); number != 0 {
			return m.Signer.SignResolvedConfirmation(hash, number, anchor, done)
		}
		return m.Signer.SignConfirmation(list, anchor, done)
	})
}

// isAnchorAllowed also requires a deadline within the list's epoch, because the next pool enforces none of its lists.
func (s *componentState) isAnchorAllowed(slot, anchor uint64) bool {
	return s.Chain.CheckAnchor(slot, anchor) == nil && s.Chain.CanResolveList(slot, anchor+protocol.ListDeadlineOffset)
}

func (m *member) handleListRequest(sender wire.Peer, request *wire.ListRequest) {
	for _, hash := range request.Hashes {
		if list := m.store.GetCertifiedList(hash); list != nil {
			m.reply(&wire.CertifiedList{List: *list}, sender)
		}
	}
}
