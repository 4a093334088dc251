package chaos

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// smallRequestSize is within the requests for which producers keep a reserve.
	smallRequestSize  = 50
	payingWalletCount = 20
)

func init() {
	registerScenario(&Scenario{
		Name: "fee-flood", Summary: "100,000 submissions/s in small requests for 30 s, while wallets pay the going fee",
		EditDefaults: func(settings *Settings) {
			useSmallNetwork(settings)
			settings.Size.AccountCount += floodSenderCount + payingWalletCount
			settings.Load.ReservedAccountCount += floodSenderCount + payingWalletCount
		},
		Execute: executeFeeFlood,
	})
}

func executeFeeFlood(ctx context.Context, r *Run) error {
	var batches []floodBatch
	for _, batch := range r.newFloodBatches(reservedAccountCount, floodSenderCount) {
		for start, end := 0, smallRequestSize; end <= floodBatchSize; start, end = end, end+smallRequestSize {
			batches = append(batches, floodBatch{batch.keys[start:end], batch.nonces[start:end], batch.transfers[start:end]})
		}
	}
	wallets := make([]*wallet, payingWalletCount)
	for index := range wallets {
		var err error
		if wallets[index], err = r.openWallet(ctx, protocol.DeriveTestAccountKey(uint64(reservedAccountCount+floodSenderCount+index)), false); err != nil {
			return err
		}
	}
	var flood, payments answerTally
	var group sync.WaitGroup
	startTime, latencies := time.Now(), make([][]time.Duration, len(wallets))
	group.Go(func() { r.floodProducers(ctx, batches, floodDuration, &flood) })
	for index, w := range wallets {
		// A wallet pays every 2 s, from when the mempool is full.
		group.Go(func() {
			for offset := 3*time.Second + 2*time.Second*time.Duration(index)/payingWalletCount; offset < floodDuration; offset += 2 * time.Second {
				if Sleep(ctx, time.Until(startTime.Add(offset))) != nil {
					return
				}
				sendTime := time.Now()
				_, err := w.Send(ctx, client.PaymentRequest{IdempotencyKey: fmt.Sprint(offset), Recipient: getMerchant(), Amount: 100})
				payments.add(err, 1)
				latencies[index] = append(latencies[index], time.Since(sendTime))
			}
		})
	}
	group.Wait()
	var histogram bench.Histogram
	all := slices.Concat(latencies...)
	for _, latency := range all {
		histogram.Add(latency)
	}
	r.expectExplicitAnswers("flood", &flood, minOfferedShare*floodSenderCount*floodDuration.Seconds())
	r.ExpectCount("wallets.receipt_count", payments.acceptedCount, len(all))
	r.Measure("wallets.receipt_p50_ms", histogram.Summarize().P50)
	// A wallet waits for the block in progress and then for its own.
	r.ExpectAtMost("wallets.receipt_p99_ms", histogram.Summarize().P99, float64((maxBlockGap + r.Chain.GetGenesisEpoch().BlockInterval()).Milliseconds()))
	return nil
}
