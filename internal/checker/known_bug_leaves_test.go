package checker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// A round ends by time (journal/host-recovery.md).
func TestKnownBugSurveyLosesAnswersSlowerThanItsRound(t *testing.T) {
	n, _ := newLeafNetwork(t)
	n.links.MinDelay, n.links.MaxDelay = 2600*time.Millisecond, 2600*time.Millisecond
	n.startHosts(n.hosts...)
	n.scheduler.RunFor(20 * time.Second)
	var violation error
	if leaf := n.hosts[1]; n.getMetric(leaf, "recovering") != 0 {
		violation = fmt.Errorf("after 20 s a leaf is %s", leaf.GetStatus().Detail)
	}
	knownbug.ExpectFailure(t, violation)
}

// Each step waits for its repetition, which alone takes the pinned host's path (journal/single-uplink.md).
func TestKnownBugLeafWhoseUnpinnedUplinksDropEnvelopesSlowsFinality(t *testing.T) {
	n := startLeafWithOnlyItsPinnedUplink(t)
	start := n.scheduler.Elapsed()
	n.waitForBlocks(3, 40*time.Second)
	var violation error
	if duration := n.scheduler.Elapsed() - start; duration > 6*n.Chain.GetGenesisEpoch().BlockInterval() {
		violation = fmt.Errorf("3 blocks took %s of simulated time", duration)
	}
	knownbug.ExpectFailure(t, violation)
}
