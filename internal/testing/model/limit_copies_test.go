package model

import (
	"fmt"
	"math/bits"
	"testing"
)

const forgottenLimit = "a host recovers without its last number"

func TestLimitCopyRules(t *testing.T) {
	// The owner was ready: with the dishonest hosts, these holders are a pool quorum.
	checkCases(t, copyState{holders: 0b00111}, []testCase[copyModel]{
		{name: "copies from every answer", model: copyModel{}},
		{"copies only from their owner", forgottenLimit, false, copyModel{needsOwner: true}},
		{"answer counts without its copies", forgottenLimit, false, copyModel{countsIncompleteAnswers: true}},
	})
}

// copyModel has 7 hosts, so that a recovery can omit the owner of the last number, which is host 0.
// Two are dishonest, and answer without a copy.
type copyModel struct{ needsOwner, countsIncompleteAnswers bool }

const copyHonestCount, copyAnswerCount = 5, 3

// copyState has bit masks of the honest hosts.
type copyState struct{ holders, lost uint8 }

func (m copyModel) expandState(state copyState, emit emitFunc[copyState]) {
	for host := range copyHonestCount {
		bit := uint8(1) << host
		emit(copyState{state.holders &^ bit, state.lost | bit}, func() string { return fmt.Sprintf("host %d loses its machine", host) })
		for answers := range uint8(1) << copyHonestCount {
			if state.lost&bit == 0 || answers&state.lost != 0 || bits.OnesCount8(answers) < copyAnswerCount {
				continue
			}
			next, sources := copyState{state.holders, state.lost &^ bit}, answers&state.holders
			describeStep := func() string { return fmt.Sprintf("host %d recovers with the answers of %05b", host, answers) }
			if host > 0 && m.countsIncompleteAnswers {
				emit(next, describeStep)
			}
			if host > 0 && m.needsOwner {
				sources &= 1
			}
			if sources != 0 {
				next.holders |= bit
			}
			emit(next, describeStep)
		}
	}
}

func (copyModel) canonicalizeState(state copyState) copyState { return state }

func (copyModel) listViolations(state copyState) []string {
	if (state.holders|state.lost)&1 == 0 {
		return []string{forgottenLimit}
	}
	return nil
}
