package simulation

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// offerGap is the mean time between the adversary's repeated requests.
const offerGap = 150 * time.Millisecond

// adversary is every producer at once. It seals any header, learns every honest signature from the observer, and
// chooses what each host sees and when. This file delivers; adversary_blocks.go chooses what to seal.
type adversary struct {
	// records holds the results of the adversary's updates.
	records []*protocol.EpochRecord
	*simulation
	ports []*port
	// positions holds every parent and height that some certificate or void certificate allows.
	positions []*position
	offers    []*offer
	// rewoundUntil holds, by peer, the time until which a restarted host is shown only old certificates.
	rewoundUntil []time.Duration

	fraudRate, attackRate float64
	rushes, censors       bool
}

// offer is a sealed block that the adversary shows to hosts.
type offer struct {
	*block
	named   *protocol.Certificate
	void    *protocol.VoidCertificate
	buckets []protocol.BucketData
	// child is the position after the block, on the state that honest execution of its transfers gives.
	child *position
	// Before revealTime only the peers in audience see the offer, and it lacks a bucket if withholdsData is set.
	audience      []bool
	revealTime    time.Duration
	withholdsData bool
	// complyTime is the time from which vote requests cover every certified list.
	complyTime time.Duration
	// nextDraw is the backup draw to request next. sendCount counts the rounds of requests.
	nextDraw  uint32
	sendCount int
}

func startAdversary(s *simulation) *adversary {
	a := &adversary{
		simulation: s, rewoundUntil: make([]time.Duration, s.getPeerCount()), fraudRate: choose(s.random, 0, 0.2, 0.4),
		rushes: s.drawChance(0.5), censors: s.drawChance(0.6),
	}
	if s.Mode == modeEquivocating {
		a.attackRate = choose(s.random, 0.1, 0.25, 0.6)
	}
	for _, peer := range positions.ListProducers(s.chain) {
		var p *port
		p = s.attachPort(peer, messageHandler(func(sender wire.Peer, message wire.Message) { a.handleMessage(p, sender, message) }))
		a.ports = append(a.ports, p)
	}
	a.addPosition(s.observer.getHead(), nil)
	s.repeat(offerGap, a.repeatOffers)
	if s.hasShortEpochs() {
		s.repeat(updateGap, a.proposeUpdate)
	}
	return a
}

// isAttacking reports that the adversary deviates. Where progress is required, it stops at healing.
func (a *adversary) isAttacking() bool { return !a.isHealed || !a.isProgressRequired() }

// isDrawingAttacks is false with a script, whose attack a hidden certificate or an early child could preempt.
func (a *adversary) isDrawingAttacks() bool { return a.script == nil && a.isAttacking() }

func (a *adversary) isRewound(host wire.Peer) bool {
	return a.scheduler.Elapsed() < a.rewoundUntil[host]
}

func (a *adversary) isRevealed(o *offer) bool {
	return a.scheduler.Elapsed() >= o.revealTime || !a.isAttacking()
}

func (a *adversary) isVisible(o *offer, host wire.Peer) bool {
	return !a.isRewound(host) && (o.audience[host] || a.isRevealed(o))
}

func (a *adversary) choosePort() *port { return choose(a.random, a.ports...) }

// repeatOffers sends the offers of the undecided height again, and sometimes an older one.
func (a *adversary) repeatOffers() {
	for _, o := range a.offers {
		if o.getHeader().Height >= a.getLatestPosition().getHeight() || a.isAttacking() && a.drawChance(0.3/float64(len(a.offers))) {
			a.sendOffer(o)
		}
	}
}

func (a *adversary) sendOffer(o *offer) {
	p, set, request := a.choosePort(), a.chooseListSet(o), &wire.BackupRequest{Height: o.getHeader().Height, HeaderHash: o.hash}
	o.sendCount++
	// A stalled height is repeated less often, which bounds the cost of a seed.
	if o.sendCount > 8 && a.drawChance(0.6) {
		return
	}
	if o.sendCount > 1 && a.chain.GetGenesisEpoch().MaxDraws > 1 {
		o.nextDraw = o.nextDraw%(a.chain.GetGenesisEpoch().MaxDraws-1) + 1
		for bucket := range a.observer.getEpoch(o.block).BucketCount {
			if _, hasQuorum := a.observer.findQuorumDraw(o.block, set.Hash(), bucket); !hasQuorum {
				request.ListSet, request.Committees = set, append(request.Committees, wire.Committee{Draw: o.nextDraw, Bucket: bucket})
			}
		}
	}
	receivers := slices.DeleteFunc(a.listHosts(), func(host wire.Peer) bool {
		return a.IsHostDishonest[positions.GetHostIndex(a.chain, host)] || !a.isVisible(o, host)
	})
	p.Send(o.newMessage(set), receivers...)
	if o.sendCount == 1 {
		a.sendBuckets(p, o, o.buckets, receivers...)
	}
	if len(request.Committees) > 0 && (o.sendCount < 8 || len(o.votedSets) > 0) {
		p.Send(request, receivers...)
	}
}

