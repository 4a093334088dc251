package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/tools/bench"
)

// backgroundLoad sends a run's steady load, and keeps its outcomes.
type backgroundLoad struct {
	run            *Run
	deferredChecks []func()
	// stop ends the load. It is set from Execute on.
	stop func()
	// usesReleasedPhones makes the load's next phones follow the policy of version 0.1.
	usesReleasedPhones atomic.Bool

	mutex sync.Mutex
	// outcomes is empty unless Scenario.KeepsLoadOutcomes is set.
	outcomes []bench.TransferOutcome
}

// listOutcomes returns the known outcomes of the load's transfers that were scheduled between the two times.
func (l *backgroundLoad) listOutcomes(startTime, endTime time.Time) []bench.TransferOutcome {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.outcomes), func(outcome bench.TransferOutcome) bool {
		return !outcome.ScheduledTime.After(startTime) || !outcome.ScheduledTime.Before(endTime)
	})
}

// computeP99MS returns the p99 of the times to a receipt. A transfer without one counts as the timeout.
func (l *backgroundLoad) computeP99MS(outcomes []bench.TransferOutcome) float64 {
	var latencies bench.Histogram
	for _, outcome := range outcomes {
		latencies.Add(outcome.GetLatency(l.run.Load.Timeout))
	}
	if len(outcomes) == 0 {
		return bench.ConvertToMS(l.run.Load.Timeout)
	}
	return latencies.Summarize().P99
}

// deferCheck makes check run once every transfer of the load has its outcome. Only Scenario.Execute's goroutine may call it.
func (l *backgroundLoad) deferCheck(check func()) { l.deferredChecks = append(l.deferredChecks, check) }

func (r *Run) expectAllReceipts(result *Result) {
	r.ExpectCount("load_without_receipt_count", int(result.Bench.Refused+result.Bench.TimedOut), 0)
}

// computeSteadyQuantileMS is computeMedianQuantileMS for the windows after the detection of a fault at startTime.
func (l *backgroundLoad) computeSteadyQuantileMS(startTime time.Time, quantile float64) float64 {
	return l.computeMedianQuantileMS(startTime.Add(detectionTime), windowDuration, quantile)
}

// computeMedianQuantileMS returns the median, over windowCount windows from startTime on, of a quantile of the times
// to a receipt. A window without transfers counts as the timeout.
func (l *backgroundLoad) computeMedianQuantileMS(startTime time.Time, duration time.Duration, quantile float64) float64 {
	quantiles := slices.Repeat([]time.Duration{l.run.Load.Timeout}, windowCount)
	for window := range quantiles {
		windowStart := startTime.Add(time.Duration(window) * duration)
		var latencies []time.Duration
		for _, outcome := range l.listOutcomes(windowStart, windowStart.Add(duration)) {
			latencies = append(latencies, outcome.GetLatency(l.run.Load.Timeout))
		}
		slices.Sort(latencies)
		if len(latencies) > 0 {
			quantiles[window] = latencies[int(quantile*float64(len(latencies)))]
		}
	}
	slices.Sort(quantiles)
	return bench.ConvertToMS(quantiles[windowCount/2])
}

func (l *backgroundLoad) executeUnderLoad(ctx context.Context) (result *bench.Result, err error) {
	r := l.run
	if err := r.runStep(ctx, r.scenario.Prepare); err != nil {
		return nil, fmt.Errorf("preparing: %w", err)
	}
	started, stop, finished := make(chan time.Time, 1), make(chan struct{}), make(chan struct{})
	l.stop = sync.OnceFunc(func() { close(stop) })
	options := bench.Options{
		Load: r.Load, Chain: r.Chain, Endpoints: r.Endpoints, History: r.History, PrintProgress: r.PrintProgress,
		OnStart: func(startTime time.Time) { started <- startTime }, Stop: stop,
		DeliverTransfer: l.deliverFromPhone,
	}
	if r.scenario.KeepsLoadOutcomes {
		options.OnTransfer = func(outcome bench.TransferOutcome) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.outcomes = append(l.outcomes, outcome)
		}
	}
	// Only the requested duration is signed ahead, if it is short enough.
	options.Duration, options.PresignLimit = max(r.Load.Duration, r.Timeout), min(r.Load.PresignLimit, int(r.Load.Rate*r.Load.Duration.Seconds()))
	var loadErr error
	go func() {
		defer close(finished)
		result, loadErr = bench.Run(ctx, options)
	}()
	select {
	case <-finished:
		return result, loadErr
	case startTime := <-started:
		if err = Sleep(ctx, time.Until(startTime)); err == nil {
			err = r.runStep(ctx, executeScenario)
		}
		if err == nil && r.Load.TracePath == "" {
			err = Sleep(ctx, time.Until(startTime.Add(r.Load.Duration)))
		}
	}
	if err != nil || r.Load.TracePath == "" {
		l.stop()
	}
	<-finished
	return result, errors.Join(err, loadErr)
}
