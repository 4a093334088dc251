package checker_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// A host sees no votes, and has a route to every leaf whether or not that is running.
func TestKnownBugHostCountsAMissingLeafAsReachable(t *testing.T) {
	n, name := haltOnMissingLeaf(t)
	status := n.hosts[0].GetStatus()
	n.requireNotReady(status, "no new final block")
	var violation error
	if !strings.Contains(status.Detail, name+",") {
		violation = fmt.Errorf("the detail %q does not name %s", status.Detail, name)
	}
	knownbug.ExpectFailure(t, violation)
}
