package model

import (
	"fmt"
	"testing"
)

// heartbeatDelay is the grace periods that a heartbeat needs from the start of a suspicion's epoch: one for the host to
// learn of it, one for delivery and one until hosts require it.
const heartbeatDelay = 3

func TestUpdateTimestampRules(t *testing.T) {
	checkCases(t, epochClockState{}, []testCase[epochClockModel]{
		{name: "shortest epoch", model: epochClockModel{duration: 4, tolerance: 1}},
		{name: "default epoch", model: epochClockModel{duration: 24, tolerance: 1}},

		{"max_clock_drift_ms as the tolerance", liveBondEjected, false, epochClockModel{duration: 24, tolerance: 24}},
		{"no minimum duration", liveBondEjected, false, epochClockModel{duration: 2, tolerance: 1}},
	})
}

// epochClockModel lets producers choose every timestamp that hosts accept. Times are in grace periods.
type epochClockModel struct{ duration, tolerance int }

type epochClockState struct {
	// timestampAge is the real time since the current epoch's timestamp.
	timestampAge int
	// suspicionAge and updateCount count from the start of the epoch that suspects a live bond.
	isSuspected               bool
	suspicionAge, updateCount int
}

func (m epochClockModel) expandState(state epochClockState, emit emitFunc[epochClockState]) {
	if state.suspicionAge >= heartbeatDelay {
		return
	}
	next := state
	if next.timestampAge = min(state.timestampAge+1, m.duration+m.tolerance); state.isSuspected {
		next.suspicionAge++
	}
	emit(next, func() string { return "a grace period passes" })
	next = state
	next.isSuspected = true
	emit(next, func() string { return "an epoch that suspects the bond starts" })
	for offset := max(-m.tolerance, m.duration-state.timestampAge); offset <= m.tolerance; offset++ {
		next := state
		if next.timestampAge = -offset; state.isSuspected {
			next.updateCount++
		}
		emit(next, func() string { return fmt.Sprintf("an update's timestamp is %d ahead", offset) })
	}
}

func (epochClockModel) canonicalizeState(state epochClockState) epochClockState { return state }

func (epochClockModel) listViolations(state epochClockState) []string {
	return selectViolations(map[string]bool{liveBondEjected: state.updateCount >= suspicionEpochs}, "", liveBondEjected)
}
