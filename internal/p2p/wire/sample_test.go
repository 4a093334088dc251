package wire_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// evenNetwork is connected to the even peers, and counts the calls of IsConnected.
type evenNetwork struct {
	wire.Network
	callCount int
}

func (n *evenNetwork) IsConnected(peer wire.Peer) bool {
	n.callCount++
	return peer%2 == 0
}

func createPeers(count int) (peers []wire.Peer) {
	for peer := range wire.Peer(count) {
		peers = append(peers, peer)
	}
	return peers
}

func TestSampleHoldsDistinctConnectedPeers(t *testing.T) {
	random, peers := rand.New(rand.NewPCG(1, 2)), createPeers(10)
	for count := range 8 {
		sample := wire.SamplePeers((&evenNetwork{}).IsConnected, random, peers, count)
		distinct := slices.Compact(slices.Sorted(slices.Values(sample)))
		if len(sample) != min(count, 5) || len(distinct) != len(sample) || slices.ContainsFunc(sample, func(peer wire.Peer) bool { return peer%2 == 1 }) {
			t.Errorf("count %d: sample is %v, expected %d distinct even peers", count, sample, min(count, 5))
		}
	}
	if !slices.IsSorted(peers) {
		t.Errorf("peers was modified: %v", peers)
	}
}

func TestSampleIsUniformAndExaminesFewPeers(t *testing.T) {
	const sampleCount, sampleSize = 20_000, 5
	random, peers, network := rand.New(rand.NewPCG(1, 2)), createPeers(200), &evenNetwork{}
	frequencies := make([]int, len(peers)/2)
	for range sampleCount {
		for _, peer := range wire.SamplePeers(network.IsConnected, random, peers, sampleSize) {
			frequencies[peer/2]++
		}
	}
	if lowest, highest := slices.Min(frequencies), slices.Max(frequencies); lowest < 880 || highest > 1120 {
		t.Errorf("frequencies range from %d to %d, expected about 1000", lowest, highest)
	}
	if mean := network.callCount / sampleCount; mean > 2*sampleSize {
		t.Errorf("a sample examines %d peers, expected at most %d", mean, 2*sampleSize)
	}
}
