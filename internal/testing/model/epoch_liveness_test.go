package model

import (
	"fmt"
	"testing"
)

// The liveness model covers one boundary. The search reaches every state under asynchrony, with restarts, a voided
// height, a notice that one host receives first, and dishonest checkers that sign or not at each step. From each state,
// runSynchronously then silences the dishonest checkers and delivers everything in rounds. The chain must reach the next
// epoch's second block, and the rounds without a final block are its pause. Producers are honest, with one block in flight.
const (
	// Hosts 0 to 2 hold 7 of the first pool's 10 checkers, so every pool quorum needs all of them once the others are silent.
	liveHostCount, newcomer = 4, 3
	firstPoolSize           = 10
	silentCheckerCount      = 3
	leadLength              = 2
	// closingLimit is the first number that needs a nonzero next_epoch_hash.
	closingLimit = 6
	// A pause may take one round each for a recovery and a void.
	maxPauseRounds = 2
	maxRoundCount  = 40

	permanentHalt       = "the chain never reaches the next epoch's second block"
	longPause           = "the chain pauses for over 2 rounds"
	earlyApprovalWait   = "a block before the closing limit waits for an approval"
	approvalWaitAtLimit = "the block at the closing limit waits for an approval"
	faultsAtBoundary    = "a restart and a void at the first number precede a final block with the newcomer"
)

var checkerCounts = [liveHostCount]int{3, 3, 1, 1}

type livenessMutation int

const (
	noLivenessMutation              livenessMutation = iota
	fixedUpdateNumber                                // the epoch's second block must announce the update
	quorumApproves                                   // an update needs a pool quorum of approvals
	producersIgnoreAnnouncementRule                  // producers seal a header that hosts must refuse
	admitWithoutHeartbeat                            // a waiting bond enters the pool although its host never started
	noRequery                                        // a recovering host keeps waiting for a block of the epoch that it queried
	approvalNeverExpires                             // producers never replace an update whose first_number is too near
	noticeNotGossiped                                // only hosts receive notices, and a refusal does not name them
)

type recoveryPhase uint8

const (
	phaseVoting recoveryPhase = iota
	phaseStarted
	phaseAnsweredByFirstPool
	phaseAnsweredByNextPool
)

type liveHost struct {
	phase recoveryPhase
	// uptime is in grace periods, at most 2.
	uptime   uint8
	notice   noticeAge
	hasEpoch bool
	// awaitsNextHeight is true if the answers named the open height, so its block does not end the recovery.
	awaitsNextHeight bool
}

type headerKind uint8

const (
	noHeader headerKind = iota
	ordinaryHeader
	announcingHeader
	invalidHeader
)

type updateProposal struct {
	firstNumber               uint8
	approvals                 hostSet
	hasNotice, admitsNewcomer bool
	isApproved                bool
}

type livenessState struct {
	hosts    [liveHostCount]liveHost
	proposal updateProposal
	sealed   headerKind
	// firstNumber is the next epoch's first number once its announcement is final, or 0.
	final, firstNumber      uint8
	restartCount, voidCount uint8
	producersHaveNotice     bool
	hasHeartbeat            bool
	hasRestartAtFirstNumber bool
	hasVoidAtFirstNumber    bool
}

type livenessModel struct {
	restartCount     uint8
	isNewcomerAbsent bool
	// isHostDead makes host 2 fail for good. The dishonest checkers then keep voting, and never approve.
	isHostDead bool
	mutation   livenessMutation
	property   string
}

func (s *livenessState) isInNextEpoch(number uint8) bool {
	return s.firstNumber != 0 && number >= s.firstNumber
}

func (s *livenessState) isComplete() bool { return s.firstNumber != 0 && s.final > s.firstNumber }

func (m *livenessModel) isRunning(index int) bool {
	return (index != newcomer || !m.isNewcomerAbsent) && (index != 2 || !m.isHostDead)
}

// hasQuorum reports whether the hosts that match isCounted, and extraCount checkers, are a quorum for the open number.
func (m *livenessModel) hasQuorum(state *livenessState, extraCount int, isCounted func(liveHost) bool) bool {
	poolSize, count := firstPoolSize, extraCount
	for index, host := range state.hosts {
		if index == newcomer {
			if !state.isInNextEpoch(state.final+1) || !state.proposal.admitsNewcomer {
				continue
			}
			poolSize++
		}
		if m.isRunning(index) && isCounted(host) {
			count += checkerCounts[index]
		}
	}
	return count >= getQuorum(poolSize)
}

