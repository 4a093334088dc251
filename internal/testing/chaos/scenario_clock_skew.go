package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "clock-skew", Summary: "clocks jump both ways, within and far beyond max_clock_drift_ms, and jump back",
		Execute: executeClockSkew,
	})
}

func newClockFault(r *Run, offset time.Duration, peers ...wire.Peer) fault {
	return r.newInjectedFault(byzantine.Faults{ClockOffset: offset}, peers...)
}

// getTimestampLead returns how far the block's timestamp was ahead of the true time when the block became final.
func getTimestampLead(block *FinalBlock) time.Duration {
	return time.UnixMilli(int64(block.Header.TimestampMS)).Sub(block.Time)
}

func executeClockSkew(ctx context.Context, r *Run) error {
	// Two clocks with opposite small offsets differ by less than producers allow, which is half of the drift.
	small, large := r.Chain.GetGenesisEpoch().MaxClockDrift()/6, 60*r.Chain.GetGenesisEpoch().MaxClockDrift()
	err := executeWithVictims(func(r *Run, v *victims) []episode {
		half := (len(v.toleratedProducers) + 1) / 2
		return []episode{
			{
				name:   "minority_beyond_limit",
				faults: []fault{newClockFault(r, large, v.toleratedProducers[:half]...), newClockFault(r, -large, slices.Concat(v.toleratedProducers[half:], v.toleratedHosts)...)},
				whileFaulty: func(ctx context.Context, start checkpoint) error {
					// The skewed producers lead within these blocks.
					if _, err := r.Observer.WaitForBlocks(ctx, uint64(len(v.blockingProducers))+1); err != nil {
						return err
					}
					return r.Observer.awaitBlock("a certificate without the hosts whose clocks are behind", r.lacksSigners(v.toleratedHosts))(ctx, start)
				},
			},
			{name: "hosts_behind", faults: []fault{newClockFault(r, -large, v.blockingHosts...)}, haltsFinality: true},
			{name: "hosts_ahead", faults: []fault{newClockFault(r, large, v.blockingHosts...)}},
		}
	})(ctx, r)
	if err != nil {
		return err
	}
	r.ExpectCount("final_blocks_with_future_timestamp", countMatches(r.Observer.ListBlocks(1), func(block *FinalBlock) bool { return getTimestampLead(block) > 0 }), 0)
	// This episode is last, because later timestamps stay ahead of the true time.
	var ahead []wire.Peer
	for pair := range slices.Chunk(r.listAllNodes(), 2) {
		ahead = append(ahead, pair[0])
	}
	return r.runEpisodes(ctx, episode{
		name: "all_within_limit", faults: []fault{newClockFault(r, small, ahead...), newClockFault(r, -small, excludePeers(r.listAllNodes(), ahead...)...)},
		maxGap: maxBlockGap, whileFaulty: r.Observer.awaitBlock("a block from a leader whose clock is ahead", func(block *FinalBlock) bool { return getTimestampLead(block) > small/2 }),
	})
}
