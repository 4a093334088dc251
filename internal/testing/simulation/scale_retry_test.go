package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/protocol"
)

type silentNetwork struct{}

func (silentNetwork) Send(wire.Message, ...wire.Peer) {}
func (silentNetwork) IsConnected(wire.Peer) bool      { return false }

// newPoolEnvironment returns that of a producer in a network with 20 mesh hosts and leafCount leaves.
func newPoolEnvironment(leafCount int) *environment.Environment {
	const meshSize = scaleProducerCount + 20
	spec, hosts := protocol.Spec{Parameters: protocol.NewDefaultParameters()}, []protocol.Host{}
	for index := range meshSize + leafCount {
		if key := (protocol.PublicKey{byte(index), byte(index >> 8)}); index < scaleProducerCount {
			spec.Producers = append(spec.Producers, protocol.Producer{NodeKey: key})
		} else {
			hosts = append(hosts, protocol.Host{NodeKey: key, CheckerCount: 1})
		}
	}
	spec.CheckerCount = uint32(len(hosts))
	random := rand.New(rand.NewPCG(1, 0))
	chain := protocol.NewChain(spec, hosts, newLinearScheme(random, len(hosts), scaleProducerCount))
	directory := membership.NewChainDirectory(chain)
	return environment.New(looptest.NewScheduler(1).NewLoop(), environment.Options{
		Chain: chain, Directory: directory, Network: silentNetwork{}, Random: random,
		Overlay: directory.NewOverlay(func(peer wire.Peer) bool { return peer < meshSize }, nil),
	})
}

func TestOnlyLargePoolsExtendTheDelayOfAQuery(t *testing.T) {
	for leafCount, expected := range map[int]struct {
		minCount, maxCount int
		maxGap             time.Duration
	}{200: {60, 60, time.Second}, 4000: {12, 22, 8 * time.Second}} {
		e := newPoolEnvironment(leafCount)
		var now, lastTime, maxGap time.Duration
		collection := e.CollectQuorum(pool.Query{
			Epoch: e.GetCurrentEpoch(), Backoff: pool.Backoff{Initial: time.Second, Max: time.Second, IsExtended: true},
			BuildRequest: func() wire.Message {
				lastTime, maxGap = now, max(maxGap, now-lastTime)
				return &wire.ClockQuery{}
			},
		})
		for ; now < time.Minute; now += 100 * time.Millisecond {
			collection.Poll(now)
		}
		if count := collection.GetRoundCount(); count < expected.minCount || count > expected.maxCount || maxGap > expected.maxGap {
			t.Errorf("%d leaves: %d rounds in a minute, at most %s apart, expected %+v", leafCount, count, maxGap, expected)
		}
	}
}

func TestRetrySecondsOfASurveySelectEveryProducerAndPinnedHost(t *testing.T) {
	for leafCount, expectedCount := range map[int]int{200: 400, 4000: 100} {
		schedule, count, isSelected := survey.NewSchedule(newPoolEnvironment(leafCount)), 0, map[wire.Peer]bool{}
		for unixSecond := range uint64(400) {
			if coordinators := schedule.ListCoordinators(unixSecond); schedule.IsRetrySecond(unixSecond) {
				count, isSelected[coordinators[0]], isSelected[coordinators[1]] = count+1, true, true
			}
		}
		if count != expectedCount || len(isSelected) != scaleProducerCount+4 {
			t.Errorf("%d leaves: %d of 400 seconds select %d coordinators, expected %d and %d", leafCount, count, len(isSelected), expectedCount, scaleProducerCount+4)
		}
	}
}