func (m *livenessModel) getClosingLimit() uint8 {
	if m.mutation == fixedUpdateNumber {
		return 2
	}
	return closingLimit
}

func (m *livenessModel) isExpired(state *livenessState) bool {
	return state.proposal.firstNumber < state.final+1+leadLength
}

// sealHeader seals the header that honest producers order, if there is one.
func (m *livenessModel) sealHeader(state *livenessState) {
	switch {
	case state.sealed != noHeader:
	case state.firstNumber == 0 && state.proposal.isApproved && (!m.isExpired(state) || m.mutation == producersIgnoreAnnouncementRule):
		state.sealed = announcingHeader
	case state.firstNumber != 0 || state.final+1 < m.getClosingLimit() || m.mutation == producersIgnoreAnnouncementRule:
		state.sealed = ordinaryHeader
	}
}

// decideHeight finalizes or voids the sealed header if it has a quorum, with dishonestCount further signatures.
func (m *livenessModel) decideHeight(state *livenessState, dishonestCount int) {
	needsEpoch := state.sealed == announcingHeader || state.firstNumber != 0
	isRefused := state.sealed == announcingHeader && m.isExpired(state) ||
		state.sealed == ordinaryHeader && state.firstNumber == 0 && state.final+1 >= m.getClosingLimit()
	isVoter := func(host liveHost) bool { return host.phase == phaseVoting && (host.hasEpoch || !needsEpoch) }
	if state.sealed == noHeader || isRefused || !m.hasQuorum(state, dishonestCount, isVoter) {
		return
	}
	decided := state.sealed
	if state.sealed = noHeader; decided == invalidHeader {
		state.hasVoidAtFirstNumber = m.property == faultsAtBoundary && state.final+1 == state.firstNumber
	} else if state.final++; decided == announcingHeader {
		state.firstNumber = state.proposal.firstNumber
	}
	for index := range state.hosts {
		host := &state.hosts[index]
		isInQueriedEpoch := host.phase == phaseAnsweredByNextPool || host.phase == phaseAnsweredByFirstPool && !state.isInNextEpoch(state.final)
		if isInQueriedEpoch && decided != invalidHeader && !host.awaitsNextHeight {
			host.phase = phaseVoting
		}
		host.awaitsNextHeight = false
	}
}

// recoverHost queries the pool of the open number. In a stall, a host that has a record trusts it.
func (m *livenessModel) recoverHost(state *livenessState, index, dishonestCount int, isStalled bool) {
	host, isNextEpoch := &state.hosts[index], state.isInNextEpoch(state.final+1)
	if host.phase == phaseAnsweredByFirstPool && isNextEpoch {
		if m.mutation == noRequery {
			return
		}
		host.phase = phaseStarted
	}
	hasRecord := index != newcomer || state.hasHeartbeat
	switch {
	case host.phase == phaseVoting:
		state.hasHeartbeat = state.hasHeartbeat || index == newcomer
	case isStalled && hasRecord && m.hasQuorum(state, dishonestCount, func(liveHost) bool { return true }):
		host.phase, host.awaitsNextHeight = phaseVoting, false
	case host.phase == phaseStarted && m.hasQuorum(state, dishonestCount, func(peer liveHost) bool { return peer.phase == phaseVoting }):
		host.awaitsNextHeight = state.sealed != noHeader
		if host.phase = phaseAnsweredByFirstPool; isNextEpoch {
			host.phase = phaseAnsweredByNextPool
		}
	}
}

// proposeUpdate replaces a proposal that is missing, expired or lacks a notice. Its snapshot is the latest final block.
func (m *livenessModel) proposeUpdate(state *livenessState) {
	if state.final == 0 || state.firstNumber != 0 || state.sealed == announcingHeader {
		return
	}
	isOutdated := !state.proposal.isApproved && state.proposal.hasNotice != state.producersHaveNotice
	if state.proposal.firstNumber == 0 || isOutdated || m.isExpired(state) && m.mutation != approvalNeverExpires {
		admitsNewcomer := state.hasHeartbeat || m.mutation == admitWithoutHeartbeat
		state.proposal = updateProposal{firstNumber: state.final + 2*leadLength, hasNotice: state.producersHaveNotice, admitsNewcomer: admitsNewcomer}
		for index := range state.hosts {
			state.hosts[index].hasEpoch = false
		}
	}
}

