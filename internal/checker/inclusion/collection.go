package inclusion

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A request is repeated with a delay that doubles between these bounds, plus the time of a request and an answer for each host.
	minResendDelay     = 250 * time.Millisecond
	maxResendDelay     = time.Second
	resendDelayPerHost = 400 * time.Microsecond
	// The time until hosts have verified a certified list is taken as half of that of its acknowledgements, within these bounds.
	minSpreadDelay = 25 * time.Millisecond
	maxSpreadDelay = 300 * time.Millisecond
	// broadcastDelay lets the inclusion list leave for the forwarding hosts before the broadcast occupies the core.
	broadcastDelay = 5 * time.Millisecond
)

// collection takes a signed proposal through both quorums. Its times are monotonic.
type collection struct {
	*shared
	verifier    *aggregator.Verifier
	proposal    protocol.ListProposal
	hash        protocol.Hash
	isForwarder func(wire.Peer) bool
	// acknowledgements is nil once the list is certified.
	acknowledgements *aggregator.Collector
	// confirmations is keyed by anchor.
	confirmations             map[uint64]*aggregator.Collector
	nextSendTime, resendDelay time.Duration
	isClosed                  bool
}

func startCollection(s *shared, verifier *aggregator.Verifier, proposal protocol.ListProposal, isForwarder func(wire.Peer) bool) *collection {
	startTime, c := s.Loop.Elapsed(), &collection{
		shared: s, verifier: verifier, proposal: proposal, hash: proposal.Hash(), isForwarder: isForwarder, confirmations: map[uint64]*aggregator.Collector{},
	}
	s.Verifications.MarkValid(verification.ComputeKey(&proposal))
	c.acknowledgements = aggregator.NewCollector(verifier, s.Chain.BuildAcknowledgementMessage(c.hash), func(quorum protocol.QuorumSignature) {
		c.announceCertified(quorum, s.Loop.Elapsed()-startTime)
	})
	c.advance()
	return c
}

// advance sends the next request if it is due.
func (c *collection) advance() {
	switch slot := c.proposal.Slot; {
	case c.isClosed || c.Loop.Elapsed() < c.nextSendTime:
	case c.acknowledgements != nil && !c.isPastCutoff(slot):
		c.sendRequest(&wire.ListProposal{Proposal: c.proposal}, c.acknowledgements)
	case c.acknowledgements == nil && c.finalNumber <= c.Chain.GetLastListVoteNumber(slot)+c.Chain.GetDepth():
		c.requestConfirmations()
	default:
		c.close()
	}
}

// sendRequest sends request to the hosts whose signature collector lacks.
func (c *collection) sendRequest(request wire.Message, collector *aggregator.Collector) {
	c.resendDelay = min(max(2*c.resendDelay, minResendDelay), maxResendDelay)
	c.nextSendTime = c.Loop.Elapsed() + c.resendDelay + time.Duration(len(c.Hosts))*resendDelayPerHost
	c.send(request, c.FilterHosts(func(host int) bool { return !collector.HasSignatureOf(host) })...)
}

// announceCertified waits until the list is due everywhere, because only then is the latest final number an anchor
// that every host accepts.
func (c *collection) announceCertified(quorum protocol.QuorumSignature, acknowledgementDuration time.Duration) {
	message := &wire.CertifiedList{List: protocol.CertifiedList{Proposal: c.proposal, Quorum: quorum}}
	c.Verifications.MarkValid(verification.ComputeKey(&message.List))
	c.send(message, slices.Concat(c.Producers, c.Hosts)...)
	delay := c.Chain.GetDueDelay()
	if delay > 0 {
		delay += min(max(acknowledgementDuration/2, minSpreadDelay), maxSpreadDelay)
	}
	c.acknowledgements, c.nextSendTime, c.resendDelay = nil, c.Loop.Elapsed()+delay, 0
	c.Loop.After(delay, c.advance)
}

func (c *collection) requestConfirmations() {
	anchor := c.finalNumber
	if c.Chain.CheckAnchor(c.proposal.Slot, anchor) != nil {
		anchor = c.proposal.Slot
	}
	if c.confirmations[anchor] == nil {
		c.confirmations[anchor] = aggregator.NewCollector(c.verifier, c.Chain.BuildConfirmationMessage(c.hash, anchor), func(quorum protocol.QuorumSignature) {
			c.announceConfirmed(&protocol.InclusionList{Proposal: c.proposal, Quorum: quorum, Anchor: anchor})
		})
	}
	c.sendRequest(&wire.ConfirmationRequest{ProposalHash: c.hash, Anchor: anchor}, c.confirmations[anchor])
}

func (c *collection) announceConfirmed(list *protocol.InclusionList) {
	c.close()
	c.Verifications.MarkValid(verification.ComputeKey(list))
	message := &wire.ListConfirmed{ProposalHash: c.hash, Anchor: list.Anchor, Quorum: list.Quorum}
	others := slices.DeleteFunc(slices.Concat(c.Hosts, c.Producers), c.isForwarder)
	c.send(message, c.FilterHosts(func(host int) bool { return c.isForwarder(c.Hosts[host]) })...)
	c.Loop.After(broadcastDelay, func() { c.send(message, others...) })
}

func (c *collection) addSignature(sender wire.Peer, message *wire.ListSignature) {
	collector := c.acknowledgements
	if message.IsConfirmation {
		collector = c.confirmations[message.Anchor]
	}
	if collector != nil {
		collector.AddHostSignature(sender.HostIndex(c.Chain), message.Signature)
	}
}

func (c *collection) close() {
	if c.isClosed = true; c.acknowledgements != nil {
		c.acknowledgements.Close()
	}
	for _, collector := range c.confirmations {
		collector.Close()
	}
}
