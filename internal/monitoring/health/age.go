package health

import "time"

const (
	// lagSlack is how far, beyond one block interval, header time may fall behind monotonic time from one head to the next.
	lagSlack = time.Second
	// settleTimeout is the time within which queued messages arrive and peers reconnect.
	settleTimeout = 3 * time.Second
)

// ageEstimator estimates the age of the head: the monotonic time since it arrived, plus its lag if it arrived late,
// as one does that was queued while the node was down, paused or cut off. Timestamps can only add to the age.
type ageEstimator struct {
	maxLag time.Duration
	// arrivalTime is the monotonic time at which the head arrived, and timestamp is the head's.
	// At the start they are the readings of the two clocks, which is the only use of the wall clock.
	arrivalTime time.Duration
	timestamp   time.Time
	// lag is how far header time has fallen behind monotonic time since the last head that was not late.
	lag    time.Duration
	isLate bool
	// settleTime is the monotonic time since which late heads have had a steady lag, and settleLag was the lag then.
	settleTime, settleLag time.Duration
	// isCalibrated is set by the first head whose timestamp is not in the future. Such a timestamp could hide any lag.
	isCalibrated bool
}

func (e *ageEstimator) getAge(now time.Duration) time.Duration { return now - e.arrivalTime + e.lag }

// observeHead runs when a new head arrives. A lag that stays steady for settleTimeout comes from a wrong clock or a
// slow chain, not from a queue, and is discarded.
func (e *ageEstimator) observeHead(timestamp time.Time, now time.Duration) {
	lag := e.getAge(now) - timestamp.Sub(e.timestamp)
	isSteady := e.isLate && lag <= e.lag+e.maxLag && lag >= e.settleLag-e.maxLag
	e.arrivalTime, e.timestamp, e.lag, e.isCalibrated = now, timestamp, lag, e.isCalibrated || lag >= -e.maxLag
	if lag <= e.maxLag || isSteady && now-e.settleTime >= settleTimeout {
		e.lag, e.isLate = 0, false
	} else if !isSteady {
		e.markLate(now)
	}
}

func (e *ageEstimator) markLate(now time.Duration) {
	e.isLate, e.settleTime, e.settleLag = true, now, e.getAge(now)
}
