package model

import (
	"fmt"
	"testing"
)

// The lag model has a verifier that knows only some of the chain's epochs. It may jump to any final block, and loads
// the next epoch's record at any later step. Each epoch has lagEpochLength numbers, and its second block announces the next.
// The first pool is 30% dishonest. Each later one adds 1% of honest checkers, and keeps every earlier one.
const (
	lagEpochCount, lagEpochLength = 16, 10
	lagPoolSize                   = 100
	lagDishonestCount             = 30

	falseFraud    = "verifier finds fraud in a valid block"
	unprovenFraud = "verifier with every announced epoch accepts a wrong epoch hash"
)

func TestLaggingVerifierRules(t *testing.T) {
	checkCases(t, lagState{}, []testCase[lagModel]{
		{name: "rules", model: lagModel{}},

		{"a margin of 8 numbers", falseFraud, false, lagModel{usesMargin: true}},
		{"no other epoch hash is judged", unprovenFraud, false, lagModel{judgesNoOtherHash: true}},
		{"confirmations omit the epoch hash", omission, false, lagModel{omitsEpochHash: true}},
	})
}

type lagModel struct{ usesMargin, judgesNoOtherHash, omitsEpochHash bool }

// lagState holds the verifier's latest final number and latest epoch. An epoch's index stands for its hash.
type lagState struct{ finalNumber, knownEpoch int }

// getAnnouncedEpoch returns the epoch that the valid header of number announces, or else its own.
func getAnnouncedEpoch(number int) int { return number/lagEpochLength + min(number%lagEpochLength, 1) }

func (lagModel) expandState(state lagState, emit emitFunc[lagState]) {
	// A certificate verifies only in a known epoch.
	for number := state.finalNumber + 1; number < (state.knownEpoch+1)*lagEpochLength; number++ {
		emit(lagState{number, state.knownEpoch}, func() string { return fmt.Sprintf("the verifier jumps to number %d", number) })
	}
	if getAnnouncedEpoch(state.finalNumber) > state.knownEpoch && state.knownEpoch+1 < lagEpochCount {
		emit(lagState{state.finalNumber, state.knownEpoch + 1}, func() string { return "the verifier loads the announced epoch" })
	}
}

// findsFraud reports whether the verifier finds a wrong epoch hash in a header of number whose parent is valid.
func (m lagModel) findsFraud(state lagState, number, namedEpoch int) bool {
	parentEpoch := (number - 1) / lagEpochLength
	switch {
	case namedEpoch == min(number/lagEpochLength, state.knownEpoch) || m.judgesNoOtherHash:
		return false
	case m.usesMargin:
		return number <= state.finalNumber+8
	}
	return parentEpoch < state.knownEpoch || namedEpoch != parentEpoch && namedEpoch != getAnnouncedEpoch(number-1)
}

// acceptsUnenforcedList reports whether the fewest confirmations that the verifier accepts for a list of epoch
// leave a quorum of that epoch's pool free to omit it.
func (m lagModel) acceptsUnenforcedList(state lagState, epoch int) bool {
	countingEpoch := min(epoch, state.knownEpoch)
	if countingEpoch != epoch && !m.omitsEpochHash {
		return false
	}
	getQuorum := func(epoch int) int { return 2*(lagPoolSize+epoch)/3 + 1 }
	return lagPoolSize+epoch-(getQuorum(countingEpoch)-lagDishonestCount) >= getQuorum(epoch)
}

func (lagModel) canonicalizeState(state lagState) lagState { return state }

func (m lagModel) listViolations(state lagState) []string {
	violations := map[string]bool{}
	for number := 1; number < lagEpochCount*lagEpochLength; number++ {
		epoch := number / lagEpochLength
		violations[falseFraud] = violations[falseFraud] || m.findsFraud(state, number, epoch)
		violations[omission] = violations[omission] || m.acceptsUnenforcedList(state, epoch)
		for namedEpoch := range lagEpochCount {
			if namedEpoch != epoch && getAnnouncedEpoch(number-1) <= state.knownEpoch && !m.findsFraud(state, number, namedEpoch) {
				violations[unprovenFraud] = true
			}
		}
	}
	return selectViolations(violations, "", falseFraud, unprovenFraud, omission)
}
