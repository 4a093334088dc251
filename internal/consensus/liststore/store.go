// Package liststore holds the certified lists that a node of any role knows. It follows which of them are
// confirmed (store.go), which a final block has resolved (resolution.go), and which missed their deadline (deadline.go).
package liststore

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// List is a verified certified list. An author has at most one for a slot.
type List struct {
	*protocol.CertifiedList
	Hash protocol.Hash
	// isConfirmed reports whether the store has received a verified inclusion list of the proposal.
	isConfirmed bool
}

// Options are a Store's dependencies. The callbacks run on the loop, and all but OnList may be nil.
type Options struct {
	*environment.Environment
	Records *records.Store
	// OnList receives each new list from a peer.
	OnList func(sender wire.Peer, list *List)
	// OnConfirmed receives the first verified inclusion list of each proposal.
	OnConfirmed func(*protocol.InclusionList)
	// OnResolved receives the list set that a final block has resolved.
	OnResolved func(protocol.ListSet)
	// OnMissed receives the evidence of a missed deadline.
	OnMissed func(*wire.MissedDeadline)
	// OnExpired receives the lists that no further block can resolve.
	OnExpired func([]*protocol.CertifiedList)
}

// Store holds the lists of recent slots. Its methods run on the loop.
type Store struct {
	options Options
	// lists is in order of arrival.
	lists  []*List
	byHash map[protocol.Hash]*List
	// finalNumber is the highest number that a certificate or a list's slot has shown to be final.
	finalNumber uint64
	// earlyConfirmations holds each peer's latest confirmation of an unknown list.
	earlyConfirmations map[wire.Peer]*wire.ListConfirmed

	// recentSets is keyed by list set hash, and resolvedNumbers by proposal hash.
	recentSets      *lru.Cache[protocol.Hash, recentSet]
	resolvedNumbers map[protocol.Hash]uint64
	deadlines       *deadlineMonitor
	// window is the longest list window since the start. It sizes the caches.
	window int
}

// New returns a store with lists that were verified before a restart.
func New(options Options, stored []*protocol.CertifiedList) *Store {
	window := int(options.GetCurrentEpoch().GetListWindow())
	s := &Store{
		options: options, byHash: map[protocol.Hash]*List{}, recentSets: verification.NewCache[protocol.Hash, recentSet](recentSetCount + window), window: window,
		earlyConfirmations: map[wire.Peer]*wire.ListConfirmed{}, resolvedNumbers: map[protocol.Hash]uint64{},
	}
	s.deadlines = newDeadlineMonitor(s)
	for _, list := range stored {
		s.addList(&List{CertifiedList: list, Hash: list.Proposal.Hash()})
	}
	return s
}

func (s *Store) addList(list *List) { s.lists, s.byHash[list.Hash] = append(s.lists, list), list }

// GetLists returns every list. The caller must not modify the slice.
func (s *Store) GetLists() []*List { return s.lists }

// GetCertifiedList returns the list with a proposal hash, or nil.
func (s *Store) GetCertifiedList(hash protocol.Hash) *protocol.CertifiedList {
	if list := s.byHash[hash]; list != nil {
		return list.CertifiedList
	}
	return nil
}

// FindUnknownLists returns the hashes for which GetCertifiedList returns nil.
func (s *Store) FindUnknownLists(set protocol.ListSet) protocol.ListSet {
	return slices.DeleteFunc(slices.Clone(set), func(hash protocol.Hash) bool { return s.byHash[hash] != nil })
}

// RequestUnknownLists asks peers for the lists of set that the store lacks.
func (s *Store) RequestUnknownLists(set protocol.ListSet, peers ...wire.Peer) {
	if unknown := s.FindUnknownLists(set); len(unknown) > 0 {
		s.options.Network.Send(&wire.ListRequest{Hashes: unknown}, peers...)
	}
}

// HandleList takes a peer's unverified list.
func (s *Store) HandleList(sender wire.Peer, certified *protocol.CertifiedList) {
	list := &List{CertifiedList: certified, Hash: certified.Proposal.Hash()}
	accept := func() {
		s.AcceptList(sender, list)
		if early := s.earlyConfirmations[sender]; early != nil && early.ProposalHash == list.Hash {
			delete(s.earlyConfirmations, sender)
			s.HandleConfirmation(sender, early)
		}
	}
	if !s.isNeeded(list) {
		accept()
	} else if s.options.RequireEpoch(sender, certified.Proposal.Slot+1) {
		s.options.Verify(sender, verification.ComputeKey(certified), func() error { return s.options.Chain.VerifyCertifiedList(certified) }, accept)
	}
}

func (s *Store) isNeeded(list *List) bool { return s.byHash[list.Hash] == nil && !s.isExpired(list) }

// AcceptList takes a verified list, and ignores it if it is known or expired.
func (s *Store) AcceptList(sender wire.Peer, list *List) {
	if s.isNeeded(list) {
		s.addList(list)
		s.advance(list.Proposal.Slot)
		s.options.OnList(sender, list)
	}
}

// HandleConfirmation takes a peer's unverified confirmations, and records the inclusion list for clients and auditors.
func (s *Store) HandleConfirmation(sender wire.Peer, message *wire.ListConfirmed) {
	o, list := &s.options, s.byHash[message.ProposalHash]
	if list == nil {
		s.earlyConfirmations[sender] = message
	}
	if list == nil || list.isConfirmed {
		return
	}
	confirmed := &protocol.InclusionList{Proposal: list.Proposal, Quorum: message.Quorum, Anchor: message.Anchor}
	o.Verify(sender, verification.ComputeKey(confirmed), func() error { return o.Chain.VerifyInclusionList(confirmed) }, func() {
		if list.isConfirmed {
			return
		}
		list.isConfirmed = true
		s.deadlines.addOpenList(confirmed, list.Hash)
		o.Write(func() error { return o.Records.PutInclusionList(confirmed) }, nil)
		if o.OnConfirmed != nil {
			o.OnConfirmed(confirmed)
		}
	})
}

// isExpired keeps a list until the block after its last one is final, so that a slow host can still verify that.
func (s *Store) isExpired(list *List) bool { return s.isSlotExpired(list.Proposal.Slot, s.finalNumber) }

func (s *Store) isSlotExpired(slot, finalNumber uint64) bool {
	chain := s.options.Chain
	return chain.GetListEpoch(slot).GetLastListVoteNumber(slot)+chain.GetDepth() < finalNumber
}

func (s *Store) advance(finalNumber uint64) {
	s.finalNumber = max(s.finalNumber, finalNumber)
	var expired []*protocol.CertifiedList
	s.lists = slices.DeleteFunc(s.lists, func(list *List) bool {
		if !s.isExpired(list) {
			return false
		}
		delete(s.byHash, list.Hash)
		expired = append(expired, list.CertifiedList)
		return true
	})
	if len(expired) > 0 && s.options.OnExpired != nil {
		s.options.OnExpired(expired)
	}
}
