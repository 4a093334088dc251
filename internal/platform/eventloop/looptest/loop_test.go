package looptest

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
)

var _ eventloop.Loop = (*Loop)(nil)

func TestSeedDeterminesCompletionOrder(t *testing.T) {
	getOrder := func(seed uint64) (order []int) {
		scheduler := NewScheduler(seed)
		loop := scheduler.NewLoop()
		for index := range 20 {
			loop.Go(func() func() { return func() { order = append(order, index) } })
		}
		scheduler.RunFor(time.Second)
		return order
	}
	if first := getOrder(1); len(first) != 20 || !slices.Equal(first, getOrder(1)) || slices.Equal(first, getOrder(2)) {
		t.Fatalf("seed 1 gave %v, then %v; seed 2 gave %v", first, getOrder(1), getOrder(2))
	}
}

func TestPauseDefersCallbacksInOrder(t *testing.T) {
	scheduler := NewScheduler(1)
	loop := scheduler.NewLoop()
	var order []int
	loop.Pause()
	loop.Post(func() { order = append(order, 1) })
	loop.After(time.Second, func() { order = append(order, 2) })
	cancel := loop.After(time.Second, func() { order = append(order, -1) })
	scheduler.RunFor(time.Minute)
	if len(order) != 0 {
		t.Fatalf("a paused loop ran %v", order)
	}
	cancel()
	loop.Post(func() { order = append(order, 3) })
	loop.Resume()
	scheduler.RunFor(0)
	if !slices.Equal(order, []int{1, 2, 3}) {
		t.Fatalf("order = %v, expected [1 2 3]", order)
	}
}

func TestStopDuringWorkRunsWorkOnceAndNoCompletion(t *testing.T) {
	scheduler := NewScheduler(1)
	loop := scheduler.NewLoop()
	workCount := 0
	loop.Go(func() func() {
		workCount++
		return func() { t.Error("a completion ran on a stopped loop") }
	})
	loop.StopDuringWork()
	scheduler.RunFor(time.Second)
	if workCount != 1 {
		t.Fatalf("workCount = %d, expected 1", workCount)
	}
}
