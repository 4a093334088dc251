package simulation

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// dishonestHosts runs the dishonest stake. These hosts verify nothing and relay nothing. They sign whatever they are
// asked to, withhold, send bad signatures, lie in recovery, and equivocate as authors.
type dishonestHosts struct {
	*simulation
	ports []*port
	// nextAnchor is the lowest anchor for which dishonest authors have not proposed.
	nextAnchor uint64
}

func startDishonestHosts(s *simulation) *dishonestHosts {
	d := &dishonestHosts{simulation: s}
	for host, isDishonest := range s.IsHostDishonest {
		if isDishonest {
			var p *port
			p = s.attachPort(wire.GetHostPeer(s.chain, host), messageHandler(func(sender wire.Peer, message wire.Message) { d.handleMessage(p, sender, message) }))
			d.ports = append(d.ports, p)
		}
	}
	if s.ListRate > 0 {
		s.repeat(s.chain.BlockInterval()/2, d.proposeLists)
	}
	return d
}

// isCooperating reports that progress needs these hosts' signatures.
func (d *dishonestHosts) isCooperating() bool { return d.isHealed && !d.WithholdsAfterHealing }

func (d *dishonestHosts) listCheckers(p *port) (checkers []uint32) {
	for checker, end := d.chain.CheckerRange(p.self.HostIndex(d.chain)); checker < end; checker++ {
		checkers = append(checkers, checker)
	}
	return checkers
}

// sign sometimes signs another message, which spoils an optimistic aggregate. Nodes may then ignore the host for a
// time, so a host that progress will need never does it.
func (d *dishonestHosts) sign(message []byte, checkers []uint32) protocol.Signature {
	if d.WithholdsAfterHealing && d.drawChance(0.1) {
		message = message[1:]
	}
	return d.observer.signAsDishonest(message, checkers)
}

func (d *dishonestHosts) handleMessage(p *port, sender wire.Peer, message wire.Message) {
	if !d.isCooperating() && d.drawChance(d.WithholdRate) {
		return
	}
	switch m := message.(type) {
	case *wire.SealedBlock:
		if b := d.observer.blocks[m.Sealed.Header.Hash()]; sender.IsProducer(d.chain) && !d.hasAdversary() {
			d.vote(p, sender, b, m.ListSet, wire.Committee{})
			d.voteVoid(p, sender, b)
		}
	case *wire.BackupRequest:
		for _, committee := range m.Committees {
			d.vote(p, sender, d.observer.blocks[m.HeaderHash], m.ListSet, committee)
		}
	case *wire.ListProposal:
		d.signList(p, &m.Proposal, false)
	case *wire.CertifiedList:
		d.signList(p, &m.List.Proposal, true)
	case *wire.RecoveryQuery:
		// Claiming to have signed nothing invites a double signature. An unprovable height could stall recovery.
		answer := &wire.RecoveryAnswer{Nonce: m.Nonce}
		if d.WithholdsAfterHealing && d.drawChance(0.3) {
			answer.SignedHeight, answer.DecidedHeight = choose[uint64](d.random, 0, 1000), choose[uint64](d.random, 0, 1000)
			answer.Confirmed = []wire.ListReference{{Anchor: d.observer.getFinalNumber()}}
		}
		p.Send(answer, sender)
	case *wire.SealQuery:
		p.Send(&wire.SealAnswer{Nonce: m.Nonce}, sender)
	}
}

// vote signs for all of the host's checkers in draw 0, and for those of target in a later draw.
func (d *dishonestHosts) vote(p *port, producer wire.Peer, b *block, set protocol.ListSet, target wire.Committee) {
	o := d.observer
	draw := o.getCommittees(b).Draw(target.Draw)
	checkers := slices.DeleteFunc(d.listCheckers(p), func(checker uint32) bool {
		bucket, _ := draw.Locate(checker)
		return target.Draw > 0 && bucket != target.Bucket || o.findFault(b) != nil && o.isCaptured(draw.Committee(bucket))
	})
	if len(checkers) > 0 {
		vote := protocol.Vote{HeaderHash: b.hash, ListSetHash: set.Hash(), Draw: target.Draw, Checkers: checkers}
		vote.Signature = d.sign(o.buildVoteMessage(b, vote.ListSetHash, target.Draw), checkers)
		p.Send(&wire.Vote{Height: b.getHeader().Height, Bucket: target.Bucket, Vote: vote}, producer)
	}
}

func (d *dishonestHosts) voteVoid(p *port, producer wire.Peer, b *block) {
	if header := b.getHeader(); d.observer.findFault(b) != nil || d.drawChance(0.1) {
		signature := d.sign(d.chain.BuildVoidMessage(header.Height, b.hash, header.ParentHash), d.listCheckers(p))
		p.Send(&wire.VoidVote{Height: header.Height, HeaderHash: b.hash, ParentHash: header.ParentHash, Signature: signature}, producer)
	}
}

func (d *dishonestHosts) signList(p *port, proposal *protocol.ListProposal, isConfirmation bool) {
	hash := proposal.Hash()
	message := d.chain.BuildAcknowledgementMessage(hash)
	if isConfirmation {
		message = d.chain.BuildConfirmationMessage(hash)
	}
	answer := &wire.ListSignature{ProposalHash: hash, IsConfirmation: isConfirmation, Signature: d.sign(message, d.listCheckers(p))}
	p.Send(answer, wire.GetHostPeer(d.chain, d.chain.FindHost(proposal.Author)))
}

// proposeLists makes each dishonest author of the latest anchor send two proposals: to different hosts, or the second
// one later, when the first may be confirmed.
func (d *dishonestHosts) proposeLists() {
	anchor := d.observer.getFinalNumber()
	if d.isHealed || anchor < d.nextAnchor {
		return
	}
	d.nextAnchor = anchor + 1
	for _, author := range d.chain.SampleAuthors(anchor) {
		index := slices.IndexFunc(d.ports, func(p *port) bool { return p.self.HostIndex(d.chain) == d.chain.FindHost(author) })
		if index < 0 || d.drawChance(0.5) {
			continue
		}
		for _, delay := range []time.Duration{0, d.scheduler.DrawDuration(0, choose(d.random, 0, 2*d.chain.BlockInterval()))} {
			proposal := protocol.ListProposal{Anchor: anchor, Author: author, Transfers: []protocol.Transfer{d.workload.drawTransfer()}}
			proposal.Signature = d.observer.signAsDishonest(d.chain.BuildListMessage(&proposal), []uint32{author})
			receivers := filterPeers(wire.ListHosts(d.chain), d.drawPeerSet(choose(d.random, 0.6, 1)))
			d.scheduler.After(delay, func() { d.ports[index].Send(&wire.ListProposal{Proposal: proposal}, receivers...) })
		}
	}
}

// handleCertifiedList shows a certified list to some hosts only, or late, to split the confirmations at the cutoff.
func (d *dishonestHosts) handleCertifiedList(l *list) {
	if len(d.ports) == 0 || !d.observer.dishonestCheckers.Has(l.proposal.Author) && d.drawChance(0.7) {
		return
	}
	for range 1 + d.random.IntN(2) {
		receivers := filterPeers(wire.ListHosts(d.chain), d.drawPeerSet(choose(d.random, 0.3, 0.6, 1)))
		d.scheduler.After(d.scheduler.DrawDuration(0, choose(d.random, 0, 4*d.chain.BlockInterval())), func() {
			d.ports[0].Send(&wire.CertifiedList{List: *l.certified}, receivers...)
		})
	}
}
