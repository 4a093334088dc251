package inclusion

import "time"

const (
	// maxStepTime bounds what a slow host adds to the timers of lists.
	maxStepTime = 750 * time.Millisecond
	// processingLifetime is the time for which a processingSample counts.
	processingLifetime = 10 * time.Second
)

// processingSample is the time that this host took to verify and acknowledge its latest proposal. No author chooses it.
type processingSample struct{ duration, endTime time.Duration }

// getStepTime returns the time to allow until most hosts have handled one of a list's broadcasts. It grows with the
// pool, and while this host is slow: the others then probably are too (journal/list-cost.md).
func (s *componentState) getStepTime() time.Duration {
	stepTime := s.GetBroadcastTime()
	if s.Loop.Elapsed()-s.processing.endTime < processingLifetime {
		stepTime = max(stepTime, min(newSpacing+2*s.processing.duration, maxStepTime))
	}
	return stepTime
}
