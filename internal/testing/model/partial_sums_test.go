package model

import (
	"fmt"
	"math/bits"
	"testing"
)

const refusedSum = "the sum of an honest host in the latest round does not count"

func TestPartialSumRules(t *testing.T) {
	checkCases(t, partialSumState{}, []testCase[partialSumModel]{
		{name: "a dishonest host in each round", model: partialSumModel{}},
		{"the first of two overlapping sums counts", refusedSum, false, partialSumModel{keepsEarlierSums: true}},
		{"both of two overlapping sums count", repeatedVote, false, partialSumModel{countsOverlaps: true}},
		{"a sum may name another host's leaves", refusedSum, false, partialSumModel{ignoresOwners: true}},
	})
}

// partialSumModel has one collector and four leaves, whose signatures every host has. A dishonest host sums all of them
// in round 0. In round 1, a dishonest host sums the last, and an honest one the others. Each host sends one sum, at any time.
type partialSumModel struct{ keepsEarlierSums, countsOverlaps, ignoresOwners bool }

const honestSummingHost = 2

var summingHosts = [3]struct {
	round  int
	leaves uint8
}{{0, 0b1111}, {1, 0b1000}, {1, 0b0111}}

// partialSumState holds bit masks of leaves. sent and counted are indexed by host.
type partialSumState struct {
	round         int
	missing       uint8
	sent, counted [3]uint8
}

func (m partialSumModel) expandState(state partialSumState, emit emitFunc[partialSumState]) {
	if state.round == 0 {
		next := state
		next.round, next.missing = 1, 0b1111&^state.counted[0]
		emit(next, func() string { return "round 1 starts" })
	}
	for host, summing := range summingHosts {
		allowed := summing.leaves
		if m.ignoresOwners && host != honestSummingHost {
			allowed = 0b1111
		}
		if summing.round == 1 {
			allowed &= state.missing
		}
		for leaves := uint8(1); leaves < 16 && summing.round <= state.round && state.sent[host] == 0; leaves++ {
			if leaves&^allowed == 0 && (host != honestSummingHost || leaves == allowed) {
				emit(m.addSum(state, host, leaves), func() string { return fmt.Sprintf("host %d sends %04b", host, leaves) })
			}
		}
	}
}

func (m partialSumModel) addSum(state partialSumState, host int, leaves uint8) partialSumState {
	state.sent[host] = leaves
	next := state
	for other, counted := range state.counted {
		switch {
		case counted&leaves == 0 || m.countsOverlaps:
		case summingHosts[other].round >= summingHosts[host].round || m.keepsEarlierSums:
			return state
		default:
			next.counted[other] = 0
		}
	}
	next.counted[host] = leaves
	return next
}

func (partialSumModel) canonicalizeState(state partialSumState) partialSumState { return state }

func (partialSumModel) listViolations(state partialSumState) (violations []string) {
	counted := state.counted
	if bits.OnesCount8(counted[0])+bits.OnesCount8(counted[1])+bits.OnesCount8(counted[2]) != bits.OnesCount8(counted[0]|counted[1]|counted[2]) {
		violations = append(violations, repeatedVote)
	}
	if counted[honestSummingHost] != state.sent[honestSummingHost] {
		violations = append(violations, refusedSum)
	}
	return violations
}