// approveUpdate lets host index approve, also while it is recovering. A refusal gives the producers the notice.
func (m *livenessModel) approveUpdate(state *livenessState, index int) {
	host := &state.hosts[index]
	if index == newcomer || state.proposal.firstNumber == 0 || state.proposal.isApproved || host.uptime < 2 {
		return
	}
	if host.notice == overdueNotice && !state.proposal.hasNotice {
		state.producersHaveNotice = state.producersHaveNotice || m.mutation != noticeNotGossiped
		return
	}
	state.proposal.approvals |= 1 << index
	host.hasEpoch = true
}

func (m *livenessModel) aggregateApprovals(state *livenessState, dishonestCount int) {
	count, threshold := dishonestCount, getMajority(firstPoolSize)
	if m.mutation == quorumApproves {
		threshold = getQuorum(firstPoolSize)
	}
	for index, checkerCount := range checkerCounts {
		count += checkerCount * int(state.proposal.approvals>>index&1)
	}
	if count >= threshold {
		state.proposal.isApproved, state.proposal.approvals = true, 0
	}
}

// advanceGracePeriod ages the notice and delivers it to every node. Delivery takes less than a grace period.
func (m *livenessModel) advanceGracePeriod(state *livenessState) {
	isSent := state.hosts[0].notice != noNotice
	state.producersHaveNotice = state.producersHaveNotice || isSent && m.mutation != noticeNotGossiped
	for index := range state.hosts {
		host := &state.hosts[index]
		if host.uptime = min(host.uptime+1, 2); isSent {
			host.notice = min(host.notice+1, overdueNotice)
		}
	}
}

func (m *livenessModel) expandState(state livenessState, emit emitFunc[livenessState]) {
	if state.isComplete() {
		return
	}
	emitStep := func(edit func(*livenessState), format string, arguments ...any) {
		next := state
		if edit(&next); next != state {
			emit(next, func() string { return fmt.Sprintf(format, arguments...) })
		}
	}
	emitStep(m.sealHeader, "producers seal number %d", state.final+1)
	emitStep(m.proposeUpdate, "producers propose an update")
	emitStep(m.advanceGracePeriod, "a grace period passes")
	emitStep(func(s *livenessState) { s.hosts[0].notice = max(s.hosts[0].notice, recentNotice) }, "h0 receives a notice")
	emitStep(func(s *livenessState) { m.decideHeight(s, silentCheckerCount) }, "the header of number %d is decided", state.final+1)
	emitStep(func(s *livenessState) { m.aggregateApprovals(s, silentCheckerCount) }, "the update is approved")
	if state.sealed == noHeader && state.voidCount == 0 {
		emitStep(func(s *livenessState) { s.sealed, s.voidCount = invalidHeader, 1 }, "an invalid header is sealed at number %d", state.final+1)
	}
	for index := range state.hosts {
		if !m.isRunning(index) {
			continue
		}
		emitStep(func(s *livenessState) { m.approveUpdate(s, index) }, "h%d answers the proposal", index)
		emitStep(func(s *livenessState) { m.recoverHost(s, index, silentCheckerCount, false) }, "h%d takes a recovery step", index)
		emitStep(func(s *livenessState) { s.hosts[index].hasEpoch = s.hosts[index].hasEpoch || s.proposal.isApproved }, "h%d fetches the epoch", index)
		if state.restartCount < m.restartCount {
			emitStep(func(s *livenessState) {
				s.restartCount++
				s.hosts[index].phase, s.hosts[index].uptime, s.hosts[index].awaitsNextHeight = phaseStarted, 0, false
				s.hasRestartAtFirstNumber = m.property == faultsAtBoundary && s.final+1 == s.firstNumber
			}, "h%d restarts", index)
		}
	}
}

