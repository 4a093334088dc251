package checker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// confirmList sends every host a certified list of slot with a request for that anchor, and returns its proposal.
func (n *scriptedNetwork) confirmList(slot uint64) protocol.ListProposal {
	proposal := n.ProposeList(slot, 0, n.NewTransfer(10, 11, 5, 0))
	n.requestConfirmations(proposal, slot)
	return proposal
}

func (n *scriptedNetwork) requestConfirmations(proposal protocol.ListProposal, anchor uint64, hosts ...*hostMachine) {
	if len(hosts) == 0 {
		hosts = n.hosts
	}
	n.send(0, &wire.CertifiedList{List: *n.CertifyList(proposal)}, hosts...)
	author := n.hosts[n.Chain.GetGenesisEpoch().FindHost(proposal.Author)].peer
	for _, host := range hosts {
		host.loop.Post(func() {
			host.HandleMessage(author, &wire.ConfirmationRequest{ProposalHash: proposal.Hash(), Anchor: anchor})
		})
	}
	n.scheduler.RunFor(n.Chain.GetGenesisEpoch().GetDueDelay() + 50*time.Millisecond)
}

func (n *scriptedNetwork) advanceAtHonestPace(count int) {
	for range count {
		n.scheduler.RunFor(n.Chain.GetGenesisEpoch().BlockInterval() - settleTime)
		n.advance(1)
	}
}

// countSignatures returns the count of hosts, other than the author's, that signed for proposal.
func (n *scriptedNetwork) countSignatures(proposal *protocol.ListProposal, isConfirmation bool) int {
	count, author := 0, positions.GetHostPeer(n.Chain, n.Chain.GetGenesisEpoch().FindHost(proposal.Author))
	for _, host := range n.hosts {
		if slices.ContainsFunc(listSent[wire.ListSignature](n.network, host, author), func(signature *wire.ListSignature) bool {
			return signature.ProposalHash == proposal.Hash() && signature.IsConfirmation == isConfirmation
		}) {
			count++
		}
	}
	return count
}

func TestVotesOnTheThirdNumberMustCoverConfirmedLists(t *testing.T) {
	t.Run("running hosts", func(t *testing.T) { checkVotesOnTheThirdNumber(t, false) })
	t.Run("restarted hosts", func(t *testing.T) { checkVotesOnTheThirdNumber(t, true) })
}

func checkVotesOnTheThirdNumber(t *testing.T, isRestarted bool) {
	n := newScriptedNetwork(t, useDepth1)
	proposal := n.confirmList(1)
	if count := n.countSignatures(&proposal, true); count != 9 {
		t.Fatalf("%d hosts confirmed, expected 9", count)
	}
	n.advanceAtHonestPace(2)
	if isRestarted {
		n.crashHosts(n.hosts...)
		n.startHosts(n.hosts...)
	}
	n.scheduler.RunFor(time.Second)
	block := n.buildValidBlock()
	n.sent = nil
	n.announce(block)
	n.checkVoteCount(block, 0, n.hosts...)
	for _, host := range n.hosts {
		if answers := listSent[wire.MissingLists](n.network, host, 1); len(answers) != 1 || !slices.Equal(answers[0].Hashes, protocol.ListSet{proposal.Hash()}) {
			t.Fatalf("the producer got %d answers, expected one with the missing list", len(answers))
		}
	}
	// Neither an unknown list nor one of another anchor may be in the set.
	otherAnchor, late := n.confirmList(2), n.ProposeList(1, 1, n.NewTransfer(12, 13, 5, 0))
	for _, extra := range []protocol.ListProposal{otherAnchor, late} {
		n.SetLists(block, proposal, extra)
		n.announce(block)
		n.checkVoteCount(block, 0, n.hosts...)
	}
	// A list that arrives after the cutoff gets no confirmation, but a set may hold it.
	n.requestConfirmations(late, 1)
	n.scheduler.RunFor(settleTime)
	n.checkVoteCount(block, 1, n.hosts...)
	if count := n.countSignatures(&late, true); count != 0 {
		t.Fatalf("%d hosts confirmed after the cutoff", count)
	}
	n.SetLists(block, proposal)
	n.announce(block)
	if isRestarted {
		// These hosts may have confirmed the late list and forgotten it.
		n.checkVoteCount(block, 1, n.hosts...)
	} else {
		n.checkVoteCount(block, 2, n.hosts...)
	}
}

func TestOmittedListedTransferIsFraud(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	proposal := n.confirmList(1)
	n.advanceAtHonestPace(3 - int(n.Chain.GetDepth()))
	block := n.buildValidBlock()
	n.SetLists(block, proposal)
	n.finalize(block)
	censored := n.BuildBlock(n.advance(int(n.Chain.GetDepth())-1), n.NewTransfer(15, 16, 1, 0))
	n.announce(censored)
	n.checkVoidVotes(censored, true, n.hosts...)
}

