package simulation

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// dishonestHosts runs the dishonest stake. These hosts verify nothing and relay nothing. They sign whatever they are
// asked to, withhold, send bad signatures, lie in recovery, and equivocate as authors.
type dishonestHosts struct {
	*simulation
	signers []*byzantine.Signer
	// nextSlot is the lowest slot for which dishonest authors have not proposed.
	nextSlot uint64
}

func startDishonestHosts(s *simulation) *dishonestHosts {
	d := &dishonestHosts{simulation: s}
	for host, isDishonest := range s.IsHostDishonest {
		if isDishonest {
			signer := &byzantine.Signer{Chain: s.chain, Self: positions.GetHostPeer(s.chain, host), CheckerKeys: d, Directory: s.directory}
			signer.Network = s.attachPort(signer.Self, messageHandler(func(sender wire.Peer, message wire.Message) { d.handleMessage(signer, sender, message) }))
			d.signers = append(d.signers, signer)
		}
	}
	if s.ListRate > 0 {
		s.repeat(s.chain.GetGenesisEpoch().BlockInterval()/2, d.proposeLists)
	}
	return d
}

// isCooperating reports that progress needs these hosts' signatures.
func (d *dishonestHosts) isCooperating() bool { return d.isHealed && !d.WithholdsAfterHealing }

// Sign implements protocol.CheckerKeys. It sometimes signs another message, which invalidates an optimistic aggregate.
// Nodes may then ignore the host for a time, so a host that progress will need never does it.
func (d *dishonestHosts) Sign(message []byte, checkers []uint32) protocol.Signature {
	if countMembers(checkers, d.observer.dishonestCheckers) != len(checkers) {
		panic("a dishonest node uses an honest checker's key")
	}
	if d.WithholdsAfterHealing && d.drawChance(0.1) {
		message = message[1:]
	}
	return encodeScalar(d.scheme.signGroups(protocol.SignerGroup{Message: message, Checkers: checkers}))
}

// forgeAnswer claims to have signed nothing, which invites a double signature, or an unprovable height, which could stall recovery.
func (d *dishonestHosts) forgeAnswer(nonce uint64) *wire.RecoveryAnswer {
	answer := &wire.RecoveryAnswer{Nonce: nonce}
	if d.WithholdsAfterHealing && d.drawChance(0.3) {
		answer.SignedHeight, answer.DecidedHeight = choose[uint64](d.random, 0, 1000), choose[uint64](d.random, 0, 1000)
		answer.Confirmed = []wire.ListReference{{Slot: d.observer.getFinalNumber()}}
	}
	return answer
}

func (d *dishonestHosts) handleMessage(signer *byzantine.Signer, sender wire.Peer, message wire.Message) {
	if !d.isCooperating() && d.drawChance(d.WithholdRate) {
		return
	}
	switch m := message.(type) {
	case *wire.SealedBlock:
		if b := d.observer.blocks[m.Sealed.Header.Hash()]; positions.IsProducer(d.chain, sender) && !d.hasAdversary() {
			d.sendVote(signer, sender, b, m.ListSet, wire.Committee{})
			if d.observer.findFault(b) != nil || d.drawChance(0.1) {
				signer.SendVoidVote(b.getHeader(), sender)
			}
		}
	case *wire.BackupRequest:
		for _, committee := range m.Committees {
			d.sendVote(signer, sender, d.observer.blocks[m.HeaderHash], m.ListSet, committee)
		}
	case *wire.RecoveryQuery:
		signer.Network.Send(d.forgeAnswer(m.Nonce), sender)
	case *wire.SurveyQuery:
		answer := d.forgeAnswer(0)
		signature := signer.SignInEpoch(d.chain.GetEpoch(m.PoolNumber), d.chain.BuildSurveyMessage(m.Root, survey.HashClaims(answer, m.SharedLists)))
		signer.Network.Send(&wire.SurveyAnswer{RoundID: m.RoundID, Answer: *answer, Signature: signature}, sender)
	case *wire.UpdateProposal:
		if state := d.observer.observeUpdate(&m.Update); state != nil {
			hash := state.Record.Hash()
			signer.Network.Send(&wire.UpdateSignature{EpochHash: hash, Signature: signer.SignInEpoch(d.chain.GetLatestEpoch(), protocol.BuildApprovalMessage(d.chain.ID, hash))}, sender)
		}
	case *wire.EpochStateRequest:
		signer.Network.Send(&wire.EpochStatePart{Index: m.Index, Offset: m.Offset, Size: 1, Data: []byte{0}}, sender)
	case *wire.ClockQuery:
		signer.Network.Send(d.forgeClockAnswer(), sender)
	case *wire.SealQuery:
		signer.Network.Send(&wire.SealAnswer{Nonce: m.Nonce}, sender)
	default:
		signer.SignList(sender, message)
	}
}

