package health_test

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// testChain has 4 producers and 10 hosts of 12 checkers.
var testChain = func() *protocol.Chain {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = 10, 120
	return testchain.New(options).Chain
}()

type fixture struct {
	*health.Monitor
	*looptest.Scheduler
	loop     *looptest.Loop
	head     protocol.Header
	missing  []wire.Peer
	log      bytes.Buffer
	registry *prometheus.Registry
}

// newFixture starts the monitor of producer 0 at looptest.Epoch.
func newFixture(interval, clockOffset time.Duration) *fixture {
	return newChainFixture(testchain.WithBlockInterval(testChain, interval), clockOffset)
}

func newChainFixture(chain *protocol.Chain, clockOffset time.Duration) *fixture {
	f := &fixture{Scheduler: looptest.NewScheduler(1), registry: prometheus.NewRegistry()}
	f.loop = f.NewLoop()
	f.loop.ClockOffset = clockOffset
	f.Monitor = health.NewMonitor(health.Options{
		Chain: chain, Loop: f.loop, Logger: slog.New(slog.NewTextHandler(&f.log, nil)), Metrics: f.registry, MaxClockLag: time.Minute,
		IsReachable: func(peer wire.Peer) bool { return !slices.Contains(f.missing, peer) },
	}, 0)
	f.Start()
	return f
}

// addHead reports the next number, with a timestamp that counts from looptest.Epoch.
func (f *fixture) addHead(timestamp time.Duration) {
	f.head = protocol.Header{Number: f.head.Number + 1, TimestampMS: uint64(looptest.Epoch.Add(timestamp).UnixMilli())}
	f.ObserveHead(&f.head)
}

// runChain reports a block with the true time after each gap.
func (f *fixture) runChain(duration, gap time.Duration) {
	for range duration / gap {
		f.RunFor(gap)
		f.addHead(f.Elapsed())
	}
}

func (f *fixture) getStatus() api.Status { return f.GetStatus(&f.head) }

func (f *fixture) getGauge(t *testing.T, name string) float64 {
	families, err := f.registry.Gather()
	for _, family := range families {
		if family.GetName() == "bucketchain_node_"+name {
			return family.Metric[0].GetGauge().GetValue()
		}
	}
	t.Fatalf("gauge %s does not exist: %v", name, err)
	return 0
}

func TestOnlyACurrentHeadMakesANodeReady(t *testing.T) {
	type step struct {
		arrivalMS, timestampMS int
		isReady                bool
	}
	var longCatchUp []step
	for index := range 100 {
		longCatchUp = append(longCatchUp, step{100 * index, 1000*index - 200_000, false})
	}
	for name, test := range map[string]struct {
		clockOffset time.Duration
		steps       []step
	}{
		"steady blocks":                     {0, []step{{1000, 1000, true}, {2000, 2000, true}}},
		"constant timestamps":               {0, []step{{1000, 1, true}, {2000, 2, true}, {3000, 3, true}, {4000, 4, true}}},
		"a current block after a halt":      {0, []step{{20_000, 19_800, true}}},
		"queued blocks":                     {0, []step{{12_000, 0, false}, {12_100, 1000, false}, {12_200, 2000, false}, {12_500, 12_000, true}}},
		"a second partition":                {0, []step{{12_000, 1000, false}, {30_000, 2000, false}, {30_100, 30_000, true}}},
		"timestamps that step back":         {0, []step{{1000, 1000, true}, {2000, -58_000, false}, {3000, -57_000, false}, {4000, -56_000, false}, {5000, -55_000, true}, {6000, -54_000, true}}},
		"a restart during a halt":           {0, []step{{200, -12_000, false}}},
		"a reconnection during a halt":      {0, []step{{1000, 1000, true}, {14_000, 2000, false}}},
		"a long catch-up during a halt":     {0, longCatchUp},
		"a restart while blocks continue":   {0, []step{{200, -12_000, false}, {300, 0, true}}},
		"a start on a slow chain":           {0, []step{{1000, -2000, false}, {3500, 400, false}, {6000, 3100, true}}},
		"a chain that becomes slow":         {0, []step{{1000, 1000, true}, {7000, 2000, false}, {12_000, 7000, true}, {17_000, 12_000, true}}},
		"a clock that is ahead":             {time.Hour, []step{{1000, 1000, false}, {2000, 2000, false}, {3000, 3000, false}, {4000, 4000, true}, {16_000, 5000, false}}},
		"queued blocks with a slow clock":   {-40 * time.Second, []step{{1000, 1000, false}, {2000, 2000, true}, {14_000, 3000, false}}},
		"a slow clock and a halt at start":  {-40 * time.Second, []step{{200, -12_000, false}}},
		"a future head and a halt at start": {0, []step{{200, 13_000, false}}},
	} {
		f := newFixture(time.Second, test.clockOffset)
		for _, step := range test.steps {
			f.RunFor(time.Duration(step.arrivalMS)*time.Millisecond - f.Elapsed())
			f.addHead(time.Duration(step.timestampMS) * time.Millisecond)
			if status := f.getStatus(); status.Ready != step.isReady || status.Stalled {
				t.Errorf("%s: the status at %+v is %+v", name, step, status)
			}
		}
		wasReady := f.getStatus().Ready
		if f.RunUntil(5*time.Second, func() bool { return f.getStatus().Ready != wasReady }) {
			t.Errorf("%s: readiness changed without a block to %+v", name, f.getStatus())
		}
	}
}

