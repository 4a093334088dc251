package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// Lagging verification limits the blocks but not the backlog, and such small blocks refute no capacity.
func TestKnownBugBacklogExceedsTheTargetDelayWhileVerificationLags(t *testing.T) {
	const verifiedCount, incomingCount = 100_000, 50_000
	s := newBlockSequence()
	for range 10 {
		s.runBlock(minCapacity, 70*time.Microsecond)
	}
	var violation error
	if blockCount := s.getBacklogLimit() / s.getBlockLimit(verifiedCount, incomingCount); blockCount > s.depth+1 {
		violation = fmt.Errorf("the backlog limit %d is %d blocks, expected at most %d", s.getBacklogLimit(), blockCount, s.depth+1)
	}
	knownbug.ExpectFailure(t, violation)
}
