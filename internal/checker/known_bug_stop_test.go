package checker_test

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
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
