package checker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// deliverInclusionList gives only the first host a confirmed list of the latest slot. Two numbers may resolve it.
// It returns a check of a host's alarm about it.
func (n *scriptedNetwork) deliverInclusionList() (deadline uint64, hasAlarm func(*hostMachine) bool) {
	slot, host := n.advance(1).Header.Number, n.hosts[0]
	list := n.ConfirmListAt(n.confirmList(slot), slot+1)
	host.loop.Post(func() {
		host.HandleMessage(n.hosts[1].peer, &wire.ListConfirmed{ProposalHash: list.Proposal.Hash(), Quorum: list.Quorum, Anchor: list.Anchor})
	})
	return list.Deadline(), func(host *hostMachine) bool {
		return strings.Contains(host.GetStatus().Detail, list.Proposal.Hash().String())
	}
}

func TestMissedDeadlineAlarmReachesEveryHost(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		deadline, hasAlarm := n.deliverInclusionList()
		absent := n.hosts[9]
		n.crashHosts(absent)
		n.advanceAtHonestPace(int(deadline - n.head.Header.Number))
		n.scheduler.RunFor(time.Second)
		n.startHosts(absent)
		n.scheduler.RunFor(time.Second)
		for index, host := range n.hosts {
			if !hasAlarm(host) {
				t.Errorf("host %d has the status %+v", index, host.GetStatus())
			}
		}
	})
}

func TestRestartedHostChecksTheDeadlineOfAStoredList(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		deadline, hasAlarm := n.deliverInclusionList()
		host := n.hosts[0]
		n.advanceAtHonestPace(int(deadline - n.head.Header.Number - 1))
		n.scheduler.RunFor(time.Second)
		n.crashHosts(host)
		n.startHosts(host)
		if n.scheduler.RunFor(time.Second); hasAlarm(host) {
			t.Fatal("the alarm precedes the deadline")
		}
		if n.advanceAtHonestPace(1); !hasAlarm(host) {
			t.Fatalf("the status is %+v", host.GetStatus())
		}
	})
}

// stopWitnessAcrossTheDeadline stops the only host that knows an inclusion list, calls advance, and starts it again
// more than a window after the deadline.
func (n *scriptedNetwork) stopWitnessAcrossTheDeadline(advance func()) (hasAlarm func(*hostMachine) bool) {
	deadline, hasAlarm := n.deliverInclusionList()
	n.scheduler.RunFor(time.Second)
	n.check(n.hosts[0].database.Sync())
	n.crashHosts(n.hosts[0])
	advance()
	for n.head.Header.Number < deadline+n.Chain.GetGenesisEpoch().GetListWindow()+2 {
		n.finalize(n.buildValidBlock())
	}
	n.startHosts(n.hosts[0])
	n.scheduler.RunFor(3 * time.Second)
	return hasAlarm
}

// buildBlockWithOtherList returns the first block whose list set may hold a list of slot, with that of its second author.
func (n *scriptedNetwork) buildBlockWithOtherList(slot uint64) *testchain.Block {
	for n.head.Header.Number+1 < n.Chain.GetGenesisEpoch().GetListVoteNumber(slot) {
		n.finalize(n.buildValidBlock())
	}
	block := n.buildValidBlock()
	n.SetLists(block, n.ProposeList(slot, 1, n.NewTransfer(12, 13, 5, 0)))
	return block
}

func TestHostThatWasDownAtTheDeadlineFetchesTheEvidence(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		slot := n.head.Header.Number + 1
		// The host needs that block's certificate for the list set that a later header resolves.
		hasAlarm := n.stopWitnessAcrossTheDeadline(func() { n.finalize(n.buildBlockWithOtherList(slot)) })
		for index, host := range n.hosts {
			if !hasAlarm(host) {
				t.Errorf("host %d has the status %+v", index, host.GetStatus())
			}
		}
	})
}

func TestHostThatWasDownAtTheDeadlineStopsFetchingOnceTheListIsResolved(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		slot := n.head.Header.Number + 1
		hasAlarm := n.stopWitnessAcrossTheDeadline(func() {
			block := n.buildBlockWithOtherList(slot)
			n.SetLists(block, n.ProposeList(slot, 0, n.NewTransfer(10, 11, 5, 0)))
			n.finalize(block)
		})
		n.sent = nil
		if n.scheduler.RunFor(time.Second); hasAlarm(n.hosts[0]) || slices.ContainsFunc(n.sent, func(entry envelope) bool {
			request, isRequest := entry.message.(*wire.FinalRequest)
			return isRequest && request.Number > 0 && request.Number <= n.head.Header.Number
		}) {
			t.Fatalf("the host has the alarm or still requests certificates; its status is %+v", n.hosts[0].GetStatus())
		}
	})
}

func TestHostThatRestartsBeforeItsFetchStillChecksTheDeadline(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		slot := n.head.Header.Number + 1
		hasAlarm := n.stopWitnessAcrossTheDeadline(func() {
			n.finalize(n.buildBlockWithOtherList(slot))
			n.isDropped = n.isOldCertificateRequest
		})
		if n.restartWitness(); !hasAlarm(n.hosts[0]) {
			t.Fatalf("the status is %+v, expected the alarm", n.hosts[0].GetStatus())
		}
	})
}

func TestRestartedHostFetchesNothingForAnExpiredListThatWasResolved(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		slot := n.head.Header.Number + 1
		hasAlarm := n.stopWitnessAcrossTheDeadline(func() {
			block := n.buildBlockWithOtherList(slot)
			n.SetLists(block, n.ProposeList(slot, 0, n.NewTransfer(10, 11, 5, 0)))
			n.finalize(block)
		})
		if n.restartWitness(); hasAlarm(n.hosts[0]) || slices.ContainsFunc(n.sent, n.isOldCertificateRequest) {
			t.Fatalf("the host has the alarm or requests certificates; its status is %+v", n.hosts[0].GetStatus())
		}
	})
}

func (n *scriptedNetwork) isOldCertificateRequest(entry envelope) bool {
	request, isRequest := entry.message.(*wire.FinalRequest)
	return isRequest && request.Number > 0 && request.Number < n.head.Header.Number
}

// restartWitness restarts the first host, which has stored the head, on reliable links, and finalizes another block.
func (n *scriptedNetwork) restartWitness() {
	host := n.hosts[0]
	if number := host.GetStatus().FinalNumber; number != n.head.Header.Number {
		n.t.Fatalf("the host has synced number %d, expected %d", number, n.head.Header.Number)
	}
	n.check(host.database.Sync())
	n.crashHosts(host)
	n.isDropped, n.sent = nil, nil
	n.startHosts(host)
	n.finalize(n.buildValidBlock())
	n.scheduler.RunFor(3 * time.Second)
}
