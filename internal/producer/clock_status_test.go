package producer_test

import (
	"strings"
	"testing"
	"time"
)

// Two producers are no quorum. A quorum would seal the earliest timestamp after a turn of each, and then lack only votes.
func TestStatusNamesTheMissingClockAnswersAfterALongHalt(t *testing.T) {
	n := startIdleNetwork(t)
	n.crash(0, 1, 2, 3, 6, 7)
	n.runFor(2 * n.Chain.GetGenesisEpoch().MaxClockDrift())
	n.start(0)
	n.start(1)
	n.runFor(10 * time.Second)
	if detail := n.nodes[0].producer.GetStatus().Detail; !strings.Contains(detail, "the next timestamp needs the clocks of") {
		t.Errorf("detail is %q, expected the missing clocks", detail)
	}
}
