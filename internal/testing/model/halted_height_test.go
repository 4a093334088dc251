package model

import "testing"

// The nodes implement only the first rule of each table. The others are candidates, with the reason for their rejection.
func TestCandidateRulesAgainstADoubleSeal(t *testing.T) {
	checkHealingCases(t, []testCase[haltModel]{
		{"answer binds nothing", deadlock, false, haltModel{}},
		{"answer is a promise", deadlock, false, haltModel{isAnswerBinding: true}},
		{"promise with an agreed release", "", false, haltModel{isAnswerBinding: true, mayRelease: true, isReleaseAgreed: true}},
		{"promise with an agreed release, 1 dishonest", deadlock, false, haltModel{isAnswerBinding: true, mayRelease: true, isReleaseAgreed: true, dishonestCount: 1}},
		{"promise with a release by any producer", deadlock, false, haltModel{isAnswerBinding: true, mayRelease: true}},
		{"abandon vote in place of a vote", deadlock, false, haltModel{mayAbandon: true}},
		{"abandon vote after a vote", secondOutcome, false, haltModel{mayAbandon: true, mayAbandonVote: true}},
	})
}

func TestCandidateRulesAgainstASealWithoutData(t *testing.T) {
	checkHealingCases(t, []testCase[haltModel]{
		{"no exit", deadlock, false, haltModel{mayLoseBody: true}},
		{"abandon vote in place of a vote", deadlock, false, haltModel{mayLoseBody: true, mayAbandon: true}},
		{"abandon vote after a vote", secondOutcome, false, haltModel{mayLoseBody: true, mayAbandon: true, mayAbandonVote: true}},
		{"hosts store the body before the seal", "", false, haltModel{mayLoseBody: true, isBodyOnHosts: true, dishonestCount: 1}},
	})
}

// haltModel is one instance at 4 hosts, after header A was sealed. With mayLoseBody, every producer may lose the body of A.
// Otherwise producers have lost their logs, and seal B once they have a pool quorum of answers without a seal.
type haltModel struct {
	dishonestCount             int
	mayLoseBody, isBodyOnHosts bool
	// isAnswerBinding keeps a host that answered from voting for A. mayRelease lets producers that learn A end that.
	// With isReleaseAgreed they do either that or seal B, which needs a further consensus among them.
	isAnswerBinding, mayRelease, isReleaseAgreed bool
	// mayAbandon allows an abandon vote after a double seal or a lost body. It excludes a vote, unless mayAbandonVote is set.
	mayAbandon, mayAbandonVote bool
}

type haltHost struct {
	vote                                 uint8 // 1 + the header's index, or 0
	hasAnswered, hasBucket, hasAbandoned bool
}

type haltState struct {
	hosts                                            [4]haltHost
	isSecondSealed, isReleased, isBodyLost, isHealed bool
}

func (m haltModel) getInitialState() (state haltState) {
	for index := range state.hosts {
		state.hosts[index].hasBucket = !m.mayLoseBody
	}
	return state
}

// hasQuorum counts the dishonest hosts until healing.
func (m haltModel) hasQuorum(state *haltState, isMatch func(haltHost) bool) bool {
	count := countMatches(state.hosts[m.dishonestCount:], isMatch)
	if !state.isHealed {
		count += m.dishonestCount
	}
	return count >= getQuorum(len(state.hosts))
}

func (m haltModel) emitSteps(state haltState, emit stepFunc[haltState]) {
	emitIf := func(isEnabled bool, action string, actor int, change func(*haltState)) {
		if next := state; isEnabled {
			change(&next)
			emit(next, action, actor, "")
		}
	}
	isSecondSealed, isReleased := state.isSecondSealed, state.isReleased || !m.isAnswerBinding
	for index := m.dishonestCount; index < len(state.hosts); index++ {
		host := state.hosts[index]
		mayVote := host.vote == 0 && host.hasBucket && (!host.hasAbandoned || m.mayAbandonVote)
		emitIf(mayVote && (!host.hasAnswered || isReleased), "h# votes for A", index, func(s *haltState) { s.hosts[index].vote = 1 })
		emitIf(mayVote && isSecondSealed, "h# votes for B", index, func(s *haltState) { s.hosts[index].vote = 2 })
		emitIf(!m.mayLoseBody && host.vote == 0, "h# answers that it knows no seal", index, func(s *haltState) { s.hosts[index].hasAnswered = true })
		emitIf(!state.isBodyLost || m.isBodyOnHosts, "h# gets its bucket", index, func(s *haltState) { s.hosts[index].hasBucket = true })
		emitIf(m.mayAbandon && (isSecondSealed || state.isBodyLost) && (host.vote == 0 || m.mayAbandonVote), "h# abandons", index,
			func(s *haltState) { s.hosts[index].hasAbandoned = true })
	}
	emitIf(m.mayLoseBody && !state.isHealed, "every producer loses the body", 0, func(s *haltState) { s.isBodyLost = true })
	emitIf(m.hasQuorum(&state, func(host haltHost) bool { return host.hasAnswered }) && (!state.isReleased || !m.isReleaseAgreed), "producers seal B", 0,
		func(s *haltState) { s.isSecondSealed = true })
	emitIf(m.mayRelease && (!isSecondSealed || !m.isReleaseAgreed), "producers release the promises", 0, func(s *haltState) { s.isReleased = true })
}

func (haltModel) canonicalizeState(state haltState) haltState { return state }

func (m haltModel) countOutcomes(state *haltState) int {
	return countMatches([]func(haltHost) bool{
		func(host haltHost) bool { return host.vote == 1 }, func(host haltHost) bool { return host.vote == 2 }, func(host haltHost) bool { return host.hasAbandoned },
	}, func(isMatch func(haltHost) bool) bool { return m.hasQuorum(state, isMatch) })
}

func (m haltModel) listViolations(state haltState) []string {
	if m.countOutcomes(&state) > 1 {
		return []string{secondOutcome}
	}
	return nil
}

func (haltModel) healState(state haltState) haltState {
	state.isHealed = true
	return state
}

func (m haltModel) isComplete(healed haltState) bool { return m.countOutcomes(&healed) > 0 }
