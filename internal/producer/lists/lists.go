// Package lists holds the certified inclusion lists that a producer knows, and derives each block's list set from them.
package lists

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// Lists are kept from futureAnchorCount anchors after the head until pastAnchorCount anchors before it.
	futureAnchorCount = 2
	pastAnchorCount   = protocol.ListDeadlineOffset + 1
	// listRequestHostCount is the count of hosts that are asked for missing lists, besides the producers.
	listRequestHostCount = 3
)

// certifiedList is a verified list. An author has at most one for an anchor.
type certifiedList struct {
	*protocol.CertifiedList
	hash protocol.Hash
	// isConfirmed reports that the records hold its inclusion list.
	isConfirmed bool
}

// Options holds a Store's dependencies.
type Options struct {
	*environment.Environment
	Ledger *ledger.Ledger
	Pool   *mempool.Pool
	// IsHonored reports whether vote requests cover a list.
	IsHonored func(*protocol.ListProposal) bool
	// OnList runs for each new certified list.
	OnList func(*protocol.ListProposal)
}

// Store holds the lists of recent anchors. Its methods run on the loop.
type Store struct {
	Options
	lists       []*certifiedList
	finalNumber uint64
	// earlyConfirmations holds each peer's latest confirmation of a list that may still be in verification.
	earlyConfirmations map[wire.Peer]*wire.ListConfirmed
	listCount          prometheus.Gauge
}

// Open loads the stored lists.
func Open(options Options) (*Store, error) {
	s := &Store{Options: options, listCount: options.NewGauge("certified_lists", "Certified inclusion lists of recent anchors.")}
	s.earlyConfirmations = map[wire.Peer]*wire.ListConfirmed{}
	stored, err := s.Ledger.Store.GetLists()
	for _, list := range stored {
		s.lists = append(s.lists, &certifiedList{CertifiedList: list, hash: list.Proposal.Hash()})
	}
	return s, err
}

// HandleMessage reports whether message concerns lists, and handles it if so.
func (s *Store) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.CertifiedList:
		s.handleList(sender, &message.List)
	case *wire.ListRequest:
		s.serveLists(sender, message)
	case *wire.ListConfirmed:
		s.handleListConfirmed(sender, message)
	default:
		return false
	}
	return true
}

func (s *Store) isListNeeded(proposal *protocol.ListProposal) bool {
	isKnown := slices.ContainsFunc(s.lists, func(list *certifiedList) bool {
		return list.Proposal.Anchor == proposal.Anchor && list.Proposal.Author == proposal.Author
	})
	return !isKnown && proposal.Anchor <= s.finalNumber+futureAnchorCount && proposal.Anchor+pastAnchorCount >= s.finalNumber
}

func (s *Store) handleList(sender wire.Peer, list *protocol.CertifiedList) {
	if !s.isListNeeded(&list.Proposal) {
		return
	}
	s.Verify(sender, verification.ComputeKey(list), func() error { return s.Chain.VerifyCertifiedList(list) }, func() {
		if s.isListNeeded(&list.Proposal) {
			s.acceptList(sender, list)
		}
		if early := s.earlyConfirmations[sender]; early != nil {
			delete(s.earlyConfirmations, sender)
			s.handleListConfirmed(sender, early)
		}
	})
}

// acceptList admits the list's transfers at once, so that they usually execute blocks before their deadline.
// A list from a host goes to the other producers, so that all of them ask for votes over one set.
func (s *Store) acceptList(sender wire.Peer, list *protocol.CertifiedList) {
	s.lists = append(s.lists, &certifiedList{CertifiedList: list, hash: list.Proposal.Hash()})
	s.listCount.Set(float64(len(s.lists)))
	if !sender.IsProducer(s.Chain) {
		s.Network.Send(&wire.CertifiedList{List: *list}, s.Producers...)
	}
	s.Write(func() error {
		// The acknowledging pool quorum verified the transfers.
		s.Pool.Add(mempool.NewEntries(s.Chain.ID, list.Proposal.Transfers), mempool.Forwarded)
		return s.Ledger.Store.PutList(list)
	}, nil)
	s.OnList(&list.Proposal)
}

// handleListConfirmed records an inclusion list for clients and auditors. Producers act on certified lists alone.
func (s *Store) handleListConfirmed(sender wire.Peer, message *wire.ListConfirmed) {
	list := s.findList(message.ProposalHash)
	if list == nil {
		s.earlyConfirmations[sender] = message
	}
	if list == nil || list.isConfirmed {
		return
	}
	confirmed := &protocol.InclusionList{Proposal: list.Proposal, Quorum: message.Quorum}
	s.Verify(sender, verification.ComputeKey(confirmed), func() error { return s.Chain.VerifyInclusionList(confirmed) }, func() {
		list.isConfirmed = true
		s.Write(func() error { return s.Ledger.Records.PutInclusionList(confirmed) }, nil)
	})
}

// GetListSet returns the set that the votes on number must cover, as far as this producer knows.
func (s *Store) GetListSet(number uint64) protocol.ListSet {
	var hashes []protocol.Hash
	for _, list := range s.lists {
		if list.Proposal.Anchor+protocol.ListVoteOffset == number && s.IsHonored(&list.Proposal) {
			hashes = append(hashes, list.hash)
		}
	}
	return protocol.NewListSet(hashes...)
}

func (s *Store) findList(hash protocol.Hash) *certifiedList {
	for _, list := range s.lists {
		if list.hash == hash {
			return list
		}
	}
	return nil
}

// FindLists returns the known proposals of set, in its order, and the hashes of the others.
func (s *Store) FindLists(set protocol.ListSet) (proposals []protocol.ListProposal, missing protocol.ListSet) {
	for _, hash := range set {
		if list := s.findList(hash); list != nil {
			proposals = append(proposals, list.Proposal)
		} else {
			missing = append(missing, hash)
		}
	}
	return proposals, missing
}

// RequestMissing fetches the unknown lists of set.
func (s *Store) RequestMissing(set protocol.ListSet) {
	if _, missing := s.FindLists(set); len(missing) > 0 {
		s.Network.Send(&wire.ListRequest{Hashes: missing}, append(s.SampleHosts(listRequestHostCount), s.Producers...)...)
	}
}

func (s *Store) serveLists(sender wire.Peer, request *wire.ListRequest) {
	for _, hash := range protocol.NewListSet(request.Hashes[:min(len(request.Hashes), protocol.MaxListAuthorCount)]...) {
		if list := s.findList(hash); list != nil {
			s.Serve(sender, func() (wire.Message, error) { return &wire.CertifiedList{List: *list.CertifiedList}, nil })
		}
	}
}

// Advance forgets the lists that no block after finalNumber needs.
func (s *Store) Advance(finalNumber uint64) {
	s.finalNumber = finalNumber
	var released []*protocol.CertifiedList
	s.lists = slices.DeleteFunc(s.lists, func(list *certifiedList) bool {
		isOld := list.Proposal.Anchor+pastAnchorCount < finalNumber
		if isOld {
			released = append(released, list.CertifiedList)
		}
		return isOld
	})
	if len(released) > 0 {
		s.listCount.Set(float64(len(s.lists)))
		s.Write(func() error { return s.Ledger.Store.DeleteLists(released) }, nil)
	}
}
