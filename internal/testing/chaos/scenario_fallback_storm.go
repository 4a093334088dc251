package chaos

import (
	"cmp"
	"context"
	"time"
)

const (
	// The transfers that are sent from recoveryTime after a repair on, for measurementDuration, must have a normal p99.
	recoveryTime        = 8 * time.Second
	measurementDuration = 5 * time.Second
	// settlingTime separates a measurement from the start of the load and from the next fault.
	settlingTime = 2 * time.Second
	// A healthy p99 exceeds the block interval by at most maxHealthyExcessMS, and a normal one the healthy one by maxNormalExcessMS.
	maxHealthyExcessMS = 500
	maxNormalExcessMS  = 250

	httpRequestsMetric = "bucketchain_http_requests_total"
)

func init() {
	registerScenario(&Scenario{
		Name: "fallback-storm", Summary: "5,000 phones a second, released and current, wait while half of the hosts are paused for 10 s and 30 s",
		KeepsLoadOutcomes: true,
		EditDefaults: func(settings *Settings) {
			useSmallNetwork(settings)
			settings.Size.ProducerCount, settings.Size.AccountCount, settings.Timeout = 4, 750_000, 150*time.Second
			load := &settings.Load
			load.Rate, load.UsesPhones, load.SenderSkew, load.Timeout, load.MaxRetryRate = 5000, true, 0, 15*time.Second, 20_000
		},
		Execute: func(ctx context.Context, r *Run) error {
			hosts := r.ListHonestHosts()
			pause := r.newPauseFault(hosts[:len(hosts)/2]...)
			return r.runStorms(ctx,
				storm{name: "released_10s", fault: pause, duration: 10 * time.Second, isReleased: true, minHostRequestShare: 0.05},
				storm{name: "released_30s", fault: pause, duration: 30 * time.Second, isReleased: true, minHostRequestShare: 0.05},
				storm{name: "current_30s", fault: pause, duration: 30 * time.Second})
		},
	})
	registerScenario(&Scenario{
		Name: "gateway-outage", Summary: "the only gateway is down for 5 s, so its phones fall back on lists",
		KeepsLoadOutcomes: true, EditDefaults: useGateways(1),
		Execute: func(ctx context.Context, r *Run) error {
			return r.runStorms(ctx, storm{name: "outage", fault: r.newKillFault(r.getGateway(0)), duration: gatewayDowntime, minHostRequestShare: 0.05})
		},
		Evaluate: (*Run).expectAllNotifications,
	})
}

// storm is a fault during which the load's phones get no receipts.
type storm struct {
	fault
	name       string
	duration   time.Duration
	isReleased bool
	// minHostRequestShare is the least ratio of the last host's requests to the load's transfers during the fault.
	minHostRequestShare float64
}

// runStorms expects a normal p99 soon after each storm.
func (r *Run) runStorms(ctx context.Context, storms ...storm) error {
	measureP99MS := func(startTime time.Time) float64 {
		return r.load.computeP99MS(r.load.listOutcomes(startTime, startTime.Add(measurementDuration)))
	}
	healthyTime := time.Now().Add(settlingTime)
	r.load.deferCheck(func() {
		r.ExpectAtMost("healthy.receipt_p99_ms", measureP99MS(healthyTime), float64(r.Chain.GetGenesisEpoch().BlockIntervalMS+maxHealthyExcessMS))
	})
	err := Sleep(ctx, 2*settlingTime+measurementDuration)
	for _, next := range storms {
		if err == nil {
			err = r.injectStorm(ctx, &next)
		}
		if err != nil {
			return err
		}
		repairTime := time.Now()
		r.load.deferCheck(func() {
			r.ExpectAtMost(next.name+".recovered.receipt_p99_ms", measureP99MS(repairTime.Add(recoveryTime)), measureP99MS(healthyTime)+maxNormalExcessMS)
		})
		err = Sleep(ctx, recoveryTime+measurementDuration+settlingTime)
	}
	return err
}

// injectStorm returns after the repair.
func (r *Run) injectStorm(ctx context.Context, s *storm) error {
	hosts := r.ListHonestHosts()
	r.load.usesReleasedPhones.Store(s.isReleased)
	earlierCount, err := r.fetchMetric(ctx, httpRequestsMetric, hosts[len(hosts)-1])
	if err := cmp.Or(err, chainSteps(s.inject, newSleepStep(s.duration))(ctx)); err != nil {
		return err
	}
	count, err := r.fetchMetric(ctx, httpRequestsMetric, hosts[len(hosts)-1])
	r.ExpectAtLeast(s.name+".requests_per_second_at_one_host", (count-earlierCount)/s.duration.Seconds(), s.minHostRequestShare*r.Load.Rate)
	return cmp.Or(err, s.heal(ctx))
}
