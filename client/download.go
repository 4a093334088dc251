package client

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"time"
)

const (
	// timePerByte is the time for which each byte of an answer counts as progress. It is that of 32 kbit/s,
	// so that four downloads can share a link of 128 kbit/s.
	timePerByte = time.Second / 4000
	// maxDownloadPause bounds how long earlier bytes count as progress. A TLS record takes that long at the same rate.
	maxDownloadPause = 4 * time.Second
)

type downloadObserverKey struct{}

// downloadObserver receives the size of each part of a large answer. isShared is set for the epochs that a request waits for.
// Small answers are not reported, so that no endpoint can prolong a read of an account or a receipt with its own answer.
type downloadObserver func(size int, isShared bool)

// withDownloadObserver returns a context whose requests report to observe, and to the observers of ctx.
func withDownloadObserver(ctx context.Context, observe downloadObserver) context.Context {
	return context.WithValue(ctx, downloadObserverKey{}, downloadObserver(func(size int, isShared bool) {
		observe(size, isShared)
		reportDownload(ctx, size, isShared)
	}))
}

func reportDownload(ctx context.Context, size int, isShared bool) {
	if observe, exists := ctx.Value(downloadObserverKey{}).(downloadObserver); exists && size > 0 {
		observe(size, isShared)
	}
}

// withDownloadTimer also returns a function for the time since the first byte of a large answer, or 0 without one.
func withDownloadTimer(ctx context.Context) (context.Context, func() time.Duration) {
	getArrivalTime := sync.OnceValue(time.Now)
	return withDownloadObserver(ctx, func(int, bool) { getArrivalTime() }), func() time.Duration { return time.Since(getArrivalTime()) }
}

// observedBody reports its bytes to the observers of ctx.
type observedBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b observedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	reportDownload(b.ctx, size, false)
	return size, err
}

// downloadProgress describes the bytes that the requests of one context have received.
type downloadProgress struct {
	size int
	// endTime is when those bytes cease to count as progress, and duration is the total time for which they count.
	endTime  time.Time
	duration time.Duration
}

// downloadMeter is safe for concurrent use.
type downloadMeter struct {
	mutex    sync.Mutex
	progress downloadProgress
	// hasOwnBytes is set once a byte was not shared.
	hasOwnBytes bool
	// maxExtension bounds the time that the bytes add to the timeout.
	maxExtension time.Duration
}

func (m *downloadMeter) limitExtension(maxExtension time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.maxExtension = maxExtension
}

func (m *downloadMeter) getExtension() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return min(m.progress.duration, m.maxExtension)
}

func (m *downloadMeter) addBytes(size int, isShared bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, p := time.Now(), &m.progress
	m.hasOwnBytes = m.hasOwnBytes || !isShared
	remaining := max(p.endTime.Sub(now), 0)
	extended := min(remaining+time.Duration(size)*timePerByte, maxDownloadPause)
	p.size, p.endTime, p.duration = p.size+size, now.Add(extended), p.duration+extended-remaining
}

// getProgress is zero while all bytes are shared, since a second request then costs little.
func (m *downloadMeter) getProgress() downloadProgress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.hasOwnBytes {
		return downloadProgress{}
	}
	return m.progress
}

// withDownloadTimeout is context.WithTimeout, except that the timeout excludes the time in which bytes count as progress.
// The cause of its end is context.DeadlineExceeded.
func withDownloadTimeout(ctx context.Context, timeout time.Duration) (context.Context, *downloadMeter, context.CancelFunc) {
	meter, deadline := &downloadMeter{maxExtension: math.MaxInt64}, time.Now().Add(timeout)
	ctx, cancel := context.WithCancelCause(withDownloadObserver(ctx, meter.addBytes))
	meter.mutex.Lock() // timer is set before its function can reset it
	defer meter.mutex.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		if remaining := time.Until(deadline.Add(meter.getExtension())); remaining > 0 && ctx.Err() == nil {
			timer.Reset(remaining)
		} else {
			cancel(context.DeadlineExceeded)
		}
	})
	return ctx, meter, func() {
		cancel(nil)
		timer.Stop()
	}
}

// getContextError is ctx.Err, but context.DeadlineExceeded also for a context of withDownloadTimeout.
func getContextError(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}