// sendVote signs any block, but no invalid one with a captured committee.
func (d *dishonestHosts) sendVote(signer *byzantine.Signer, producer wire.Peer, b *block, set protocol.ListSet, target wire.Committee) {
	o := d.observer
	if o.getEpoch(b) != d.chain.GetEpoch(b.getHeader().Number) { // The signer would use the pool of the false number.
		return
	}
	var capturedBuckets []uint32
	for bucket := range o.getEpoch(b).BucketCount {
		if o.findFault(b) != nil && o.isCaptured(b, o.getCommittees(b).Draw(target.Draw).Committee(bucket)) {
			capturedBuckets = append(capturedBuckets, bucket)
		}
	}
	if vote := signer.NewVote(b.getHeader(), o.getCommittees(b), set, target, capturedBuckets...); vote != nil {
		signer.Network.Send(vote, producer)
	}
}

// proposeLists makes each dishonest author of the latest slot send two proposals: to different hosts, or the second
// one later, when the first may be confirmed.
func (d *dishonestHosts) proposeLists() {
	slot := d.observer.getFinalNumber()
	if d.isHealed || slot < d.nextSlot {
		return
	}
	d.nextSlot = slot + 1
	for _, author := range d.chain.SampleAuthors(slot) {
		signer := d.findSigner(slot, author)
		if signer == nil || d.drawChance(0.5) {
			continue
		}
		for _, delay := range []time.Duration{0, d.scheduler.DrawDuration(0, choose(d.random, 0, 2*d.chain.GetGenesisEpoch().BlockInterval()))} {
			proposal := signer.NewListProposal(slot, author, d.workload.drawTransfer())
			receivers := filterPeers(d.listHosts(), d.drawPeerSet(choose(d.random, 0.6, 1)))
			d.scheduler.After(delay, func() { signer.Network.Send(proposal, receivers...) })
		}
	}
}

// handleCertifiedList shows a certified list to some hosts only, or late, to split the confirmations at the cutoff.
// A dishonest author also requests confirmations at any time, for anchors that have passed or are not final.
func (d *dishonestHosts) handleCertifiedList(l *list) {
	if len(d.signers) == 0 || d.findSigner(l.proposal.Slot, l.proposal.Author) == nil && d.drawChance(0.7) {
		return
	}
	author := d.findSigner(l.proposal.Slot, l.proposal.Author)
	if author != nil && d.script != nil && d.script.showList != nil {
		d.script.showList(d, author, l)
		return
	}
	if author != nil && (d.script != nil || d.drawChance(0.5)) {
		d.staggerFirstAnchors(author, l)
		return
	}
	for range 1 + d.random.IntN(2) {
		receivers := filterPeers(d.listHosts(), d.drawPeerSet(choose(d.random, 0.3, 0.6, 1)))
		d.scheduler.After(d.scheduler.DrawDuration(0, choose(d.random, 0, 4*d.chain.GetGenesisEpoch().BlockInterval())), func() {
			d.signers[0].Network.Send(&wire.CertifiedList{List: *l.certified}, receivers...)
		})
	}
	for count := 0; author != nil && count < 4; count++ {
		d.scheduler.After(d.chain.GetGenesisEpoch().GetDueDelay()+d.scheduler.DrawDuration(0, choose[time.Duration](d.random, 1, 5)*d.chain.GetGenesisEpoch().BlockInterval()), func() {
			anchor := max(d.observer.getFinalNumber()+choose[uint64](d.random, 0, 1, 2, 3, 4, 10), l.proposal.Slot+4) - 4
			if d.chain.CheckAnchor(l.proposal.Slot, anchor) != nil {
				anchor = l.proposal.Slot
			}
			author.Network.Send(&wire.ConfirmationRequest{ProposalHash: l.hash, Anchor: anchor}, d.listHosts()...)
		})
	}
}

// staggerFirstAnchors shows l to another group of hosts at each number of its window, so that no first anchor is shared by
// enough stake to refuse a block. It requests confirmations for the window's last anchor.
func (d *dishonestHosts) staggerFirstAnchors(author *byzantine.Signer, l *list) {
	hosts, window := d.listHosts(), d.chain.GetGenesisEpoch().GetListWindow()
	lastAnchor := l.proposal.Slot + window - 1
	var poll func()
	poll = func() {
		number := d.observer.getFinalNumber()
		for index, host := range hosts {
			if l.proposal.Slot+uint64(index)%window <= number {
				author.Network.Send(&wire.CertifiedList{List: *l.certified}, host)
			}
		}
		if number >= lastAnchor {
			author.Network.Send(&wire.ConfirmationRequest{ProposalHash: l.hash, Anchor: lastAnchor}, hosts...)
		}
		d.countIf(l.isBinding, counterStaggeredList)
		if number <= lastAnchor+1 && !l.isBinding {
			d.scheduler.After(d.chain.GetGenesisEpoch().BlockInterval()/2, poll)
		}
	}
	poll()
}

// findSigner returns the dishonest host that runs checker in the epoch of slot, or nil.
func (d *dishonestHosts) findSigner(slot uint64, checker uint32) *byzantine.Signer {
	for _, signer := range d.signers {
		if signer.Self == d.findAuthor(slot, checker) {
			return signer
		}
	}
	return nil
}
