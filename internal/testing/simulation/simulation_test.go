package simulation

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
)

const defaultSeedCount = 300

var (
	firstSeedFlag       = flag.Uint64("first-seed", 0, "the first seed of TestSeeds")
	seedCountFlag       = flag.Uint64("seeds", defaultSeedCount, "the count of seeds that TestSeeds runs")
	maxFailureFlag      = flag.Int("max-failures", 10, "TestSeeds stops after this many failed seeds")
	traceFlag           = flag.Int64("trace-seed", -1, "the seed whose trace TestTrace prints")
	scriptSeedCountFlag = flag.Uint64("script-seeds", 4, "the count of seeds with which TestSeeds runs each script")
	traceScriptFlag     = flag.String("trace-script", "", "the state whose script TestTrace runs")
	depthFlag           = flag.Uint("pipeline-depth", 2, "the chain's pipeline_depth, 1 or 2")
	epochDurationFlag   = flag.Duration("epoch-duration", time.Hour, "the length of an epoch; 0 selects protocol version 2")
	leavesFlag          = flag.Bool("leaves", false, "make most hosts leaves")
	producerChangesFlag = flag.Bool("producer-changes", false, "change the producers in each epoch; needs a short -epoch-duration")
	churnFlag           = flag.Bool("churn", false, "make hosts join and leave; needs a short -epoch-duration")
	blockIntervalFlag   = flag.Duration("block-interval", 0, "the block interval of every seed (default: each seed draws one)")
)

func runSeed(seed uint64, hasLeaves bool, trace io.Writer) Result {
	return runScript(seed, nil, hasLeaves, trace)
}

func runScript(seed uint64, script *script, hasLeaves bool, trace io.Writer) Result {
	return Run(seed, Options{Trace: trace, BlockInterval: *blockIntervalFlag, PipelineDepth: uint32(*depthFlag), EpochDuration: *epochDurationFlag, HasLeaves: hasLeaves, HasChurn: *churnFlag, ChangesProducers: *producerChangesFlag, script: script})
}

func TestMain(m *testing.M) {
	// A run's heap is a few megabytes, so the default target would collect many times per seed.
	debug.SetGCPercent(1600)
	for _, forgery := range byzantine.Forgeries {
		newCounter(getForgeryCounter(forgery.Name))
	}
	for _, fault := range byzantine.UplinkFaults {
		newLeafCounter(getUplinkCounter(fault.Name))
	}
	os.Exit(m.Run())
}

// summary accumulates the results of a seed range.
type summary struct {
	mutex        sync.Mutex
	seedCount    int
	elapsed      time.Duration
	coverage     Coverage
	seedCoverage Coverage
	resumeDelays []time.Duration
	slowestSeed  uint64
	slowestDelay time.Duration
	failureCount int
}

// add reports whether fewer than -max-failures seeds have failed.
func (s *summary) add(seed uint64, result Result) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.seedCount++
	s.elapsed += result.Elapsed
	for counter, count := range result.Coverage {
		s.coverage[counter] += count
		s.seedCoverage[counter]++
	}
	if result.Violation != nil {
		s.failureCount++
	} else if result.ResumeDelay > 0 {
		s.resumeDelays = append(s.resumeDelays, result.ResumeDelay)
		if result.ResumeDelay > s.slowestDelay {
			s.slowestSeed, s.slowestDelay = seed, result.ResumeDelay
		}
	}
	return s.failureCount < *maxFailureFlag
}

func (s *summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d seeds, %d failed, %v simulated\n", s.seedCount, s.failureCount, s.elapsed.Round(time.Second))
	if slices.Sort(s.resumeDelays); len(s.resumeDelays) > 0 {
		getQuantile := func(perMille int) time.Duration {
			return s.resumeDelays[(len(s.resumeDelays)-1)*perMille/1000].Round(time.Millisecond)
		}
		fmt.Fprintf(&text, "healing to the next final block: median %v, p99 %v, p99.9 %v, maximum %v (seed %d)\n",
			getQuantile(500), getQuantile(990), getQuantile(999), getQuantile(1000), s.slowestSeed)
	}
	fmt.Fprintf(&text, "%-45s %10s %10s\n", "state", "seeds", "times")
	for _, counter := range slices.Sorted(maps.Keys(s.coverage)) {
		fmt.Fprintf(&text, "%-45s %10d %10d\n", counter, s.seedCoverage[counter], s.coverage[counter])
	}
	return text.String()
}

// runSeeds runs seeds in ascending order on every core, and then reports the failures in that order.
func runSeeds(t *testing.T, first, count uint64, run func(seed uint64) Result) *summary {
	total := &summary{coverage: Coverage{}, seedCoverage: Coverage{}}
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	violations := make([]*Violation, count)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for {
				offset := startedCount.Add(1) - 1
				if offset >= count {
					return
				}
				result := run(first + offset)
				violations[offset] = result.Violation
				if !total.add(first+offset, result) {
					return
				}
			}
		})
	}
	workers.Wait()
	// Seeds start in ascending order and all finish, so the first report is of the lowest failing seed under any scheduling.
	for offset, violation := range violations {
		if violation != nil {
			t.Errorf("seed %d: %v", first+uint64(offset), violation)
		}
	}
	return total
}

