package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// newLeafNetwork returns 20 hosts, none of them started. The hosts with the indexes 0 and meshHosts have an address,
// and the last of those is pinned. n.hosts omits the last 6, so every pool quorum needs all of n.hosts.
func newLeafNetwork(t *testing.T, meshHosts ...int) (n *network, stoppedHosts []*hostMachine) {
	t.Parallel()
	n = newNetwork(t, func(options *testchain.Options) { options.HostCount, options.BucketCount = 20, 1 })
	meshHosts = append([]int{0}, meshHosts...)
	hasAddress := func(peer wire.Peer) bool {
		return positions.IsProducer(n.Chain, peer) || slices.Contains(meshHosts, positions.GetHostIndex(n.Chain, peer))
	}
	n.overlay = membership.NewChainDirectory(n.Chain).NewOverlay(hasAddress, []wire.Peer{n.hosts[meshHosts[len(meshHosts)-1]].peer})
	n.links.HasLink = func(first, second wire.Peer) bool {
		if !hasAddress(second) {
			first, second = second, first
		}
		return hasAddress(first) || slices.Contains(n.overlay.GetUplinks(first)[:], second)
	}
	n.hosts, stoppedHosts = n.hosts[:14], n.hosts[14:]
	return n, stoppedHosts
}

// repeatAction runs action now and then every 100 ms.
func (n *network) repeatAction(action func()) {
	action()
	n.scheduler.After(100*time.Millisecond, func() { n.repeatAction(action) })
}

// unwrapMessage returns the direct or routed message of entry if its type is M, and otherwise nil.
func unwrapMessage[M any](entry envelope) *M {
	if routed, isRouted := entry.message.(*wire.Envelope); isRouted {
		entry.message, _ = wire.Decode(routed.Payload)
	}
	message, _ := entry.message.(*M)
	return message
}

func (n *network) waitUntilRecovered(timeout time.Duration, hosts ...*hostMachine) {
	n.t.Helper()
	for deadline := n.scheduler.Elapsed() + timeout; len(hosts) > 0; {
		if n.getMetric(hosts[0], "recovering") == 0 {
			hosts = hosts[1:]
		} else if n.scheduler.RunFor(100 * time.Millisecond); n.scheduler.Elapsed() > deadline {
			n.t.Fatalf("status after the timeout of %s is %+v", timeout, hosts[0].GetStatus())
		}
	}
}

func TestLeavesStartAndRestartAtOnceWithThirtyPercentStopped(t *testing.T) {
	hosts, _ := newLeafNetwork(t)
	n := startNodes(hosts, nil)
	n.crashHosts(n.hosts...)
	for index, node := range n.producers {
		n.cutPower(&node.machine, wire.Peer(index))
	}
	n.startHosts(n.hosts...)
	n.startProducers()
	n.waitForBlocks(4, 10*time.Second)
	if slices.ContainsFunc(n.sent, func(entry envelope) bool {
		query := unwrapMessage[wire.RecoveryQuery](entry)
		return query != nil && entry.message != query
	}) {
		t.Fatal("a recovery query was routed")
	}
	// The stopped hosts are asked until any list that only they remember is past its deadline.
	n.waitForBlocks(protocol.ListDeadlineOffset-1, 5*time.Second)
	n.sent = nil
	n.waitForBlocks(2, 5*time.Second)
	if slices.ContainsFunc(n.sent, func(entry envelope) bool { return unwrapMessage[wire.SurveyQuery](entry) != nil }) {
		t.Fatal("a round started after every host had recovered")
	}
}

func TestLeafRecoversUnderARunningChain(t *testing.T) {
	hosts, stoppedHosts := newLeafNetwork(t)
	n, leaf := startNodes(hosts, nil), stoppedHosts[0]
	n.startHosts(leaf)
	n.waitUntilRecovered(10*time.Second, leaf)
	number := n.getFinalNumber()
	n.wipeHosts(leaf)
	if n.waitUntilRecovered(10*time.Second, leaf); n.getFinalNumber() < number+3 {
		t.Fatalf("a leaf that lost its record at number %d recovered at %d", number, n.getFinalNumber())
	}
}

func TestPinnedHostCoordinatesWithoutProducersOverSlowLinks(t *testing.T) {
	n, _ := newLeafNetwork(t)
	n.links.MinDelay, n.links.MaxDelay = 50*time.Millisecond, 1500*time.Millisecond
	n.startHosts(n.hosts...)
	n.waitUntilRecovered(20*time.Second, n.hosts...)
}

