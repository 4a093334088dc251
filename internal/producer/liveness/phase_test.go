package liveness

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestLateHeightIsPenalizedAtEveryPhaseOfTheTimeout(t *testing.T) {
	const tick, timeout, delay = 10 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond
	chain := testchain.New(testchain.NewOptions()).Chain
	for blockTime := time.Second; blockTime < time.Second+timeout; blockTime += tick {
		table := NewTable(environment.New(looptest.NewScheduler(1).NewLoop(), environment.Options{Chain: chain}), timeout)
		getHeight := func(uptime time.Duration) uint64 { return uint64(1 + uptime/blockTime) }
		for ; table.Uptime < blockTime+2*delay; table.Uptime += tick {
			table.HandleHeartbeat(1, &wire.Heartbeat{IsVoting: true, Height: getHeight(table.Uptime)})
			table.HandleHeartbeat(2, &wire.Heartbeat{IsVoting: true, Height: getHeight(table.Uptime)})
			table.HandleHeartbeat(3, &wire.Heartbeat{IsVoting: true, Height: getHeight(table.Uptime - delay)})
			table.Tick(getHeight(table.Uptime), 0)
		}
		if late := table.GetLateProducers(); late != 1<<3 {
			t.Errorf("after a block at %s the late producers are %04b, expected 1000", blockTime, late)
		}
	}
}
