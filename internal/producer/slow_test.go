package producer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// delayMessages delays what producer 3 sends by 200 ms, while *isSlow is set.
func (n *network) delayMessages(isSlow *bool) {
	n.links.ExtraDelay = func(sender, _ wire.Peer, _ wire.Message) time.Duration {
		if *isSlow && sender == 3 {
			return 200 * time.Millisecond
		}
		return 0
	}
}

// pauseRepeatedly pauses producer 3 for 200 ms of every 250, while *isSlow is set.
func (n *network) pauseRepeatedly(isSlow *bool) {
	if *isSlow {
		n.nodes[3].loop.Pause()
		n.scheduler.After(200*time.Millisecond, n.nodes[3].loop.Resume)
		n.scheduler.After(250*time.Millisecond, func() { n.pauseRepeatedly(isSlow) })
	}
}

func TestSlowProducerNeitherLeadsNorAdmitsUntilItRecovers(t *testing.T) {
	for name, injectFault := range map[string]func(*network, *bool){"delayed": (*network).delayMessages, "paused": (*network).pauseRepeatedly} {
		for _, intervalMS := range []uint32{400, 570} {
			t.Run(fmt.Sprint(name, "/", intervalMS), func(t *testing.T) {
				n := newNetwork(t, 4, func(options *testchain.Options) { options.BlockIntervalMS = intervalMS })
				n.startAll()
				n.waitForBlocks(4, 3*time.Second)
				isSlow := true
				injectFault(n, &isSlow)
				n.runFor(3 * time.Second)
				firstNumber := n.getFinalNumber()
				n.runFor(5 * time.Second)
				n.checkGaps(firstNumber, n.Chain.GetGenesisEpoch().BlockInterval()-30*time.Millisecond, n.Chain.GetGenesisEpoch().BlockInterval()+30*time.Millisecond)
				_, err := n.submitOne(3, n.NewTransfer(9, 1, 1, 0))
				n.checkErrorCode(err, api.CodeNotReady)
				isSlow = false
				n.waitUntilReady(3, 4*time.Second)
				n.runWithLoad(3, 1)
				n.waitUntil(3*time.Second, "the turn of producer 3", func() bool { return n.getLeader() == 3 })
			})
		}
	}
}

func TestProducerAdmitsUnlessEnoughOthersSingleItOut(t *testing.T) {
	for name, lateProducers := range map[string][4]uint64{"one producer names it": {1 << 3}, "all name every producer": {0b1111, 0b1111, 0b1111}} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, nil)
			dropMessages(n, func(sender, _ wire.Peer, heartbeat *wire.Heartbeat) bool {
				heartbeat.LateProducers = lateProducers[sender]
				return false
			})
			n.startAll()
			n.runFor(8 * time.Second)
			n.runWithLoad(3, 1)
		})
	}
}
