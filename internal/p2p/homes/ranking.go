// Package homes assigns each host to its nearest working producers.
//
// A host's Selector ranks the producers by the round trips that it measures, and sends that ranking to each. The first
// is the host's home. A producer's Table holds the rankings, from which it alone decides what to send to whom.
// A ranking affects only time, never what a node accepts. journal/home-producers.md has the argument.
//
// The methods of Selector and Table must be called on the node's event loop.
package homes

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Ranking holds each producer's index once, in order of preference. It is immutable.
type Ranking []uint8

// ProducerSet has bit i set for the producer with index i.
type ProducerSet uint64

// Has reports whether the set contains the producer with the given index.
func (s ProducerSet) Has(producer uint8) bool { return s>>producer&1 == 1 }

// NewDefaultRanking returns the order in which a host prefers equally near producers. Consecutive values of seed have
// consecutive first producers, and the rest is pseudorandom, so the members of any subset lead equally often.
func NewDefaultRanking(seed, producerCount int) Ranking {
	ranking := make(Ranking, producerCount)
	for rank := range ranking {
		ranking[rank] = uint8((seed + rank) % producerCount)
	}
	rest := ranking[1:]
	rand.New(rand.NewPCG(uint64(seed), 0)).Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return ranking
}

// FindFirst returns the highest ranked producer of candidates, or -1 if there is none.
func (r Ranking) FindFirst(candidates ProducerSet) int {
	for _, producer := range r {
		if candidates.Has(producer) {
			return int(producer)
		}
	}
	return -1
}

// TakeFirst returns the count highest ranked producers of candidates.
func (r Ranking) TakeFirst(count int, candidates ProducerSet) (taken ProducerSet) {
	for _, producer := range r {
		if count > 0 && candidates.Has(producer) {
			taken, count = taken|1<<producer, count-1
		}
	}
	return taken
}

// findRank returns the count of candidates that are ranked above producer.
func (r Ranking) findRank(producer int, candidates ProducerSet) (rank int) {
	for _, other := range r {
		if int(other) == producer {
			return rank
		} else if candidates.Has(other) {
			rank++
		}
	}
	return math.MaxInt
}

func (r Ranking) isPermutation(producerCount int) bool {
	var seen ProducerSet
	for _, producer := range r {
		seen |= 1 << producer
	}
	return len(r) == producerCount && seen == 1<<producerCount-1
}

// sortByRoundTrip returns r from the nearest producer to the farthest. Equally near ones keep their order.
func (r Ranking) sortByRoundTrip(getRoundTrip func(producer uint8) time.Duration) (sorted Ranking) {
	for remaining := slices.Clone(r); len(remaining) > 0; {
		index := FindNearest(remaining, getRoundTrip)
		sorted, remaining = append(sorted, remaining[index]), slices.Delete(remaining, index, index+1)
	}
	return sorted
}
