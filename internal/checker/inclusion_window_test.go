package checker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// runOnShortBlocks runs test at each depth, with producers that censor.
func runOnShortBlocks(t *testing.T, intervalMS uint32, test func(*testing.T, *fullNetwork)) {
	t.Parallel()
	for depth := 1; depth <= protocol.MaxPipelineDepth; depth++ {
		t.Run(fmt.Sprint(depthPrefix, depth), func(t *testing.T) {
			test(t, newFullNetwork(t, &censorPolicy{}, func(options *testchain.Options) { options.HostCount, options.BlockIntervalMS = 4, intervalMS }))
		})
	}
}

func countSent[M any](n *network) (count int) {
	for _, entry := range n.sent {
		if _, isMatch := entry.message.(*M); isMatch {
			count++
		}
	}
	return count
}

func TestListFormsWhenItsQuorumsTakeManyBlocks(t *testing.T) {
	runOnShortBlocks(t, 10, func(t *testing.T, n *fullNetwork) {
		n.links.MinDelay, n.links.MaxDelay = 4*time.Millisecond, 6*time.Millisecond
		n.links.ExtraDelay = func(_, _ wire.Peer, message wire.Message) time.Duration {
			if _, isSignature := message.(*wire.ListSignature); isSignature {
				return 300 * time.Millisecond
			}
			return 0
		}
		transfer := n.NewTransfer(3, 4, 7, 0)
		list := n.obtainList(n.hosts[0], transfer, nil)
		number := n.obtainReceipt(n.hosts[0], transfer, protocol.ResultExecuted).Certificate.Header.Number
		if number > list.Deadline() || list.Anchor < list.Proposal.Slot+protocol.ListDeadlineOffset {
			t.Fatalf("the list has slot %d and anchor %d, and the transfer is in number %d", list.Proposal.Slot, list.Anchor, number)
		}
	})
}

func TestListThatOnlyOneNodeGetsCausesNoRefusal(t *testing.T) {
	runOnShortBlocks(t, 100, func(t *testing.T, n *fullNetwork) {
		firstNumber := n.getFinalNumber()
		for index, receiver := range []wire.Peer{0, n.hosts[0].peer} {
			list := n.CertifyList(n.ProposeList(firstNumber, index, n.NewTransfer(uint64(index), 4, 7, 0)))
			n.hosts[3].endpoint.Send(&wire.CertifiedList{List: *list}, receiver)
		}
		n.waitForBlocks(10, 1100*time.Millisecond)
		var listedCount uint64
		for number := firstNumber; number < n.getFinalNumber(); number++ {
			block, err := n.producers[0].GetBlock(number)
			n.check(err)
			listedCount += uint64(len(block.Transfers))
		}
		// Each block in flight resolves a list once.
		if refusalCount := countSent[wire.MissingLists](n.network); refusalCount > 0 || listedCount != 2*n.Chain.GetDepth() {
			t.Fatalf("hosts refused %d requests, and blocks hold %d transactions", refusalCount, listedCount)
		}
	})
}

func TestProducersRepeatAResolvedListForHostsThatRequireIt(t *testing.T) {
	runOnShortBlocks(t, 100, func(t *testing.T, n *fullNetwork) {
		// The list is confirmed while finality is halted, so every host stores it.
		n.isDropped = func(entry envelope) bool { _, isVote := entry.message.(*wire.Vote); return isVote }
		n.obtainList(n.hosts[0], n.NewTransfer(3, 4, 7, 0), nil)
		n.isDropped = nil
		n.waitForBlocks(10, 3*time.Second)
		n.crashHosts(n.hosts...)
		n.startHosts(n.hosts...)
		n.sent = nil
		n.waitForBlocks(6, 3*time.Second)
		if countSent[wire.MissingLists](n.network) == 0 {
			t.Fatal("no restarted host required the resolved list")
		}
	})
}

func useDepth1(options *testchain.Options) { options.PipelineDepth = 1 }

func TestHostConfirmsOnlyFinalAnchorsFromItsFirst(t *testing.T) {
	n := newScriptedNetwork(t, useDepth1)
	n.advanceAtHonestPace(3)
	for _, test := range []struct {
		slot, anchor  uint64
		expectedCount int
	}{{1, 2, 0}, {1, 5, 0}, {0, 4, 0}, {1, 3, 9}} {
		proposal := n.ProposeList(test.slot, 0, n.NewTransfer(10, 11, 5, 0))
		n.requestConfirmations(proposal, test.anchor)
		if count := n.countSignatures(&proposal, true); count != test.expectedCount {
			t.Fatalf("%+v: %d hosts confirmed after their vote on number 4", test, count)
		}
	}
}

// Hosts have different first anchors, so a block without the list can become final while some hosts refuse it.
func TestHostRequiresAnUnresolvedListInEveryVoteOfItsWindow(t *testing.T) {
	t.Parallel()
	for depth := 1; depth <= protocol.MaxPipelineDepth; depth++ {
		t.Run(fmt.Sprint(depthPrefix, depth), func(t *testing.T) {
			n := newScriptedNetwork(t, nil)
			slot, confirmers := n.head.Header.Number, n.hosts[:3]
			n.requestConfirmations(n.ProposeList(slot, 0, n.NewTransfer(10, 11, 5, 0)), slot, confirmers...)
			for number := slot + 1; number <= n.Chain.GetGenesisEpoch().GetLastListVoteNumber(slot)+1; number++ {
				n.scheduler.RunFor(n.Chain.GetGenesisEpoch().BlockInterval())
				block, expectedCount := n.buildValidBlock(), 1
				if n.Chain.GetGenesisEpoch().IsListAllowed(slot, number) {
					expectedCount = 0
				}
				n.announce(block)
				n.checkVoteCount(block, expectedCount, confirmers...)
				n.checkVoteCount(block, 1, n.hosts[len(confirmers):]...)
				n.finalize(block)
			}
		})
	}
}

