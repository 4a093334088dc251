package producer

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// Lists are kept from futureAnchorCount anchors after the head until pastAnchorCount anchors before it.
	futureAnchorCount = 2
	pastAnchorCount   = protocol.ListDeadlineOffset + 1
	// listRequestHostCount is the count of hosts that are asked for missing lists, besides the producers.
	listRequestHostCount = 3
)

// certifiedList is a verified list. An author has at most one for an anchor.
type certifiedList struct {
	*protocol.CertifiedList
	hash protocol.Hash
	// isConfirmed reports that the records hold its inclusion list.
	isConfirmed bool
}

func (p *Producer) isListNeeded(proposal *protocol.ListProposal) bool {
	finalNumber := p.height.parent.Header.Number
	isKnown := slices.ContainsFunc(p.lists, func(list *certifiedList) bool {
		return list.Proposal.Anchor == proposal.Anchor && list.Proposal.Author == proposal.Author
	})
	return !isKnown && proposal.Anchor <= finalNumber+futureAnchorCount && proposal.Anchor+pastAnchorCount >= finalNumber
}

func (p *Producer) handleList(sender wire.Peer, list *protocol.CertifiedList) {
	isNeeded := func() bool { return p.isListNeeded(&list.Proposal) }
	p.verify(sender, isNeeded, func() error { return p.chain.VerifyCertifiedList(list) }, func() {
		if isNeeded() {
			p.acceptList(sender, list)
		}
	})
}

// acceptList admits the list's transfers at once, so that they usually execute blocks before their deadline.
// A list from a host goes to the other producers, so that all of them ask for votes over one set.
func (p *Producer) acceptList(sender wire.Peer, list *protocol.CertifiedList) {
	p.lists = append(p.lists, &certifiedList{CertifiedList: list, hash: list.Proposal.Hash()})
	p.metrics.lists.Set(float64(len(p.lists)))
	p.gossip.ObserveListProposal(&list.Proposal)
	if !sender.IsProducer(p.chain) {
		p.network.Send(&wire.CertifiedList{List: *list}, p.others...)
	}
	p.write(func() error {
		// The acknowledging pool quorum verified the transfers.
		p.pool.Add(newEntries(p.chain, list.Proposal.Transfers), mempool.Forwarded)
		return p.store.PutList(list)
	}, nil)
	if p.height.isOpen() {
		p.buildIfReady()
		p.repeatVoteRequestIfDue()
	}
}

// handleListConfirmed records an inclusion list for clients and auditors. Producers act on certified lists alone.
// The message follows its CertifiedList, whose verification may still be queued, so an unknown list excludes it
// only when its job starts. That keeps a replay of old confirmations from costing verifications.
func (p *Producer) handleListConfirmed(sender wire.Peer, message *wire.ListConfirmed) {
	isQueued := false
	isNeeded := func() bool {
		list, isStarting := p.findList(message.ProposalHash), isQueued
		isQueued = true
		return list == nil && !isStarting || list != nil && !list.isConfirmed
	}
	p.verify(sender, isNeeded, func() error {
		return p.chain.VerifyQuorumSignature(p.chain.BuildConfirmationMessage(message.ProposalHash), &message.Quorum)
	}, func() {
		if list := p.findList(message.ProposalHash); list != nil {
			list.isConfirmed = true
			confirmed := &protocol.InclusionList{Proposal: list.Proposal, Quorum: message.Quorum}
			p.write(func() error { return p.records.PutInclusionList(confirmed) }, nil)
		}
	})
}

// getListSet returns the set that the votes on number must cover, as far as this producer knows.
func (p *Producer) getListSet(number uint64) protocol.ListSet {
	var hashes []protocol.Hash
	for _, list := range p.lists {
		if list.Proposal.Anchor+protocol.ListVoteOffset == number && p.policy.IsListHonored(&list.Proposal) {
			hashes = append(hashes, list.hash)
		}
	}
	return protocol.NewListSet(hashes...)
}

func (p *Producer) findList(hash protocol.Hash) *certifiedList {
	for _, list := range p.lists {
		if list.hash == hash {
			return list
		}
	}
	return nil
}

// findLists returns the known proposals of set, in its order, and the hashes of the others.
func (p *Producer) findLists(set protocol.ListSet) (proposals []protocol.ListProposal, missing protocol.ListSet) {
	for _, hash := range set {
		if list := p.findList(hash); list != nil {
			proposals = append(proposals, list.Proposal)
		} else {
			missing = append(missing, hash)
		}
	}
	return proposals, missing
}

// requestMissingLists fetches what this producer would need to build on its parent certificate.
func (p *Producer) requestMissingLists() {
	if _, missing := p.findLists(p.height.parent.ListSet); len(missing) > 0 && !p.isBehind() {
		p.network.Send(&wire.ListRequest{Hashes: missing}, append(p.sampleHosts(listRequestHostCount), p.others...)...)
	}
}

func (p *Producer) serveLists(sender wire.Peer, request *wire.ListRequest) {
	for _, hash := range protocol.NewListSet(request.Hashes[:min(len(request.Hashes), protocol.MaxListAuthorCount)]...) {
		if list := p.findList(hash); list != nil {
			p.serve(sender, func() wire.Message { return &wire.CertifiedList{List: *list.CertifiedList} })
		}
	}
}

func (p *Producer) releaseLists() {
	var released []*protocol.CertifiedList
	p.lists = slices.DeleteFunc(p.lists, func(list *certifiedList) bool {
		isOld := list.Proposal.Anchor+pastAnchorCount < p.height.parent.Header.Number
		if isOld {
			released = append(released, list.CertifiedList)
		}
		return isOld
	})
	if len(released) > 0 {
		p.metrics.lists.Set(float64(len(p.lists)))
		p.write(func() error { return p.store.DeleteLists(released) }, nil)
	}
}
