package pool

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/protocol"
)

type discardingNetwork struct{}

func (discardingNetwork) IsConnected(wire.Peer) bool { return true }

func (discardingNetwork) Send(wire.Message, ...wire.Peer) {}

// newSilentPool returns a collector in a pool of 10 mesh hosts and leafCount leaves, which never answer.
func newSilentPool(leafCount int) (*Messenger, *membership.Epoch, *aggregator.Verifier) {
	const meshHostCount = 10
	hosts := make([]protocol.Host, meshHostCount+leafCount)
	for index := range hosts {
		hosts[index].CheckerCount = 1
		binary.BigEndian.PutUint32(hosts[index].NodeKey[:], uint32(index+1))
	}
	spec := protocol.Spec{Parameters: protocol.NewDefaultParameters(), Producers: make([]protocol.Producer, 1)}
	spec.CheckerCount = uint32(len(hosts))
	chain, loop := protocol.NewChain(spec, hosts, nil), looptest.NewScheduler(1).NewLoop()
	directory := membership.NewChainDirectory(chain)
	epoch := directory.GetGenesisEpoch()
	overlay := directory.NewOverlay(func(peer wire.Peer) bool { return epoch.GetHostIndex(peer) < meshHostCount }, epoch.HostPeers[:1])
	collector := NewMessenger(epoch.ProducerPeers[0], discardingNetwork{}, loop)
	collector.SetTopology(Topology{Directory: directory, Overlay: overlay, Random: rand.New(rand.NewPCG(1, 0))})
	return collector, epoch, aggregator.NewVerifier(loop, chain, 1)
}

func TestNoRoundStartsBeforeTheMinimumOrWhileAnswersArrive(t *testing.T) {
	const step = 100 * time.Millisecond
	collector, epoch, _ := newSilentPool(990)
	var now time.Duration
	var roundTimes []time.Duration
	stake := 0
	collection := collector.CollectQuorum(Query{
		Epoch: epoch, Backoff: Backoff{Initial: step, Max: step, Min: 3 * step}, CountStake: func() int { return stake },
		BuildRequest: func() wire.Message { roundTimes = append(roundTimes, now); return &wire.ListDemand{} },
	})
	for ; now < 14*step; now += step {
		if stake++; now > 3*step && now <= 8*step {
			stake += 50
		}
		collection.Poll(now)
	}
	if expected := []time.Duration{0, 3 * step, 10 * step, 13 * step}; !slices.Equal(roundTimes, expected) {
		t.Errorf("rounds started at %v, expected %v", roundTimes, expected)
	}
}

func TestRoutesOfRepeatedRequests(t *testing.T) {
	for _, test := range []struct {
		leafCount, pinnedSignerCount int
		isCollectorSmall             bool
		// expected has a letter for each round: unpinned, pinned or direct.
		expected string
	}{
		{60, 0, true, "uddddddd"}, {200, 0, true, "updddddd"}, {1000, 0, false, "upupudup"}, {1000, 0, true, "upupupup"}, {1000, 600, true, "pupupupu"},
	} {
		collector, epoch, verifier := newSilentPool(test.leafCount)
		tally, routes := NewSignatures(epoch, verifier, nil, nil), ""
		collection := collector.CollectSignatures(SignatureQuery{
			Epoch: epoch, GetTally: func() *Signatures { return tally }, IsCollectorSmall: test.isCollectorSmall,
			Previous: &Signatures{epoch: epoch, pinnedSignerCount: test.pinnedSignerCount},
			BuildRequest: func(route wire.SumRoute) wire.Message {
				switch route {
				case wire.DirectRoute:
					routes += "d"
				case pinnedRoute:
					routes += "p"
				default:
					routes += "u"
				}
				return &wire.ListDemand{}
			},
		})
		for range test.expected {
			collection.Poll(0)
		}
		if routes != test.expected {
			t.Errorf("%+v: the routes are %s", test, routes)
		}
	}
}
