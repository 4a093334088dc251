package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

var (
	denseHostsFlag    = flag.Int("dense-hosts", 120, "hosts of TestSlowLeavesFormAListEveryTwoSeconds")
	denseSlowdownFlag = flag.Int("dense-slowdown", 60, "the mean factor by which that test slows each leaf")
)

// startDenseRun returns a network whose leaves have attached, and are then slowed as if they shared their cores.
func startDenseRun(t *testing.T, hostCount, meanSlowdown int) *scaleRun {
	r := &scaleRun{scaleNetwork: newScaleNetwork(hostCount, hostsWhole), T: t}
	r.waitForBlock(30*time.Second, "from the last first start to a final block")
	r.scheduler.RunFor(3 * time.Second)
	for _, p := range r.processes[r.meshSize:] {
		p.slowdown = meanSlowdown/2 + r.scheduler.Random().IntN(meanSlowdown)
	}
	return r
}

// logPeriodCost logs the CPU time, messages and finality of the simulated time that run takes.
func (r *scaleRun) logPeriodCost(name string, run func()) {
	leaves, start, firstIndex := r.processes[r.meshSize:], r.scheduler.Elapsed(), len(r.finalityTimes)
	var cpuTime time.Duration
	for _, p := range leaves {
		cpuTime -= p.cpuTime
	}
	r.producerMessageCounts, r.leafMessageCounts = map[string]int{}, map[string]int{}
	run()
	for _, p := range leaves {
		cpuTime += p.cpuTime
	}
	for kind := range r.leafMessageCounts {
		r.leafMessageCounts[kind] /= len(leaves)
	}
	r.Logf("%s, for %s: a leaf's CPU time %s, finality %v", name, r.scheduler.Elapsed()-start, cpuTime/time.Duration(len(leaves)), r.finalityTimes[firstIndex:])
	r.Log("messages to a leaf:", r.leafMessageCounts)
	r.Log("messages to all producers:", r.producerMessageCounts)
}

// requestListsPeriodically submits count transfers to random leaves, 2 s apart. It returns the sorted times until their
// lists, with timeout for a transfer that has none.
func (r *scaleRun) requestListsPeriodically(count int, timeout time.Duration) (durations []time.Duration) {
	for range count {
		r.listCount++
		host := r.processes[int(r.meshSize)+r.scheduler.Random().IntN(len(r.processes)-int(r.meshSize))].host
		id, err := host.SubmitForInclusion(r.newTransfer(r.listCount), nil, "wallet")
		assertSuccess(err)
		start := r.scheduler.Elapsed()
		var poll func()
		poll = func() {
			if age := r.scheduler.Elapsed() - start; host.GetInclusionList(id) != nil || age >= timeout {
				durations = append(durations, age)
			} else {
				r.scheduler.After(10*time.Millisecond, poll)
			}
		}
		poll()
		r.scheduler.RunFor(2*time.Second + r.scheduler.DrawDuration(0, 200*time.Millisecond))
	}
	for len(durations) < count {
		r.scheduler.RunFor(time.Second)
	}
	slices.Sort(durations)
	r.Log("times until a list:", durations)
	return durations
}

func TestSlowLeavesFormAListEveryTwoSeconds(t *testing.T) {
	const listCount, limit = 4, 3 * time.Second
	t.Parallel()
	r := startDenseRun(t, *denseHostsFlag, *denseSlowdownFlag)
	r.logPeriodCost("with lists", func() {
		if durations := r.requestListsPeriodically(listCount, 2*limit); slices.Max(durations) > limit {
			t.Errorf("the lists took %v, expected at most %s", durations, limit)
		}
	})
}

// These leaves have the CPU time for the blocks and one list every 2 s, but not for the repetitions of a late list.
func TestKnownBugRepeatedListsOverloadLeavesWithLittleSpareCPU(t *testing.T) {
	const hostCount, meanSlowdown, listCount, limit = 120, 110, 3, 3 * time.Second
	t.Parallel()
	var violation error
	if durations := startDenseRun(t, hostCount, meanSlowdown).requestListsPeriodically(listCount, limit); slices.Max(durations) >= limit {
		violation = fmt.Errorf("the lists took %v or longer, expected less than %s", durations, limit)
	}
	knownbug.ExpectFailure(t, violation)
}

// Full lists keep their rate of 16 a second however slow the pool is, and wallets request more while blocks are late.
func TestKnownBugFullListsOfManyWalletsStallSlowLeaves(t *testing.T) {
	const hostCount, meanSlowdown, walletCount, duration, minBlockCount = 60, 60, 800, 5 * time.Second, 4
	t.Parallel()
	r := startDenseRun(t, hostCount, meanSlowdown)
	for wallet := range uint64(walletCount) {
		_, err := r.processes[scaleProducerCount].host.SubmitForInclusion(r.newTransfer(wallet), nil, fmt.Sprint("wallet-", wallet))
		assertSuccess(err)
	}
	firstCount := len(r.finalityTimes)
	r.scheduler.RunFor(duration)
	var violation error
	if count := len(r.finalityTimes) - firstCount; count < minBlockCount {
		violation = fmt.Errorf("%d blocks became final in %s, expected at least %d", count, duration, minBlockCount)
	}
	knownbug.ExpectFailure(t, violation)
}
