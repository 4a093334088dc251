package simulation

import (
	"flag"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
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

// One leaf stays down after every node has restarted, so no host ever has every answer. Three producers are down too, so finality stalls.
func TestRestartedHostsGetNoSurveyResultsOnceTheyHaveAQuorum(t *testing.T) {
	const hostCount = 300
	t.Parallel()
	r := &scaleRun{scaleNetwork: newScaleNetwork(hostCount, hostsWhole), T: t}
	r.waitForBlock(30*time.Second, "from the last first start to a final block")
	for peer := range wire.Peer(len(r.processes)) {
		r.killNode(peer)
	}
	r.producers = nil
	for peer := wire.Peer(3); int(peer) < len(r.processes)-1; peer++ {
		r.startNode(peer)
		r.connectNode(peer)
	}
	r.scheduler.RunFor(8 * time.Second)
	r.producerMessageCounts = map[string]int{}
	r.scheduler.RunFor(3 * time.Second)
	if requestCount, resultCount := r.producerMessageCounts["*wire.SurveyRequest"], r.producerMessageCounts["*wire.SurveyResult"]; requestCount == 0 || resultCount > 0 {
		t.Errorf("the producers got %d survey requests and %d results to forward, expected some requests and no result", requestCount, resultCount)
	}
	t.Log("messages to all producers:", r.producerMessageCounts)
	for peer := range wire.Peer(3) {
		r.startNode(peer)
		r.connectNode(peer)
	}
	r.waitForBlock(30*time.Second, "from the producers' start to a final block")
}
