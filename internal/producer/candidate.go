package producer

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxCandidates bounds the executed blocks in memory. An evicted block is loaded from disk if it is needed again.
	maxCandidates = 4
	// fetchInterval is the wait for a body before it is requested. It grows with each request, up to maxFetchInterval.
	fetchInterval    = 150 * time.Millisecond
	maxFetchInterval = time.Second
	// rebuildAfterFetches is the count of unanswered requests after which a sealed block is also rebuilt from hosts.
	rebuildAfterFetches = 2
	// localSource is the source of a body that came from the disk or from hosts.
	localSource wire.Peer = -1
)

type phase uint8

const (
	// phaseFetching waits for a body, or for the transfers that its short IDs did not resolve.
	phaseFetching phase = iota
	// phaseExecuting has jobs outstanding that end in another phase.
	phaseExecuting
	phaseValid
	phaseInvalid
)

// candidate is a block of the open height that this producer is fetching, checking or holding.
type candidate struct {
	hash  protocol.Hash
	phase phase
	// header is nil until a body or a seal arrives. block is set for phaseValid, and earlier for an own block.
	header *protocol.Header
	block  *executedBlock
	isOwn  bool
	// startTime estimates when the leader started to build the block. It is zero if the leader's body was missed.
	startTime time.Time

	// isRequested reports that the ordering machine waits for the validity.
	isRequested bool
	// hasQuorum reports a prevote quorum, a decision or a seal. One holder's bad body then says nothing of the block.
	hasQuorum bool
	// holders are asked in turn. expected holds the producers whose next body is accepted.
	holders, expected []wire.Peer
	fetchCount        int
	nextFetch         time.Duration
	// incomplete is the body whose missing transfers were requested.
	incomplete *validation
	accusation *accusation
}

func (p *Producer) findCandidate(hash protocol.Hash) *candidate {
	for _, c := range p.height.candidates {
		if c.hash == hash {
			return c
		}
	}
	return nil
}

// addCandidate evicts the oldest candidate that nothing waits for, if there are too many.
func (p *Producer) addCandidate(hash protocol.Hash) *candidate {
	h := p.height
	isEvictable := func(c *candidate) bool {
		isNeeded := c.hasQuorum && (c.phase != phaseValid || h.decision != nil || h.sealed != nil)
		return !isNeeded && c.phase != phaseExecuting
	}
	if index := slices.IndexFunc(h.candidates, isEvictable); index >= 0 && len(h.candidates) >= maxCandidates {
		h.candidates = slices.Delete(h.candidates, index, index+1)
	}
	c := &candidate{hash: hash, nextFetch: p.uptime + fetchInterval}
	h.candidates = append(h.candidates, c)
	return c
}

// requireCandidate starts to obtain and check the block with hash, which holders are believed to have.
func (p *Producer) requireCandidate(hash protocol.Hash, holders ...wire.Peer) *candidate {
	h, c := p.height, p.findCandidate(hash)
	if c == nil {
		c = p.addCandidate(hash)
		// A stored body comes first, because a peer's bad body would overwrite one that this producer voted for.
		if slices.Contains(p.store.ListBodies(h.index), hash) {
			p.loadCandidate(c)
		}
	}
	for _, holder := range holders {
		if int(holder) != p.options.Index && !slices.Contains(c.holders, holder) {
			c.holders, c.expected = append(c.holders, holder), append(c.expected, holder)
			if c.phase == phaseInvalid {
				c.phase = phaseFetching
			}
			if offer := h.offers[holder]; offer != nil && offer.Header.Hash() == hash {
				h.offers[holder] = nil
				p.handleBody(holder, offer)
			}
		}
	}
	return c
}

// requireDecidedCandidate is requireCandidate for a block that a quorum of producers holds.
func (p *Producer) requireDecidedCandidate(hash protocol.Hash) *candidate {
	c := p.requireCandidate(hash, p.others...)
	c.hasQuorum = true
	if c.phase == phaseInvalid {
		c.phase = phaseFetching
	}
	return c
}

func (p *Producer) loadCandidate(c *candidate) {
	h := p.height
	c.phase = phaseExecuting
	h.loop.Go(func() func() {
		body, err := p.store.GetBody(h.index, c.hash)
		if err != nil {
			return func() { p.fail(err) }
		}
		return func() { p.startValidation(c, localSource, newBodyMessage(body)) }
	})
}

