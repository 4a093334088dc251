package query

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestAgeLimitFollowsTheLongerIntervalOfTheHeadAndItsChild(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration, options.BlockIntervalMS = 160*time.Second, 1000
	history, scheduler := testchain.NewHistory(options), looptest.NewScheduler(1)
	chain, advance := protocol.NewLiveChain(history.Chain)
	guard := NewAgeGuard(chain, scheduler.NewLoop())
	previousMS := options.BlockIntervalMS
	for _, intervalMS := range []uint32{1000, 10_000, 1000, 1000} {
		next, update := *history.Chain.GetLatestEpoch().Configuration, history.NewUpdate()
		next.Sequence, next.Parameters.BlockIntervalMS = next.Sequence+1, intervalMS
		update.Configuration = history.SignConfiguration(&next)
		history.AnnounceEpoch(update)
		advance(history.Chain)
		for offset, limitMS := range []uint32{previousMS, max(previousMS, intervalMS), intervalMS} {
			number := chain.GetLatestEpoch().FirstNumber - 2 + uint64(offset)
			guard.ObserveHead(&protocol.Header{Number: number, TimestampMS: uint64(scheduler.Now().UnixMilli())})
			scheduler.RunFor(10 * time.Second)
			if err := guard.CheckAge(); (err == nil) != (limitMS == 10_000) {
				t.Errorf("from %d ms to %d ms: number %d, which is 10 s old, gives %v, expected the limit of %d ms", previousMS, intervalMS, number, err, limitMS)
			}
		}
		history.ReachLatestEpoch()
		previousMS = intervalMS
	}
}