func TestSeeds(t *testing.T) {
	var requiredCounters []Counter
	if *seedCountFlag >= defaultSeedCount {
		requiredCounters = listRequiredCounters()
	}
	failureCount := 0
	for _, script := range scripts {
		if index := slices.Index(requiredCounters, script.counter); index >= 0 {
			requiredCounters = slices.Delete(requiredCounters, index, index+1)
			t.Run(string(script.counter), func(t *testing.T) { failureCount += checkScript(t, script) })
		}
	}
	if failureCount >= *maxFailureFlag {
		return
	}
	total := runSeeds(t, *firstSeedFlag, *seedCountFlag, func(seed uint64) Result { return runSeed(seed, *leavesFlag, nil) })
	if t.Log(total); !t.Failed() {
		total.requireCoverage(t, requiredCounters)
	}
}

func listRequiredCounters() []Counter {
	counters := slices.Clone(allCounters)
	if *depthFlag == 2 {
		counters = append(counters, pipelineCounters...)
	}
	if *leavesFlag {
		counters = append(counters, leafCounters...)
	}
	return counters
}

func checkScript(t *testing.T, script *script) (failureCount int) {
	total := runSeeds(t, *firstSeedFlag, *scriptSeedCountFlag, func(seed uint64) Result { return runScript(seed, script, *leavesFlag, nil) })
	t.Logf("%d of %d seeds reached the state", total.seedCoverage[script.counter], total.seedCount)
	total.requireCoverage(t, []Counter{script.counter})
	return total.failureCount
}

func (s *summary) requireCoverage(t *testing.T, counters []Counter) {
	for _, counter := range counters {
		if s.coverage[counter] == 0 {
			t.Errorf("no seed reached the state %s", counter)
		}
	}
}

// TestSeeds covers leaves only with -leaves. These few seeds are part of every run.
func TestLeafSeeds(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, 0, 16, func(seed uint64) Result {
		return Run(seed, Options{PipelineDepth: 2, EpochDuration: *epochDurationFlag, HasLeaves: true})
	})
	total.requireCoverage(t, []Counter{counterLeafToLeaf, counterLeafList, counterLeafVoteAfterRestart, counterVoid, counterProgress})
}

// TestSeeds covers depth 1 and version 2 only with flags. These few seeds are part of every run.
func TestSeedsAtDepth1(t *testing.T) {
	for seed := range uint64(48) {
		epochDuration := []time.Duration{time.Hour, 0}[seed%2]
		t.Run(fmt.Sprintf("epoch_duration=%v/seed=%d", epochDuration, seed), func(t *testing.T) {
			t.Parallel()
			if violation := Run(seed, Options{PipelineDepth: 1, EpochDuration: epochDuration}).Violation; violation != nil {
				t.Error(violation)
			}
		})
	}
}

func TestTrace(t *testing.T) {
	if *traceFlag < 0 {
		t.Skip("pass -trace-seed to print a trace")
	}
	var traced *script
	if index := slices.IndexFunc(scripts, func(c *script) bool { return c.counter == Counter(*traceScriptFlag) }); index >= 0 {
		traced = scripts[index]
	} else if *traceScriptFlag != "" {
		t.Fatalf("-trace-script %s is not the state of a script", *traceScriptFlag)
	}
	if violation := runScript(uint64(*traceFlag), traced, *leavesFlag, os.Stdout).Violation; violation != nil {
		t.Error(violation)
	}
}

// A trace holds the time and a digest of each message, so equal traces mean equal runs.
func TestSeedReplaysExactly(t *testing.T) {
	const leafSeed = 12
	for seed := range uint64(leafSeed + 1) {
		var first, second bytes.Buffer
		hasLeaves := *leavesFlag || seed == leafSeed
		traced, _, untraced := runSeed(seed, hasLeaves, &first), runSeed(seed, hasLeaves, &second), runSeed(seed, hasLeaves, nil)
		firstLines, secondLines := strings.Split(first.String(), "\n"), strings.Split(second.String(), "\n")
		for index, line := range firstLines {
			if index >= len(secondLines) || line != secondLines[index] {
				t.Fatalf("seed %d: line %d of the trace differs in a replay: %s", seed, index+1, line)
			}
		}
		if traced.Elapsed != untraced.Elapsed || !maps.Equal(traced.Coverage, untraced.Coverage) {
			t.Fatalf("seed %d: tracing changes the result from %+v to %+v", seed, untraced, traced)
		}
	}
}

// regressionSeeds once broke a promise; journal/simulation.md has each diagnosis. A change to the system's messages
// or to the simulator can change what a seed does.
var regressionSeeds = []uint64{
	50, 310, 862, 1008, 1327, // Dishonest hosts voted but withheld recovery answers, so no list reached a quorum.
	20289, 78019, // Rolled-back confirmers of a list and dishonest stake exceed the stake assumption.
	16117, 66689, 72912, // The first probe's receipt left a retention of 3 blocks while its producer caught up.
	129600, // At depth 2, a host raised its alarm for a list that two rolled-back confirmers had lost.
}

func TestRegressionSeeds(t *testing.T) {
	for _, seed := range regressionSeeds {
		result := runSeed(seed, *leavesFlag, nil)
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		t.Logf("seed %d: %d transfers lost to old disks", seed, result.Coverage[counterForgottenList])
	}
}
