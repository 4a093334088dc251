package model

import (
	"fmt"
	"testing"
)

// The deposit queue model has one honest depositor and an attacker who deposits first in each epoch, and reuses every
// refund. Each update collects one deposit and makes one payout, and the producers always have a share to be paid.
// Admitted bonds never leave.
const (
	attackerStakeCount = 3
	queueMemberLimit   = 1
	queueTableLimit    = 3
	// maxWaitEpochs allows one epoch for each deposit ahead, one for the own deposit and one for its refund.
	maxWaitEpochs = attackerStakeCount + 2

	depositorStarves = "depositor is neither admitted nor refunded in time"
)

func TestDepositQueueRules(t *testing.T) {
	checkCases(t, depositQueueState{attackerFunds: attackerStakeCount}, []testCase[depositQueueModel]{
		{name: "rules", model: depositQueueModel{}},

		{"deposits fail above a limit for each epoch", depositorStarves, false, depositQueueModel{limitsExecution: true}},
		{"waiting bonds fill the table", depositorStarves, false, depositQueueModel{admitsBeyondLimit: true}},
		{"producers are paid first", depositorStarves, false, depositQueueModel{paysProducersFirst: true}},
	})
}

type depositQueueModel struct{ limitsExecution, admitsBeyondLimit, paysProducersFirst bool }

type depositQueueState struct {
	// queued and closed hold an 'a' for each deposit of the attacker and an 'h' for the honest one, the oldest first.
	queued, closed                         string
	attackerFunds, memberCount, waitEpochs int
	hasDeposited, isDone                   bool
}

func (m depositQueueModel) expandState(state depositQueueState, emit emitFunc[depositQueueState]) {
	for count := 0; count <= state.attackerFunds && !state.isDone; count++ {
		for _, isTrying := range []bool{state.waitEpochs > 0, true} {
			next := state
			for range count {
				if !m.limitsExecution || next.queued == "" {
					next.queued, next.attackerFunds = next.queued+"a", next.attackerFunds-1
				}
			}
			if isTrying {
				if next.waitEpochs++; !next.hasDeposited && (!m.limitsExecution || next.queued == "") {
					next.queued, next.hasDeposited = next.queued+"h", true
				}
			}
			emit(m.applyUpdate(next), func() string {
				return fmt.Sprintf("the attacker deposits %d times, the honest depositor tries: %t", count, isTrying)
			})
		}
	}
}

func (m depositQueueModel) applyUpdate(state depositQueueState) depositQueueState {
	if state.closed != "" && !m.paysProducersFirst {
		if state.isDone = state.closed[0] == 'h'; !state.isDone {
			state.attackerFunds++
		}
		state.closed = state.closed[1:]
	}
	if state.queued == "" || state.memberCount+len(state.closed) >= queueTableLimit {
		return state
	}
	if owner := state.queued[:1]; state.memberCount < queueMemberLimit || m.admitsBeyondLimit {
		state.memberCount, state.isDone = state.memberCount+1, state.isDone || owner == "h"
	} else {
		state.closed += owner
	}
	state.queued = state.queued[1:]
	return state
}

func (depositQueueModel) canonicalizeState(state depositQueueState) depositQueueState { return state }

func (depositQueueModel) listViolations(state depositQueueState) []string {
	return selectViolations(map[string]bool{depositorStarves: !state.isDone && state.waitEpochs >= maxWaitEpochs}, "", depositorStarves)
}
