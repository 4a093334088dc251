package inclusion

import (
	"maps"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/liststore"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// demandInterval is the time after the host's last wire.ListDemand or any certified list until it sends another.
	// It doubles with each of its own up to maxDemandInterval, which is below holdLifetime, until a list is certified.
	demandInterval    = 2 * time.Second
	maxDemandInterval = 16 * time.Second
	// maxFetchingLeafCount is the most leaves, in expectation, that ask one peer for what its broadcast has named.
	maxFetchingLeafCount = 512
	// cachedSlotCount exceeds the count of slots for which a host accepts forwards.
	cachedSlotCount = 4 * protocol.MaxListAuthorCount
)

// proposalKey names one author's proposal for one slot.
type proposalKey struct {
	slot   uint64
	author uint32
}

// componentState is the state that all roles use.
type componentState struct {
	Options
	finalNumber uint64
	store       *liststore.Store
	hold        *hold
	funds       *fundsVerifier
	authorCache *lru.Cache[uint64, []uint32]
	// listed maps a transaction ID to its inclusion list with the highest deadline, until that has passed.
	listed map[protocol.Hash]*protocol.InclusionList
	// uncertified holds the known proposals that have no certified list and are not past their cutoff.
	uncertified                 map[proposalKey]bool
	nextDemandTime, demandDelay time.Duration
	processing                  processingSample
}

func newComponentState(options Options) *componentState {
	finalNumber := options.Finality.GetHead().Header.Number
	return &componentState{
		Options: options, finalNumber: finalNumber, funds: newFundsVerifier(options.Chain, options.Finality),
		hold:        &hold{Environment: options.Environment, isAlwaysEnabled: options.AlwaysHold, startNumber: finalNumber},
		authorCache: verification.NewCache[uint64, []uint32](cachedSlotCount), listed: map[protocol.Hash]*protocol.InclusionList{},
		uncertified: map[proposalKey]bool{},
	}
}

func (s *componentState) setFinalNumber(number uint64) {
	s.finalNumber = number
	s.hold.recordFinal(number)
	maps.DeleteFunc(s.listed, func(_ protocol.Hash, list *protocol.InclusionList) bool { return list.Deadline() < number })
}

func (s *componentState) markListed(list *protocol.InclusionList, ids []protocol.Hash) {
	for _, id := range ids {
		if earlier := s.listed[id]; earlier == nil || earlier.Anchor < list.Anchor {
			s.listed[id] = list
		}
	}
}

// getFirstOpenSlot returns the lowest slot whose authors may still propose.
func (s *componentState) getFirstOpenSlot() uint64 {
	return s.finalNumber - min(s.finalNumber, s.GetCurrentEpoch().GetOpenSlotCount()-1)
}

// isPastCutoff reports whether a pool quorum has voted beyond the window of slot, so that it acknowledges no more proposals.
func (s *componentState) isPastCutoff(slot uint64) bool {
	return slot < s.finalNumber && s.finalNumber-slot > s.Chain.GetListEpoch(slot).GetListWindow()
}

func (s *componentState) getAuthors(slot uint64) []uint32 {
	authors, exists := s.authorCache.Get(slot)
	if !exists {
		authors = s.Chain.SampleAuthors(slot)
		s.authorCache.Add(slot, authors)
	}
	return authors
}

func (s *componentState) getAuthorPeer(slot uint64, author uint32) wire.Peer {
	return s.Directory.GetListEpoch(slot).FindCheckerPeer(author)
}

// reply sends message within the budget of peer, whose own message has prompted it.
func (s *componentState) reply(message wire.Message, peer wire.Peer) {
	if s.Replies.Allow(peer) {
		s.SendOrDeliver(message, peer)
	}
}

// fetchList asks peer for a certified list that it has named, unless the host has it.
func (s *componentState) fetchList(peer wire.Peer, hash protocol.Hash) {
	if s.store.GetCertifiedList(hash) == nil {
		s.fetchFrom(peer, &wire.ListRequest{Hashes: protocol.ListSet{hash}})
	}
}

// fetchCertificate asks peer for its latest certificate, unless the host knows number to be final.
func (s *componentState) fetchCertificate(peer wire.Peer, number uint64) {
	if number > s.finalNumber {
		s.fetchFrom(peer, &wire.FinalRequest{})
	}
}

// fetchFrom sends request to peer, which may have prompted the same one in every host. So in a large pool, a leaf
// asks its uplinks, and only in some cases peer.
func (s *componentState) fetchFrom(peer wire.Peer, request wire.Message) {
	if !s.Overlay.IsLeaf(s.Self) || s.Random.IntN(len(s.GetCurrentEpoch().Hosts)) < maxFetchingLeafCount {
		s.reply(request, peer)
	} else if s.Replies.Allow(peer) {
		s.Network.Send(request, s.SampleHosts(polledHostCount)...)
	}
}

// announceDemand enables the hold on every host.
func (s *componentState) announceDemand() {
	if s.Loop.Elapsed() >= s.nextDemandTime {
		s.demandDelay = min(max(2*s.demandDelay, demandInterval), maxDemandInterval)
		s.nextDemandTime = s.Loop.Elapsed() + s.demandDelay
		s.Broadcast(s.GetCurrentEpoch(), &wire.ListDemand{}, nil)
	}
}

func (s *componentState) postponeDemand() {
	s.nextDemandTime, s.demandDelay = s.Loop.Elapsed()+demandInterval, 0
}
