package looptest

import (
	"slices"
	"time"
)

// Loop is the eventloop.Loop of one simulated process. A restarted node gets a new Loop.
type Loop struct {
	// ClockOffset is added to Now. It does not affect Elapsed or timers.
	ClockOffset time.Duration
	// MinWorkDelay and MaxWorkDelay bound the seeded delay between a Go call and the execution of its work.
	// The completion is posted immediately after the work.
	MinWorkDelay, MaxWorkDelay time.Duration

	scheduler   *Scheduler
	isPaused    bool
	isStopped   bool
	deferred    []func() // Callbacks that became due while the loop was paused, in order.
	pendingWork []*func() func()
}

// NewLoop returns a running loop whose work takes 0 to 2 ms.
func (s *Scheduler) NewLoop() *Loop {
	return &Loop{scheduler: s, MaxWorkDelay: 2 * time.Millisecond}
}

// Now implements eventloop.Loop.
func (l *Loop) Now() time.Time { return l.scheduler.Now().Add(l.ClockOffset) }

// Elapsed implements eventloop.Loop.
func (l *Loop) Elapsed() time.Duration { return l.scheduler.Elapsed() }

// After implements eventloop.Loop.
func (l *Loop) After(delay time.Duration, callback func()) (cancel func()) {
	l.schedule(delay, func() {
		if callback != nil {
			callback()
		}
	})
	return func() { callback = nil }
}

// Post implements eventloop.Loop, except that it is not safe for concurrent use.
func (l *Loop) Post(callback func()) { l.schedule(0, callback) }

// Go implements eventloop.Loop.
func (l *Loop) Go(work func() (completion func())) {
	l.pendingWork = append(l.pendingWork, &work)
	l.schedule(l.scheduler.DrawDuration(l.MinWorkDelay, max(l.MinWorkDelay, l.MaxWorkDelay)), func() {
		index := slices.Index(l.pendingWork, &work)
		l.pendingWork = slices.Delete(l.pendingWork, index, index+1)
		if completion := work(); completion != nil {
			l.Post(completion)
		}
	})
}

func (l *Loop) schedule(delay time.Duration, callback func()) {
	l.scheduler.After(delay, func() {
		l.deferred = append(l.deferred, callback)
		l.runDeferred()
	})
}

func (l *Loop) runDeferred() {
	for len(l.deferred) > 0 && !l.isPaused && !l.isStopped {
		callback := l.deferred[0]
		l.deferred[0] = nil
		if len(l.deferred) == 1 {
			l.deferred = l.deferred[:0]
		} else {
			l.deferred = l.deferred[1:]
		}
		callback()
	}
	if l.isStopped {
		l.deferred = nil
	}
}

// Pause suspends the loop's callbacks and work, like SIGSTOP.
func (l *Loop) Pause() { l.isPaused = true }

// Resume ends a pause. Callbacks that became due meanwhile run in order, from the next scheduler event.
func (l *Loop) Resume() {
	l.isPaused = false
	l.scheduler.After(0, l.runDeferred)
}

// Stop ends the loop permanently, like SIGKILL: no callback, work or completion runs afterwards.
func (l *Loop) Stop() { l.isStopped = true }

// StopDuringWork stops the loop and runs its outstanding work without the completions. After
// storage.MemoryFileSystem.FailAfter, this simulates a crash in the middle of a write.
func (l *Loop) StopDuringWork() {
	l.Stop()
	pendingWork := l.pendingWork
	l.pendingWork = nil
	for _, work := range pendingWork {
		(*work)()
	}
}

// IsPaused reports whether the loop is paused.
func (l *Loop) IsPaused() bool { return l.isPaused }

// IsStopped reports whether the loop was stopped.
func (l *Loop) IsStopped() bool { return l.isStopped }
