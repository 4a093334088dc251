package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// No upstream of the fixture answers, as on a gateway that is cut off.
func TestGatewayServesAHeadUntilItIsTooOld(t *testing.T) {
	maxAge := network.Chain.GetGenesisEpoch().BlockInterval() + 3*time.Second
	for name, test := range map[string]struct{ ageAtArrival, expectedLifetime time.Duration }{
		"a new block":                {0, maxAge},
		"a slow certificate":         {1500 * time.Millisecond, maxAge - 1500*time.Millisecond},
		"an upstream that lags":      {time.Minute, 0},
		"a clock that is far behind": {-time.Hour, maxAge},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			block, startTime := network.BuildBlock(f.head), f.scheduler.Elapsed()
			f.options.Loop.(*looptest.Loop).ClockOffset = time.UnixMilli(int64(block.Header.TimestampMS)).Sub(f.scheduler.Now()) + test.ageAtArrival
			f.deliver(f.first, newBody(block), newFinal(block))
			changed, stop := f.WatchAccount(testchain.GetAddress(1))
			defer stop()
			f.scheduler.RunUntil(time.Minute, func() bool { return f.CheckCurrent() != nil })
			if lifetime := f.scheduler.Elapsed() - startTime; (lifetime - test.expectedLifetime).Abs() > 100*time.Millisecond {
				t.Errorf("reads succeed for %s, expected %s", lifetime, test.expectedLifetime)
			}
			for range 60 {
				if account, err := f.GetAccount(testchain.GetAddress(1)); !service.IsStale(err) || account.Certificate.Header != block.Header || f.GetStatus().Ready {
					t.Fatalf("a read gives the error %v and the status is %+v, expected a stale result and no readiness", err, f.GetStatus())
				}
				f.scheduler.RunFor(time.Second)
			}
			if changed.Err() == nil {
				t.Error("a subscriber still waits")
			}
		})
	}
}

func TestRefusalWaitsOnlyForABlockThatIsJustOverdue(t *testing.T) {
	f := newFixture(t)
	f.scheduler.RunUntil(time.Minute, func() bool { return service.IsStale(f.CheckCurrent()) })
	first, _ := errors.AsType[*service.StaleError](f.CheckCurrent())
	f.scheduler.RunFor(4 * time.Second)
	last, _ := errors.AsType[*service.StaleError](f.CheckCurrent())
	if first.WaitTimeout < 3900*time.Millisecond || last.WaitTimeout > 0 {
		t.Errorf("WaitTimeout is %s and then %s, expected 4s and then none", first.WaitTimeout, last.WaitTimeout)
	}
	block := network.BuildBlock(f.head)
	f.deliver(f.first, newBody(block), newFinal(block))
	select {
	case <-first.NextHead:
	default:
		t.Error("NextHead is open after the next head")
	}
}
