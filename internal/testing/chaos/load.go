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

func (r *Run) expectAllReceipts(result *Result) {
	r.ExpectCount("load_without_receipt_count", int(result.Bench.Refused+result.Bench.TimedOut), 0)
}
