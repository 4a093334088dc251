package chaos

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
)

const (
	// slowDelay is the delay of the slow producer's messages, and how long it is stopped in each stutterPeriod.
	slowDelay     = 200 * time.Millisecond
	stutterPeriod = 250 * time.Millisecond
	// maxSlowdown bounds the receipt p99 with a slow producer, as a multiple of that with a dead one.
	maxSlowdown = 1.25
	// detectionTime is the time from a fault to the first window. A producer reports that it is too slow after 6 s.
	detectionTime = 7 * time.Second
	// The transfers of one block share their delay, so one stall of the machine sets the p99 of a whole run. A figure
	// is therefore the median of windowCount windows. Each outlasts the 3 s after which producers try a late one again.
	windowCount    = 5
	windowDuration = 3500 * time.Millisecond
	// maxReturnDelay bounds the time from the repair until the producer leads a block and admits transfers.
	maxReturnDelay = 10 * time.Second

	admittedTransfersMetric = "bucketchain_producer_admitted_transfers_total"
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "slow-producer", Summary: "one producer is dead, then delayed by 200 ms, then stopped for 200 ms of every 250",
		EditDefaults: func(settings *Settings) {
			useLongChain(settings)
			settings.Size.BlockIntervalMS, settings.Load.Rate, settings.Load.UsesPhones = 400, 500, true
		},
		KeepsLoadOutcomes: true,
		Execute:           executeSlowProducer,
	})
}

func executeSlowProducer(ctx context.Context, r *Run) error {
	victim := r.ListProducers()[r.Random.IntN(len(r.Chain.GetGenesisEpoch().Producers))]
	names := []string{"dead", "delayed", "stuttering"}
	faults := []fault{
		r.newKillFault(victim),
		r.newLinkFault(byzantine.LinkFault{Direction: byzantine.Outbound, Delay: slowDelay}, victim),
		r.newStutterFault(victim),
	}
	startTimes := make([]time.Time, len(names))
	for index, name := range names {
		var healTime time.Time
		next := episode{name: name, faults: faults[index : index+1], whileFaulty: func(ctx context.Context, start checkpoint) error {
			startTimes[index], healTime = start.time, start.time.Add(detectionTime+windowCount*windowDuration+r.Chain.GetGenesisEpoch().BlockInterval())
			return Sleep(ctx, time.Until(healTime))
		}}
		if err := r.runEpisodes(ctx, next); err != nil {
			return err
		}
		if err := r.waitForReturn(ctx, victim); err != nil {
			return err
		}
		r.ExpectWithin(name+".heal_to_leading_and_admitting", time.Since(healTime), maxReturnDelay)
	}
	r.load.deferCheck(func() {
		deadP99MS := r.load.computeSteadyQuantileMS(startTimes[0], 0.99)
		r.Measure("dead.receipt_p99_ms", deadP99MS)
		// Each phone starts at a random producer. If at most this share of all phones is late, then at most 1% of the
		// slow producer's own are.
		lateShare := 0.01 / float64(len(r.Chain.GetGenesisEpoch().Producers))
		for index, startTime := range startTimes[1:] {
			name := names[1+index]
			r.Measure(name+".first_7_s.receipt_p99_ms", r.load.computeP99MS(r.load.listOutcomes(startTime, startTime.Add(detectionTime))))
			r.Measure(name+".receipt_p99_ms", r.load.computeSteadyQuantileMS(startTime, 0.99))
			r.ExpectAtMost(name+".own_users.receipt_p99_bound_ms", r.load.computeSteadyQuantileMS(startTime, 1-lateShare), math.Round(maxSlowdown*deadP99MS))
		}
	})
	return nil
}

// newStutterFault stops peer for slowDelay of every stutterPeriod.
func (n *nodeSet) newStutterFault(peer wire.Peer) fault {
	var stop context.CancelFunc
	result := make(chan error, 1)
	inject := func(ctx context.Context) error {
		ctx, stop = context.WithCancel(ctx)
		go func() {
			var err error
			for err == nil && ctx.Err() == nil {
				err = n.Network.PauseNode(int(peer))
				time.Sleep(slowDelay)
				err = errors.Join(err, n.Network.ResumeNode(int(peer)))
				time.Sleep(stutterPeriod - slowDelay)
			}
			result <- err
		}()
		return nil
	}
	return fault{inject: inject, heal: func(context.Context) error { stop(); return <-result }}
}

// waitForReturn returns once producer has led a new final block, and has admitted half a second of its share of the load.
func (r *Run) waitForReturn(ctx context.Context, producer wire.Peer) error {
	firstNumber := r.Observer.GetLatestNumber() + 1
	firstCount, err := r.fetchMetric(ctx, admittedTransfersMetric, producer)
	if err != nil {
		return err
	}
	return WaitUntil(ctx, r.GetName(producer)+" to lead a block and admit transfers", func() bool {
		page, err := r.GetEndpoint(producer).ListTimings(ctx, firstNumber)
		if err != nil || !slices.ContainsFunc(page.Timings, func(timings api.BlockTimings) bool { return timings.IsLeader }) {
			return false
		}
		count, err := r.fetchMetric(ctx, admittedTransfersMetric, producer)
		return err == nil && count-firstCount >= r.Load.Rate/2/float64(len(r.Chain.GetGenesisEpoch().Producers))
	})
}