func (p *Producer) validateProposal(request ordering.Validate) {
	holders := make([]wire.Peer, len(request.Holders))
	for index, holder := range request.Holders {
		holders[index] = wire.Peer(holder)
	}
	c := p.requireCandidate(request.Value, holders...)
	c.isRequested, c.hasQuorum = true, c.hasQuorum || request.HasQuorum
	if c.phase == phaseInvalid && c.hasQuorum {
		c.phase = phaseFetching
	}
	p.height.loop.Post(func() { p.reportValidity(c) })
}

func (p *Producer) reportValidity(c *candidate) {
	if c.isRequested && (c.phase == phaseValid || c.phase == phaseInvalid) {
		c.isRequested = false
		p.perform(p.height.machine.SetValidity(c.hash, c.phase == phaseValid && (c.hasQuorum || p.isTimestampAcceptable(c.header))))
	}
}

// handleBody accepts one body for each request, and one from each round's leader.
func (p *Producer) handleBody(sender wire.Peer, body *wire.ProposalBody) {
	h, hash := p.height, body.Header.Hash()
	c := p.findCandidate(hash)
	if c == nil || !slices.Contains(c.holders, sender) {
		h.offers[sender] = body
		if round := h.machine.Round(); int(sender) == h.machine.Leader() && round >= h.nextEagerRound {
			h.nextEagerRound = round + 1
			p.requireCandidate(hash, sender)
		}
		return
	}
	if c.phase != phaseFetching || !slices.Contains(c.expected, sender) {
		return
	}
	c.expected = slices.DeleteFunc(c.expected, func(peer wire.Peer) bool { return peer == sender })
	if c.header == nil && c.fetchCount == 0 {
		c.startTime = p.loop.Now().Add(-min(time.Duration(body.BuildTimeUS)*time.Microsecond, p.chain.BlockInterval()))
	}
	p.startValidation(c, sender, body)
}

func (p *Producer) requestBody(c *candidate, holder wire.Peer) {
	if !slices.Contains(c.expected, holder) {
		c.expected = append(c.expected, holder)
	}
	p.metrics.bodyFetches.Inc()
	p.network.Send(&wire.ProposalBodyRequest{Height: p.height.index, HeaderHash: c.hash}, holder)
}

// waitForPeer returns c to phaseFetching. A large block gets longer to arrive before it is requested again.
func (p *Producer) waitForPeer(c *candidate) {
	delay := min(fetchInterval<<min(c.fetchCount, 8), maxFetchInterval)
	if c.header != nil {
		delay += time.Duration(min(c.header.TransactionCount, protocol.MaxBlockTransactionsLimit)) * proposeTimePerTransfer
	}
	c.phase, c.nextFetch = phaseFetching, p.uptime+delay
}

// retryCandidates requests overdue bodies: of every block with a quorum, and otherwise of the latest one.
func (p *Producer) retryCandidates() {
	h := p.height
	for index, c := range h.candidates {
		if c.phase != phaseFetching || p.uptime < c.nextFetch || !c.hasQuorum && index < len(h.candidates)-1 {
			continue
		}
		live := slices.DeleteFunc(slices.Clone(c.holders), func(holder wire.Peer) bool { return p.getLiveHeartbeat(holder) == nil })
		// With a quorum, enough holders are asked that one of them is honest.
		for offset := range min(len(live), 1+min(c.fetchCount, p.getFaultLimit())) {
			p.requestBody(c, live[(p.options.Index+c.fetchCount*(1+p.getFaultLimit())+offset)%len(live)])
		}
		if c.fetchCount >= rebuildAfterFetches && h.sealed != nil && h.sealed.hash == c.hash && p.finality.next == nil {
			p.rebuildSealedBlock(c)
		}
		c.fetchCount++
		p.waitForPeer(c)
	}
}

// acceptCandidate runs once block is executed and durable.
func (p *Producer) acceptCandidate(c *candidate, block *executedBlock) {
	c.phase, c.block, c.accusation = phaseValid, block, nil
	p.markStage(api.StageBuild)
	p.reportValidity(c)
	p.distributor.Prepare(c.header, block.buckets)
	p.loop.Go(func() func() {
		block.receipts.PrepareLookups()
		return nil
	})
	p.completeSeal()
	p.attachBlock(c)
	p.commitIfReady()
}
