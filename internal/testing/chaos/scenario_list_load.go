package chaos

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// The scenario has a phase without lists and one with them. Each covers listPhaseWindowCount windows of the load.
	listPhaseWindowCount = 3
	listPhaseDuration    = listPhaseWindowCount * 10 * time.Second
	listRequestInterval  = 100 * time.Millisecond
	// listHostCount hosts get each request, as they do from a wallet.
	listHostCount = 3
)

func init() {
	registerScenario(&Scenario{
		Name: "list-load", Summary: "10 censored transfers a second go through lists, which must not delay the other receipts",
		SupportsRemote: true, Prepare: fundCensoredKeys(byzantine.CensoredKeyCount),
		AssignBehaviors: func(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
			if !positions.IsProducer(chain, peer) {
				return nil
			}
			return []byzantine.Instruction{{Name: byzantine.Censor, FromNumber: fromNumber}}
		},
		Execute: executeListLoad,
		Evaluate: func(r *Run, result *Result) {
			var phases [2]bench.Histogram
			for index, window := range result.Bench.Samples.Windows {
				if index > 0 { // The first window has the warm-up.
					phases[min(index/listPhaseWindowCount, 1)].Merge(&window)
				}
			}
			r.Measure("without_lists.receipt_ms.p99", phases[0].Summarize().P99)
			r.ExpectAtMost("with_lists.receipt_ms.p99", phases[1].Summarize().P99, phases[0].Summarize().P99+40)
		},
	})
}

func executeListLoad(ctx context.Context, r *Run) error {
	hosts, delays := r.ListHonestHosts(), make([]time.Duration, listPhaseDuration/listRequestInterval)
	var requests sync.WaitGroup
	errs := make([]error, len(delays)*listHostCount)
	for index := range delays {
		startTime := time.Now().Add(listPhaseDuration + time.Duration(index)*listRequestInterval)
		recordDelay := sync.OnceFunc(func() { delays[index] = time.Since(startTime) })
		key, nonce := byzantine.DeriveCensoredKey(index%byzantine.CensoredKeyCount), uint64(index/byzantine.CensoredKeyCount)
		for request := index * listHostCount; request < (index+1)*listHostCount; request++ {
			requests.Go(func() {
				if errs[request] = Sleep(ctx, time.Until(startTime)); errs[request] == nil {
					_, errs[request] = r.listTransfer(ctx, hosts[request%len(hosts)], key, nonce)
					recordDelay()
				}
			})
		}
	}
	requests.Wait()
	slices.Sort(delays)
	r.Measure("request_to_list_ms.p50", bench.ConvertToMS(delays[len(delays)/2]))
	r.ExpectAtMost("request_to_list_ms.p99", bench.ConvertToMS(delays[len(delays)*99/100]), 2000)
	return errors.Join(errs...)
}
