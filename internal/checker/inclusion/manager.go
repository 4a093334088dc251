// Package inclusion is a host's part in inclusion lists. A host has three roles:
//
//   - As a member of the pool it acknowledges proposals and confirms certified lists (member.go), and holds its
//     vote so that producers cannot outrun those steps (hold.go).
//   - As the host of an author it proposes forwarded transfers and collects both quorums (author.go).
//   - As a wallet's host it keeps submitted transfers (pending.go), forwards them until they are listed
//     (forward.go), and then obtains their receipts from other hosts (receipts.go), unless their clients have left (abandoned.go).
//
// Nothing is sent, signed or written while no transfer is submitted to any host.
package inclusion

import (
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// deferralTimeout is how long a message waits for the certificate or list that it depends on.
	deferralTimeout = 2 * time.Second
	// deferredPerPool is the count of deferred messages that hosts share by stake, beyond one each.
	deferredPerPool = 64
	// finalCertificateCount bounds the verified certificates that are kept apart from the records.
	finalCertificateCount = 256
)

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
	// OnCertifiedList runs after GetCertifiedList has gained a list.
	OnCertifiedList func()
}

// Manager is the state machine. Its methods run on the loop, unless they are documented as safe for concurrent use.
type Manager struct {
	Options
	// finalNumber is the latest final number, and so the current anchor.
	finalNumber uint64
	hold        hold
	authorCache *lru.Cache[uint64, []uint32]
	// finalCertificates is keyed by header hash.
	finalCertificates *lru.Cache[protocol.Hash, *protocol.Certificate]

	proposals map[slot]*proposalState
	lists     map[protocol.Hash]*listState
	// listed maps transaction IDs to the newest inclusion list in lists that holds them.
	listed map[protocol.Hash]*protocol.InclusionList

	deferred       []deferredMessage
	deferredCounts map[wire.Peer]int

	verifier *aggregator.Verifier
	drafts   []*draft

	pending        *pendingTable
	outbound       map[slot]*outboundState
	nextDemandTime time.Time
	nextLookupTime time.Time
	nextSweepTime  time.Duration
}

// slot names one author's proposal for one anchor.
type slot struct {
	anchor uint64
	author uint32
}

type deferredMessage struct {
	sender  wire.Peer
	message wire.Message
	expiry  time.Time
}

// New returns a manager that knows the lists in the signing record.
func New(options Options) *Manager {
	m := &Manager{
		Options:           options,
		finalNumber:       options.Finality.GetHead().Header.Number,
		authorCache:       verification.NewCache[uint64, []uint32](8),
		finalCertificates: verification.NewCache[protocol.Hash, *protocol.Certificate](finalCertificateCount),
		proposals:         map[slot]*proposalState{}, lists: map[protocol.Hash]*listState{},
		listed: map[protocol.Hash]*protocol.InclusionList{}, deferredCounts: map[wire.Peer]int{},
		verifier: aggregator.NewVerifier(options.Loop, options.Chain, 2),
		pending:  newPendingTable(options.MaxPendingTransfers), outbound: map[slot]*outboundState{},
	}
	for _, list := range options.Signer.ListConfirmed() {
		m.lists[list.Proposal.Hash()] = &listState{certified: list}
	}
	return m
}

// HandleMessage reports whether message belongs to this package. sender may be this host.
func (m *Manager) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.CertifiedList:
		m.handleCertifiedList(sender, &message.List)
		return true
	case *wire.ListRequest:
		m.handleListRequest(sender, message)
		return true
	}
	if sender.IsProducer(m.Chain) {
		return false
	}
	switch message := message.(type) {
	case *wire.ListDemand:
		m.enableHold()
		m.compareFinalNumber(sender, message.FinalNumber)
	case *wire.ListForward:
		m.handleForward(sender, message)
	case *wire.ListProposal:
		m.handleProposal(sender, message)
	case *wire.ListSignature:
		m.handleSignature(sender, message)
	case *wire.ListConfirmed:
		m.handleListConfirmed(sender, message)
	case *wire.ReceiptAnswer:
		m.handleReceiptAnswer(sender, message)
	default:
		return false
	}
	return true
}

