package producer

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// sealShare is a producer's first share at a height.
type sealShare struct {
	protocol.SealShare
	headerHash            protocol.Hash
	isVerified, isInvalid bool
}

// shareCollection turns one height's shares into its seal.
type shareCollection struct {
	byProducer []*sealShare
	// isReleasing is set once this producer has started to sign its only share. own is that share once it is sent.
	isReleasing bool
	own         *wire.SealShare
	isCombining bool
	// seal is the verified seal of sealedHash, or nil.
	seal       *protocol.Signature
	sealedHash protocol.Hash
}

// releaseSealShare sends this producer's share once the decision is durable. A restart then decides the same header,
// so no producer signs two shares at a height. A share from before the decision could be combined across rounds.
func (p *Producer) releaseSealShare() {
	h := p.height
	if h.decision == nil || h.machine.IsPassive() || h.shares.isReleasing {
		return
	}
	h.shares.isReleasing = true
	share := &wire.SealShare{Height: h.index, HeaderHash: h.decision.Value}
	send := newJoin(2, func() {
		h.shares.own = share
		p.network.Send(share, p.others...)
		p.addSealShare(p.options.Index, share)
	})
	p.log.append(&wire.Ordering{Height: h.index, Messages: encodeOrderingMessages(h.decision.Commit...)}, h.loop.guard(send))
	h.loop.Go(func() func() {
		share.Signature = p.options.SealKey.Sign(p.chain.BuildSealMessage(share.HeaderHash))
		return send
	})
}

func (p *Producer) addSealShare(producer int, share *wire.SealShare) {
	if shares := p.height.shares.byProducer; shares[producer] == nil {
		shares[producer] = &sealShare{SealShare: protocol.SealShare{Producer: producer, Signature: share.Signature}, headerHash: share.HeaderHash}
		p.combineShares()
	}
}

// selectShares returns a quorum of shares of one header, or nil. Shares of producers that have sent a bad one come last.
func (p *Producer) selectShares() []*sealShare {
	usable := slices.DeleteFunc(slices.Clone(p.height.shares.byProducer), func(share *sealShare) bool { return share == nil || share.isInvalid })
	for _, first := range usable {
		var trusted, suspect []*sealShare
		for _, share := range usable {
			switch {
			case share.headerHash != first.headerHash:
			case p.peers[share.Producer].hasSentBadShare && !share.isVerified:
				suspect = append(suspect, share)
			default:
				trusted = append(trusted, share)
			}
		}
		if quorum := p.chain.ProducerQuorum(); len(trusted)+len(suspect) >= quorum {
			return append(trusted, suspect...)[:quorum]
		}
	}
	return nil
}

// combineShares verifies only the combined seal, and the single shares if that fails.
func (p *Producer) combineShares() {
	h := p.height
	if h.shares.isCombining || h.shares.seal != nil || h.sealed != nil {
		return
	}
	selected := p.selectShares()
	if selected == nil {
		return
	}
	h.shares.isCombining = true
	hash, shares, isValid := selected[0].headerHash, make([]protocol.SealShare, len(selected)), make([]bool, len(selected))
	for index, share := range selected {
		shares[index], isValid[index] = share.SealShare, share.isVerified
	}
	h.loop.Go(func() func() {
		message := p.chain.BuildSealMessage(hash)
		if seal, err := p.chain.Scheme.CombineSealShares(shares); err == nil && p.chain.Scheme.VerifySeal(message, seal) {
			return func() {
				h.shares.seal, h.shares.sealedHash = &seal, hash
				p.requireDecidedCandidate(hash)
				p.completeSeal()
			}
		}
		for index, share := range shares {
			isValid[index] = isValid[index] || p.chain.Scheme.VerifySealShare(message, share)
		}
		return func() { p.discardBadShares(selected, isValid) }
	})
}

func (p *Producer) discardBadShares(selected []*sealShare, isValid []bool) {
	if !slices.Contains(isValid, false) {
		p.halt("valid seal shares do not combine to the seal key of the genesis")
		return
	}
	for index, share := range selected {
		share.isVerified, share.isInvalid = isValid[index], !isValid[index]
		if share.isInvalid {
			p.peers[share.Producer].hasSentBadShare = true
			p.logger.Warn("invalid seal share", "height", p.height.index, "producer", share.Producer)
		}
	}
	p.height.shares.isCombining = false
	p.combineShares()
}

// completeSeal joins the combined seal with its header, whichever arrives last.
func (p *Producer) completeSeal() {
	shares := &p.height.shares
	if c := p.findCandidate(shares.sealedHash); shares.seal != nil && c != nil && c.header != nil {
		p.acceptSeal(&protocol.SealedHeader{Header: *c.header, Seal: *shares.seal})
	}
}