func TestOwnStakeInASurveyGroupCountsOnce(t *testing.T) {
	n, _ := newLeafNetwork(t)
	n.startHosts(n.hosts[:13]...)
	n.scheduler.RunFor(6 * time.Second)
	if resultCount := len(listSent[wire.SurveyResult](n, n.hosts[0], n.hosts[1].peer)); resultCount == 0 || n.getMetric(n.hosts[1], "recovering") == 0 {
		t.Fatalf("status after %d results from 65%% of the stake is %+v", resultCount, n.hosts[1].GetStatus())
	}
}

func TestSurveyResultOfAnEarlierStartNeitherCountsNorBansItsSender(t *testing.T) {
	n, _ := newLeafNetwork(t)
	pinned, leaf := n.hosts[0], n.hosts[1]
	n.startHosts(n.hosts...)
	n.waitUntilRecovered(10*time.Second, n.hosts...)
	staleResults := listSent[wire.SurveyResult](n, pinned, leaf.peer)
	n.isDropped = func(entry envelope) bool { return unwrapMessage[wire.SurveyRequest](entry) != nil }
	n.scheduler.RunFor(2 * time.Second)
	n.crashHosts(leaf)
	n.startHosts(leaf)
	for _, result := range staleResults {
		pinned.network.Send(result, leaf.peer)
	}
	n.scheduler.RunFor(5 * time.Second)
	if invalidCount := n.getMetric(leaf, "invalid_messages_total"); invalidCount != 0 || n.getMetric(leaf, "recovering") == 0 {
		t.Fatalf("status after %v invalid messages is %+v", invalidCount, leaf.GetStatus())
	}
}

func TestUnpinnedHostCoordinatesWhileTheOtherMeshHostsFloodAndForwardNothing(t *testing.T) {
	n, stoppedHosts := newLeafNetwork(t, 14, 15, 16)
	dishonestHosts := stoppedHosts[:3]
	n.isDropped = func(entry envelope) bool { return entry.receiver >= dishonestHosts[0].peer }
	n.startHosts(slices.Concat(n.hosts, dishonestHosts)...)
	n.repeatAction(func() {
		for _, host := range dishonestHosts {
			host.network.Send(&wire.SurveyQuery{UnixSecond: survey.GetUnixSecond(n.scheduler.Now())}, positions.ListHosts(n.Chain)...)
		}
	})
	n.waitUntilRecovered(20*time.Second, n.hosts...)
}

func TestHostsRecoverWithClocksThatDifferByHours(t *testing.T) {
	n, _ := newLeafNetwork(t, 1, 2, 3)
	n.startHosts(n.hosts...)
	for index, host := range n.hosts {
		host.loop.ClockOffset = time.Duration(index) * (time.Hour + 1300*time.Millisecond)
	}
	n.waitUntilRecovered(20*time.Second, n.hosts...)
}

func TestMassRestartAndRequestFloodStartOneRoundPerTierAndSecond(t *testing.T) {
	const meshHostCount, secondCount = 8, 12
	n, _ := newLeafNetwork(t, 1, 2, 3, 4, 5, 6, 7)
	// 65% of the stake never recovers, so every host keeps requesting.
	n.startHosts(n.hosts[:13]...)
	n.repeatAction(func() {
		n.hosts[12].network.Send(&wire.SurveyRequest{}, positions.ListHosts(n.Chain)[:meshHostCount]...)
	})
	n.scheduler.RunFor(secondCount*survey.RoundInterval - time.Millisecond)
	roundCount := 0.0
	for _, host := range n.hosts[:meshHostCount] {
		roundCount += n.getMetric(host, "survey_rounds_total")
	}
	if roundCount != 2*secondCount {
		t.Fatalf("the pinned and unpinned hosts started %v rounds in %d seconds, expected %d", roundCount, secondCount, 2*secondCount)
	}
}

func TestHostAnswersAScheduledRoundOnceAndNoLeaf(t *testing.T) {
	n, _ := newLeafNetwork(t)
	pinned, leaf, other := n.hosts[0], n.hosts[1], n.hosts[2]
	n.startHosts(pinned, leaf, other)
	unixSecond := survey.GetUnixSecond(n.scheduler.Now())
	for range 3 {
		pinned.network.Send(&wire.SurveyQuery{RoundID: 1, UnixSecond: unixSecond}, leaf.peer)
	}
	other.network.Send(&wire.SurveyQuery{RoundID: 2, UnixSecond: unixSecond}, leaf.peer)
	n.scheduler.RunFor(survey.RoundInterval / 2)
	var roundIDs []uint64
	for _, entry := range n.sent {
		if answer := unwrapMessage[wire.SurveyAnswer](entry); answer != nil {
			roundIDs = append(roundIDs, answer.RoundID)
		}
	}
	if expected := []uint64{1}; !slices.Equal(roundIDs, expected) {
		t.Fatalf("answered rounds are %v, expected %v", roundIDs, expected)
	}
}
