package model

import (
	"fmt"
	"slices"
	"testing"
)

// The guilt model has three sealed headers at one height, in two epochs whose pools order the keys differently.
// Key 3 is dishonest and signs everything. An honest key signs one header, and only if its own bucket is valid.
// A checker's bucket is its pool index modulo 2.
const (
	guiltKeyCount  = 4
	dishonestKey   = 3
	offenderCaught = "evidence convicts the dishonest checker"
)

var (
	guiltPools = [2][]int{{0, 1, 2, 3}, {1, 2, 3}}
	// guiltHeaders has -1 as the invalid bucket of a valid header.
	guiltHeaders = [...]struct{ epoch, invalidBucket int }{{0, -1}, {0, 1}, {1, -1}}
)

func TestGuiltRules(t *testing.T) {
	checkCases(t, guiltState{}, []testCase[guiltModel]{
		{name: "rules", model: guiltModel{}},
		// This state must be reachable.
		{"offender", offenderCaught, false, guiltModel{reportsOffender: true}},

		{"every voter is guilty", honestConvicted, false, guiltModel{convictsEveryVoter: true}},
		{"an equal index is guilty", honestConvicted, false, guiltModel{comparesIndexes: true}},
		{"evidence of an unknown epoch", honestConvicted, false, guiltModel{judgesUnknownEpoch: true}},
	})
}

type guiltModel struct {
	reportsOffender bool

	convictsEveryVoter, comparesIndexes, judgesUnknownEpoch bool
}

type guiltState struct {
	hasVoted [guiltKeyCount][len(guiltHeaders)]bool
	// knownEpoch is the judging node's latest epoch.
	knownEpoch int
}

func (guiltModel) expandState(state guiltState, emit emitFunc[guiltState]) {
	emit(guiltState{state.hasVoted, 1}, func() string { return "the judging node enters the next epoch" })
	for headerIndex, header := range guiltHeaders {
		for index, key := range guiltPools[header.epoch] {
			if next := state; key == dishonestKey || index%2 != header.invalidBucket && !slices.Contains(state.hasVoted[key][:], true) {
				next.hasVoted[key][headerIndex] = true
				emit(next, func() string { return fmt.Sprintf("key %d votes for header %d", key, headerIndex) })
			}
		}
	}
}

// isConvicted reports whether the judging node accepts evidence against the key's vote for a header.
func (m guiltModel) isConvicted(state *guiltState, key, headerIndex int) bool {
	header := guiltHeaders[headerIndex]
	if header.epoch > state.knownEpoch {
		// Under the known epoch the header names a wrong epoch hash, so every bucket is invalid.
		return m.judgesUnknownEpoch
	}
	index := slices.Index(guiltPools[header.epoch], key)
	for otherIndex, other := range guiltHeaders {
		otherKey, pool := key, guiltPools[other.epoch]
		if m.comparesIndexes && index < len(pool) {
			otherKey = pool[index]
		}
		if otherIndex != headerIndex && other.epoch <= state.knownEpoch && state.hasVoted[otherKey][otherIndex] {
			return true
		}
	}
	return header.invalidBucket == index%2 || header.invalidBucket >= 0 && m.convictsEveryVoter
}

func (guiltModel) canonicalizeState(state guiltState) guiltState { return state }

func (m guiltModel) listViolations(state guiltState) (violations []string) {
	for key, votes := range state.hasVoted {
		for headerIndex, hasVoted := range votes {
			if !hasVoted || !m.isConvicted(&state, key, headerIndex) {
				continue
			}
			if key != dishonestKey {
				violations = append(violations, honestConvicted)
			} else if m.reportsOffender {
				violations = append(violations, offenderCaught)
			}
		}
	}
	return violations
}
