package inclusion

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// The time until hosts have verified a certified list is taken as half of that of its acknowledgements, within these bounds.
	minSpreadDelay = 25 * time.Millisecond
	maxSpreadDelay = 300 * time.Millisecond
	// broadcastDelay lets the inclusion list leave for the forwarding hosts before the broadcast occupies the core.
	broadcastDelay = 5 * time.Millisecond
)

// collection takes a signed proposal through both quorums of the epoch of its slot. Its times are monotonic.
type collection struct {
	*componentState
	epoch       *membership.Epoch
	verifier    *aggregator.Verifier
	proposal    protocol.ListProposal
	hash        protocol.Hash
	isForwarder func(wire.Peer) bool
	// requests asks for acknowledgements, and for confirmations once the list is certified.
	requests *pool.Collection
	// acknowledgements is nil once the list is certified.
	acknowledgements *pool.Signatures
	// confirmations is keyed by anchor. anchor is that of the latest request.
	confirmations map[uint64]*pool.Signatures
	anchor        uint64
	// isAnchorRepeated is set if the latest request has kept the anchor of the previous one.
	isAnchorRepeated bool
	isClosed         bool
}

func startCollection(s *componentState, verifier *aggregator.Verifier, proposal protocol.ListProposal, isForwarder func(wire.Peer) bool) *collection {
	startTime, c := s.Loop.Elapsed(), &collection{
		componentState: s, epoch: s.Directory.GetListEpoch(proposal.Slot), verifier: verifier, proposal: proposal, hash: proposal.Hash(),
		isForwarder: isForwarder, confirmations: map[uint64]*pool.Signatures{},
	}
	s.Verifications.MarkValid(verification.ComputeKey(&proposal))
	c.acknowledgements = pool.NewSignatures(c.epoch, verifier, s.Chain.BuildAcknowledgementMessage(c.hash), func(quorum protocol.QuorumSignature) {
		c.announceCertified(quorum, s.Loop.Elapsed()-startTime)
	})
	c.requests = s.CollectSignatures(pool.SignatureQuery{
		Epoch: c.epoch, GetTally: func() *pool.Signatures { return c.acknowledgements }, Backoff: c.getBackoff(), IsCollectorSmall: true,
		BuildRequest: func(route wire.SumRoute) wire.Message { return &wire.ListProposal{Proposal: c.proposal, Route: route} },
	})
	c.advance()
	return c
}

// getBackoff allows for a broadcast and its answers, and adds the time of a request and an answer for each mesh host.
func (c *collection) getBackoff() pool.Backoff {
	return pool.Backoff{Initial: 250 * time.Millisecond, Max: time.Second, PerHost: 400 * time.Microsecond, Min: 2 * c.getStepTime()}
}

// advance sends the next request if it is due.
func (c *collection) advance() {
	switch slot, now := c.proposal.Slot, c.Loop.Elapsed(); {
	case c.isClosed:
	case c.acknowledgements != nil && !c.isPastCutoff(slot),
		c.acknowledgements == nil && c.finalNumber <= c.epoch.GetLastListVoteNumber(slot)+c.Chain.GetDepth():
		c.requests.Poll(now)
	case c.requests.IsDue(now):
		c.close()
	}
}

// announceCertified waits until the list is due everywhere, because only then is the latest final number an anchor
// that every host accepts.
func (c *collection) announceCertified(quorum protocol.QuorumSignature, acknowledgementDuration time.Duration) {
	message := &wire.CertifiedList{List: protocol.CertifiedList{Proposal: c.proposal, Quorum: quorum}}
	c.Verifications.MarkValid(verification.ComputeKey(&message.List))
	c.Broadcast(c.epoch, message, nil, c.epoch.ProducerPeers...)
	delay := c.epoch.GetDueDelay()
	if delay > 0 {
		delay += min(max(acknowledgementDuration/2, minSpreadDelay), maxSpreadDelay)
	}
	c.acknowledgements, c.requests = nil, c.CollectSignatures(pool.SignatureQuery{
		Epoch: c.epoch, GetTally: c.openConfirmations, Previous: c.acknowledgements, StartTime: c.Loop.Elapsed() + delay, Backoff: c.getBackoff(), IsCollectorSmall: true,
		BuildRequest: func(route wire.SumRoute) wire.Message {
			return &wire.ConfirmationRequest{ProposalHash: c.hash, Anchor: c.anchor, Route: route}
		},
	})
	c.Loop.After(delay, c.advance)
}

// openConfirmations sets the anchor of the next request, and returns its tally. A new anchor costs every host another
// signature, so one that a third of the stake has accepted gets one repetition.
func (c *collection) openConfirmations() *pool.Signatures {
	if tally := c.confirmations[c.anchor]; tally != nil && !c.isAnchorRepeated && 3*tally.CountVerified() >= int(c.epoch.CheckerCount) {
		c.isAnchorRepeated = true
		return tally
	}
	c.isAnchorRepeated = false
	anchor := c.finalNumber
	if c.Chain.CheckAnchor(c.proposal.Slot, anchor) != nil {
		anchor = c.proposal.Slot
	}
	for anchor > c.proposal.Slot && !c.isAnchorAllowed(c.proposal.Slot, anchor) { // The epoch ends before that deadline.
		anchor--
	}
	if c.anchor = anchor; c.confirmations[anchor] == nil {
		c.confirmations[anchor] = pool.NewSignatures(c.epoch, c.verifier, c.Chain.BuildConfirmationMessage(c.hash, anchor), func(quorum protocol.QuorumSignature) {
			c.announceConfirmed(&protocol.InclusionList{Proposal: c.proposal, Quorum: quorum, Anchor: anchor})
		})
	}
	return c.confirmations[anchor]
}

func (c *collection) announceConfirmed(list *protocol.InclusionList) {
	c.close()
	c.Verifications.MarkValid(verification.ComputeKey(list))
	message := &wire.ListConfirmed{ProposalHash: c.hash, Anchor: list.Anchor, Quorum: list.Quorum}
	isForwarder := func(host int) bool { return c.isForwarder(c.epoch.HostPeers[host]) }
	c.Broadcast(c.epoch, message, isForwarder)
	c.Loop.After(broadcastDelay, func() {
		c.Broadcast(c.epoch, message, func(host int) bool { return !isForwarder(host) }, c.epoch.ProducerPeers...)
	})
}

func (c *collection) addSignature(sender wire.Peer, message *wire.ListSignature) {
	tally := c.acknowledgements
	if message.IsConfirmation {
		tally = c.confirmations[message.Anchor]
	}
	if tally != nil {
		tally.AddSignature(sender, message.Signature)
	}
}

func (c *collection) close() {
	c.isClosed = true
	c.acknowledgements.Close()
	for _, tally := range c.confirmations {
		tally.Close()
	}
}
