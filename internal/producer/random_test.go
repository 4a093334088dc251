package producer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

var seedCount = flag.Uint64("seeds", 6, "count of random fault schedules")

// injectRandomFault applies one fault, and returns the function that ends it.
func (n *network) injectRandomFault(random *rand.Rand) (undo func()) {
	indexes := random.Perm(len(n.Chain.GetGenesisEpoch().Producers))
	restart := func(restarted []int) func() {
		return func() {
			for _, index := range restarted {
				n.start(index)
			}
		}
	}
	switch some := indexes[:1+random.IntN(len(indexes))]; random.IntN(6) {
	case 0:
		n.crash(some...)
		return restart(some)
	case 1:
		n.wipe(indexes[0])
		return restart(indexes[:1])
	case 2:
		n.nodes[indexes[0]].loop.Pause()
		return n.nodes[indexes[0]].loop.Resume
	case 3:
		n.links.LossRate = 0.3
		return func() { n.links.LossRate = 0 }
	}
	for range 1 + random.IntN(30) {
		n.links.SetBlocked(wire.Peer(random.IntN(len(indexes))), wire.Peer(random.IntN(len(n.nodes))), true)
		n.links.SetBlocked(wire.Peer(random.IntN(len(n.nodes))), wire.Peer(random.IntN(len(indexes))), true)
	}
	return n.links.Heal
}

func TestFinalityResumesAfterRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := newNetwork(t, 4, func(options *testchain.Options) { options.BlockIntervalMS = 400 })
			random := rand.New(rand.NewPCG(seed, 0))
			n.links.MaxDelay = time.Duration(2+random.IntN(50)) * time.Millisecond
			n.settings.SnapshotSyncDistance, n.settings.RetentionBlocks = 2+random.Uint64N(20), 3+random.Uint64N(20)
			n.startAll()
			for range 5 {
				n.waitUntilReady(0, 5*time.Second)
				n.waitForReceipts(0, n.submit(0, 3), 5*time.Second)
				n.runFor(time.Duration(random.IntN(600)) * time.Millisecond)
				undo := n.injectRandomFault(random)
				n.runFor(time.Duration(random.IntN(4000)) * time.Millisecond)
				undo()
				n.waitForBlocks(1, 5*time.Second)
				for index := range n.getProducers() {
					n.waitUntilReady(index, 8*time.Second)
				}
			}
		})
	}
}
