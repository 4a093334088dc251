package model

import (
	"fmt"
	"testing"
)

// The configuration model has two configurations with one sequence, each with new producers, over any count of epochs.
// An approval needs both of two honest hosts, because the dishonest stake is silent. Each host requires a configuration
// as soon as it holds one. A new producer may also deposit with its node key.
const (
	noApprovableUpdate  = "no update can be approved"
	producersCannotSeal = "an epoch's producers hold no working shares"
	secondConfiguration = "two configurations of one sequence apply"
	producerIsHost      = "one node key is a producer's and a bond's"
	producersReplaced   = "a configuration applies although the other host holds its rival"
)

func TestConfigurationRules(t *testing.T) {
	checkCases(t, configurationState{}, []testCase[configurationModel]{
		{name: "rules", model: configurationModel{}},
		// This state must be reachable.
		{"rival configurations", producersReplaced, false, configurationModel{reportsReplacement: true}},

		{"no seal of the new producers", producersCannotSeal, false, configurationModel{needsNoSeal: true}},
		{"no sequence", secondConfiguration, false, configurationModel{ignoresSequence: true}},
		{"each host requires its own", noApprovableUpdate, false, configurationModel{requiresOwn: true}},
		{"checked against the next table", noApprovableUpdate, false, configurationModel{checksNextTable: true}},
		{"notice kept across a boundary unchecked", noApprovableUpdate, false, configurationModel{keepsNotices: true}},
		{"deposits checked against the old producers", producerIsHost, false, configurationModel{checksOldProducers: true}},
	})
}

type configurationModel struct {
	reportsReplacement bool

	needsNoSeal, ignoresSequence, requiresOwn, checksNextTable, keepsNotices, checksOldProducers bool
}

// configurationState's arrays are indexed by configuration, from 1. Index 0 stands for none.
type configurationState struct {
	isSigned, hasShares, isKeyQueued, isKeyBonded [3]bool
	// held is each host's notice.
	held                  [2]uint8
	current, appliedCount uint8
	hadRival              bool
}

// isValid is a host's check of a notice, against the current table.
func (m configurationModel) isValid(state *configurationState, configuration uint8) bool {
	return state.isSigned[configuration] && (state.hasShares[configuration] || m.needsNoSeal) && !state.isKeyBonded[configuration] &&
		(state.appliedCount == 0 || m.ignoresSequence)
}

func (m configurationModel) isApproved(state *configurationState, configuration uint8) bool {
	for _, held := range state.held {
		if held != 0 && (configuration == 0 || m.requiresOwn && configuration != held) {
			return false
		}
	}
	return configuration == 0 || m.isValid(state, configuration) && (!m.checksNextTable || !state.isKeyQueued[configuration])
}

func (m configurationModel) expandState(state configurationState, emit emitFunc[configurationState]) {
	for configuration := range uint8(3) {
		emitIf := func(isEnabled bool, description string, edit func(*configurationState)) {
			if next := state; isEnabled {
				edit(&next)
				emit(next, func() string { return fmt.Sprintf(description, configuration) })
			}
		}
		emitIf(m.isApproved(&state, configuration), "an update applies configuration %d", func(s *configurationState) { m.applyUpdate(s, configuration) })
		if configuration == 0 {
			continue
		}
		emitIf(true, "a pool quorum signs configuration %d", func(s *configurationState) { s.isSigned[configuration] = true })
		emitIf(true, "the producers of configuration %d finish their key ceremony", func(s *configurationState) { s.hasShares[configuration] = true })
		emitIf(true, "a producer of configuration %d deposits", func(s *configurationState) { s.isKeyQueued[configuration] = true })
		for host, held := range state.held {
			emitIf(held == 0 && m.isValid(&state, configuration), "a host receives configuration %d", func(s *configurationState) { s.held[host] = configuration })
		}
	}
}

func (m configurationModel) applyUpdate(state *configurationState, configuration uint8) {
	producers := state.current
	if configuration != 0 {
		state.current, state.appliedCount = configuration, min(state.appliedCount+1, 2)
		state.hadRival = state.held[0]*state.held[1] == 2
	}
	if !m.checksOldProducers {
		producers = state.current
	}
	for index, isQueued := range state.isKeyQueued {
		state.isKeyBonded[index], state.isKeyQueued[index] = state.isKeyBonded[index] || isQueued && index != int(producers), false
	}
	for host, held := range state.held {
		if held == configuration || !m.keepsNotices && !m.isValid(state, held) {
			state.held[host] = 0
		}
	}
}

func (configurationModel) canonicalizeState(state configurationState) configurationState {
	return state
}

func (m configurationModel) listViolations(state configurationState) []string {
	return selectViolations(map[string]bool{
		noApprovableUpdate:  !m.isApproved(&state, 0) && !m.isApproved(&state, 1) && !m.isApproved(&state, 2),
		producersCannotSeal: state.current != 0 && !state.hasShares[state.current],
		secondConfiguration: state.appliedCount > 1,
		producerIsHost:      state.isKeyBonded[state.current],
		producersReplaced:   m.reportsReplacement && state.hadRival,
	}, "", noApprovableUpdate, producersCannotSeal, secondConfiguration, producerIsHost, producersReplaced)
}
