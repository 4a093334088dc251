package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// The claims of other producers are only in memory, and only an archive waits for those that it has not heard.
func TestKnownBugRestartOfAPruningProducerForgetsTheOnlySourceOfTheHistory(t *testing.T) {
	n := startHistoryRestore(t, false)
	n.crash(0)
	n.restart(3)
	knownbug.ExpectFailure(t, findReadinessWithGaps(n))
}

// A producer cannot tell a long outage from a source that never returns.
func TestKnownBugOnlySourceOfTheHistoryIsForgottenAfterTenMinutes(t *testing.T) {
	n := startHistoryRestore(t, false)
	n.crash(0, 4, 5, 6, 7) // Without blocks, the simulated wait is fast.
	n.runFor(10 * time.Minute)
	for index := 4; index < 8; index++ {
		n.start(index)
	}
	knownbug.ExpectFailure(t, findReadinessWithGaps(n))
}
