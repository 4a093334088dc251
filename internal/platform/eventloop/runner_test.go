package eventloop

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallbacksRunInOrderAndCancelledTimersDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		runner := NewRunner()
		var events []string
		cancel := runner.After(time.Second, func() { events = append(events, "cancelled") })
		runner.Post(func() {
			events = append(events, "first")
			<-time.After(2 * time.Second) // The timer fires and queues its callback meanwhile.
			cancel()
		})
		runner.Post(func() { events = append(events, "second") })
		runner.After(3*time.Second, func() {
			runner.Go(func() func() {
				return func() { events = append(events, "completion"); stop() }
			})
		})
		runner.Run(ctx)
		if expected := []string{"first", "second", "completion"}; !slices.Equal(events, expected) {
			t.Fatalf("events = %v, expected %v", events, expected)
		}
	})
}

func TestRunWaitsForOutstandingWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		runner := NewRunner()
		isFinished := false
		runner.Go(func() func() {
			stop()
			<-time.After(time.Hour)
			isFinished = true
			return func() { t.Error("a completion ran after shutdown") }
		})
		runner.Run(ctx)
		if !isFinished {
			t.Fatal("Run returned before the work finished")
		}
	})
}
