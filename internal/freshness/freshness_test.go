package freshness

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestOnlyBlocksThatLagLocalTimeAreSuspectAndOnlyForATime(t *testing.T) {
	type step struct {
		localMS, timestampMS uint64
		isSuspect            bool
	}
	for name, steps := range map[string][]step{
		"steady blocks":                {{1000, 1000, false}, {2000, 2000, false}},
		"timestamps that stand still":  {{1000, 1, false}, {2000, 2, false}, {3000, 3, false}, {4000, 4, false}},
		"a fresh block after a halt":   {{20_000, 19_800, false}},
		"queued blocks after a pause":  {{12_000, 0, true}, {12_100, 1000, true}, {12_200, 2000, true}, {12_500, 12_000, false}},
		"a second pause while suspect": {{12_000, 1000, true}, {30_000, 2000, true}, {30_100, 30_000, false}},
		"a clock step":                 {{61_000, 1000, true}, {62_000, 2000, true}, {63_000, 3000, true}, {64_000, 4000, false}, {65_000, 5000, false}},
	} {
		// The local clock is an hour ahead of the headers.
		start := time.UnixMilli(0).Add(time.Hour)
		monitor := NewMonitor(time.Second, &protocol.Header{}, start)
		for _, step := range steps {
			now := start.Add(time.Duration(step.localMS) * time.Millisecond)
			monitor.ObserveHead(&protocol.Header{TimestampMS: step.timestampMS}, now)
			if monitor.IsSuspect(now) != step.isSuspect || monitor.IsSuspect(now.Add(settleTimeout)) {
				t.Errorf("%s: IsSuspect is %t at %+v, and %t after settleTimeout", name, monitor.IsSuspect(now), step, monitor.IsSuspect(now.Add(settleTimeout)))
			}
		}
	}
}
