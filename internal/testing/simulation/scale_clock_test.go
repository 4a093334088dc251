package simulation

import (
	"flag"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

var clockHostsFlag = flag.Int("clock-hosts", 1000, "hosts of TestClockQueriesAfterALongHaltAreSpread; 20000 is the full size")

// The producers were down for longer than the clocks may drift, so the next timestamp needs the clocks of a pool quorum.
// Hosts keep connecting meanwhile.
func TestClockQueriesAfterALongHaltAreSpread(t *testing.T) {
	const step = 100 * time.Millisecond
	t.Parallel()
	r := &scaleRun{scaleNetwork: newScaleNetwork(*clockHostsFlag, hostsWithOneChecker), T: t}
	r.waitForBlock(5*time.Second, "the first block")
	for _, p := range r.processes[:scaleProducerCount] {
		p.loop.Stop()
	}
	r.scheduler.RunFor(r.chain.GetGenesisEpoch().MaxClockDrift())
	r.producers, r.producerMessageCounts = nil, map[string]int{}
	for peer := range wire.Peer(scaleProducerCount) {
		r.startNode(peer)
	}
	startTime, blockCount, lastCount, peakCount := r.scheduler.Elapsed(), len(r.finalityTimes), 0, 0
	for stepCount := 1; len(r.finalityTimes) < blockCount+2; stepCount++ {
		if r.scheduler.Elapsed()-startTime > 10*time.Second {
			t.Fatalf("no final block after %s", r.scheduler.Elapsed()-startTime)
		}
		for _, p := range r.processes[:scaleProducerCount] {
			p.handler.HandleConnect(scaleProducerCount)
		}
		if r.scheduler.RunFor(step); stepCount%5 == 0 {
			count := r.producerMessageCounts["*wire.ClockAnswer"] / scaleProducerCount
			lastCount, peakCount = count, max(peakCount, count-lastCount)
		}
	}
	t.Logf("two blocks after %s; a producer received at most %d clock answers in 500 ms; all received %v", r.scheduler.Elapsed()-startTime, peakCount, r.producerMessageCounts)
	if peakCount == 0 || peakCount > *clockHostsFlag {
		t.Errorf("a producer received %d clock answers in 500 ms, expected 1 to %d", peakCount, *clockHostsFlag)
	}
	if age := r.finalityTimes[len(r.finalityTimes)-1]; age > 2*time.Second {
		t.Errorf("the last block's timestamp was %s old, expected a current one", age)
	}
}
