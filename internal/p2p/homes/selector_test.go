package homes

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/protocol"
)

const producerCount = 8

// testNetwork connects each host's Selector to every producer's Table.
type testNetwork struct {
	scheduler *looptest.Scheduler
	epoch     *membership.Epoch
	selectors []*Selector
	tables    []*Table
	// roundTripsMS is indexed by producer. Each probe takes up to jitter longer.
	roundTripsMS []int
	jitter       time.Duration
}

type testEndpoint struct {
	*testNetwork
	self wire.Peer
}

func (testEndpoint) IsConnected(wire.Peer) bool { return true }

func (e testEndpoint) Send(message wire.Message, peers ...wire.Peer) {
	for _, peer := range peers {
		if producer := e.epoch.GetProducerIndex(peer); producer >= 0 {
			delay := time.Duration(e.roundTripsMS[producer])*time.Millisecond + e.scheduler.DrawDuration(0, e.jitter)
			e.scheduler.After(delay, func() { e.tables[producer].HandleProbe(e.self, message.(*wire.HomeProbe)) })
		} else {
			e.selectors[e.epoch.GetHostIndex(peer)].HandleMessage(e.self, message)
		}
	}
}

// newTestNetwork returns a network that has run for 5 s. Its hosts have the first handles.
func newTestNetwork(hostCount int, jitter time.Duration, roundTripsMS ...int) *testNetwork {
	spec, hosts := protocol.Spec{Parameters: protocol.NewDefaultParameters()}, make([]protocol.Host, hostCount)
	var members []membership.Member
	for index := range hosts {
		hosts[index] = protocol.Host{NodeKey: protocol.PublicKey{0, byte(index), byte(index >> 8)}, CheckerCount: 1}
		members = append(members, membership.Member{Key: hosts[index].NodeKey})
	}
	for index := range producerCount {
		spec.Producers = append(spec.Producers, protocol.Producer{NodeKey: protocol.PublicKey{1, byte(index)}})
	}
	directory, _ := membership.NewDirectory(members)
	directory = directory.Bind(protocol.NewChain(spec, hosts, nil))
	n := &testNetwork{scheduler: looptest.NewScheduler(1), epoch: directory.GetGenesisEpoch(), roundTripsMS: roundTripsMS, jitter: jitter}
	for _, peer := range n.epoch.ProducerPeers {
		n.tables = append(n.tables, NewTable(directory, testEndpoint{n, peer}))
	}
	for _, peer := range n.epoch.HostPeers {
		n.selectors = append(n.selectors, NewSelector(Options{
			Directory: directory, Self: peer, Loop: n.scheduler.NewLoop(), Network: testEndpoint{n, peer}, Random: n.scheduler.Random(),
		}))
	}
	n.tickSelectors()
	n.scheduler.RunFor(5 * time.Second)
	return n
}

func (n *testNetwork) tickSelectors() {
	n.scheduler.After(100*time.Millisecond, n.tickSelectors)
	for _, selector := range n.selectors {
		selector.Tick()
	}
}

// countOwnHosts returns, for each producer, the count of hosts that its table gives it.
func (n *testNetwork) countOwnHosts(rankCount int) (counts []int) {
	for index, table := range n.tables {
		counts = append(counts, len(table.ListHosts(n.epoch, n.epoch.ProducerPeers[index], rankCount, 1<<producerCount-1)))
	}
	return counts
}

func (n *testNetwork) requireHome(t *testing.T, expected int) {
	t.Helper()
	n.scheduler.RunFor(200 * time.Millisecond)
	if home, counts := n.epoch.GetProducerIndex(n.selectors[0].GetHome()), n.countOwnHosts(1); home != expected || counts[expected] != 1 {
		t.Fatalf("the home is producer %d and the producers have %v hosts, expected producer %d", home, counts, expected)
	}
}

func (n *testNetwork) reportMisses(heights ...uint64) {
	for _, height := range heights {
		n.selectors[0].ReportMiss(n.selectors[0].GetHome(), height)
	}
}

func TestEquallyNearProducersGetEqualAndStableShares(t *testing.T) {
	const hostCount = 480
	for _, roundTripsMS := range [][]int{{1, 1, 1, 1, 1, 1, 1, 1}, {24, 24, 3, 3, 13, 13, 36, 36}, {43, 63, 72, 45, 67, 80, 90, 47}} {
		n := newTestNetwork(hostCount, 3*time.Millisecond, roundTripsMS...)
		n.scheduler.RunFor(10 * time.Second)
		counts, nearLimit := n.countOwnHosts(1), slices.Min(roundTripsMS)+4
		share := hostCount / len(slices.DeleteFunc(slices.Clone(roundTripsMS), func(roundTripMS int) bool { return roundTripMS > nearLimit }))
		for producer, count := range counts {
			if isNear := roundTripsMS[producer] <= nearLimit; isNear && (count < share*85/100 || count > share*115/100) || !isNear && count > 0 {
				t.Fatalf("round trips of %v ms give %v hosts, expected about %d for each near producer", roundTripsMS, counts, share)
			}
		}
		for range 30 {
			if n.scheduler.RunFor(maxProbeInterval); !slices.Equal(n.countOwnHosts(1), counts) {
				t.Fatalf("with round trips of %v ms the counts changed from %v to %v", roundTripsMS, counts, n.countOwnHosts(1))
			}
		}
	}
}

