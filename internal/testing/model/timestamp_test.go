package model

import (
	"slices"
	"testing"
)

const refusedTimestamp = "seal of a timestamp that hosts refuse"

func TestTimestampRule(t *testing.T) {
	checkHealingCases(t, []testCase[timestampModel]{
		{"clocks of a pool quorum", "", false, timestampModel{answerCount: 3}},
		{"a cut link", "", false, timestampModel{answerCount: 3, cutLinkCount: 1, hasFallback: true}},
		{"a cut link without the earliest timestamp", deadlock, false, timestampModel{answerCount: 3, cutLinkCount: 1}},
		{"own clock only", refusedTimestamp, false, timestampModel{answerCount: 0}},
		{"one answer", refusedTimestamp, false, timestampModel{answerCount: 1}},
		{"every answer", deadlock, false, timestampModel{answerCount: 4}},
		{"restart without a query", deadlock, false, timestampModel{answerCount: 3, omitsQueries: true}},
		// This is a limit, not a mutation.
		{"clocks of all nodes ahead", refusedTimestamp, false, timestampModel{answerCount: 3, mayHostsBeAhead: true}},
	})
}

// The times of timestampModel are further apart than max_clock_drift_ms. 0 is no time.
const (
	parentTime uint8 = iota + 1
	timeAfterHalt
	futureTime
)

// timestampModel is the choice of one header's timestamp, by producers that share one clock.
type timestampModel struct {
	// answerCount of the 4 hosts must have reached a time.
	answerCount                   int
	omitsQueries, mayHostsBeAhead bool
	// cutLinkCount honest hosts cannot answer. hasFallback allows the earliest timestamp without answers.
	cutLinkCount int
	hasFallback  bool
}

type timestampState struct {
	// finalTime is the parent's timestamp plus the monotonic time since the producers' start.
	trueTime, finalTime, sealedTime uint8
	// answers has the dishonest host last.
	answers           [4]uint8
	isAhead, isHealed bool
}

func (timestampModel) getInitialState() timestampState {
	return timestampState{trueTime: parentTime, finalTime: parentTime}
}

func (m timestampModel) emitSteps(state timestampState, emit stepFunc[timestampState]) {
	if state.sealedTime != 0 {
		return
	}
	ownTime, hostTime := state.trueTime, state.trueTime
	if state.isAhead {
		ownTime = futureTime
	}
	if m.mayHostsBeAhead {
		hostTime = ownTime
	}
	emitChange := func(action string, actor int, change func(*timestampState)) {
		next := state
		change(&next)
		emit(next, action, actor, "")
	}
	for host := range 3 - m.cutLinkCount {
		if !m.omitsQueries {
			emitChange("h# answers", host, func(s *timestampState) { s.answers[host] = hostTime })
		}
	}
	if !state.isHealed {
		for answer := range futureTime + 1 {
			emitChange("the dishonest host answers time #", int(answer), func(s *timestampState) { s.answers[3] = answer })
		}
		emitChange("the clock steps", 0, func(s *timestampState) { s.isAhead = !s.isAhead })
		emitChange("producers restart", 0, func(s *timestampState) { s.finalTime, s.answers = parentTime, [4]uint8{} })
		emitChange("time passes while producers run", 0, func(s *timestampState) { s.finalTime, s.trueTime = s.finalTime+timeAfterHalt-s.trueTime, timeAfterHalt })
		emitChange("time passes while producers are suspended", 0, func(s *timestampState) { s.trueTime = timeAfterHalt })
	}
	if m.hasFallback {
		emitChange("producers seal the earliest timestamp", 0, func(s *timestampState) { s.sealedTime = parentTime })
	}
	quorumTime := futureTime
	if m.answerCount > 0 {
		quorumTime = slices.Sorted(slices.Values(state.answers[:]))[len(state.answers)-m.answerCount]
	}
	if timestamp := min(ownTime, max(state.finalTime, quorumTime)); ownTime <= state.finalTime || quorumTime != 0 {
		emitChange("producers seal time #", int(timestamp), func(s *timestampState) { s.sealedTime = timestamp })
	}
}

func (m timestampModel) canonicalizeState(state timestampState) timestampState {
	slices.Sort(state.answers[:3-m.cutLinkCount])
	return state
}

func (timestampModel) listViolations(state timestampState) []string {
	if state.sealedTime > state.trueTime {
		return []string{refusedTimestamp}
	}
	return nil
}

func (timestampModel) healState(state timestampState) timestampState {
	state.isAhead, state.isHealed, state.answers = false, true, [4]uint8{}
	return state
}

func (timestampModel) isComplete(healed timestampState) bool { return healed.sealedTime != 0 }
