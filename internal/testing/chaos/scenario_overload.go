package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// Each of floodSenderCount senders submits once a second.
	floodSenderCount = 100_000
	floodDuration    = 30 * time.Second
	// Each of two greedy senders submits greedyNonceCount nonces: one from its next nonce on, and one behind a gap.
	greedyNonceCount   = 100_000
	greedyDuration     = 8 * time.Second
	pollingClientCount = 10_000

	minGoodput = 5000
	// minOfferedShare is the share of the scheduled requests that must have an answer within their phase.
	minOfferedShare = 0.95
	// maxMempoolBlocks is the default capacity, in full blocks, with the allowances for forwarded and local transfers.
	maxMempoolBlocks      = 3 * (1 + 1./4 + 1./16)
	maxOverloadedMemoryMB = 2000
	mempoolMetric         = "bucketchain_mempool_transfers"
)

// overload is the state of one run of the scenario. The other senders are those of the load.
type overload struct {
	*Run
	floodBatches []floodBatch
	// greedyTransfers holds each greedy sender's transfers.
	greedyTransfers [2][][]byte
}

func init() {
	registerScenario(&Scenario{
		Name: "overload", Summary: "senders with 100,000 nonces and 10,000 polling clients, then also 100,000 submissions/s for 30 s",
		EditDefaults: func(settings *Settings) {
			useSmallNetwork(settings)
			settings.Size.AccountCount += floodSenderCount
			settings.Load.ReservedAccountCount += floodSenderCount
		},
		KeepsLoadOutcomes: true, Execute: executeOverload,
	})
}

func executeOverload(ctx context.Context, r *Run) error {
	o := &overload{Run: r, floodBatches: r.newFloodBatches(reservedAccountCount, floodSenderCount)}
	var signers sync.WaitGroup
	for sender := range o.greedyTransfers {
		o.greedyTransfers[sender] = make([][]byte, greedyNonceCount)
		key := protocol.DeriveTestAccountKey(uint64(1 + sender))
		for first := 0; first < greedyNonceCount; first += greedyNonceCount / 2 {
			signers.Go(func() {
				for index := first; index < first+greedyNonceCount/2; index++ {
					o.greedyTransfers[sender][index] = r.encodePayment(key, uint64(sender+index))
				}
			})
		}
	}
	signers.Wait()
	if err := o.runGreedyPhase(ctx); err != nil {
		return err
	}
	return o.runFloodPhase(ctx)
}

// startBackgroundClients runs the greedy senders and the polling clients. finish waits for them and checks their answers.
func (o *overload) startBackgroundClients(ctx context.Context, phase string, duration time.Duration) (finish func()) {
	var clients sync.WaitGroup
	var greedy, polls answerTally
	clients.Go(func() { o.pollProducers(ctx, pollingClientCount, duration, &polls) })
	for sender, transfers := range o.greedyTransfers {
		clients.Go(func() {
			for batch := range slices.Chunk(transfers, api.MaxBatchSize) {
				o.submitBatch(ctx, o.ListProducers()[sender], batch, &greedy)
			}
		})
	}
	return func() {
		clients.Wait()
		o.expectExplicitAnswers(phase+".greedy", &greedy, float64(len(o.greedyTransfers)*greedyNonceCount))
		o.ExpectAtLeast(phase+".greedy.refused_count", float64(len(o.greedyTransfers)*greedyNonceCount-greedy.acceptedCount), 1)
		o.expectExplicitAnswers(phase+".polls", &polls, minOfferedShare*pollingClientCount*duration.Seconds())
	}
}

// runGreedyPhase expects that two senders cannot delay the others.
func (o *overload) runGreedyPhase(ctx context.Context) error {
	start := o.Observer.takeCheckpoint()
	o.startBackgroundClients(ctx, "greedy", greedyDuration)()
	endTime := time.Now()
	if err := Sleep(ctx, maxResumeDelay); err != nil {
		return err
	}
	o.expectTimelyBlocks("greedy", start)
	timelyCount := o.countLoadReceipts(start.time, endTime, func(outcome bench.TransferOutcome) bool {
		return outcome.EndTime.Sub(outcome.ScheduledTime) <= maxResumeDelay
	})
	o.ExpectAtLeast("greedy.others_final_within_5_s_percent", 100*timelyCount/(o.Load.Rate*endTime.Sub(start.time).Seconds()), 100*minOfferedShare)
	return nil
}