// HandleFinal moves the anchor to a higher final number.
func (m *Manager) HandleFinal(number uint64) {
	m.finalNumber = number
	m.hold.recordFinal(number, m.Loop.Now())
	maps.DeleteFunc(m.proposals, func(key slot, _ *proposalState) bool { return m.isClosed(key.anchor) })
	maps.DeleteFunc(m.lists, func(_ protocol.Hash, state *listState) bool { return m.isExpired(state.certified.Proposal.Anchor) })
	maps.DeleteFunc(m.listed, func(_ protocol.Hash, list *protocol.InclusionList) bool { return m.isExpired(list.Proposal.Anchor) })
	m.replayDeferred()
	m.advanceDrafts()
	m.rescheduleTransfers()
	m.retryPendingTransfers()
}

// Tick retries lost steps. The host calls it about ten times a second.
func (m *Manager) Tick() {
	m.sweepAbandonedTransfers()
	m.advanceDrafts()
	m.retryPendingTransfers()
}

// isClosed reports whether the cutoff of anchor is final, so that no quorum can confirm another of its lists.
func (m *Manager) isClosed(anchor uint64) bool {
	return anchor < m.finalNumber && m.finalNumber-anchor >= protocol.ListCutoffOffset
}

// isExpired reports whether the deadline of anchor is below the final number, so that no block needs its lists.
func (m *Manager) isExpired(anchor uint64) bool {
	return anchor < m.finalNumber && m.finalNumber-anchor > protocol.ListDeadlineOffset
}

func (m *Manager) getAuthors(anchor uint64) []uint32 {
	authors, exists := m.authorCache.Get(anchor)
	if !exists {
		authors = m.Chain.SampleAuthors(anchor)
		m.authorCache.Add(anchor, authors)
	}
	return authors
}

func (m *Manager) getAuthorPeer(author uint32) wire.Peer {
	return wire.GetHostPeer(m.Chain, m.Chain.FindHost(author))
}

// send is Network.Send, and also delivers to this host if it is among peers.
func (m *Manager) send(message wire.Message, peers ...wire.Peer) {
	m.Network.Send(message, peers...)
	if slices.Contains(peers, m.Self) {
		m.Loop.Post(func() { m.HandleMessage(m.Self, message) })
	}
}

// compareFinalNumber exchanges the latest certificate with a peer whose final number differs. Producers may
// withhold certificates from a host, and lists must not depend on them.
func (m *Manager) compareFinalNumber(peer wire.Peer, number uint64) {
	switch {
	case number == m.finalNumber || !m.Replies.Allow(peer):
	case number > m.finalNumber:
		m.Network.Send(&wire.FinalRequest{}, peer)
	default:
		m.Network.Send(&wire.Final{Certificate: *m.Finality.GetHead()}, peer)
	}
}

// deferMessage keeps message until the next certificate or certified list arrives.
func (m *Manager) deferMessage(sender wire.Peer, message wire.Message) {
	stake := m.Chain.Hosts[sender.HostIndex(m.Chain)].CheckerCount
	if m.deferredCounts[sender] <= int(deferredPerPool*stake/m.Chain.CheckerCount) {
		m.deferredCounts[sender]++
		m.deferred = append(m.deferred, deferredMessage{sender, message, m.Loop.Now().Add(deferralTimeout)})
	}
}

// replayDeferred handles the deferred messages whose dependency has arrived, and drops the expired ones.
func (m *Manager) replayDeferred() {
	var ready []deferredMessage
	m.deferred = slices.DeleteFunc(m.deferred, func(entry deferredMessage) bool {
		isReady := false
		switch message := entry.message.(type) {
		case *wire.ListProposal:
			isReady = message.Proposal.Anchor <= m.finalNumber
		case *wire.ListConfirmed:
			isReady = m.lists[message.ProposalHash] != nil
		}
		if isReady {
			ready = append(ready, entry)
		} else if m.Loop.Now().Before(entry.expiry) {
			return false
		}
		m.deferredCounts[entry.sender]--
		return true
	})
	for _, entry := range ready {
		m.HandleMessage(entry.sender, entry.message)
	}
}

// resolveCertificate returns a valid certificate of the same header as certificate, and verifies that one only
// if no other is known. It is safe for concurrent use and may block.
func (m *Manager) resolveCertificate(certificate *protocol.Certificate) (*protocol.Certificate, error) {
	hash := certificate.Header.Hash()
	if known, exists := m.finalCertificates.Get(hash); exists {
		return known, nil
	}
	// A failed read only costs the verification.
	if stored, _ := m.Finality.ReadCertificate(certificate.Header.Number); stored != nil && stored.Header == certificate.Header {
		certificate = stored
	} else if err := m.Chain.VerifyCertificate(certificate); err != nil {
		return nil, err
	}
	m.finalCertificates.Add(hash, certificate)
	return certificate, nil
}
