package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

// height is the state of one attempt at a block. A callback of its loop runs only while it is Producer.height.
type height struct {
	loop  *scope
	index uint64
	// parent is this producer's certificate of the last final block.
	parent     *protocol.Certificate
	parentHash protocol.Hash
	// void is the void certificate of the previous height, or nil if that height is parent's.
	void *protocol.VoidCertificate

	dueTime   time.Time
	dueUptime time.Duration
	isDue     bool

	machine *ordering.Machine
	// proposals holds each producer's latest signed proposal, for fraud proofs.
	proposals []ordering.Message
	// buildRound is the round whose Build action waits for the due time or for lists, or ordering.NoRound.
	buildRound int32
	decision   *ordering.Decide

	candidates []*candidate
	// offers holds each producer's latest body that no candidate asked for.
	offers []*wire.ProposalBody
	// nextEagerRound is the lowest round whose leader's body may be executed before its signed proposal arrives.
	nextEagerRound int32

	shares shareCollection
	// sealed is the first sealed block that this producer learned of, which is the one that it asks votes for.
	sealed *sealedBlock

	nextResend, nextPoll time.Duration
	stageTimes           map[string]time.Time
}

func (p *Producer) newHeight(parent *protocol.Certificate, void *protocol.VoidCertificate) *height {
	h := &height{
		loop: newScope(p.loop), index: parent.Header.Height + 1, parent: parent, parentHash: parent.Header.Hash(), void: void,
		proposals: make([]ordering.Message, len(p.peers)), buildRound: ordering.NoRound,
		offers: make([]*wire.ProposalBody, len(p.peers)), stageTimes: map[string]time.Time{},
		shares: shareCollection{byProducer: make([]*sealShare, len(p.peers))},
	}
	if void != nil {
		h.index = void.Height + 1
	}
	return h
}

func (h *height) isOpen() bool { return !h.loop.isClosed }

// getNumber returns the number of the height's block.
func (h *height) getNumber() uint64 { return h.parent.Header.Number + 1 }

// startHeight makes h the open height. The outcome of every earlier height must be durable.
func (p *Producer) startHeight(h *height) {
	p.height = h
	delay := p.getDueDelay(h)
	h.dueTime, h.dueUptime = p.loop.Now().Add(delay), p.uptime+delay
	h.nextResend, h.nextPoll = h.dueUptime+resendInterval, h.dueUptime+overdueDelay
	h.loop.After(delay, func() {
		h.isDue = true
		p.buildIfReady()
	})
	p.finality.rememberVerified(h.parent)
	p.finality.advance(h.getNumber(), p.uptime)
	p.releaseSealedBlocks()
	p.releaseLists()
	p.requestMissingLists()

	var restored []ordering.Message
	if p.log.lastHeight == h.index {
		restored = decodeOrderingMessages(p.log.restored)
	}
	var actions []ordering.Action
	config := ordering.Config{Height: h.index, ProducerCount: len(p.peers), Self: p.options.Index, Passive: !p.isVotingAllowed()}
	h.machine, actions = ordering.Start(config, restored)
	p.perform(actions)
	for _, hash := range p.store.ListBodies(h.index) {
		if len(h.candidates) < maxCandidates {
			p.requireCandidate(hash)
		}
	}
	p.replayEarly(p.others)
	p.replayEarly(p.hosts)
	p.publishStatus()
}

// closeHeight ends all work on the open height. Its candidates stay readable until the next height starts.
func (p *Producer) closeHeight() {
	h := p.height
	h.loop.close()
	h.offers, p.rebuild = nil, nil
	for _, block := range p.sealedBlocks {
		block.stop()
	}
	p.metrics.rounds.Add(float64(h.machine.Round() + 1))
}

// markStage records the first time at which the open height finished a stage of api.BlockTimings.
func (p *Producer) markStage(stage string) {
	if _, isMarked := p.height.stageTimes[stage]; !isMarked {
		p.height.stageTimes[stage] = p.loop.Now()
	}
}
