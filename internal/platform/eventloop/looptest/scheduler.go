// Package looptest runs event loops on simulated time, for unit tests and the simulator.
//
// Everything runs on the goroutine that calls the Scheduler, and a seed determines the whole execution.
package looptest

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

// Scheduler holds the simulated clock and the pending events of all loops. It is not safe for concurrent use.
type Scheduler struct {
	random   *rand.Rand
	elapsed  time.Duration
	sequence uint64
	events   eventHeap
}

// Epoch is the time at which every Scheduler starts.
var Epoch = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// NewScheduler returns a scheduler whose clock reads Epoch.
func NewScheduler(seed uint64) *Scheduler {
	return &Scheduler{random: rand.New(rand.NewPCG(seed, 0))}
}

// Now returns the simulated time, without any loop's clock offset.
func (s *Scheduler) Now() time.Time { return Epoch.Add(s.elapsed) }

// Elapsed returns the simulated time since Epoch.
func (s *Scheduler) Elapsed() time.Duration { return s.elapsed }

// Random returns the seeded generator.
func (s *Scheduler) Random() *rand.Rand { return s.random }

// DrawDuration returns a seeded duration in [minimum, maximum].
func (s *Scheduler) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)+1))
}

// After runs callback once delay has elapsed, outside any loop. Events due at one time run in the order of the calls.
func (s *Scheduler) After(delay time.Duration, callback func()) {
	s.sequence++
	heap.Push(&s.events, event{due: s.elapsed + max(delay, 0), sequence: s.sequence, run: callback})
}

// RunFor runs the events of the next duration and advances the clock by duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds or timeout elapses, and reports whether condition holds.
// It evaluates condition before every event.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.elapsed + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].due > deadline {
			s.elapsed = deadline
			return condition()
		}
		next := heap.Pop(&s.events).(event)
		s.elapsed = next.due
		next.run()
	}
	return true
}

type event struct {
	due      time.Duration
	sequence uint64
	run      func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(event)) }
func (h *eventHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = event{}
	*h = (*h)[:lastIndex]
	return last
}
