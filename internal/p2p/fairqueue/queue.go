// Package fairqueue divides the buffer and the throughput of a link among the origins of its envelopes.
package fairqueue

import (
	"cmp"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// Queue is a bounded, self-clocked fair queue. It serves each origin's values in order, and all waiting origins at the
// same rate in bytes. Its zero value is empty. It is not safe for concurrent use.
type Queue[V any] struct {
	size     int
	byOrigin map[wire.Peer]*flow[V]
	// flows holds the values of byOrigin in order of creation. None is empty.
	flows []*flow[V]
	// virtualTime is the finishTime of the last value that was taken.
	virtualTime uint64
}

type flow[V any] struct {
	origin       wire.Peer
	size, weight int
	entries      []entry[V]
}

type entry[V any] struct {
	value      V
	size       int
	finishTime uint64
}

// GetSize returns the total size of the values.
func (q *Queue[V]) GetSize() int { return q.size }

// GetOriginSize returns the total size of the values of origin.
func (q *Queue[V]) GetOriginSize(origin wire.Peer) int {
	if existing := q.byOrigin[origin]; existing != nil {
		return existing.size
	}
	return 0
}

// AddValue reports whether it has added value, whose size is positive. While the queue holds maxSize bytes, it first drops
// the newest value of the origin with the most bytes for its weight, unless that would be origin itself.
func (q *Queue[V]) AddValue(origin wire.Peer, weight int, value V, size, maxSize int) bool {
	for q.size >= maxSize {
		longest := slices.MaxFunc(q.flows, compareUsage)
		if compareUsage(longest, &flow[V]{size: q.GetOriginSize(origin) + size, weight: weight}) <= 0 {
			return false
		}
		last := len(longest.entries) - 1
		q.subtractSize(longest, longest.entries[last].size)
		longest.entries = slices.Delete(longest.entries, last, last+1)
	}
	target, startTime := q.byOrigin[origin], q.virtualTime
	if target != nil {
		startTime = target.entries[len(target.entries)-1].finishTime
	} else {
		if q.byOrigin == nil {
			q.byOrigin = map[wire.Peer]*flow[V]{}
		}
		target = &flow[V]{origin: origin, weight: weight}
		q.byOrigin[origin], q.flows = target, append(q.flows, target)
	}
	target.entries = append(target.entries, entry[V]{value, size, startTime + uint64(size)})
	target.size += size
	q.size += size
	return true
}

func compareUsage[V any](left, right *flow[V]) int {
	return cmp.Compare(int64(left.size)*int64(right.weight), int64(right.size)*int64(left.weight))
}

// TakeValue removes the next value. The queue must not be empty.
func (q *Queue[V]) TakeValue() V {
	next := slices.MinFunc(q.flows, func(left, right *flow[V]) int {
		return cmp.Compare(left.entries[0].finishTime, right.entries[0].finishTime)
	})
	first := next.entries[0]
	next.entries[0], next.entries, q.virtualTime = entry[V]{}, next.entries[1:], first.finishTime
	q.subtractSize(next, first.size)
	return first.value
}

func (q *Queue[V]) subtractSize(target *flow[V], size int) {
	q.size -= size
	if target.size -= size; target.size == 0 {
		delete(q.byOrigin, target.origin)
		q.flows = slices.DeleteFunc(q.flows, func(other *flow[V]) bool { return other == target })
	}
}
