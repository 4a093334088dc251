package model

import "testing"

func TestBodyStorageRule(t *testing.T) {
	checkHealingCases(t, []testCase[bodyModel]{
		{"body file synced before the prevote", "", false, bodyModel{needsFile: true, hasFile: true}},
		{"body file written later", deadlock, false, bodyModel{hasFile: true}},
		{"body only in the database", deadlock, false, bodyModel{}},
	})
}

// bodyModel is one proposed block at 4 producers, which may lose their databases at any time and keep their logs.
// A prevote quorum in any log makes every later leader propose that block.
type bodyModel struct{ needsFile, hasFile bool }

type bodyState struct {
	producers [4]bodyProducer
	isHealed  bool
}

type bodyProducer struct{ isInDatabase, isInFile, hasPrevoted bool }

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
		emitChange(true, "p# syncs the body to its database", bodyProducer{true, p.isInFile, p.hasPrevoted})
		emitChange(m.hasFile, "p# syncs its body file", bodyProducer{p.isInDatabase, true, p.hasPrevoted})
		emitChange(p.isInDatabase && (p.isInFile || !m.needsFile), "p# prevotes", bodyProducer{true, p.isInFile, true})
		emitChange(true, "p# loses its database", bodyProducer{false, p.isInFile, p.hasPrevoted})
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
	holderCount := countMatches(healed.producers[:], func(p bodyProducer) bool { return p.isInDatabase || p.isInFile })
	return prevoteCount < getQuorum(len(healed.producers)) || holderCount > 0
}
