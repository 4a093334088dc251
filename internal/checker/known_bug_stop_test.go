package checker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// No node can tell this host from one that never signed a statement.
func TestKnownBugMachineLostBeforeItsNextStartForgetsItsLastNumber(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	host := n.hosts[0]
	n.signStopStatements(host)
	n.replaceHostDisk(host)
	n.advanceTo(testLastNumber)
	var violation error
	if votes := n.listVotes(host, n.advance(1)); len(votes) > 0 {
		violation = fmt.Errorf("the host voted on number %d, above its last number", n.head.Header.Number)
	}
	knownbug.ExpectFailure(t, violation)
}

// The answers are those of a run in which this host and the dishonest stake have signed statements too (journal/bugs/forgotten-stop-statement.md).
func TestKnownBugStopStatementOfAnotherHostKeepsAWipedHostFromVoting(t *testing.T) {
	n := newScriptedNetwork(t, func(options *testchain.Options) { options.HostCount = 4 })
	wiped, stopped := n.hosts[0], n.hosts[1]
	n.signStopStatements(stopped)
	n.startHosts(stopped)
	n.advance(6)
	n.wipeHosts(wiped)
	var violation error
	if len(n.listVotes(wiped, n.advance(12))) == 0 {
		violation = fmt.Errorf("after 12 final blocks the wiped host is %s", wiped.GetStatus().Detail)
	}
	knownbug.ExpectFailure(t, violation)
}

// An answer does not show that its sender has lost its record since (journal/bugs/lost-copies-of-a-last-number.md).
func TestKnownBugWipedHostStillCountsAsAHolderOfALastNumber(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	owner := n.hosts[0]
	connectOwner := func(holders ...*hostMachine) {
		n.isDropped = func(entry envelope) bool {
			return entry.sender == owner.peer && !slices.ContainsFunc(holders, func(host *hostMachine) bool { return host.peer == entry.receiver })
		}
		n.scheduler.RunFor(2 * time.Second)
	}
	n.signStopStatements(owner)
	connectOwner()
	n.startHosts(owner)
	// With the owner, the hosts 1 to 6 are a pool quorum. Only the last two of them keep their copies.
	for _, holders := range [][]*hostMachine{n.hosts[1:3], n.hosts[3:5]} {
		connectOwner(holders...)
		connectOwner()
		n.wipeAndRecover(holders...)
	}
	connectOwner(n.hosts[5:7]...)
	n.advance(5)
	var violation error
	if owner.GetStatus().Ready {
		n.isDropped = nil
		n.crashHosts(owner, n.hosts[5], n.hosts[6])
		n.replaceHostDisk(owner)
		n.advanceTo(testLastNumber)
		if len(n.listVotes(owner, n.advance(1))) > 0 {
			violation = fmt.Errorf("the host was ready, and voted on number %d, above its last number", n.head.Header.Number)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
