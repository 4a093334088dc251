package blocksync

import "time"

const (
	// farLag is the lag from which a gateway takes blocks from its sources or from hosts, and not from both.
	farLag = 2 * time.Second
	// Sources that keep sending have sourceTrialTime to reduce the lag. Otherwise hosts are asked too, for hostTurnTime.
	sourceTrialTime = 10 * time.Second
	hostTurnTime    = 30 * time.Second
)

// progressSample holds the backlog's numbers at the start of a period, which lasts until the uptime end.
type progressSample struct {
	next, highest uint64
	end           time.Duration
}

// hasLagPersisted starts a new period if one has ended, and then reports whether the lag failed to decrease during it.
func (s *Syncer) hasLagPersisted(sample *progressSample, period time.Duration) bool {
	if !s.IsTimerDue(&sample.end, period) {
		return false
	}
	next, highest := s.Backlog.GetNextNumber(), s.Backlog.GetHighestNumber()
	hasPersisted := next <= sample.highest && next-sample.next <= highest-sample.highest
	sample.next, sample.highest = next, highest
	return hasPersisted
}

// sampleProgress makes a gateway ask hosts unless its lag decreases, whatever its sources claim or send. Far behind,
// one answer takes longer than rebuildDelay, and buckets of the same blocks would compete with it for the link.
func (s *Syncer) sampleProgress() {
	if !s.IsGateway {
		return
	}
	hasLagPersisted := s.hasLagPersisted(&s.shortSample, rebuildDelay)
	lag := time.Duration(s.Backlog.highest.Header.TimestampMS-s.Backlog.head.Header.TimestampMS) * time.Millisecond
	isSourceSending := s.arrivalUptime > 0 && s.Uptime < s.arrivalUptime+rebuildDelay
	if lag <= farLag || s.Backlog.GetHighestNumber() <= s.Backlog.GetNextNumber() || s.Uptime < s.hostTurnEnd {
		s.trialSample = progressSample{}
	} else if s.hasLagPersisted(&s.trialSample, sourceTrialTime) && isSourceSending {
		s.hostTurnEnd = s.Uptime + hostTurnTime
	} else if isSourceSending {
		s.rebuildEnd = 0
		return
	}
	if hasLagPersisted {
		s.extendRebuilding()
	}
}
