package query

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestAgeLimitFollowsALongerIntervalUntilAShorterOneHasBegun(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration, options.BlockIntervalMS = 160*time.Second, 1000
	history, scheduler := testchain.NewHistory(options), looptest.NewScheduler(1)
	chain, advance := protocol.NewLiveChain(history.Chain)
	guard := NewAgeGuard(chain, scheduler.NewLoop())
	guard.ObserveHead(&protocol.Header{Number: 1, TimestampMS: uint64(scheduler.Now().UnixMilli())})
	scheduler.RunFor(10 * time.Second)
	for _, step := range []struct {
		intervalMS uint32
		isFresh    bool
	}{{1000, false}, {10_000, true}, {1000, true}, {1000, false}} {
		next, update := *history.Chain.GetLatestEpoch().Configuration, history.NewUpdate()
		next.Sequence, next.Parameters.BlockIntervalMS = next.Sequence+1, step.intervalMS
		update.Configuration = history.SignConfiguration(&next)
		history.AnnounceEpoch(update)
		advance(history.Chain)
		if err := guard.CheckAge(); (err == nil) != step.isFresh {
			t.Errorf("once an interval of %d ms is announced, a head that is 10 s old gives %v", step.intervalMS, err)
		}
		history.ReachLatestEpoch()
	}
}
