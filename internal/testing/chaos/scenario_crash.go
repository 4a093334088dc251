package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "crash", Summary: "the leader crashes at each phase of its block, then 30% of the stake while it relays and votes",
		// With the default, producers send such small blocks directly, and no host would crash while it relays.
		EditConfig: func(_ wire.Peer, configuration *config.Config) {
			configuration.Producer.Relay.UploadMbit = 1
		},
		Execute: executeCrash,
	})
	registerEpisodeScenario(&Scenario{
		Name: "pause", Summary: "processes freeze: the next leaders with 30% of the stake, too many producers, too many hosts",
		Execute: executeWithVictims(func(r *Run, v *victims) []episode {
			return []episode{
				{name: "minority", faults: []fault{r.newPauseFault(v.listTolerated()...)}},
				{name: "producers", faults: []fault{r.newPauseFault(v.blockingProducers...)}, haltsFinality: true},
				{name: "hosts", faults: []fault{r.newPauseFault(v.blockingHosts...)}, haltsFinality: true},
				{name: "all", faults: []fault{r.newPauseFault(r.listAllNodes()...)}, haltsFinality: true},
			}
		}),
	})
	registerEpisodeScenario(&Scenario{
		Name: "restart-all", Summary: "every node restarts at once: after SIGKILL between blocks and within one, and after SIGTERM",
		Execute: executeRestartAll,
	})
}

// newCrashFault ends each node when the message of phase has reached half of its receivers.
func newCrashFault(r *Run, name string, phase byzantine.Phase, peers ...wire.Peer) fault {
	return r.newFatalFault(byzantine.Faults{Behaviors: []byzantine.Instruction{{Name: name, Phase: phase}}}, "detail="+string(phase), peers...)
}

func executeCrash(ctx context.Context, r *Run) error {
	for _, phase := range slices.DeleteFunc(slices.Clone(byzantine.Phases), func(phase byzantine.Phase) bool { return phase == byzantine.PhaseVote }) {
		err := executeWithVictims(func(r *Run, v *victims) []episode {
			crash := newCrashFault(r, byzantine.ExitAsLeader, phase, v.blockingProducers[0])
			return []episode{{name: "leader_at_" + string(phase), faults: []fault{crash}, maxGap: maxBlockGap}}
		})(ctx, r)
		if err != nil {
			return err
		}
	}
	return executeWithVictims(func(r *Run, v *victims) []episode {
		half := len(v.toleratedHosts) / 2
		return []episode{{name: "hosts", maxGap: maxBlockGap, faults: []fault{
			newCrashFault(r, byzantine.Exit, byzantine.PhaseShards, v.toleratedHosts[:half]...),
			newCrashFault(r, byzantine.Exit, byzantine.PhaseVote, v.toleratedHosts[half:]...),
		}}}
	})(ctx, r)
}

func executeRestartAll(ctx context.Context, r *Run) error {
	nodes := r.listAllNodes()
	betweenBlocks, withinBlock, graceful := r.newKillFault(nodes...), r.newKillFault(nodes...), r.newKillFault(nodes...)
	graceful.inject = applyToNodes(r.Network.StopNode, nodes)
	// The kill falls at a random point of the time that the previous block took from its timestamp to finality.
	fraction := r.Random.Float64()
	withinBlock.inject = chainSteps(func(ctx context.Context) error {
		block, err := r.Observer.WaitForBlocks(ctx, 2)
		if err != nil {
			return err
		}
		timestamp := time.UnixMilli(int64(block.Header.TimestampMS))
		return Sleep(ctx, time.Until(timestamp.Add(r.Chain.GetGenesisEpoch().BlockInterval()+time.Duration(fraction*float64(block.Time.Sub(timestamp))))))
	}, withinBlock.inject)
	return r.runEpisodes(ctx,
		episode{name: "kill_between_blocks", faults: []fault{betweenBlocks}, haltsFinality: true},
		episode{name: "kill_within_block", faults: []fault{withinBlock}, haltsFinality: true},
		episode{name: "graceful_stop", faults: []fault{graceful}, haltsFinality: true})
}