func (o *offer) newMessage(set protocol.ListSet) *wire.SealedBlock {
	return &wire.SealedBlock{Sealed: *o.sealed, ListSet: set, Named: o.named, Void: o.void}
}

// chooseListSet returns the certified lists that votes on o should cover. A censor omits some, or names one outside its window.
func (a *adversary) chooseListSet(o *offer) protocol.ListSet {
	isCensoring := a.scheduler.Elapsed() < o.complyTime && a.isAttacking()
	// A list is allowed long before it is required, and one early resolution would keep its promise.
	if a.censors && a.isAttacking() && o.sendCount < 3 {
		return nil
	}
	var hashes []protocol.Hash
	for _, l := range a.observer.certifiedLists {
		isDue := a.chain.IsListAllowed(l.proposal.Slot, o.getHeader().Number)
		if a.chain.GetEpoch(o.getHeader().Number+a.chain.GetDepth()).Index > 1 && a.isAttacking() && o.sendCount < 4 {
			isDue = a.chain.GetGenesisEpoch().IsListAllowed(l.proposal.Slot, o.getHeader().Number) // The first sets ignore the boundary.
		}
		if isDue && (!isCensoring || a.drawChance(0.2)) || isCensoring && a.drawChance(0.02) && len(hashes) == 0 {
			hashes = append(hashes, l.hash)
		}
	}
	return protocol.NewListSet(hashes[:min(len(hashes), a.chain.GetGenesisEpoch().GetListSetLimit())]...)
}

// sendBuckets sends the manifest and whole buckets.
func (a *adversary) sendBuckets(p *port, o *offer, buckets []protocol.BucketData, receivers ...wire.Peer) {
	message := &wire.Shards{HeaderHash: o.hash, Manifest: relay.NewManifest(o.buckets)}
	for index := range buckets {
		if data := &buckets[index]; data.Bucket > 0 || !o.withholdsData || a.isRevealed(o) {
			message.Shards = append(message.Shards, wire.Shard{Bucket: data.Bucket, Count: 1, Data: data.Payload})
		}
	}
	p.Send(message, receivers...)
}

func (a *adversary) findVisibleOffer(hash protocol.Hash, host wire.Peer) *offer {
	if index := slices.IndexFunc(a.offers, func(o *offer) bool { return o.hash == hash && a.isVisible(o, host) }); index >= 0 {
		return a.offers[index]
	}
	return nil
}

func (a *adversary) handleMessage(p *port, sender wire.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.ShardPull:
		if o := a.findVisibleOffer(m.HeaderHash, sender); o != nil {
			var buckets []protocol.BucketData
			for _, request := range m.Buckets {
				buckets = append(buckets, o.buckets[request.Bucket])
			}
			a.sendBuckets(p, o, buckets, sender)
		}
	case *wire.SealedBlockRequest:
		if o := a.findVisibleOffer(m.HeaderHash, sender); o != nil {
			p.Send(o.newMessage(a.chooseListSet(o)), sender)
		}
	case *wire.ListRequest:
		for _, hash := range m.Hashes {
			if l := a.observer.lists[hash]; l != nil && l.certified != nil {
				p.Send(&wire.CertifiedList{List: *l.certified}, sender)
			}
		}
	case *wire.ApprovedEpochRequest:
		a.sendApproval(p, sender, m.EpochHash)
	case *wire.EpochStateRequest:
		a.sendStatePart(p, sender, m)
	case *wire.FinalRequest:
		if number := a.observer.getFinalNumber(); !a.isAttacking() && m.Number <= number && number > 0 {
			if m.Number > 0 {
				number = m.Number
			}
			p.Send(&wire.Final{Certificate: *a.observer.finalBlocks[number].certificates[0]}, sender)
		}
	}
}

// handleHostRestart tries to make a host finish recovery on an old block, and then offers it a second header for the
// latest height that it signed.
func (a *adversary) handleHostRestart(host *node) {
	if a.attackRate == 0 {
		return
	}
	var duration time.Duration
	if finalNumber := a.observer.getFinalNumber(); finalNumber > 0 && a.drawChance(0.7) {
		duration = a.scheduler.DrawDuration(0, time.Second)
		old := &wire.Final{Certificate: *a.observer.finalBlocks[1+a.random.Uint64N(choose(a.random, 1, finalNumber))].certificates[0]}
		a.scheduler.After(duration/2, func() { a.choosePort().Send(old, host.peer) })
	}
	a.rewoundUntil[host.peer] = a.scheduler.Elapsed() + duration
	for _, target := range slices.Backward(a.positions) {
		if a.observer.signing.signedHeaders[signerHeight{host.peer, target.getHeight()}] != nil {
			a.scheduler.After(duration, func() { a.sealSibling(target) })
			return
		}
	}
}
