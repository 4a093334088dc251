package bench_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestNoncesOfManySendersComeFromBlocksUnlessThoseArePruned(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		t.Run(fmt.Sprint("pruned=", isPruned), func(t *testing.T) {
			t.Parallel()
			sizes := testapi.NewOptions()
			sizes.BlockIntervalMS, sizes.AccountCount = 1000, 400
			network := testapi.Start(t, testchain.New(sizes))
			network.SetHalted(true)
			var earlier []protocol.Transfer
			for sender := range uint64(100) {
				earlier = append(earlier, network.NewTransfer(sender, 0, 1, 0))
			}
			network.AddBlock(earlier...)
			if isPruned {
				testapi.SetBehavior(testapi.RestrictToPaths(testapi.Refuse(api.CodeNotFound), "/v1/blocks"), network.Producers...)
			}
			options := bench.Options{Load: bench.NewDefaultLoad(), Chain: network.Chain, Endpoints: network.ListURLs()}
			options.Rate, options.Duration, options.Seed, options.SenderSkew = 4000, 100*time.Millisecond, 1, 0
			options.OnStart = func(time.Time) { network.SetHalted(false) }
			var hasReadProofs atomic.Bool
			options.PrintProgress = func(format string, _ ...any) {
				hasReadProofs.CompareAndSwap(false, strings.Contains(format, "account proofs"))
			}
			requireCounts(t, options, 400, 0, 0, 0)
			if hasReadProofs.Load() != isPruned {
				t.Fatalf("reading account proofs is %v, expected %v", hasReadProofs.Load(), isPruned)
			}
		})
	}
}
