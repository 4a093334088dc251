package gossip

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// pull is the attempt to obtain one offered record. An offer cannot be verified, so each round that times out
// doubles the count of requests: n false offers delay a pull by at most log2(n) rounds.
type pull struct {
	key wire.RecordKey
	// sources holds each peer that offered the record. The first requestCount of them have been sent a request.
	sources      []source
	requestCount int
	// jobCount is the count of responses that await verification. No request is sent meanwhile.
	jobCount int
	// isIdle is set while every source has been requested and its round has timed out.
	isIdle      bool
	cancelTimer func()
}

type source struct {
	peer wire.Peer
	size uint32
}

func (p *pull) findSource(peer wire.Peer) int {
	return slices.IndexFunc(p.sources, func(source source) bool { return source.peer == peer })
}

func (g *Gossip) isGossiped(key wire.RecordKey) bool {
	if key.Kind == wire.KindProposalFraud {
		return int(key.Signer) < min(len(g.options.Directory.ListProducers()), len(g.proposalBudgets))
	}
	return key.Kind == wire.KindSealedFraud || key.Kind.IsEvidence()
}

// isAcceptable reports whether this node would store a valid record with key and size from a peer.
func (g *Gossip) isAcceptable(key wire.RecordKey, size int) bool {
	if !g.isGossiped(key) || size > maxRecordSize || !g.options.Records.IsStorable(key) {
		return false
	}
	return key.Kind != wire.KindProposalFraud || g.proposalBudgets[key.Signer].TokensAt(g.options.Loop.Now()) >= float64(max(size, minJobSize))
}

func (g *Gossip) handleNotice(peer wire.Peer, notice *wire.GossipNotice) {
	if len(notice.Offers) > wire.MaxNoticeOffers || g.isMuted(peer) {
		return
	}
	g.addOffers(peer, notice.Offers)
	g.pullProofsAgainstFinalHeaders(peer, notice.Offers)
	g.startListingIfDue(peer, notice)
}

func (g *Gossip) addOffers(peer wire.Peer, offers []wire.GossipOffer) {
	for _, offer := range offers {
		// Other kinds may use only half of a peer's offers, so that they never displace a proof against a sealed header.
		limit := maxOffersPerPeer / 2
		if offer.Key.Kind == wire.KindSealedFraud {
			limit = maxOffersPerPeer
		}
		// Peers with a larger retention keep offering the proofs that this node has deleted.
		if g.peers.At(peer).offerCount < limit && g.isAcceptable(offer.Key, int(offer.Size)) &&
			(!offer.Key.Kind.IsFraudProof() || g.options.Records.IsFraudProofRetained(offer.Key, int(offer.Size))) {
			g.addSource(offer.Key, source{peer, offer.Size})
		}
	}
}

// pullProofsAgainstFinalHeaders pulls those offered proofs that addOffers omits as too old, and that would raise the alarm.
func (g *Gossip) pullProofsAgainstFinalHeaders(peer wire.Peer, offers []wire.GossipOffer) {
	store := g.options.Records
	offers = slices.DeleteFunc(slices.Clone(offers), func(offer wire.GossipOffer) bool {
		return offer.Key.Kind != wire.KindSealedFraud || !g.isAcceptable(offer.Key, int(offer.Size)) || store.IsFraudProofRetained(offer.Key, int(offer.Size))
	})
	if len(offers) == 0 || g.readCount >= maxReadCount || !g.takeUploadBudget(peer, minJobSize) {
		return
	}
	g.readCount++
	g.options.Loop.Go(func() func() {
		offers = slices.DeleteFunc(offers, func(offer wire.GossipOffer) bool {
			isFinal, err := store.HasFinalHeader(offer.Key.Height, offer.Key.Hash)
			if err != nil {
				// A peer chooses the height, so a damaged old certificate must not stop the node.
				g.options.Logger.Error("comparing an offered fraud proof with the stored certificates failed", "peer", peer, "error", err)
			}
			return !isFinal
		})
		return func() {
			g.readCount--
			for _, offer := range offers {
				if g.peers.At(peer).offerCount < maxOffersPerPeer && store.IsStorable(offer.Key) {
					g.addSource(offer.Key, source{peer, offer.Size})
				}
			}
		}
	})
}

func (g *Gossip) addSource(key wire.RecordKey, added source) {
	current := g.pulls[key]
	if current == nil {
		current = &pull{key: key, isIdle: true, cancelTimer: func() {}}
		g.pulls[key] = current
	}
	if current.findSource(added.peer) >= 0 {
		return
	}
	current.sources = append(current.sources, added)
	g.peers.At(added.peer).offerCount++
	if current.isIdle {
		current.cancelTimer()
		g.sendRequests(current)
	}
}

// sendRequests starts the next round: one more request than all earlier rounds together, to random sources.
// A node expects noticeCount true offers, so it also requests every offer beyond twice that count: most are false.
func (g *Gossip) sendRequests(current *pull) {
	remaining := current.sources[current.requestCount:]
	current.isIdle = len(remaining) == 0 && current.jobCount == 0
	if current.isIdle {
		current.cancelTimer = g.options.Loop.After(pullLifetime, func() { g.endPull(current.key) })
		return
	}
	timeout := minPullTimeout
	if current.jobCount == 0 {
		g.options.Random.Shuffle(len(remaining), func(a, b int) { remaining[a], remaining[b] = remaining[b], remaining[a] })
		chosen := remaining[:min(len(remaining), max(current.requestCount+1, len(remaining)-2*noticeCount))]
		minSize := uint32(maxRecordSize)
		for _, source := range chosen {
			minSize = min(minSize, source.size)
			g.options.Network.Send(&wire.GossipRequest{Key: current.key}, source.peer)
		}
		current.requestCount += len(chosen)
		timeout += time.Duration(minSize) * time.Second / pullBytesPerSecond
	}
	current.cancelTimer = g.options.Loop.After(timeout, func() { g.sendRequests(current) })
}

func (g *Gossip) endPull(key wire.RecordKey) {
	if current := g.pulls[key]; current != nil {
		current.cancelTimer()
		for _, source := range current.sources {
			g.peers.At(source.peer).offerCount--
		}
		delete(g.pulls, key)
	}
}

// handleRecord queues a record that is small or was requested.
func (g *Gossip) handleRecord(peer wire.Peer, record *wire.GossipRecord) {
	if g.isMuted(peer) || g.peers.At(peer).jobCount >= maxJobsPerPeer || !g.isAcceptable(record.Key, len(record.Data)) {
		return
	}
	job := &verificationJob{record: record, sender: peer}
	if current := g.pulls[record.Key]; current != nil {
		if index := current.findSource(peer); index >= 0 && index < current.requestCount {
			job.pull = current
		}
	}
	if job.pull != nil || len(record.Data) <= maxPushSize {
		g.enqueueJob(job)
	}
}
