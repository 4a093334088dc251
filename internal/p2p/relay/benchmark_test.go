package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// BenchmarkFullScale reports simulated time and traffic for 990 hosts with 20 checkers each and 100 buckets.
// The first block only trains the latency estimate. Run it with -benchtime=1x.
func BenchmarkFullScale(b *testing.B) {
	const blockCount = 3
	strategies := []Settings{
		{StrategyShards, 12, 16}, {StrategyShards, 12, 18}, {StrategyShards, 12, 32}, {StrategyShards, 6, 8},
		{StrategyTree, 12, 16}, {StrategyDirect, 12, 16},
	}
	for _, scenario := range []string{"healthy", "80ms", "silent30", "silent30-80ms", "slow10", "large"} {
		for _, settings := range strategies {
			if scenario == "large" && settings.Strategy == StrategyDirect {
				continue // It sends 6 GB per block and takes minutes.
			}
			b.Run(fmt.Sprintf("%s/%s-%d-%d", scenario, settings.Strategy, settings.DataShards, settings.TotalShards), func(b *testing.B) {
				cluster := createFullScaleCluster(b, scenario, settings)
				cluster.runBlock()
				producersBefore, before := cluster.sumStatistics()
				cluster.messageCount = 0
				var durations []time.Duration
				for range blockCount {
					durations = append(durations, cluster.runBlock())
				}
				producers, hosts := cluster.sumStatistics()
				producerBytes := float64(producers.PushedBytes+producers.ServedBytes-producersBefore.PushedBytes-producersBefore.ServedBytes) / blockCount
				hostBytes := float64(hosts.PushedBytes+hosts.ServedBytes-before.PushedBytes-before.ServedBytes) / blockCount
				b.ReportMetric(float64(slices.Max(durations).Milliseconds()), "worst-ms")
				b.ReportMetric(producerBytes/float64(cluster.payloadSize), "producer-ratio")
				b.ReportMetric((producerBytes+hostBytes)*8/1e6/float64(cluster.hostCount), "Mbit/host")
				b.ReportMetric(float64(cluster.messageCount)/blockCount/float64(cluster.hostCount), "messages/host")
				b.ReportMetric(float64(hosts.ProducerPulls-before.ProducerPulls)/blockCount, "producer-pulls")
			})
		}
	}
}

func createFullScaleCluster(b *testing.B, scenario string, settings Settings) *testCluster {
	options := newClusterOptions()
	options.hostCount, options.checkersPerHost, options.bucketCount = 990, 20, 100
	options.settings, options.hasSlowStart = settings, true
	options.getPayloadSize = func(bucket int) int {
		if scenario == "large" && bucket%10 == 0 {
			return 3_000_000
		}
		return 60_000
	}
	if scenario == "80ms" || scenario == "silent30-80ms" {
		options.roundTrip = 80 * time.Millisecond
	}
	cluster := newCluster(b, options)
	switch scenario {
	case "silent30", "silent30-80ms":
		cluster.markFaultyHosts(30)
		cluster.silenceFaultyPeers()
	case "slow10":
		for _, host := range cluster.markFaultyHosts(10) {
			cluster.extraDelay[host] = 300 * time.Millisecond
		}
	}
	return cluster
}

type discardingNetwork struct{}

func (discardingNetwork) Send(message wire.Message, _ ...wire.Peer) { wire.Encode(message) }
func (discardingNetwork) IsConnected(wire.Peer) bool                { return true }

// BenchmarkDistribute measures the time on a producer's loop from the seal to the last encoded message, at full scale.
func BenchmarkDistribute(b *testing.B) {
	cluster := createFullScaleCluster(b, "healthy", NewDefaultSettings())
	cluster.createBlock()
	distributor := cluster.distributors[0]
	distributor.Network = discardingNetwork{}
	distributor.Prepare(&cluster.header, cluster.buckets)
	cluster.scheduler.RunFor(time.Second)
	for b.Loop() {
		clear(distributor.blocks[0].requested)
		distributor.Distribute(&cluster.header, cluster.committees, cluster.buckets)
	}
}
