package client

import (
	"context"
	"errors"
	"io"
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

// withDownloadObserver returns a context whose requests pass the size of each part of a successful answer to observe,
// and to the observers of ctx.
func withDownloadObserver(ctx context.Context, observe func(size int)) context.Context {
	return context.WithValue(ctx, downloadObserverKey{}, func(size int) {
		observe(size)
		reportDownload(ctx, size)
	})
}

func reportDownload(ctx context.Context, size int) {
	if observe, exists := ctx.Value(downloadObserverKey{}).(func(int)); exists && size > 0 {
		observe(size)
	}
}

// observedBody reports its bytes to the observers of ctx.
type observedBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b observedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	reportDownload(b.ctx, size)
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
}

func (m *downloadMeter) addBytes(size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, p := time.Now(), &m.progress
	remaining := max(p.endTime.Sub(now), 0)
	extended := min(remaining+time.Duration(size)*timePerByte, maxDownloadPause)
	p.size, p.endTime, p.duration = p.size+size, now.Add(extended), p.duration+extended-remaining
}

func (m *downloadMeter) getProgress() downloadProgress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.progress
}

// withDownloadTimeout is context.WithTimeout, except that the timeout excludes the time in which bytes count as progress.
// The cause of its end is context.DeadlineExceeded.
func withDownloadTimeout(ctx context.Context, timeout time.Duration) (context.Context, *downloadMeter, context.CancelFunc) {
	meter, deadline := &downloadMeter{}, time.Now().Add(timeout)
	ctx, cancel := context.WithCancelCause(withDownloadObserver(ctx, meter.addBytes))
	meter.mutex.Lock() // timer is set before its function can reset it
	defer meter.mutex.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		if remaining := time.Until(deadline.Add(meter.getProgress().duration)); remaining > 0 && ctx.Err() == nil {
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
