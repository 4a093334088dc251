package blocksync

import "time"

const (
	// farLag is the lag from which a gateway takes blocks from its sources or from hosts, and not from both.
	farLag = 2 * time.Second
	// Sources that keep sending have one trialPeriod to supply 1.5 times the chain's blocks. Otherwise hosts are asked too,
	// for hostTurnTime. A period that is a fifth slower with them shows that the own link is the limit, and ends that for hostPauseTime.
	trialPeriod   = 10 * time.Second
	hostTurnTime  = 3 * trialPeriod
	hostPauseTime = 6 * trialPeriod
)

// progressSample holds the backlog's numbers at the start of a period, which lasts until the uptime end.
type progressSample struct {
	next, highest uint64
	end           time.Duration
}

// progress is the count of blocks that were committed in a period, and of those that became final.
type progress struct{ committedCount, finalCount uint64 }

// hostFallback is the state of sampleProgress. Its times are uptimes.
type hostFallback struct {
	shortSample, trialSample  progressSample
	hostTurnEnd, hostPauseEnd time.Duration
	// sourcesCount is the committedCount of the period before the hosts' turn.
	sourcesCount uint64
}

// measureProgress starts a new period if one has ended, and returns its progress if the node was behind at its start.
func (s *Syncer) measureProgress(sample *progressSample, period time.Duration) *progress {
	if !s.IsTimerDue(&sample.end, period) {
		return nil
	}
	previous := *sample
	if sample.next, sample.highest = s.Backlog.GetNextNumber(), s.Backlog.GetHighestNumber(); sample.next > previous.highest {
		return nil
	}
	return &progress{sample.next - previous.next, sample.highest - previous.highest}
}

// sampleProgress makes a gateway ask hosts unless its lag decreases, whatever its sources claim or send. Far behind,
// one answer takes longer than rebuildDelay, and buckets of the same blocks would compete with it for the link.
func (s *Syncer) sampleProgress() {
	if !s.IsGateway {
		return
	}
	short := s.measureProgress(&s.shortSample, rebuildDelay)
	lag := time.Duration(s.Backlog.highest.Header.TimestampMS-s.Backlog.head.Header.TimestampMS) * time.Millisecond
	isFar := lag > farLag && s.Backlog.GetHighestNumber() > s.Backlog.GetNextNumber()
	if !isFar {
		s.trialSample = progressSample{}
	} else if trial := s.measureProgress(&s.trialSample, trialPeriod); trial != nil {
		s.finishTrial(trial)
	}
	switch isSourceSending := s.arrivalUptime > 0 && s.Uptime < s.arrivalUptime+rebuildDelay; {
	case isFar && s.Uptime < s.hostTurnEnd:
		s.extendRebuilding()
	case isFar && isSourceSending:
		s.rebuildEnd = 0
	case short != nil && short.committedCount <= short.finalCount:
		s.extendRebuilding()
	}
}

func (s *Syncer) finishTrial(trial *progress) {
	switch hadHostTurn := s.Uptime-trialPeriod/2 < s.hostTurnEnd; {
	case hadHostTurn && s.sourcesCount > trial.finalCount && 5*trial.committedCount < 4*s.sourcesCount:
		s.hostTurnEnd, s.hostPauseEnd = 0, s.Uptime+hostPauseTime
	case hadHostTurn:
	case trial.committedCount <= trial.finalCount || 2*trial.committedCount < 3*trial.finalCount && s.Uptime >= s.hostPauseEnd:
		s.hostTurnEnd, s.sourcesCount = s.Uptime+hostTurnTime, trial.committedCount
	}
}
