// Package inclusion is a host's part in inclusion lists. A host has three roles, each with its own state:
//
//   - As a member of the pool it acknowledges proposals and confirms certified lists (member.go), and holds its
//     vote so that producers cannot outrun those steps (hold.go).
//   - As the host of an author it gathers forwarded transfers (author.go), proposes in its turn (pacing.go), and collects both quorums (collection.go).
//   - As a wallet's host it keeps submitted transfers (service.go, pending.go), forwards them until they are listed
//     (forward.go), and then obtains their receipts from other hosts (receipts.go), unless their clients have left (abandoned.go).
//
// Nothing is sent, signed or written while no transfer is submitted to any host.
package inclusion

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/liststore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// polledHostCount hosts are asked for their latest certificate in each tick with list work.
const polledHostCount = 2

// Options are a Manager's dependencies. The callbacks run on the loop.
type Options struct {
	*environment.Environment
	Records  *records.Store
	Finality *finality.Tracker
	Signer   *signer.Signer
	// MaxPendingTransfers bounds the submitted transfers that await a list or a receipt.
	MaxPendingTransfers int
	// AlwaysHold applies the vote hold even while no list is in use.
	AlwaysHold bool
	// Replies limits the messages that a peer can make the host send.
	Replies *budget.Budget
	// QueryOwnBuckets answers a query from this host's buckets, through HandleMessage.
	QueryOwnBuckets func(*wire.ReceiptQuery)
	// OnProposal receives each proposal with a valid author signature.
	OnProposal func(*protocol.ListProposal)
	// OnCertifiedList runs after Store has gained a list.
	OnCertifiedList func()
}

// Manager routes events to the roles. Its own methods run on the loop.
type Manager struct {
	*Service
	// Store holds the verified certified lists.
	Store          *liststore.Store
	componentState *componentState
	member         *member
	author         *author
}

// New returns a manager that knows the lists in the signing record.
func New(options Options) *Manager {
	s := newComponentState(options)
	a := &author{componentState: s, verifier: aggregator.NewVerifier(s.Loop, s.Chain, 2), pacer: newPacer(s)}
	m := &Manager{componentState: s, member: newMember(s, a.handleProposal), author: a}
	m.Service = newService(s, m.member.hasProposal)
	m.Store = liststore.New(liststore.Options{
		Environment: s.Environment, Records: s.Records, OnList: m.member.acceptList, OnConfirmed: m.handleInclusionList,
		OnResolved: s.Signer.ReleaseLists, OnExpired: m.member.forgetExpiredLists, OnMissed: s.Finality.AcceptMissedDeadline,
	}, s.Signer.ListConfirmed())
	s.store = m.Store
	s.AddHandler(m.HandleMessage)
	return m
}

// HandleMessage reports whether message belongs to this package. sender may be this host.
func (m *Manager) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.CertifiedList:
		m.Store.HandleList(sender, &message.List)
	case *wire.ListRequest:
		m.member.handleListRequest(sender, message)
	case *wire.MissedDeadline:
		m.componentState.Finality.HandleMissedDeadline(sender, message)
	case *wire.ListNotice:
		m.componentState.fetchList(sender, message.Hash)
	default:
		return !m.componentState.Directory.IsProducer(sender) && m.handleHostMessage(sender, message)
	}
	return true
}

func (m *Manager) handleHostMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.ListDemand:
		m.componentState.hold.enable()
	case *wire.ListForward:
		m.author.handleForward(sender, message)
	case *wire.ListProposal:
		m.member.handleProposal(sender, message)
	case *wire.ConfirmationRequest:
		m.member.handleConfirmationRequest(sender, message)
	case *wire.ListSignature:
		m.author.handleSignature(sender, message)
	case *wire.ListConfirmed:
		m.Store.HandleConfirmation(sender, message)
		m.componentState.fetchList(sender, message.ProposalHash)
	case *wire.ReceiptAnswer:
		m.receipts.handleAnswer(sender, message)
	default:
		return false
	}
	return true
}

func (m *Manager) handleInclusionList(list *protocol.InclusionList) {
	ids := protocol.ComputeTransferIDs(m.componentState.Chain.ID, list.Proposal.Transfers)
	m.componentState.markListed(list, ids)
	m.author.dropCandidates(ids)
	m.pending.offerList(list, ids)
}

// HandleCertificate takes every verified certificate.
func (m *Manager) HandleCertificate(certificate *protocol.Certificate) {
	m.Store.HandleCertificate(certificate)
	if number := certificate.Header.Number; number > m.componentState.finalNumber {
		m.componentState.setFinalNumber(number)
		m.member.handleFinal()
		m.author.pacer.forgetExpiredProposals()
		m.author.advanceDrafts()
		m.advanceTransfers()
	}
}

// Tick retries lost steps. The host calls it about ten times a second.
func (m *Manager) Tick() {
	m.sweepAbandonedTransfers()
	m.Store.FetchMissingCertificates()
	// A host that learns no certificate must still expire requests, because only an accepted one starts a fetch.
	m.member.deferred.replay()
	m.author.advanceDrafts()
	m.advanceTransfers()
	hasUnlisted := m.CountUnlisted() > 0
	if hasUnlisted {
		m.componentState.announceDemand()
	}
	// Producers may withhold certificates from a host, and lists must not depend on them.
	if hasUnlisted || m.author.isBusy() {
		m.componentState.Network.Send(&wire.FinalRequest{}, m.componentState.SampleHosts(polledHostCount)...)
	}
}

// GetHoldDelay returns how much longer the host must wait before it votes on number, whose parent it knows to be final.
func (m *Manager) GetHoldDelay(number uint64) time.Duration {
	return m.componentState.hold.getDelay(number)
}
