package checker_test

import (
	"fmt"
	"testing"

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

// The answers are those of a run in which this host and the dishonest stake have signed statements too (journal/forgotten-stop-statement.md).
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
