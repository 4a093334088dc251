package model

import (
	"cmp"
	"fmt"
	"testing"
)

const (
	ignoredList = "vote without a confirmed list that had reached the host"
	unnamedList = "list set refused without an answer to its producer"
	// trustedHeadCount is the count of heads, from the one that decides the uncertain height, at which a host stops asking.
	trustedHeadCount = 5
	// lastVoteOffset is the distance from the anchor to the last number whose list set meets the deadline. It is largest at depth 1.
	lastVoteOffset = 3
)

func TestRolledBackListRules(t *testing.T) {
	checkCases(t, rollbackState{}, []testCase[rollbackModel]{
		{name: "anchor 0", model: rollbackModel{}},
		{name: "anchor 3", model: rollbackModel{anchor: 3}},
		// This is the limit that docs/guarantees.md states, not a mutation.
		{"list reaches no rolled-back host", omission, false, rollbackModel{checksOmission: true}},

		{"late answers are ignored", ignoredList, false, rollbackModel{ignoresLateAnswers: true}},
		{"trust ends with the uncertain height", ignoredList, false, rollbackModel{headCount: 1}},
		{"trust ends one head early", ignoredList, false, rollbackModel{anchor: 3, headCount: trustedHeadCount - 1}},
		{"trust ends by number", ignoredList, false, rollbackModel{anchor: 3, countsNumbers: true}},
		{"accepted list sets are not reopened", unnamedList, false, rollbackModel{keepsAcceptedSets: true}},
	})
}

// rollbackModel starts when number anchor is final and the three honest hosts have confirmed a list for it. Each may
// restart once from a disk of any earlier number. Producers ask only for a list set without the list. The head that a
// host learns is the latest final number or the one before.
type rollbackModel struct {
	anchor         uint8
	checksOmission bool

	ignoresLateAnswers, countsNumbers, keepsAcceptedSets bool
	// headCount, if not 0, replaces trustedHeadCount.
	headCount uint8
}

type rollbackHost struct {
	isRolledBack, hasForgotten, isTrusting bool
	// head is the host's latest final number while it trusts its record, and headCount counts from its uncertain height.
	head, headCount uint8
	// isReached is history: a host that enforces the list was able to answer.
	isReached bool
	// These concern the list set of the last vote.
	isSetAccepted, hasVoted, hasIgnoredList bool
}

type rollbackState struct {
	hosts [hostCount]rollbackHost
	// blockCount is the count of final numbers above the anchor.
	blockCount uint8
}

func (m rollbackModel) expandState(state rollbackState, emit emitFunc[rollbackState]) {
	final := m.anchor + state.blockCount
	voteCount, isListKnown := 0, false
	for _, host := range state.hosts {
		if isListKnown = isListKnown || !host.hasForgotten; host.hasVoted {
			voteCount++
		}
	}
	if state.blockCount == lastVoteOffset {
		return
	}
	if state.blockCount < lastVoteOffset-1 || voteCount >= 2 {
		next := state
		next.blockCount++
		emit(next, func() string { return fmt.Sprintf("number %d is final", final+1) })
	}
	for index, host := range state.hosts {
		emitEdit := func(description string, edit func(*rollbackHost)) {
			next := state
			edit(&next.hosts[index])
			emit(next, func() string { return fmt.Sprintf("host %d %s", index, description) })
		}
		for head := uint8(0); head <= m.anchor && !host.isRolledBack; head++ {
			emitEdit(fmt.Sprintf("trusts its disk of number %d", head), func(next *rollbackHost) {
				*next = rollbackHost{isRolledBack: true, hasForgotten: true, isTrusting: true, head: head}
			})
		}
		for head := max(host.head+2, final) - 1; head <= final && host.isTrusting; head++ {
			emitEdit(fmt.Sprintf("learns number %d", head), func(next *rollbackHost) { m.learnHead(next, head) })
		}
		if host.hasForgotten && isListKnown {
			emitEdit("can get a late answer with the list", m.receiveAnswer)
		}
		if state.blockCount == lastVoteOffset-1 && host.hasForgotten && (host.head == final || !host.isTrusting) {
			emitEdit("accepts the list set", func(next *rollbackHost) { next.isSetAccepted = true })
			if host.isSetAccepted && !host.hasVoted {
				emitEdit("votes without the list", func(next *rollbackHost) { next.hasVoted, next.hasIgnoredList = true, host.isReached })
			}
		}
	}
}

func (m rollbackModel) learnHead(host *rollbackHost, head uint8) {
	if host.headCount++; m.countsNumbers {
		host.headCount += head - host.head - 1
	}
	host.head, host.isTrusting = head, host.headCount < cmp.Or(m.headCount, trustedHeadCount)
}

func (m rollbackModel) receiveAnswer(host *rollbackHost) {
	if host.isReached = true; host.isTrusting && !m.ignoresLateAnswers {
		host.hasForgotten, host.isSetAccepted = false, host.isSetAccepted && m.keepsAcceptedSets
	}
}

func (rollbackModel) canonicalizeState(state rollbackState) rollbackState { return state }

func (m rollbackModel) listViolations(state rollbackState) (violations []string) {
	for _, host := range state.hosts {
		if host.hasIgnoredList {
			violations = append(violations, ignoredList)
		}
		// A host names missing lists only for a set that it has not accepted.
		if host.isSetAccepted && !host.hasForgotten {
			violations = append(violations, unnamedList)
		}
	}
	if m.checksOmission && state.blockCount == lastVoteOffset {
		violations = append(violations, omission)
	}
	return violations
}
