package simulation

import (
	"reflect"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

const (
	// scriptBlockInterval leaves time between a final block and the next proposal.
	scriptBlockInterval = time.Second
	// firstAttackedNumber is the lowest number at which hosts have recovered and each kind of named certificate exists.
	firstAttackedNumber = 3
)

// script replaces a seed's faults and attacks with one that reaches a state which few seeds reach.
// The seed still draws the sizes, the dishonest stake, the workload and the timing.
type script struct {
	counter Counter
	mode    producerMode
	// editScenario may be nil.
	editScenario func(*scenario)
	// inject, if not nil, runs the simulation until its fault is due, and injects it.
	inject func(*simulation)
	// attack, if not nil, seals at each position from firstAttackedNumber on, until the run reaches counter.
	attack func(*adversary, *position)
	// showList, if not nil, replaces staggerFirstAnchors for each certified list of a dishonest author.
	showList func(d *dishonestHosts, author *byzantine.Signer, l *list)
}

var scripts = []*script{
	{counter: counterStoredBucket, mode: modeHonestQuorum, inject: (*simulation).injectDiskLossBetweenHeights},
	{counter: counterRebuiltAfterOutage, mode: modeHonestQuorum, inject: (*simulation).injectTotalOutage},
	{counter: counterLostDatabases, mode: modeHonestQuorum, inject: (*simulation).injectDatabaseLoss},
	withheldAnswersScript,
	{counter: counterConflictingVoid, mode: modeEquivocating, attack: (*adversary).sealInvalidAndValidSiblings},
	{counter: counterRestartAttack, mode: modeEquivocating, attack: (*adversary).attackRestart},
	{counter: counterForgedParent, mode: modeEquivocating, attack: func(a *adversary, target *position) { a.sealWithForgedParent(target) }},
	{counter: counterWrongNamedBlock, mode: modeAdversary, attack: (*adversary).sealWithWrongNamedBlock},
	{counter: counterStaggeredList, mode: modeAdversary, inject: (*simulation).injectCensoredList, editScenario: prepareCensoredList},
	{counter: counterLateEquivocation, mode: modeAdversary, inject: (*simulation).injectCensoredList, showList: equivocateAfterConfirmation, editScenario: prepareCensoredList},
}

// prepareCensoredList lets a list become due about one block after it is shown. Any other list would end the censorship.
func prepareCensoredList(s *scenario) {
	s.Parameters.BlockIntervalMS, s.Parameters.MaxDraws, s.MaxFaultPhaseBlocks, s.ListRate = 250, minLiveDraws, 24, 0
}

func (c *script) prepareScenario(s *scenario) {
	s.Mode, s.FaultKinds, s.HidesSeals, s.ListRate, s.PinsFirstMeshHost = c.mode, nil, true, 0.5, true
	s.HasCorrectQuorum, s.WithholdRate = !s.hasAdversary(), 0
	s.IsProducerDishonest = slices.Repeat([]bool{s.hasAdversary()}, s.ProducerCount)
	s.Parameters.BlockIntervalMS = uint32(scriptBlockInterval.Milliseconds())
	s.FaultDuration, s.MeanTransferGap, s.MaxFaultPhaseBlocks = 12*scriptBlockInterval, scriptBlockInterval/2, 10
	if c.editScenario != nil {
		c.editScenario(s)
	}
}

// sealScripted seals the attack of the run's script if that is due and applies to target, and otherwise a valid block.
func (a *adversary) sealScripted(target *position) {
	if a.script.attack != nil && target.parent.getHeader().Number+1 >= firstAttackedNumber && a.result.Coverage[a.script.counter] == 0 {
		a.script.attack(a, target)
	}
	if target.sealCount == 0 {
		a.sealChild(target, nil)
	}
}

// injectDiskLossBetweenHeights empties every producer's disk once a transfer is final, so that only hosts have its
// block. It waits until no height is open, because ordering logs that are lost during one may halt finality.
func (s *simulation) injectDiskLossBetweenHeights() {
	isBusy := func(n *node) bool {
		return n.isProducer() && n.process.GetStatus().Height <= max(n.process.orderingHeight, s.observer.getHead().getHeader().Height)
	}
	if s.runUntil(s.FaultDuration, func() bool {
		return s.observer.getHead().getHeader().TransactionCount > 0 && !slices.ContainsFunc(s.nodes, isBusy)
	}) {
		s.faults.injectTotalDiskLoss()
	}
}

// injectCensoredList makes the next dishonest author propose one list, which the adversary omits while it can.
func (s *simulation) injectCensoredList() {
	s.adversary.censors = true
	s.runUntil(s.FaultDuration, func() bool {
		slot := s.observer.getFinalNumber()
		for _, author := range s.chain.SampleAuthors(slot) {
			if signer := s.dishonestHosts.findSigner(slot, author); signer != nil && slot >= firstAttackedNumber {
				signer.Network.Send(signer.NewListProposal(slot, author, s.workload.drawTransfer()), positions.ListHosts(s.chain)...)
				return true
			}
		}
		return false
	})
}

// equivocateAfterConfirmation makes the author of l obtain its confirmation, and then send a second proposal for its slot.
func equivocateAfterConfirmation(d *dishonestHosts, author *byzantine.Signer, l *list) {
	const messageDelay = 100 * time.Millisecond
	author.Network.Send(&wire.CertifiedList{List: *l.certified}, d.listHosts()...)
	d.scheduler.After(d.chain.GetListEpoch(l.proposal.Slot).GetDueDelay()+messageDelay, func() {
		author.Network.Send(&wire.ConfirmationRequest{ProposalHash: l.hash, Anchor: d.observer.getFinalNumber()}, d.listHosts()...)
		d.scheduler.After(messageDelay, func() {
			d.countIf(l.isBinding, counterLateEquivocation)
			author.Network.Send(author.NewListProposal(l.proposal.Slot, l.proposal.Author, d.workload.drawTransfer()), d.listHosts()...)
		})
	})
}

// sealInvalidAndValidSiblings shows an invalid block to half of the hosts, and then a valid one to the others, which
// receive no fraud proof until healing.
func (a *adversary) sealInvalidAndValidSiblings(target *position) {
	const validBlockDelay = 300 * time.Millisecond
	forgery := slices.IndexFunc(byzantine.Forgeries, func(forgery byzantine.Forgery) bool { return forgery.Name == "wrong-root" })
	invalid := a.sealChild(target, &byzantine.Forgeries[forgery])
	invalid.audience, invalid.revealTime = a.drawPeerSet(0.5), a.scheduler.Elapsed()+2*scriptBlockInterval
	a.scheduler.After(validBlockDelay, func() { a.sealChild(target, nil) })
	allPeers := a.drawPeerSet(1)
	a.faults.linkRules = append(a.faults.linkRules, &linkRule{senders: allPeers, receivers: allPeers, lossRate: 1, messageType: reflect.TypeFor[*wire.GossipRecord]()})
}
