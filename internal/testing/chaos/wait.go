package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const pollInterval = 10 * time.Millisecond

// Sleep is timing.Sleep that returns the cause if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) error {
	timing.Sleep(ctx, duration)
	return context.Cause(ctx)
}

// WaitUntil polls isDone. Its error names description, which completes "waiting for".
func WaitUntil(ctx context.Context, description string, isDone func() bool) error {
	for !isDone() {
		if err := Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("waiting for %s: %w", description, err)
		}
	}
	return nil
}

// runForEach calls work for all items concurrently, and joins the errors.
func runForEach[T any](items []T, work func(T) error) error {
	errs := make([]error, len(items))
	var group sync.WaitGroup
	for index, item := range items {
		group.Go(func() { errs[index] = work(item) })
	}
	group.Wait()
	return errors.Join(errs...)
}
