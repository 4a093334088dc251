package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

// A slow download may be due to the link or to its endpoint. A probe tells which: it requests the same from another
// endpoint for a short time. Each probe starts at twice the age at which the last one ended, so that probes take a bounded
// share of a slow link, and in the end outlast any endpoint that sends junk.
const (
	firstProbeDelay  = 2 * time.Second
	minProbeDuration = 500 * time.Millisecond
	// probeDivisor divides the age of a call into the duration of its probe.
	probeDivisor = 4
)

// An endpoint that has answered in full is no longer probed, so its duration bounds the other downloads instead.
const (
	answerDurationFactor = 4
	// slowLinkExtension is added while the endpoints that have answered do not outnumber the remaining ones, since they may lie.
	// It is twice the time of the largest history page at 128 kbit/s.
	slowLinkExtension = time.Minute
)

// attempt is one call of a request of hedgeRequests.
type attempt struct {
	endpoint  *Endpoint
	meter     *downloadMeter
	cancel    context.CancelFunc
	startTime time.Time
	// sizeBeforeProbe is the size of the download at the start of the running probe.
	sizeBeforeProbe int
}

// attemptSet holds the endpoints of one call of hedgeRequests that have not failed.
type attemptSet struct {
	waiting []*Endpoint
	// running is in the order of the starts.
	running   []*attempt
	startTime time.Time
	// probeTime is when the running probe ends, or else when the next one starts.
	probeTime time.Time
	isProbing bool
	// isPinned is set if the call has one endpoint although the client has several producers, so that no probe can replace it.
	isPinned bool
	// answerDurations has the sorted durations of the attempts that failed after a whole large answer.
	answerDurations []time.Duration
}

// removeFailedAttempt removes the running attempt at index, which has ended with err.
func (s *attemptSet) removeFailedAttempt(index int, err error) {
	failed := s.running[index]
	s.running = slices.Delete(s.running, index, index+1)
	if failed.meter.getProgress().size > 0 && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled) {
		s.answerDurations = append(s.answerDurations, time.Since(failed.startTime))
		slices.Sort(s.answerDurations)
	}
	s.limitExtensions()
}

// limitExtensions bounds the timeouts of the running attempts by the median of answerDurations, or by slowLinkExtension if isPinned.
func (s *attemptSet) limitExtensions() {
	answerCount := len(s.answerDurations)
	var maxExtension time.Duration
	if answerCount > 0 {
		maxExtension = answerDurationFactor * s.answerDurations[answerCount/2]
	} else if !s.isPinned {
		return
	}
	if answerCount <= len(s.running)+len(s.waiting) {
		maxExtension += slowLinkExtension
	}
	for _, running := range s.running {
		running.meter.limitExtension(maxExtension)
	}
}

// getProgressEnd returns when no bytes of a running attempt count as progress any more.
func (s *attemptSet) getProgressEnd() (endTime time.Time) {
	for _, running := range s.running {
		if next := running.meter.getProgress().endTime; next.After(endTime) {
			endTime = next
		}
	}
	return endTime
}

// advanceProbe starts or ends a probe at probeTime. It reports whether the probe needs another attempt.
func (s *attemptSet) advanceProbe() (needsAttempt bool) {
	now := time.Now()
	age, receivingCount := now.Sub(s.startTime), 0
	for _, running := range s.running {
		if running.meter.getProgress().endTime.After(now) {
			receivingCount++
		}
	}
	if s.isProbing && receivingCount > 0 {
		s.cancelSlowerAttempts()
	}
	if s.isProbing = !s.isProbing && receivingCount > 0; !s.isProbing {
		s.probeTime = now.Add(age)
		return false
	}
	s.probeTime = now.Add(max(age/probeDivisor, minProbeDuration))
	for _, running := range s.running {
		running.sizeBeforeProbe = running.meter.getProgress().size
	}
	return receivingCount == 1
}

// cancelSlowerAttempts returns the attempts that are behind, and would stay behind at their rates of the probe, to the end of waiting.
func (s *attemptSet) cancelSlowerAttempts() {
	sizes := map[*attempt]int{}
	for _, running := range s.running {
		sizes[running] = running.meter.getProgress().size
	}
	predictSize := func(a *attempt) int { return sizes[a] + probeDivisor*(sizes[a]-a.sizeBeforeProbe) }
	best := slices.MaxFunc(s.running, func(a, b *attempt) int { return cmp.Compare(predictSize(a), predictSize(b)) })
	if sizes[best] == best.sizeBeforeProbe {
		return
	}
	s.running = slices.DeleteFunc(s.running, func(running *attempt) bool {
		isSlower := running != best && sizes[running] <= sizes[best]
		if isSlower {
			running.cancel()
			s.waiting = append(s.waiting, running.endpoint)
		}
		return isSlower
	})
}