func TestStallIsReportedOnTimeWhateverTheTimestampsAndClocks(t *testing.T) {
	for intervalMS, timeoutMS := range map[time.Duration]time.Duration{10: 2000, 100: 2000, 500: 3000, 1000: 5000, 10_000: 41_000} {
		interval, timeout := intervalMS*time.Millisecond, timeoutMS*time.Millisecond
		for _, clockStep := range []time.Duration{0, -30 * time.Second, time.Hour} {
			f := newFixture(interval, 0)
			f.runChain(2*timeout, interval)
			f.addHead(f.Elapsed() + 25*time.Second)
			f.loop.ClockOffset = clockStep
			f.RunFor(timeout)
			before := f.getStatus()
			f.RunFor(time.Millisecond)
			if after, age := f.getStatus(), f.getGauge(t, "finality_age_seconds"); !before.Ready || after.Ready || !after.Stalled || !f.IsStalled() || age < timeout.Seconds() {
				t.Errorf("interval %s, clock step %s: the statuses around the timeout are %+v and %+v, and the age %v", interval, clockStep, before, after, age)
			}
			f.addHead(f.Elapsed() + 25*time.Second - timeout)
			if f.IsStalled() {
				t.Errorf("interval %s: stalled after a new block", interval)
			}
		}
	}
}

func TestStallAtTheClosingLimitNamesIt(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = 16 * time.Second
	chain := testchain.New(options).Chain
	f := newChainFixture(chain, 0)
	f.head.Number = chain.GetLatestEpoch().GetClosingLimit() - 3
	for _, isAtLimit := range []bool{false, true} {
		f.addHead(f.Elapsed())
		if f.RunFor(time.Minute); strings.Contains(f.getStatus().Detail, "epoch 1 has reached its closing limit") != isAtLimit {
			t.Errorf("after number %d, the detail is %q", f.head.Number, f.getStatus().Detail)
		}
	}
}

func TestLocalClockStepNeitherEndsReadinessNorHidesQueuedBlocks(t *testing.T) {
	for _, clockStep := range []time.Duration{time.Minute, -30 * time.Second} {
		f := newFixture(time.Second, 0)
		f.runChain(2*time.Second, time.Second)
		f.loop.ClockOffset = clockStep
		if f.runChain(time.Second, time.Second); !f.getStatus().Ready {
			t.Errorf("clock step %s: the status after a current block is %+v", clockStep, f.getStatus())
		}
		f.RunFor(12 * time.Second)
		if f.addHead(4 * time.Second); f.getStatus().Ready {
			t.Errorf("clock step %s: ready after a queued block", clockStep)
		}
	}
}

