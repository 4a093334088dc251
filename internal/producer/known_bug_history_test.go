package producer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// findReadinessWithGaps returns an error if producer 3 becomes ready within 20 s while it lacks old blocks.
func findReadinessWithGaps(n *network) error {
	n.waitForBlocks(2, 20*time.Second)
	restoring := n.nodes[3].producer
	if n.scheduler.RunUntil(20*time.Second, func() bool { return restoring.GetStatus().Ready }) && !restoring.Ledger.Store.HasEveryBlock() {
		return fmt.Errorf("producer 3 is ready and lacks %v, which only the disk of producer 0 has", restoring.Ledger.Store.GetGaps())
	}
	return nil
}

// The claims of other producers are only in memory.
func TestKnownBugRestartForgetsTheOnlySourceOfTheHistory(t *testing.T) {
	n := startHistoryRestore(t)
	n.crash(0)
	n.restart(3)
	knownbug.ExpectFailure(t, findReadinessWithGaps(n))
}

// A producer cannot tell a long outage from a source that never returns.
func TestKnownBugOnlySourceOfTheHistoryIsForgottenAfterTenMinutes(t *testing.T) {
	n := startHistoryRestore(t)
	n.crash(0, 4, 5, 6, 7) // Without blocks, the simulated wait is fast.
	n.runFor(10 * time.Minute)
	for index := 4; index < 8; index++ {
		n.start(index)
	}
	knownbug.ExpectFailure(t, findReadinessWithGaps(n))
}
