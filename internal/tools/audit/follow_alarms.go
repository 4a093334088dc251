package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const alarmPollInterval = time.Second

// pollAlarms reads the statuses of random endpoints until ctx ends, and records what their alarms prove.
func (r *streamReader) pollAlarms(ctx context.Context, onUnproven func(error)) {
	for ; ctx.Err() == nil; timing.Sleep(ctx, alarmPollInterval) {
		indexes := rand.Perm(len(r.endpoints))
		parallel.Run(streamCount, min(streamCount, len(indexes)), func(index int) {
			endpoint := r.endpoints[indexes[index]]
			requestContext, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			status, err := endpoint.GetStatus(requestContext)
			if err != nil || status.Alarm == nil || status.ChainID != r.Chain.ID {
				return
			}
			if proven := r.verifyAlarm(endpoint.Endpoint, status.Alarm, r.accused.Contains); proven != nil {
				r.findings.addFinding(proven.findingKind, checkerQuorum, proven.height, proven.description)
			} else {
				onUnproven(fmt.Errorf("%s: %.300q", endpoint.URL, status.Alarm.Reason))
			}
		})
	}
}