// runSynchronously returns the properties that the run from state violates. A grace period passes in each round.
func (m *livenessModel) runSynchronously(state livenessState) map[string]bool {
	violations := map[string]bool{}
	voteCount, pause := 0, 0
	if m.isHostDead {
		voteCount = silentCheckerCount
	}
	for round := 0; round < maxRoundCount && !state.isComplete(); round++ {
		previousFinal, isAtLimit := state.final, state.firstNumber == 0 && state.final+1 >= closingLimit
		m.proposeUpdate(&state)
		for index := range state.hosts {
			if m.isRunning(index) {
				m.recoverHost(&state, index, voteCount, pause > 0)
				m.approveUpdate(&state, index)
			}
		}
		m.aggregateApprovals(&state, 0)
		for index := range state.hosts {
			state.hosts[index].hasEpoch = state.hosts[index].hasEpoch || state.proposal.isApproved
		}
		if m.sealHeader(&state); state.sealed == noHeader && isAtLimit {
			violations[approvalWaitAtLimit] = true
		} else if state.sealed == noHeader {
			violations[earlyApprovalWait] = true
		}
		m.decideHeight(&state, voteCount)
		m.advanceGracePeriod(&state)
		if pause++; state.final > previousFinal {
			pause = 0
		}
		if pause > maxPauseRounds && !isAtLimit {
			violations[longPause] = true
		}
	}
	violations[permanentHalt] = !state.isComplete()
	return violations
}

func (m *livenessModel) listViolations(state livenessState) []string {
	violations := m.runSynchronously(state)
	violations[faultsAtBoundary] = state.hasRestartAtFirstNumber && state.hasVoidAtFirstNumber && state.proposal.admitsNewcomer && state.isComplete()
	return selectViolations(violations, m.property, permanentHalt, earlyApprovalWait, longPause)
}

// canonicalizeState erases the values that no rule reads once an announcement is final.
func (*livenessModel) canonicalizeState(state livenessState) livenessState {
	if state.firstNumber != 0 {
		state.producersHaveNotice, state.proposal.hasNotice = false, false
		for index := range state.hosts {
			state.hosts[index].uptime, state.hosts[index].notice = 0, noNotice
		}
	}
	state.hosts[newcomer].uptime = 0
	return state
}

func TestBoundaryLiveness(t *testing.T) {
	var initial livenessState
	for index := range newcomer {
		initial.hosts[index].uptime = 2
	}
	initial.hosts[newcomer].phase = phaseStarted
	newCase := func(name string, isDeep bool, model livenessModel) testCase[*livenessModel] {
		return testCase[*livenessModel]{fmt.Sprintf("%s, %d restarts", name, model.restartCount), model.property, isDeep, &model}
	}
	checkCases(t, initial, []testCase[*livenessModel]{
		newCase("absent newcomer", false, livenessModel{isNewcomerAbsent: true}),
		newCase("silent dishonest stake", true, livenessModel{restartCount: 2}),
		newCase("absent newcomer", true, livenessModel{restartCount: 3, isNewcomerAbsent: true}),
		newCase("dead host and no dishonest approval", true, livenessModel{restartCount: 2, isHostDead: true}),
		// This state must be reachable.
		newCase("restart and void at a boundary", true, livenessModel{restartCount: 1, property: faultsAtBoundary}),
		// This is a limit, not a mutation.
		newCase("pause at the closing limit", false, livenessModel{restartCount: 1, property: approvalWaitAtLimit}),

		newCase("update needs a fixed block", false, livenessModel{restartCount: 2, mutation: fixedUpdateNumber, property: earlyApprovalWait}),
		newCase("update needs a pool quorum", false, livenessModel{isHostDead: true, mutation: quorumApproves, property: permanentHalt}),
		newCase("producers seal a refused announcement", false, livenessModel{mutation: producersIgnoreAnnouncementRule, property: permanentHalt}),
		newCase("admission without a heartbeat", false, livenessModel{isNewcomerAbsent: true, mutation: admitWithoutHeartbeat, property: permanentHalt}),
		newCase("no second recovery query", true, livenessModel{restartCount: 1, mutation: noRequery, property: permanentHalt}),
		newCase("approval never expires", false, livenessModel{mutation: approvalNeverExpires, property: permanentHalt}),
		newCase("notice not gossiped", false, livenessModel{mutation: noticeNotGossiped, property: permanentHalt}),
	})
}
