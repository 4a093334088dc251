// Package lists spreads and stores the certified lists that a producer learns, and chooses each block's list set.
package lists

import (
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/liststore"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// listRequestHostCount is the count of hosts that are asked for missing lists, besides the producers.
const listRequestHostCount = 3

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

// Store holds the lists of recent slots. Its methods run on the loop.
type Store struct {
	Options
	*liststore.Store
	headNumber uint64
	// isNew marks the lists that some hosts may still lack.
	isNew map[protocol.Hash]bool
	// isRequired marks the known lists without which a host has refused to vote on an open number.
	isRequired map[requirement]bool
	listCount  prometheus.Gauge
}

type requirement struct {
	number uint64
	hash   protocol.Hash
}

// Open loads the stored lists.
func Open(options Options) (*Store, error) {
	s := &Store{
		Options: options, isNew: map[protocol.Hash]bool{}, isRequired: map[requirement]bool{},
		listCount: options.NewGauge("certified_lists", "Certified inclusion lists of recent slots."),
	}
	stored, err := s.Ledger.Store.GetLists()
	s.Store = liststore.New(liststore.Options{
		Environment: s.Environment, Records: s.Ledger.Records, OnList: s.acceptList,
		OnExpired: func(expired []*protocol.CertifiedList) {
			s.Write(func() error { return s.Ledger.Store.DeleteLists(expired) }, nil)
		},
	}, stored)
	return s, err
}

// HandleMessage reports whether message concerns lists, and handles it if so.
func (s *Store) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.CertifiedList:
		s.HandleList(sender, &message.List)
	case *wire.ListRequest:
		s.serveLists(sender, message)
	case *wire.ListConfirmed:
		s.HandleConfirmation(sender, message)
	case *wire.MissingLists:
		s.handleMissingLists(sender, message)
	default:
		return false
	}
	return true
}

// acceptList admits the list's transfers at once, so that they usually execute before any block resolves it.
// The due delay has three equal parts: the author's broadcast, the fetches of hosts that it missed, and the way of a
// vote request. So no host lacks a list of a requested set, and none requires another (journal/inclusion-lists.md).
func (s *Store) acceptList(sender wire.Peer, list *liststore.List) {
	epoch := s.Directory.GetListEpoch(list.Proposal.Slot)
	if !s.Directory.IsProducer(sender) {
		s.Network.Send(&wire.CertifiedList{List: *list.CertifiedList}, s.Producers...)
	}
	if delay := epoch.GetDueDelay(); delay > 0 {
		s.isNew[list.Hash] = true
		s.Loop.After(delay/3, func() {
			s.Broadcast(epoch, &wire.ListNotice{Hash: list.Hash}, func(host int) bool { return epoch.ProducerPeers[host%len(epoch.Producers)] == s.Self })
		})
		s.Loop.After(delay*2/3, func() { delete(s.isNew, list.Hash) })
	}
	s.Write(func() error {
		// The acknowledging pool quorum verified the transfers.
		s.Pool.Add(mempool.NewEntries(s.Chain.ID, list.Proposal.Transfers), mempool.Forwarded)
		return s.Ledger.Store.PutList(list.CertifiedList)
	}, nil)
	s.OnList(&list.Proposal)
}

func (s *Store) handleMissingLists(sender wire.Peer, message *wire.MissingLists) {
	if message.Number <= s.headNumber || message.Number > s.headNumber+s.Chain.GetDepth() {
		return
	}
	for _, hash := range message.Hashes {
		if s.GetCertifiedList(hash) != nil {
			s.isRequired[requirement{message.Number, hash}] = true
		}
	}
	s.RequestUnknownLists(message.Hashes, sender)
}

// GetListSet returns the set over which to request votes on header, and those of its lists that a host has asked
// for. A host that has missed a block asks for lists that are resolved already.
func (s *Store) GetListSet(header, parent *protocol.Header) (set, required protocol.ListSet) {
	number, resolving := parent.Number+1, slices.Concat(s.FindListSet(header.ResolvedListsHash), s.FindListSet(parent.ResolvedListsHash))
	for _, list := range s.GetLists() {
		switch {
		case !s.Chain.IsListAllowed(list.Proposal.Slot, number) || !s.IsHonored(&list.Proposal):
		case s.isRequired[requirement{number, list.Hash}]:
			required = append(required, list.Hash)
		case !s.isNew[list.Hash] && s.GetResolvedNumber(list.Hash) == 0 && !slices.Contains(resolving, list.Hash):
			set = append(set, list.Hash)
		}
	}
	return protocol.NewListSet(append(set, required...)...), required
}

// FindLists returns the known proposals of set, in its order, and the hashes of the others.
func (s *Store) FindLists(set protocol.ListSet) (proposals []protocol.ListProposal, missing protocol.ListSet) {
	for _, hash := range set {
		if list := s.GetCertifiedList(hash); list != nil {
			proposals = append(proposals, list.Proposal)
		}
	}
	return proposals, s.FindUnknownLists(set)
}

// RequestMissing fetches the unknown lists of set.
func (s *Store) RequestMissing(set protocol.ListSet) {
	if len(set) > 0 {
		s.RequestUnknownLists(set, append(s.SampleHosts(listRequestHostCount), s.Producers...)...)
	}
}

func (s *Store) serveLists(sender wire.Peer, request *wire.ListRequest) {
	for _, hash := range protocol.NewListSet(request.Hashes...) {
		if list := s.GetCertifiedList(hash); list != nil {
			s.Serve(sender, func() (wire.Message, error) { return &wire.CertifiedList{List: *list}, nil })
		}
	}
}

// Advance runs when headNumber becomes the latest executed final number.
func (s *Store) Advance(headNumber uint64) {
	s.headNumber = headNumber
	maps.DeleteFunc(s.isRequired, func(key requirement, _ bool) bool { return key.number <= headNumber })
	s.listCount.Set(float64(len(s.GetLists())))
}