func TestHoldDelaysRushedBlocksOnlyWhileListsAreInUse(t *testing.T) {
	n := newScriptedNetwork(t, useDepth1)
	n.checkVoteCount(n.advance(3), 1, n.hosts...)
	slot := n.head.Header.Number
	n.finalize(n.buildValidBlock())
	closeTime := n.scheduler.Elapsed()
	// The window has three anchors, so the vote on slot + 4 is the cutoff of the last one.
	n.finalize(n.buildValidBlock())
	n.advance(1)
	lastAnchor := n.head.Header.Number - 1
	n.hosts[9].endpoint.Send(&wire.ListDemand{}, positions.ListHosts(n.Chain)...)
	n.scheduler.RunFor(10 * time.Millisecond)
	rushed := n.buildValidBlock()
	n.announce(rushed, n.hosts[:9]...)
	// The held hosts have not passed the cutoff.
	proposal := n.ProposeList(slot, 0, n.NewTransfer(10, 11, 5, 0))
	n.requestConfirmations(proposal, lastAnchor)
	if count := n.countSignatures(&proposal, true); count != 9 {
		t.Fatalf("%d hosts confirmed during the hold, expected 9", count)
	}
	n.scheduler.RunFor(closeTime + 1450*time.Millisecond - n.scheduler.Elapsed())
	n.checkVoteCount(rushed, 0, n.hosts[:9]...)
	n.scheduler.RunFor(60 * time.Millisecond)
	n.checkVoteCount(rushed, 1, n.hosts[:9]...)
	// The vote is the cutoff, although the block is not final.
	late := n.ProposeList(slot, 1, n.NewTransfer(12, 13, 5, 0))
	n.requestConfirmations(late, lastAnchor, n.hosts[:9]...)
	n.scheduler.RunFor(settleTime)
	if count := n.countSignatures(&late, true); count != 0 {
		t.Fatalf("%d hosts confirmed after their vote", count)
	}
}

func TestHostAcknowledgesOneValidProposalPerAuthorAndReportsADoubleList(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	first, second := n.ProposeList(1, 0, n.NewTransfer(10, 11, 5, 0)), n.ProposeList(1, 0, n.NewTransfer(10, 11, 6, 0))
	forged := n.NewTransfer(10, 11, 5, 0)
	forged.Amount++
	invalid, early := n.ProposeList(1, 1, forged), n.ProposeList(2, 0, n.NewTransfer(10, 11, 5, 0))
	author := n.hosts[n.Chain.GetGenesisEpoch().FindHost(first.Author)]
	for _, proposal := range []protocol.ListProposal{first, second, early, invalid} {
		author.endpoint.Send(&wire.ListProposal{Proposal: proposal}, positions.ListHosts(n.Chain)...)
		n.scheduler.RunFor(100 * time.Millisecond)
	}
	counts := []int{n.countSignatures(&first, false), n.countSignatures(&second, false), n.countSignatures(&early, false), n.countSignatures(&invalid, false)}
	if !slices.Equal(counts, []int{9, 0, 0, 0}) {
		t.Fatalf("acknowledgement counts of the first, second, early and invalid proposals are %v", counts)
	}
	for _, host := range n.hosts {
		if len(host.records.ListRecords(0, 10, wire.KindDoubleList)) != 1 {
			t.Errorf("%s has no evidence of the double list", host.GetStatus().Name)
		}
	}
}

func TestAlwaysHoldDelaysHonestBlocksAfterAStall(t *testing.T) {
	n := newFullNetwork(t, nil, nil)
	n.settings.AlwaysHold = true
	n.crashHosts(n.hosts...)
	n.startHosts(n.hosts...)
	n.waitForBlocks(4, 8*time.Second)
	before := n.getMetric(n.hosts[0], "hold_seconds_total")
	n.links.Partition(positions.ListProducers(n.Chain), positions.ListHosts(n.Chain))
	n.scheduler.RunFor(3 * time.Second)
	n.links.Heal()
	n.waitForBlocks(5, 8*time.Second)
	held := n.getMetric(n.hosts[0], "hold_seconds_total") - before
	t.Logf("votes were held for %.3f s", held)
	if held == 0 {
		t.Fatal("no vote was held")
	}
}

func TestMissedDeadlineRaisesADurableAlarm(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		list := n.ConfirmList(n.confirmList(n.advance(1).Header.Number))
		host := n.hosts[0]
		host.loop.Post(func() {
			host.HandleMessage(n.hosts[1].peer, &wire.ListConfirmed{ProposalHash: list.Proposal.Hash(), Quorum: list.Quorum, Anchor: list.Anchor})
		})
		hasAlarm := func() bool { return strings.Contains(host.GetStatus().Detail, list.Proposal.Hash().String()) }
		if n.advanceAtHonestPace(protocol.ListDeadlineOffset - 1); hasAlarm() {
			t.Fatal("the alarm precedes the deadline")
		}
		n.advanceAtHonestPace(1)
		n.scheduler.RunFor(time.Second)
		n.crashHosts(host)
		n.startHosts(host)
		if n.scheduler.RunFor(time.Second); !hasAlarm() {
			t.Fatalf("the status is %+v", host.GetStatus())
		}
	})
}
