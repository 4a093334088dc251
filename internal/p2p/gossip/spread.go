package gossip

import (
	"math"
	"math/rand/v2"
	"slices"

	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// listPeers returns the admitted producers and mesh hosts, and unless this node is a leaf, the leaves.
func (g *Gossip) listPeers() (members, leaves []wire.Peer) {
	directory, overlay := g.options.Directory, g.options.Overlay
	isLeaf := overlay.IsLeaf(g.options.Self)
	for _, peer := range slices.Concat(directory.ListProducers(), directory.ListHosts()) {
		if !overlay.IsLeaf(peer) {
			members = append(members, peer)
		} else if !isLeaf {
			leaves = append(leaves, peer)
		}
	}
	return members, leaves
}

// spreadRecord pushes and offers a record that this node has just stored.
func (g *Gossip) spreadRecord(record *wire.GossipRecord) {
	g.newestRecord = record
	members, leaves := g.listPeers()
	peers := g.samplePeers(members, g.pushCount+noticeCount)
	// The uplinks of a leaf usually have the record, and each producer would get it from a quarter of the leaves.
	if len(record.Data) <= maxPushSize && record.Key.Kind == wire.KindSealedFraud && !g.options.Overlay.IsLeaf(g.options.Self) {
		g.options.Network.Send(record, peers[:min(g.pushCount, len(peers))]...)
	}
	// A leaf has too few links to be found by sampling, so each of its uplinks makes an offer.
	g.sendOffers(wire.GossipOffer{Key: record.Key, Size: uint32(len(record.Data))}, append(peers, g.samplePeers(leaves, len(leaves))...))
	g.setRepairTimer()
}

// sendOffers offers a record to peers in rounds, so that requests for a large one do not all share the uplink at once.
func (g *Gossip) sendOffers(offer wire.GossipOffer, peers []wire.Peer) {
	count := min(len(peers), noticeRoundSize/int(offer.Size))
	g.options.Network.Send(&wire.GossipNotice{Offers: []wire.GossipOffer{offer}}, peers[:count]...)
	if count < len(peers) {
		g.options.Loop.After(noticeRoundInterval, func() { g.sendOffers(offer, peers[count:]) })
	}
}

// samplePeers returns up to count random candidates that are connected and not muted.
func (g *Gossip) samplePeers(candidates []wire.Peer, count int) []wire.Peer {
	var peers []wire.Peer
	for peer := range wire.ShufflePeers(g.options.Network.IsConnected, g.options.Random, candidates) {
		if !g.isMuted(peer) {
			if peers = append(peers, peer); len(peers) == count {
				break
			}
		}
	}
	return peers
}

func (g *Gossip) setRepairTimer() {
	if g.isRepairTimerSet || len(listRecentRecords(g.options.Records, g.options.Random.IntN)) == 0 {
		return
	}
	g.isRepairTimerSet = true
	g.options.Loop.After(repairInterval, func() {
		g.isRepairTimerSet = false
		members, leaves := g.listPeers()
		for _, peer := range append(g.samplePeers(members, 1), g.samplePeers(leaves, noticeCount)...) {
			g.sendRepairNotice(peer)
		}
		g.setRepairTimer()
	})
}

// listRecentRecords returns the newest fraud proofs, and fills a notice with evidence from a random start.
func listRecentRecords(store *records.Store, drawIndex func(count int) int) []*records.Metadata {
	recent := append(store.ListNewestRecords(recentCount, wire.KindSealedFraud), store.ListNewestRecords(recentCount, wire.KindProposalFraud)...)
	evidence := store.ListNewestRecords(math.MaxInt, wire.KindDoubleSeal, wire.KindDoubleVote, wire.KindDoubleList)
	if capacity := wire.MaxNoticeOffers - len(recent); len(evidence) > capacity {
		start := drawIndex(len(evidence))
		evidence = slices.Concat(evidence[start:], evidence[:start])[:capacity]
	}
	return append(recent, evidence...)
}

func newRepairNotice(store *records.Store, drawIndex func(count int) int) *wire.GossipNotice {
	notice := &wire.GossipNotice{}
	for _, record := range listRecentRecords(store, drawIndex) {
		notice.Offers = append(notice.Offers, wire.GossipOffer{Key: record.Key, Size: uint32(record.Size)})
	}
	return notice
}

func (g *Gossip) sendRepairNotice(peer wire.Peer) {
	if notice := newRepairNotice(g.options.Records, g.options.Random.IntN); len(notice.Offers) > 0 {
		g.options.Network.Send(notice, peer)
	}
}

// AnswerGateway answers a gateway's notice with this node's offers, and its requests with a list or a record. It returns nil
// for any other message. It blocks, and is safe for concurrent use.
func AnswerGateway(store *records.Store, message wire.Message) (wire.Message, error) {
	switch message := message.(type) {
	case *wire.GossipNotice:
		return newRepairNotice(store, rand.IntN), nil
	case *wire.ProofListRequest:
		return newProofList(store, message), nil
	case *wire.GossipRequest:
		if record := store.FindRecord(message.Key); record != nil {
			data, err := store.ReadRecord(record)
			if data == nil {
				return nil, err
			}
			return &wire.GossipRecord{Key: message.Key, Data: data}, nil
		}
	}
	return nil, nil
}

// takeUploadBudget reports whether peer may receive size bytes now.
func (g *Gossip) takeUploadBudget(peer wire.Peer, size int) bool {
	state := g.peers.At(peer)
	if state.uploadBudget == nil {
		state.uploadBudget = rate.NewLimiter(uploadBytesPerSecond, uploadBurstSize)
	}
	return state.uploadBudget.AllowN(g.options.Loop.Now(), size)
}

// handleRequest sends a stored record, within the peer's upload budget.
func (g *Gossip) handleRequest(peer wire.Peer, key wire.RecordKey) {
	record := g.options.Records.FindRecord(key)
	if record == nil || !g.isGossiped(key) || g.isMuted(peer) {
		return
	}
	switch {
	case !g.takeUploadBudget(peer, max(record.Size, minJobSize)):
	case g.newestRecord != nil && g.newestRecord.Key == key:
		g.options.Network.Send(g.newestRecord, peer)
	case g.readCount < maxReadCount:
		g.readCount++
		g.options.Loop.Go(func() func() {
			data, err := g.options.Records.ReadRecord(record)
			return func() {
				g.readCount--
				g.reportStorageError(err)
				if data != nil {
					g.options.Network.Send(&wire.GossipRecord{Key: key, Data: data}, peer)
				}
			}
		})
	}
}