func TestStallNamesTheMissingNodesInTheDetailAndTheLog(t *testing.T) {
	f := newFixture(time.Second, 0)
	f.runChain(2*time.Second, time.Second)
	f.RunFor(5500 * time.Millisecond)
	f.missing = append(positions.ListHosts(testChain)[1:], 3)
	f.SetRoleState(health.RoleState{Height: 3, IsSealed: true})
	f.RunFor(6 * time.Second)
	for _, expected := range []string{
		"height 3 is sealed and lacks votes", "3 of 4 producers are reachable and 3 are needed (missing: " + testChain.GetGenesisEpoch().Producers[3].Name + ")",
		"12 of 120 checkers are reachable and 81 are needed (missing: " + testChain.GetGenesisEpoch().Hosts[1].Name, " and 1 more)",
	} {
		if detail := f.getStatus().Detail; !strings.Contains(detail, expected) || strings.Count(f.log.String(), expected) != 1 {
			t.Errorf("expected %q in the detail %q and once in the log %q", expected, detail, &f.log)
		}
	}
	if stake, producers := f.getGauge(t, "reachable_stake_ratio"), f.getGauge(t, "reachable_producers_ratio"); stake != 0.1 || producers != 0.75 {
		t.Errorf("the gauges are %v and %v, expected 0.1 and 0.75", stake, producers)
	}
	f.runChain(3*time.Second, time.Second)
	if !f.getStatus().Ready || strings.Count(f.log.String(), "following finality again") != 1 {
		t.Errorf("after the stall the status is %+v and the log %q", f.getStatus(), &f.log)
	}
}

func TestSlowClockIsNotReadyUntilItIsCorrected(t *testing.T) {
	f := newFixture(100*time.Millisecond, -2*time.Minute)
	f.runChain(5*time.Second, 100*time.Millisecond)
	if status := f.getStatus(); status.Ready || !strings.Contains(status.Detail, "clock is 2m0s behind") || strings.Count(f.log.String(), "the clock is wrong") != 1 {
		t.Errorf("the status is %+v and the log %q", status, &f.log)
	}
	if f.loop.ClockOffset = 0; !f.getStatus().Ready {
		t.Errorf("the status with a correct clock is %+v", f.getStatus())
	}
}

func TestPausedNodeIsNotReadyUntilACurrentBlockArrives(t *testing.T) {
	f := newFixture(time.Second, 0)
	f.runChain(2*time.Second, time.Second)
	f.loop.Pause()
	f.RunFor(1100 * time.Millisecond)
	f.After(1400*time.Millisecond, f.loop.Resume)
	if f.RunUntil(3*time.Second, func() bool { return f.getStatus().Ready || f.GetPauseReason() == "" }) {
		t.Fatalf("the status at %s is %+v", f.Elapsed(), f.getStatus())
	}
	if f.addHead(f.Elapsed()); !f.getStatus().Ready || f.log.Len() > 0 {
		t.Fatalf("the status is %+v and the log %q", f.getStatus(), &f.log)
	}
}

func TestNodeThatServesAnOldBlockOrWhoseRoleObjectsIsNotReady(t *testing.T) {
	f := newFixture(time.Second, 0)
	f.runChain(time.Second, time.Second)
	served := f.head
	for distance := range time.Duration(4) {
		if status := f.GetStatus(&served); status.Ready != (distance <= 2) {
			t.Errorf("the status %d blocks behind is %+v", distance, status)
		}
		f.addHead(time.Second + (distance+1)*time.Millisecond)
	}
	if f.SetRoleState(health.RoleState{NotReadyReason: "recovering"}); f.getStatus().Ready || f.getStatus().Detail != "recovering" {
		t.Errorf("the status is %+v", f.getStatus())
	}
}

func TestGapsBelowTheStallTimeoutAreCountedAndLogged(t *testing.T) {
	f := newFixture(time.Second, time.Hour)
	f.runChain(10*time.Second, time.Second)
	f.runChain(20*time.Second, 4*time.Second)
	f.RunFor(3 * time.Second)
	families, _ := f.registry.Gather()
	if overdue := families[0].Metric[0].Counter.GetValue(); overdue != 11 || strings.Count(f.log.String(), "receipts are slow") != 2 {
		t.Fatalf("%s is %v, expected 11, and the log is %q", families[0].GetName(), overdue, &f.log)
	}
}