func TestVoidedHeaderReleasesNoList(t *testing.T) {
	n := newScriptedNetwork(t, useDepth1)
	n.advanceAtHonestPace(2)
	proposal := n.ProposeList(1, 0, n.NewTransfer(10, 11, 5, 0))
	n.requestConfirmations(proposal, 2)
	n.advanceAtHonestPace(1)
	n.scheduler.RunFor(n.Chain.GetGenesisEpoch().BlockInterval())
	// Number 4 has a certificate with the list and one without it.
	n.SetLists(n.head, proposal)
	invalid := n.buildInvalidBlock()
	n.announce(invalid)
	n.checkVoidVotes(invalid, true, n.hosts...)
	n.SetLists(n.head)
	next := n.buildBlock(1, testchain.Edits{Header: func(header *protocol.Header) { header.Height++ }})
	for voteCount, set := range []protocol.ListSet{nil, {proposal.Hash()}} {
		n.request(next, &wire.SealedBlock{Sealed: *next.Sealed, Void: n.Void(&invalid.Header), ListSet: set})
		n.checkVoteCount(next, voteCount, n.hosts...)
	}
}

func TestSkippedReceiptMeetsTheEarliestDeadlineOfSeveralLists(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newFullNetwork(t, &censorPolicy{}, func(options *testchain.Options) { options.HostCount = 4 })
		n.isDropped = func(entry envelope) bool { _, isProposal := entry.message.(*wire.ListProposal); return isProposal }
		n.waitForBlocks(1, 2*time.Second)
		unfunded, slot := n.NewTransfer(900, 4, 7, 0), n.getFinalNumber()
		proposals := []protocol.ListProposal{n.ProposeList(slot-1, 0, unfunded), n.ProposeList(slot, 0, unfunded)}
		for _, host := range n.hosts[:2] {
			_, err := host.SubmitForInclusion(&unfunded, nil, "wallet")
			n.check(err)
			for _, proposal := range proposals {
				n.hosts[3].endpoint.Send(&wire.CertifiedList{List: *n.CertifyList(proposal)}, host.peer)
				n.hosts[3].endpoint.Send(&wire.ListConfirmed{ProposalHash: proposal.Hash(), Anchor: proposal.Slot, Quorum: n.ConfirmList(proposal).Quorum}, host.peer)
				n.scheduler.RunFor(20 * time.Millisecond)
			}
			slices.Reverse(proposals)
		}
		for _, host := range n.hosts[:2] {
			if number, deadline := n.obtainReceipt(host, unfunded, protocol.ResultSkipped).Certificate.Header.Number, slot+3; number != deadline {
				t.Fatalf("the receipt is of number %d, expected %d", number, deadline)
			}
		}
	})
}

func TestDeferredRequestsExpireDuringAHalt(t *testing.T) {
	n := newScriptedNetwork(t, useDepth1)
	author, host := n.hosts[0], n.hosts[1]
	countFetches := func() int {
		n.sent = nil
		for index := range byte(16) {
			author.endpoint.Send(&wire.ConfirmationRequest{ProposalHash: protocol.Hash{index}}, host.peer)
		}
		n.scheduler.RunFor(3 * time.Second)
		return len(listSent[wire.ListRequest](n.network, host, author.peer))
	}
	if first, second := countFetches(), countFetches(); first == 0 || first == 16 || second != first {
		t.Fatalf("16 requests for unknown lists caused %d fetches, and 16 more after their timeout caused %d", first, second)
	}
}

func TestListHasTimeToBecomeDueAfterItsSlotCloses(t *testing.T) {
	n := newScriptedNetwork(t, useDepth1)
	n.advanceAtHonestPace(3)
	n.scheduler.RunFor(2 * n.Chain.GetGenesisEpoch().BlockInterval())
	n.hosts[9].endpoint.Send(&wire.ListDemand{}, positions.ListHosts(n.Chain)...)
	slot, closeTime := n.head.Header.Number, n.scheduler.Elapsed()
	for range n.Chain.GetGenesisEpoch().GetListWindow() {
		n.finalize(n.buildValidBlock())
	}
	rushed := n.buildValidBlock()
	n.announce(rushed, n.hosts[:9]...)
	n.scheduler.RunFor(closeTime + 1050*time.Millisecond - n.scheduler.Elapsed())
	proposal := n.ProposeList(slot, 0, n.NewTransfer(10, 11, 5, 0))
	n.requestConfirmations(proposal, n.head.Header.Number)
	n.checkVoteCount(rushed, 0, n.hosts[:9]...)
	if count := n.countSignatures(&proposal, true); count != 9 {
		t.Fatalf("%d hosts confirmed 1.4 s after the slot closed, expected 9", count)
	}
}
