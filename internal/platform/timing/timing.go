// Package timing waits on the real clock, outside the state machines. Those use package eventloop.
package timing

import (
	"context"
	"time"
)

// Sleep returns after delay, or at the end of ctx.
func Sleep(ctx context.Context, delay time.Duration) {
	if delay <= 0 {
		return
	}
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
}
