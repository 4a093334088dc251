package model

import "testing"

func TestBodyStorageRule(t *testing.T) {
	checkHealingCases(t, []testCase[bodyModel]{
		{"segment synced before the prevote", "", false, bodyModel{needsSync: true, hasSegment: true}},
		{"segment synced later", deadlock, false, bodyModel{hasSegment: true}},
		{"body only in the index", deadlock, false, bodyModel{}},
	})
}

// bodyModel is one proposed block at 4 producers, which may lose their indexes at any time and keep their logs and segments.
// A prevote quorum in any log makes every later leader propose that block.
type bodyModel struct{ needsSync, hasSegment bool }

type bodyState struct {
	producers [4]bodyProducer
	isHealed  bool
}

type bodyProducer struct{ isInIndex, isInSegment, hasPrevoted bool }

func (bodyModel) getInitialState() (state bodyState) { return state }

func (m bodyModel) emitSteps(state bodyState, emit stepFunc[bodyState]) {
	if state.isHealed {
		return
	}
	for index, p := range state.producers {
		emitChange := func(isEnabled bool, action string, changed bodyProducer) {
			if next := state; isEnabled {
				next.producers[index] = changed
				emit(next, action, index, "")
			}
		}
		emitChange(true, "p# indexes the body", bodyProducer{true, p.isInSegment, p.hasPrevoted})
		emitChange(m.hasSegment, "p# syncs its segment", bodyProducer{p.isInIndex, true, p.hasPrevoted})
		emitChange(p.isInIndex && (p.isInSegment || !m.needsSync), "p# prevotes", bodyProducer{true, p.isInSegment, true})
		emitChange(true, "p# loses its index", bodyProducer{false, p.isInSegment, p.hasPrevoted})
	}
}

func (bodyModel) canonicalizeState(state bodyState) bodyState { return state }

func (bodyModel) listViolations(bodyState) []string { return nil }

func (bodyModel) healState(state bodyState) bodyState {
	state.isHealed = true
	return state
}

func (bodyModel) isComplete(healed bodyState) bool {
	prevoteCount := countMatches(healed.producers[:], func(p bodyProducer) bool { return p.hasPrevoted })
	holderCount := countMatches(healed.producers[:], func(p bodyProducer) bool { return p.isInIndex || p.isInSegment })
	return prevoteCount < getQuorum(len(healed.producers)) || holderCount > 0
}