// runFloodPhase expects that blocks stay on time and that the others get a share of them.
func (o *overload) runFloodPhase(ctx context.Context) error {
	start, producers := o.Observer.takeCheckpoint(), o.ListProducers()
	endTime := start.time.Add(floodDuration)
	finishBackground := o.startBackgroundClients(ctx, "flood", floodDuration)
	var flood answerTally
	var group sync.WaitGroup
	var mempool peaks
	var mempoolErr error
	group.Go(func() { o.floodProducers(ctx, o.floodBatches, floodDuration, &flood) })
	group.Go(func() { mempool, mempoolErr = o.samplePeaks(ctx, mempoolMetric, producers, newDeadlineCheck(endTime)) })
	earlier, earlierErr := o.samplePeaks(ctx, residentMemoryMetric, producers, newDeadlineCheck(endTime.Add(-floodDuration/3)))
	later, laterErr := o.samplePeaks(ctx, residentMemoryMetric, producers, newDeadlineCheck(endTime))
	o.expectTimelyBlocks("flood", start)
	var finalCount float64
	for _, block := range o.Observer.listBlocksBuiltAfter(start) {
		if block.Time.Before(endTime) {
			finalCount += float64(block.Header.TransactionCount)
		}
	}
	group.Wait()
	finishBackground()
	if err := errors.Join(mempoolErr, earlierErr, laterErr); err != nil {
		return fmt.Errorf("reading metrics under overload: %w", err)
	}
	offeredCount := floodSenderCount * floodDuration.Seconds()
	o.expectExplicitAnswers("flood", &flood, minOfferedShare*offeredCount)
	o.ExpectAtLeast("flood.goodput_per_second", finalCount/floodDuration.Seconds(), minGoodput)
	// Producers cannot tell the others from the flood, so they owe both a like share of what was offered.
	otherCount := o.countLoadReceipts(start.time, endTime, func(outcome bench.TransferOutcome) bool { return outcome.EndTime.Before(endTime) })
	o.ExpectAtLeast("flood.others_final_percent", 100*otherCount/(o.Load.Rate*floodDuration.Seconds()), 100*finalCount/offeredCount/2)
	o.ExpectAtMost("flood.mempool_transfers", mempool.computeMaxGrowth(nil, producers), maxMempoolBlocks*float64(o.Chain.GetGenesisEpoch().MaxBlockTransactions))
	o.ExpectAtMost("flood.producer_memory_mb", max(earlier.computeMaxGrowth(nil, producers), later.computeMaxGrowth(nil, producers))/1e6, maxOverloadedMemoryMB)
	o.Measure("flood.producer_memory_growth_in_last_third_mb", later.computeMaxGrowth(earlier, producers)/1e6)
	return nil
}

// expectTimelyBlocks checks the blocks from start until now.
func (o *overload) expectTimelyBlocks(phase string, start checkpoint) {
	blockCount := max(1, o.Observer.GetLatestNumber()-start.number)
	o.ExpectWithin(phase+".mean_block_interval", time.Since(start.time)/time.Duration(blockCount), max(o.Chain.GetGenesisEpoch().BlockInterval(), time.Second)*5/4)
	o.ExpectWithin(phase+".max_block_gap", o.Observer.ComputeMaxGap(start.number), maxBlockGap)
}

// countLoadReceipts counts the matching executed transfers of the load that were scheduled between the two times.
func (o *overload) countLoadReceipts(startTime, endTime time.Time, isMatch func(bench.TransferOutcome) bool) float64 {
	return float64(countMatches(o.load.listOutcomes(startTime, endTime), func(outcome bench.TransferOutcome) bool {
		return outcome.Status == history.StatusExecuted && isMatch(outcome)
	}))
}
