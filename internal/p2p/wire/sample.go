package wire

import (
	"iter"
	"math/rand/v2"
)

// SamplePeers returns up to count distinct eligible peers, drawn uniformly from peers, which it does not modify.
func SamplePeers(isEligible func(Peer) bool, random *rand.Rand, peers []Peer, count int) []Peer {
	var sample []Peer
	if count > 0 {
		for peer := range ShufflePeers(isEligible, random, peers) {
			if sample = append(sample, peer); len(sample) == count {
				break
			}
		}
	}
	return sample
}

// ShufflePeers yields the eligible elements of peers in uniformly random order, for callers that filter the sample
// or have their own stop condition. Each peer that it examines costs O(1).
func ShufflePeers(isEligible func(Peer) bool, random *rand.Rand, peers []Peer) iter.Seq[Peer] {
	return func(yield func(Peer) bool) {
		// This is a Fisher-Yates shuffle whose writes go to overlay.
		overlay := map[int]Peer{}
		getPeer := func(index int) Peer {
			if peer, exists := overlay[index]; exists {
				return peer
			}
			return peers[index]
		}
		for lastIndex := len(peers) - 1; lastIndex >= 0; lastIndex-- {
			index := random.IntN(lastIndex + 1)
			if peer := getPeer(index); isEligible(peer) && !yield(peer) {
				return
			}
			overlay[index] = getPeer(lastIndex)
		}
	}
}
