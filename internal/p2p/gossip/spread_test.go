package gossip

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

type spreadScenario struct {
	nodeCount, finderCount, size int
	oneWayDelay                  time.Duration
	// fault is what the last 30% of the nodes do: "none", "silent", or "offers" (offer the proof to everyone, then stay silent).
	fault     string
	pushCount int
}

// measureSpread returns the simulated time until every honest node has the proof, and the copies sent per honest node.
func measureSpread(t testing.TB, seed uint64, scenario spreadScenario) (time.Duration, float64) {
	c := newCluster(t, seed, scenario.nodeCount)
	c.network.MinDelay, c.network.MaxDelay = scenario.oneWayDelay, scenario.oneWayDelay+time.Millisecond
	honest, block := c.nodes, buildInvalidBlock(1, scenario.size)
	if scenario.fault != "none" {
		honest = c.nodes[:len(c.nodes)*7/10]
	}
	record := NewFraudProofMessage(block.BuildFraudProof(0))
	for _, node := range c.nodes[len(honest):] {
		node.loop.Stop()
		if scenario.fault == "offers" {
			notice := &wire.GossipNotice{Offers: []wire.GossipOffer{{Key: record.Key, Size: uint32(len(record.Data))}}}
			node.endpoint.Send(notice, slices.Concat(positions.ListProducers(c.chain), positions.ListHosts(c.chain))...)
		}
	}
	// Each uplink carries 1 Gbit/s, and each verification and sync takes 5 ms plus 25 ms per MB.
	copyCount, busyUntil := 0, make([]time.Duration, len(c.nodes))
	c.network.ExtraDelay = func(sender, _ wire.Peer, message wire.Message) time.Duration {
		sent, isRecord := message.(*wire.GossipRecord)
		if !isRecord {
			return 0
		}
		copyCount++
		busyUntil[sender] = max(busyUntil[sender], c.scheduler.Elapsed()) + time.Duration(8*len(sent.Data))
		return busyUntil[sender] - c.scheduler.Elapsed()
	}
	for index, node := range honest {
		node.pushCount, node.loop.MinWorkDelay = scenario.pushCount, 5*time.Millisecond+time.Duration(25*scenario.size)
		node.loop.MaxWorkDelay = node.loop.MinWorkDelay
		if index < scenario.finderCount {
			node.PublishFraudProof(block.BuildFraudProof(index % 4))
		}
	}
	start, informedCount := c.scheduler.Elapsed(), 0
	if !c.scheduler.RunUntil(time.Minute, func() bool {
		for informedCount < len(honest) && honest[informedCount].fraudCount > 0 {
			informedCount++
		}
		return informedCount == len(honest)
	}) {
		t.Fatalf("node %d has no proof after a minute", informedCount)
	}
	elapsed := c.scheduler.Elapsed() - start
	c.scheduler.RunFor(10 * time.Second)
	for peer, node := range honest {
		if node.fraudCount != 1 || len(node.pulls) > 0 {
			t.Fatalf("node %d fired OnFraud %d times and has %d pulls, expected 1 and 0", peer, node.fraudCount, len(node.pulls))
		}
	}
	return elapsed, float64(copyCount) / float64(len(honest))
}

func TestEveryHonestNodeGetsTheProofOnceWithFewCopies(t *testing.T) {
	for _, test := range []struct {
		scenario spreadScenario
		limit    time.Duration
	}{
		{spreadScenario{300, 1, 60_000, time.Millisecond, "silent", defaultPushCount}, 150 * time.Millisecond},
		{spreadScenario{300, 1, 60_000, time.Millisecond, "offers", defaultPushCount}, 300 * time.Millisecond},
		{spreadScenario{300, 60, 60_000, 40 * time.Millisecond, "offers", defaultPushCount}, 600 * time.Millisecond},
		{spreadScenario{30, 1, 4 << 20, time.Millisecond, "offers", defaultPushCount}, 2 * time.Second},
	} {
		if elapsed, copies := measureSpread(t, 1, test.scenario); elapsed > test.limit || copies > 8 {
			t.Errorf("%+v takes %s of simulated time and %.1f copies per node, limits are %s and 8", test.scenario, elapsed, copies, test.limit)
		}
	}
}

// BenchmarkSpread reports the figures of journal/fraud-proofs.md. Run it with -benchtime 1x.
func BenchmarkSpread(b *testing.B) {
	const fast, slow = time.Millisecond, 40 * time.Millisecond
	for _, scenario := range []spreadScenario{
		{1000, 1, 60_000, fast, "none", 0}, {1000, 1, 60_000, fast, "none", 4},
		{1000, 1, 60_000, fast, "silent", 0}, {1000, 1, 60_000, fast, "silent", 4},
		{1000, 1, 60_000, fast, "offers", 0}, {1000, 1, 60_000, fast, "offers", 4}, {1000, 1, 60_000, fast, "offers", 8},
		{1000, 140, 60_000, fast, "offers", 0}, {1000, 140, 60_000, fast, "offers", 4},
		{1000, 1, 60_000, slow, "offers", 0}, {1000, 1, 60_000, slow, "offers", 4},
		{1000, 140, 60_000, slow, "offers", 0}, {1000, 140, 60_000, slow, "offers", 4},
		{1000, 140, 4 << 20, fast, "none", 4}, {1000, 140, 4 << 20, fast, "offers", 4}, {1000, 1, 4 << 20, fast, "none", 4},
	} {
		b.Run(fmt.Sprint(scenario), func(b *testing.B) {
			var worstElapsed time.Duration
			var worstCopies float64
			for seed := range uint64(3) {
				elapsed, copies := measureSpread(b, seed, scenario)
				worstElapsed, worstCopies = max(worstElapsed, elapsed), max(worstCopies, copies)
			}
			b.ReportMetric(float64(worstElapsed.Milliseconds()), "simulated-ms")
			b.ReportMetric(worstCopies, "copies/node")
		})
	}
}
