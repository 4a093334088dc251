package chaos

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/tools/bench"
)

// listLoadOutcomes returns the known outcomes of the load's transfers that were scheduled between the two times.
func (r *Run) listLoadOutcomes(startTime, endTime time.Time) []bench.TransferOutcome {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.loadOutcomes), func(outcome bench.TransferOutcome) bool {
		return !outcome.ScheduledTime.After(startTime) || !outcome.ScheduledTime.Before(endTime)
	})
}

// computeP99MS returns the p99 of the times to a receipt. A transfer without one counts as the timeout.
func (r *Run) computeP99MS(outcomes []bench.TransferOutcome) float64 {
	var latencies bench.Histogram
	for _, outcome := range outcomes {
		latencies.Add(outcome.GetLatency(r.Load.Timeout))
	}
	if len(outcomes) == 0 {
		return bench.ConvertToMS(r.Load.Timeout)
	}
	return latencies.Summarize().P99
}

// deferCheck makes check run once every transfer of the load has its outcome. Only Scenario.Execute's goroutine may call it.
func (r *Run) deferCheck(check func()) { r.deferredChecks = append(r.deferredChecks, check) }

func (r *Run) expectAllReceipts(result *Result) {
	r.ExpectCount("load_without_receipt_count", int(result.Bench.Refused+result.Bench.TimedOut), 0)
}
