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
		// The local clock is an hour ahead of the headers, which the monitor has learned by start.
		start := time.UnixMilli(0).Add(time.Hour)
		monitor := NewMonitor(time.Second, &protocol.Header{}, start.Add(-settleTimeout))
		for elapsed := -settleTimeout; elapsed <= 0; elapsed += time.Second {
			monitor.ObserveHead(&protocol.Header{}, start.Add(elapsed))
		}
		for _, step := range steps {
			now := start.Add(time.Duration(step.localMS) * time.Millisecond)
			monitor.ObserveHead(&protocol.Header{TimestampMS: step.timestampMS}, now)
			if monitor.IsSuspect(now) != step.isSuspect || monitor.IsSuspect(now.Add(settleTimeout)) {
				t.Errorf("%s: IsSuspect is %t at %+v, and %t after settleTimeout", name, monitor.IsSuspect(now), step, monitor.IsSuspect(now.Add(settleTimeout)))
			}
		}
	}
}

func TestOldBlocksNeverEndTheDoubtButCurrentBlocksDo(t *testing.T) {
	type step struct{ localMS, timestampMS int64 }
	var longCatchUp []step
	for index := range int64(100) {
		longCatchUp = append(longCatchUp, step{200_000 + 100*index, 1000 * index})
	}
	for name, test := range map[string]struct {
		startMS   int64
		steps     []step
		isCurrent bool
	}{
		"a restart during a halt":         {13_000, []step{{13_200, 1000}}, false},
		"a reconnection during a halt":    {0, []step{{1000, 1000}, {14_000, 2000}}, false},
		"a long catch-up during a halt":   {200_000, longCatchUp, false},
		"a restart while blocks continue": {13_000, []step{{13_200, 1000}, {13_300, 13_000}}, true},
		"a start on a slow chain":         {10_000, []step{{11_000, 8000}, {13_500, 10_400}, {16_000, 13_100}}, true},
		"a chain that becomes slow":       {0, []step{{1000, 1000}, {7000, 2000}, {12_000, 7000}, {17_000, 12_000}}, true},
		"a start with the clock ahead":    {60_000, []step{{61_000, 1000}, {62_000, 2000}, {63_000, 3000}, {64_000, 4000}}, true},
	} {
		monitor := NewMonitor(time.Second, &protocol.Header{}, time.UnixMilli(test.startMS))
		var head protocol.Header
		var now time.Time
		for _, step := range test.steps {
			head, now = protocol.Header{Number: head.Number + 1, TimestampMS: uint64(step.timestampMS)}, time.UnixMilli(step.localMS)
			monitor.ObserveHead(&head, now)
		}
		for _, delay := range []time.Duration{0, 2 * settleTimeout} {
			if doubt := monitor.DescribeDoubt(&head, now.Add(delay)); (doubt == "") != test.isCurrent {
				t.Errorf("%s: the doubt after %v is %q, with isCurrent %t", name, delay, doubt, test.isCurrent)
			}
		}
	}
}