func newSingleHostNetwork() *testNetwork {
	return newTestNetwork(1, 0, 90, 80, 70, 60, 2, 10, 20, 50)
}

func TestHostFollowsRoundTripsAndDisconnections(t *testing.T) {
	n := newSingleHostNetwork()
	n.requireHome(t, 4)
	if counts := n.countOwnHosts(3); !slices.Equal(counts, []int{0, 0, 0, 0, 1, 1, 1, 0}) {
		t.Errorf("the first three ranks give %v hosts, expected one for producers 4 to 6", counts)
	}
	n.roundTripsMS[4] = 40
	n.scheduler.RunFor((sampleCount + 2) * maxProbeInterval)
	n.requireHome(t, 5)
	n.selectors[0].HandleDisconnect(n.epoch.ProducerPeers[5])
	n.requireHome(t, 6)
	n.selectors[0].HandleConnect(n.epoch.ProducerPeers[5])
	n.scheduler.RunFor(time.Second)
	n.requireHome(t, 5)
}

func TestDemotionNeedsThreeRecentHeightsAndDoublesInLength(t *testing.T) {
	n := newSingleHostNetwork()
	n.reportMisses(1, 1, 1, 2, 10, 18, 20)
	n.requireHome(t, 4)
	for _, duration := range []time.Duration{minDemotion, 2 * minDemotion, 4 * minDemotion} {
		n.reportMisses(100, 103, 107)
		n.scheduler.RunFor(duration - time.Second)
		n.requireHome(t, 5)
		n.scheduler.RunFor(time.Second + maxProbeInterval)
		n.requireHome(t, 4)
	}
}

func TestHostThatMissesEveryBlockStaysWithItsNearestThree(t *testing.T) {
	n := newSingleHostNetwork()
	for index := range uint64(7) {
		n.reportMisses(3*index, 3*index+1, 3*index+2)
		n.requireHome(t, 4+int(index+1)%3)
	}
}

func TestHomeMustSupplyTheVerifiedCertificate(t *testing.T) {
	for name, expectedHome := range map[string]int{"from the home": 4, "from another producer": 5, "forged by the home": 5} {
		t.Run(name, func(t *testing.T) {
			n := newSingleHostNetwork()
			for height := range uint64(maxMissCount) {
				certificate := protocol.Certificate{Header: protocol.Header{Height: height + 1}}
				sender, message := n.selectors[0].GetHome(), &wire.Final{Certificate: certificate}
				switch name {
				case "from another producer":
					sender = n.epoch.ProducerPeers[0]
				case "forged by the home":
					message.Certificate.Seal[0] = 1
				}
				n.selectors[0].HandleMessage(sender, message)
				n.selectors[0].HandleHead(&certificate)
			}
			n.requireHome(t, expectedHome)
		})
	}
}

func TestProducerCannotAppearNearerByAnsweringEarly(t *testing.T) {
	n := newSingleHostNetwork()
	selector := n.selectors[0]
	for range 10_000 {
		for _, nonce := range []uint64{0, 1, selector.estimates[4].nonce} {
			selector.HandleMessage(n.epoch.ProducerPeers[0], &wire.HomeAnswer{Nonce: nonce})
		}
		n.scheduler.RunFor(time.Millisecond)
	}
	n.requireHome(t, 4)
}

func TestMalformedProbesAreIgnored(t *testing.T) {
	n := newSingleHostNetwork()
	for _, table := range n.tables {
		for _, ranking := range []Ranking{nil, {0}, {0, 0, 1, 2, 3, 4, 5, 6}, {0, 1, 2, 3, 4, 5, 6, 200}, {0, 1, 2, 3, 4, 5, 6, 7, 7}} {
			table.HandleProbe(n.epoch.HostPeers[0], &wire.HomeProbe{Ranking: ranking})
		}
		table.HandleProbe(n.epoch.ProducerPeers[1], &wire.HomeProbe{Ranking: NewDefaultRanking(0, producerCount)})
	}
	n.requireHome(t, 4)
}

func TestHostsThatStartTogetherProbeAtDifferentTimes(t *testing.T) {
	const hostCount = 200
	counts := map[time.Duration]int{}
	for _, selector := range newTestNetwork(hostCount, 0, slices.Repeat([]int{3}, producerCount)...).selectors {
		if counts[selector.nextProbeTime]++; counts[selector.nextProbeTime] > hostCount/5 {
			t.Fatalf("over a fifth of the hosts probe at %s", selector.nextProbeTime)
		}
	}
}
