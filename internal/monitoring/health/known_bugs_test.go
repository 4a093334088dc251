package health_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// The monitor cannot tell an old block from a clock that is behind. Hosts also need a vote, so this concerns the other roles.
func TestKnownBugOldBlockCountsAsCurrentOnAClockThatIsBehind(t *testing.T) {
	const blockAge = 20 * time.Second
	f := newFixture(time.Second, -blockAge)
	f.addHead(-blockAge)
	var violation error
	if f.getStatus().Ready {
		violation = errors.New("a node that starts 20 s into a halt is ready")
	}
	knownbug.ExpectFailure(t, violation)
}
