package chaos

import (
	"context"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
)

const sampledBlockCount = 100

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "replace-disks", Summary: "each producer of an archive is wiped in turn, once the previous one is ready",
		EditDefaults: useLongChain,
		EditConfig: func(_ wire.Peer, configuration *config.Config) {
			configuration.Producer.SnapshotSyncDistance = shortSyncDistance
		},
		Execute: executeReplaceDisks,
	})
}

// useLongChain selects few nodes and short blocks, which make hundreds of blocks within --duration.
func useLongChain(settings *Settings) {
	settings.Size.ProducerCount, settings.Size.HostCount, settings.Size.CheckerCount, settings.Size.BucketCount = 4, 4, 400, 2
	settings.Size.BlockIntervalMS, settings.Load.Rate = 50, 2000
}

func executeReplaceDisks(ctx context.Context, r *Run) error {
	if err := Sleep(ctx, r.Load.Duration); err != nil {
		return err
	}
	sample := bench.SampleEvenly(r.Observer.ListBlocks(1), sampledBlockCount)
	r.Measure("history_block_count", float64(r.Observer.GetLatestNumber()))
	for _, producer := range r.ListProducers() {
		wipe := r.newDiskFault(r.removeData, producer)
		wipe.heal = chainSteps(wipe.heal, func(ctx context.Context) error {
			err := WaitUntil(ctx, "/readyz", func() bool { return r.GetEndpoint(producer).CheckReadiness(ctx) == nil })
			r.ExpectCount(r.GetName(producer)+".missing_blocks_when_ready", countMissingBlocks(ctx, r, producer, sample), 0)
			return err
		})
		if err := r.runEpisodes(ctx, episode{name: r.GetName(producer), faults: []fault{wipe}}); err != nil {
			return err
		}
	}
	for _, producer := range r.ListProducers() {
		r.ExpectCount(r.GetName(producer)+".missing_blocks_at_end", countMissingBlocks(ctx, r, producer, sample), 0)
	}
	return nil
}

// countMissingBlocks returns the count of blocks of which producer does not serve the content or the last receipt.
// A wrong answer fails the run.
func countMissingBlocks(ctx context.Context, r *Run, producer wire.Peer, blocks []*FinalBlock) int {
	endpoint, verifier := r.GetEndpoint(producer), client.NewVerifier(r.Chain, nil)
	return countMatches(blocks, func(final *FinalBlock) bool {
		block, err := endpoint.GetBlock(ctx, final.Header.Number)
		if err != nil {
			return true
		}
		_, wrongAnswer := r.Chain.CheckBlockCommitment(block)
		if len(block.Transfers) > 0 {
			answer, err := endpoint.GetTransaction(ctx, block.Transfers[len(block.Transfers)-1].ComputeID(r.Chain.ID), 0)
			if err != nil || answer.Receipt == nil {
				return true
			}
			_, err = verifier.VerifyReceipt(answer.Receipt)
			wrongAnswer = errors.Join(wrongAnswer, err)
		}
		if wrongAnswer != nil || block.Header != final.Header {
			r.ExpectCount(fmt.Sprintf("%s.wrong_answers_for_number_%d", r.GetName(producer), final.Header.Number), 1, 0)
		}
		return false
	})
}
