package checker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// deliverInclusionList gives only the first host a confirmed list of the latest slot. Two numbers may resolve it, except in version 1.
// It returns a check of a host's alarm about it.
func (n *scriptedNetwork) deliverInclusionList() (deadline uint64, hasAlarm func(*hostMachine) bool) {
	slot, host := n.advance(1).Header.Number, n.hosts[0]
	list := n.ConfirmListAt(n.confirmList(slot), slot+min(1, n.Chain.GetListWindow()-1))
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
