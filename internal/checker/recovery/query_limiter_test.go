package recovery

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestFloodingCoordinatorsNeitherExceedTheTotalRateNorStarveAnHonestOne(t *testing.T) {
	const meshHostCount, epochCount = 30, 200
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = meshHostCount+1, 120
	chain, scheduler := testchain.New(options).Chain, looptest.NewScheduler(1)
	leaf := positions.GetHostPeer(chain, meshHostCount)
	e := environment.New(scheduler.NewLoop(), environment.Options{
		Chain: chain, Self: leaf, Overlay: membership.NewChainDirectory(chain).NewOverlay(func(peer wire.Peer) bool { return peer < leaf }, nil),
	})
	schedule := survey.NewSchedule(e)
	limiter := newQueryLimiter(schedule, budget.NewFactory(e.Loop, e.NewCounter("refused", "")))
	honest, answerCount := schedule.ListCoordinators(survey.GetUnixSecond(e.Loop.Now()))[survey.TierCount-1], 0
	for range epochCount {
		currentUnixSecond := survey.GetUnixSecond(e.Loop.Now())
		for peer := range leaf {
			for unixSecond := currentUnixSecond - 2*maxSecondDistance; peer != honest && unixSecond <= currentUnixSecond+2*maxSecondDistance; unixSecond++ {
				if limiter.allowQuery(peer, unixSecond, currentUnixSecond) {
					answerCount++
				}
			}
		}
		// The honest coordinator's clock is 60 s ahead.
		if unixSecond := currentUnixSecond + 60; schedule.IsCoordinator(honest, unixSecond) && !limiter.allowQuery(honest, unixSecond, currentUnixSecond) {
			t.Fatalf("the honest round of second %d was refused", unixSecond)
		}
		scheduler.RunFor(survey.RoundInterval)
	}
	const maxBurst = survey.TierCount * (2*maxSecondDistance + 1)
	if limit := maxBurst + epochCount*(survey.TierCount+unscheduledQueryRate); answerCount > limit || len(limiter.answered) > maxBurst {
		t.Fatalf("%d answers and %d stored rounds, expected at most %d and %d", answerCount, len(limiter.answered), limit, maxBurst)
	}
}
