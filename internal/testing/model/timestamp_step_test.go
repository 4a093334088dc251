package model

import (
	"math/bits"
	"testing"
)

func TestTimestampRuleDuringAShortStep(t *testing.T) {
	checkHealingCases(t, []testCase[shortStepModel]{
		{"4 producers", "", false, shortStepModel{producerCount: 4, maxRestartCount: 2}},
		{"8 producers", "", false, shortStepModel{producerCount: 8, maxRestartCount: 5}},
		{"heartbeats count during the step", refusedTimestamp, false, shortStepModel{producerCount: 4, maxRestartCount: 2, acceptsHeartbeats: true}},
		// This is a limit, not a mutation.
		{"a quorum restarts", refusedTimestamp, false, shortStepModel{producerCount: 4, maxRestartCount: 3}},
	})
}

// shortStepModel is the choice of one header's timestamp while every clock is ahead for less than 30 s.
// A producer that restarts during the step has not seen it.
type shortStepModel struct {
	producerCount, maxRestartCount int
	acceptsHeartbeats              bool
}

type shortStepState struct {
	// Each set has one bit for each producer. The reference time of those in confirmed is futureTime.
	restarted, confirmed, futurePrevoters uint8
	sealedTime                            uint8
	isHealed                              bool
}

func (shortStepModel) getInitialState() shortStepState { return shortStepState{} }

func (m shortStepModel) emitSteps(state shortStepState, emit stepFunc[shortStepState]) {
	if state.sealedTime != 0 {
		return
	}
	emitChange := func(action string, actor int, change func(*shortStepState)) {
		next := state
		change(&next)
		emit(next, action, actor, "")
	}
	faultLimit := (m.producerCount - 1) / 3
	for producer := 0; producer < m.producerCount && !state.isHealed; producer++ {
		bit := uint8(1) << producer
		hasRestarted := state.restarted&bit != 0
		if hasRestarted {
			emitChange("hosts confirm the time of p#", producer, func(s *shortStepState) { s.confirmed |= bit })
		} else if bits.OnesCount8(state.restarted) < m.maxRestartCount {
			emitChange("p# restarts", producer, func(s *shortStepState) { s.restarted |= bit })
		}
		if state.confirmed&bit != 0 || (hasRestarted || m.acceptsHeartbeats) && bits.OnesCount8(state.confirmed&^bit) > faultLimit {
			emitChange("p# prevotes the future time", producer, func(s *shortStepState) { s.futurePrevoters |= bit })
		}
	}
	if bits.OnesCount8(state.futurePrevoters) >= m.producerCount-faultLimit {
		emitChange("producers seal the future time", 0, func(s *shortStepState) { s.sealedTime = futureTime })
	} else {
		emitChange("producers seal the reference time of one that saw the step", 0, func(s *shortStepState) { s.sealedTime = parentTime })
	}
}

func (shortStepModel) canonicalizeState(state shortStepState) shortStepState { return state }

func (shortStepModel) listViolations(state shortStepState) []string {
	if state.sealedTime == futureTime {
		return []string{refusedTimestamp}
	}
	return nil
}

func (shortStepModel) healState(state shortStepState) shortStepState {
	state.isHealed = true
	return state
}

func (shortStepModel) isComplete(healed shortStepState) bool { return healed.sealedTime != 0 }
