package model

import (
	"fmt"
	"testing"
)

const (
	undecidedHeight    = "undecided height"    // every producer could have led a round, and none decided
	capturedLeadership = "captured leadership" // the dishonest producer leads beyond its own term and the previous one

	// Producer 0 is dishonest. The others are honest, and their messages arrive in time.
	leaderModelProducers  = 4
	leaderModelTermLength = 3
)

func TestLeaderSchedule(t *testing.T) {
	checkCases(t, leaderState{}, []testCase[leaderModel]{
		{"rules", "", false, leaderModel{acceptedReportCount: 2}},
		{"later rounds rotate from the nominee", undecidedHeight, false, leaderModel{acceptedReportCount: 2, rotatesFromNominee: true}},
		{"any nomination takes a turn", capturedLeadership, false, leaderModel{acceptedReportCount: 0}},
		{"one report takes a turn", capturedLeadership, false, leaderModel{acceptedReportCount: 1}},
	})
}

// leaderModel covers who leads. instanceModel shows that safety holds under every schedule.
type leaderModel struct {
	// A voter lets a producer lose its turn on acceptedReportCount reports that it is late.
	acceptedReportCount int
	rotatesFromNominee  bool
}

type leaderState struct {
	// height is reduced modulo one rotation of terms.
	height, round int
	// firstLeaders holds each honest producer's leader of round 0.
	firstLeaders [leaderModelProducers]int
	// dishonestBlockCount is the count of consecutive blocks of the dishonest producer.
	dishonestBlockCount int
}

func (m leaderModel) getLeader(state leaderState, voter int) int {
	if state.round == 0 || m.rotatesFromNominee {
		return (state.firstLeaders[voter] + state.round) % leaderModelProducers
	}
	return (state.height/leaderModelTermLength + state.round) % leaderModelProducers
}

func (m leaderModel) expandState(state leaderState, emit emitFunc[leaderState]) {
	var voterCounts [leaderModelProducers]int
	for voter := 1; voter < leaderModelProducers; voter++ {
		voterCounts[m.getLeader(state, voter)]++
	}
	mustDecide := false
	for leader, count := range voterCounts {
		if mustDecide = mustDecide || leader != 0 && count == leaderModelProducers-1; count+1 >= getQuorum(leaderModelProducers) {
			m.emitDecisions(state, leader, emit)
		}
	}
	if !mustDecide && state.round <= leaderModelProducers {
		next := state
		next.round++
		emit(next, func() string { return fmt.Sprintf("round %d of height %d fails", state.round, state.height) })
	}
}

// emitDecisions starts the next height with every nomination that leader can make.
func (m leaderModel) emitDecisions(state leaderState, leader int, emit emitFunc[leaderState]) {
	next := leaderState{height: (state.height + 1) % (leaderModelProducers * leaderModelTermLength)}
	if leader == 0 {
		next.dishonestBlockCount = min(state.dishonestBlockCount+1, 2*leaderModelTermLength)
	}
	owner, isTurn := next.height/leaderModelTermLength, next.height%leaderModelTermLength == 0
	for choice := range leaderModelProducers * leaderModelProducers * leaderModelProducers {
		nominees := [leaderModelProducers]int{0, choice % 4, choice / 4 % 4, choice / 16}
		if leader != 0 && (nominees[1] != nominees[2] || nominees[2] != nominees[3]) {
			continue
		}
		// Only the dishonest producer reports an honest one as late.
		if next.firstLeaders = nominees; isTurn && (leader != 0 || m.acceptedReportCount > 1) {
			next.firstLeaders = [leaderModelProducers]int{0, owner, owner, owner}
		}
		emit(next, func() string {
			return fmt.Sprintf("p%d decides height %d, and the next leaders are %v", leader, state.height, next.firstLeaders[1:])
		})
	}
}

func (leaderModel) canonicalizeState(state leaderState) leaderState { return state }

func (leaderModel) listViolations(state leaderState) (violations []string) {
	if state.round > leaderModelProducers {
		violations = append(violations, undecidedHeight)
	}
	if state.dishonestBlockCount >= 2*leaderModelTermLength {
		violations = append(violations, capturedLeadership)
	}
	return violations
}
