package checker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// A demand is what a host with a censored transfer sends (journal/imposed-work.md).
func TestKnownBugDemandWithoutATransferHoldsVotesAfterAStall(t *testing.T) {
	n := newFullNetwork(t, nil, nil)
	n.repeatAction(func() { n.hosts[9].endpoint.Send(&wire.ListDemand{}, positions.ListHosts(n.Chain)...) })
	n.waitForBlocks(4, 8*time.Second)
	n.links.Partition(positions.ListProducers(n.Chain), positions.ListHosts(n.Chain))
	n.scheduler.RunFor(3 * time.Second)
	n.links.Heal()
	n.waitForBlocks(5, 8*time.Second)
	var violation error
	if held := n.getMetric(n.hosts[0], "hold_seconds_total"); held > 0 {
		violation = fmt.Errorf("votes were held for %.3f s, although no transfer was submitted", held)
	}
	knownbug.ExpectFailure(t, violation)
}

// A query does not show that any host requested it (journal/imposed-work.md).
func TestKnownBugCoordinatorWithoutARequestKeepsSurveysRunning(t *testing.T) {
	const epochCount = 4
	hosts, _ := newLeafNetwork(t)
	n := startNodes(hosts, nil)
	pinned, leaf := n.hosts[0], n.hosts[1]
	n.waitForBlocks(7+protocol.ListDeadlineOffset, 20*time.Second) // Every host has stopped its requests by then.
	n.sent = nil
	for roundID := range uint64(epochCount) {
		pinned.network.Send(&wire.SurveyQuery{RoundID: roundID, UnixSecond: survey.GetUnixSecond(n.scheduler.Now())}, leaf.peer)
		n.scheduler.RunFor(survey.RoundInterval)
	}
	answeredRounds := map[uint64]bool{}
	for _, entry := range n.sent {
		if answer := unwrapMessage[wire.SurveyAnswer](entry); answer != nil && answer.RoundID < epochCount {
			answeredRounds[answer.RoundID] = true
		}
	}
	var violation error
	if len(answeredRounds) == epochCount {
		violation = fmt.Errorf("the leaf signed answers in each of %d rounds that no host requested", epochCount)
	}
	knownbug.ExpectFailure(t, violation)
}
