package gossip

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// This file fetches the fraud proofs that are too old for a repair notice, as after a disk replacement or a long outage.

// listing is a pass over one peer's fraud proofs. It pulls those of each page that this node lacks before it asks for the next.
type listing struct {
	// page is nil while it is requested. missingCount is the count of its offers that were missing at the last check.
	page         *wire.ProofList
	missingCount int
	// refusedKeys holds the offers of page that were of replaced producers. They do not count as missing.
	refusedKeys []wire.RecordKey
	// deadline ends the listing. Each fetched proof postpones it.
	deadline    time.Time
	cancelTimer func()
}

// GetNotReadyReason returns "" unless this node is fetching old fraud proofs, so that replacing disks one after another
// loses none. Only verified proofs extend that time beyond listingTimeout after the start.
func (g *Gossip) GetNotReadyReason() string {
	if g.listingCount > 0 && g.options.Loop.Now().Before(g.restoreDeadline) {
		return "restoring old fraud proofs from its peers"
	}
	return ""
}

// startListingIfDue lists the proofs of peer, if its notice has as many of one kind as a repair notice can.
func (g *Gossip) startListingIfDue(peer wire.Peer, notice *wire.GossipNotice) {
	counts := map[wire.RecordKind]int{}
	for _, offer := range notice.Offers {
		counts[offer.Key.Kind]++
	}
	state, now := g.peers.At(peer), g.options.Loop.Now()
	if max(counts[wire.KindSealedFraud], counts[wire.KindProposalFraud]) < recentCount || state.listing != nil || g.listingCount == maxListingCount || now.Before(state.nextListing) {
		return
	}
	state.listing = &listing{deadline: now.Add(listingTimeout), cancelTimer: func() {}}
	g.listingCount++
	g.advanceListing(peer)
}

func (g *Gossip) handleProofList(peer wire.Peer, page *wire.ProofList) {
	if state := g.peers.At(peer); state.listing != nil && state.listing.page == nil && page.After == state.listedSequence && len(page.Offers) <= listingPageSize {
		state.listing.page, state.listing.missingCount, state.listing.refusedKeys = page, 0, nil
		g.pullProofsAgainstFinalHeaders(peer, page.Offers)
		g.advanceListing(peer)
	}
}

// skipOffer lets the listing, which may be nil, continue past a proof that this node will never store. That postpones no deadline.
func (l *listing) skipOffer(key wire.RecordKey) {
	if l != nil && l.page != nil && !slices.Contains(l.refusedKeys, key) && slices.ContainsFunc(l.page.Offers, func(offer wire.GossipOffer) bool { return offer.Key == key }) {
		l.refusedKeys, l.missingCount = append(l.refusedKeys, key), l.missingCount-1
	}
}

func (g *Gossip) advanceListing(peer wire.Peer) {
	state, now := g.peers.At(peer), g.options.Loop.Now()
	current, isComplete := state.listing, false
	current.cancelTimer()
	if page := current.page; page != nil {
		missing := slices.DeleteFunc(slices.Clone(page.Offers), func(offer wire.GossipOffer) bool {
			return !offer.Key.Kind.IsFraudProof() || !g.options.Records.IsStorable(offer.Key) || slices.Contains(current.refusedKeys, offer.Key) ||
				!g.options.Records.IsFraudProofRetained(offer.Key, int(offer.Size))
		})
		if len(missing) < current.missingCount {
			current.deadline = now.Add(listingTimeout)
			g.restoreDeadline = current.deadline
		}
		if current.missingCount, isComplete = len(missing), len(page.Offers) == 0; len(missing) == 0 {
			current.page, state.listedSequence = nil, page.Last
		}
		g.addOffers(peer, missing)
	}
	if isComplete || !now.Before(current.deadline) || g.isMuted(peer) {
		// The next listing continues at listedSequence.
		state.listing, state.nextListing = nil, now.Add(listingIntervalPerPeer*time.Duration(g.options.Directory.CountMembers()))
		g.listingCount--
		return
	}
	delay := listingCheckInterval
	if current.page == nil {
		delay = listingRetryInterval
		g.options.Network.Send(&wire.ProofListRequest{After: state.listedSequence}, peer)
	}
	current.cancelTimer = g.options.Loop.After(delay, func() { g.advanceListing(peer) })
}

// newProofList returns Last 0 without an offer, so that the next listing starts over.
func newProofList(store *records.Store, request *wire.ProofListRequest) *wire.ProofList {
	page := &wire.ProofList{After: request.After}
	for _, record := range store.ListRecords(request.After, listingPageSize, wire.KindSealedFraud, wire.KindProposalFraud) {
		page.Offers, page.Last = append(page.Offers, wire.GossipOffer{Key: record.Key, Size: uint32(record.Size)}), record.Sequence
	}
	return page
}

func (g *Gossip) handleProofListRequest(peer wire.Peer, request *wire.ProofListRequest) {
	if !g.isMuted(peer) && g.takeUploadBudget(peer, minJobSize) {
		g.options.Network.Send(newProofList(g.options.Records, request), peer)
	}
}
