package simulation

import (
	"flag"
	"testing"
	"time"
)

var (
	startHostsFlag    = flag.Int("start-hosts", 60, "hosts of TestSlowLeavesRestartWithLittleWork")
	startSlowdownFlag = flag.Int("start-slowdown", 100, "the factor by which TestSlowLeavesRestartWithLittleWork slows each leaf")
)

// Every node restarts within 20 s, and the leaves are so slow that each step takes longer than its first retry timer.
func TestSlowLeavesRestartWithLittleWork(t *testing.T) {
	const maxLeafMessageCount = 1000
	t.Parallel()
	r := &scaleRun{scaleNetwork: newScaleNetwork(*startHostsFlag, hostsWhole), T: t}
	r.waitForBlock(30*time.Second, "from the last first start to a final block")
	leaves := r.processes[r.meshSize:]
	for _, p := range r.processes {
		p.loop.Stop()
		p.loop, p.handler, p.host, p.cpuTime, p.receivedCount = nil, nil, nil, 0, 0
	}
	for _, p := range leaves {
		p.slowdown = *startSlowdownFlag/2 + r.scheduler.Random().IntN(*startSlowdownFlag)
	}
	r.producers, r.producerMessageCounts = nil, map[string]int{}
	defer func() {
		var cpuTime time.Duration
		receivedCount, producerCount := 0, 0
		for _, p := range leaves {
			cpuTime, receivedCount = cpuTime+p.cpuTime, receivedCount+p.receivedCount
		}
		for _, count := range r.producerMessageCounts {
			producerCount += count
		}
		t.Logf("a leaf: %s of CPU, %d messages; a producer: %d messages", cpuTime/time.Duration(len(leaves)), receivedCount/len(leaves), producerCount/scaleProducerCount)
		if meanCount := receivedCount / len(leaves); meanCount > maxLeafMessageCount {
			t.Errorf("a leaf received %d messages, expected at most %d", meanCount, maxLeafMessageCount)
		}
		t.Log("messages to all producers:", r.producerMessageCounts)
	}()
	r.startAllNodes(20 * time.Second)
	r.waitForBlock(30*time.Second, "from the last start to a final block")
	count := len(r.finalityTimes)
	r.waitUntil(60*time.Second, "the next 8 blocks", func() bool { return len(r.finalityTimes) >= count+8 })
}
