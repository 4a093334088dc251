package eventloop

import (
	"context"
	"sync"
	"time"
)

// Runner is the Loop of a running node: it uses the system clock and one goroutine per outstanding Go call.
type Runner struct {
	startTime time.Time

	mutex     sync.Mutex
	queue     []func()
	isStopped bool

	wake chan struct{}
	work sync.WaitGroup
}

// NewRunner returns a loop that queues callbacks until Run is called.
// Before Run, the goroutine that will call Run counts as being on the loop.
func NewRunner() *Runner {
	return &Runner{startTime: time.Now(), wake: make(chan struct{}, 1)}
}

// Run runs callbacks on the calling goroutine until ctx is cancelled. It then discards the queued callbacks and
// waits for outstanding Go work, so that the caller may close the storage that the work uses.
func (r *Runner) Run(ctx context.Context) {
	var batch []func()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-r.wake:
		}
		r.mutex.Lock()
		batch, r.queue = r.queue, batch[:0]
		r.mutex.Unlock()
		for index := 0; index < len(batch) && ctx.Err() == nil; index++ {
			batch[index]()
		}
		clear(batch)
	}
	r.mutex.Lock()
	r.isStopped, r.queue = true, nil
	r.mutex.Unlock()
	r.work.Wait()
}

// Now implements Loop.
func (r *Runner) Now() time.Time { return time.Now() }

// Elapsed implements Loop.
func (r *Runner) Elapsed() time.Duration { return time.Since(r.startTime) }

// After implements Loop.
func (r *Runner) After(delay time.Duration, callback func()) (cancel func()) {
	// Only the loop accesses callback, so a timer that fired before cancel still has no effect.
	timer := time.AfterFunc(delay, func() {
		r.Post(func() {
			if callback != nil {
				callback()
			}
		})
	})
	return func() {
		callback = nil
		timer.Stop()
	}
}

// Go implements Loop.
func (r *Runner) Go(work func() (completion func())) {
	r.work.Go(func() {
		if completion := work(); completion != nil {
			r.Post(completion)
		}
	})
}

// Post implements Loop. It discards callback once Run has stopped.
func (r *Runner) Post(callback func()) {
	r.mutex.Lock()
	if !r.isStopped {
		r.queue = append(r.queue, callback)
	}
	isFirst := len(r.queue) == 1
	r.mutex.Unlock()
	if isFirst {
		select {
		case r.wake <- struct{}{}:
		default:
		}
	}
}
