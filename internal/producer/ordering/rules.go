package ordering

import (
	"maps"
)

// applyRules applies every enabled rule and returns the actions of the current event.
// Line numbers refer to Algorithm 1 of the paper.
func (m *Machine) applyRules() []Action {
	if m.commit != nil {
		return m.decide()
	}
	for m.getRound(m.round).precommits.hasQuorumFor(Value{}) {
		m.enterRound(m.round + 1)
	}
	if m.canSend(Prevote) {
		m.startTimeout(ProposeTimeout)
	}
	m.requestValidations()
	m.tryPropose()
	m.tryPrevote()
	m.tryPrecommit()
	// After a nil prevote quorum no value can be decided in the round. Leaving before the precommits saves a hop when a leader fails,
	// but widens the producers' skew. The termination proof cannot afford that in every round.
	if m.round == 0 && m.getRound(0).prevotes.hasQuorumFor(Value{}) {
		m.enterRound(1)
		return m.applyRules()
	}
	// Lines 34 and 47. A signer's later message stands in for its vote, which may have been lost or never
	// cast. So the slowest correct producers advance on the others' latest messages alone.
	if m.canSend(Precommit) && !m.canSend(Prevote) && m.countSignersAt(position{m.round, Prevote}) >= m.quorumSize {
		m.startTimeout(PrevoteTimeout)
	}
	if m.countSignersAt(position{m.round, Precommit}) >= m.quorumSize {
		m.startTimeout(PrecommitTimeout)
	}
	actions := m.actions
	m.actions = nil
	return actions
}

// decide implements line 49.
func (m *Machine) decide() []Action {
	if m.hasDecided {
		return nil
	}
	m.hasDecided = true
	return []Action{Decide{Value: m.commit[0].Value, Round: m.commit[0].Round, Commit: m.commit}}
}

func (m *Machine) enterRound(round int32) {
	m.round = round
	m.progress = roundProgress{}
	maps.DeleteFunc(m.validities, func(_ Value, state validity) bool { return state != validityValid })
}

func (m *Machine) requestValidations() {
	if quorum := m.getRound(m.validRound).prevotes.quorum; quorum != nil {
		m.requestValidation(quorum, validityPendingWithQuorum)
	}
	proposal := m.getRound(m.round).proposal
	if proposal == nil {
		return
	}
	if proposal.ValidRound == NoRound {
		m.requestValidation([]Message{*proposal}, validityPending)
	} else if prevotes := &m.getRound(proposal.ValidRound).prevotes; prevotes.hasQuorumFor(proposal.Value) {
		m.requestValidation(prevotes.quorum, validityPendingWithQuorum)
	}
}

// requestValidation emits Validate for the value of messages. A pending request is repeated when a quorum
// appears, because the leader may withhold a block that the quorum's members hold.
func (m *Machine) requestValidation(messages []Message, pending validity) {
	value := messages[0].Value
	if m.validities[value] >= pending {
		return
	}
	m.validities[value] = pending
	holders := make([]int, len(messages))
	for i, message := range messages {
		holders[i] = message.Signer
	}
	m.actions = append(m.actions, Validate{Value: value, Holders: holders, HasQuorum: pending == validityPendingWithQuorum})
}

// tryPropose implements lines 14 to 19.
func (m *Machine) tryPropose() {
	if m.Leader() != m.config.Self || !m.canSend(Propose) || m.validRound >= m.round {
		return
	}
	if !m.progress.isLockTimeoutExpired && m.canLockBeUnknown() {
		m.startTimeout(LockTimeout)
		return
	}
	if quorum := m.getRound(m.validRound).prevotes.quorum; quorum != nil {
		if value := quorum[0].Value; m.validities[value] == validityValid {
			m.send(Message{Step: Propose, Value: value, ValidRound: m.validRound}, quorum)
		}
	} else if !m.progress.isBuildRequested {
		m.progress.isBuildRequested = true
		m.actions = append(m.actions, Build{Round: m.round})
	}
}

// canLockBeUnknown reports whether a past round after validRound has no known nil prevote quorum.
// Nil precommit quorums end rounds without a timeout, so without LockTimeout a faulty producer could
// complete a prevote quorum at one correct producer in every round, just too late for the next leader.
func (m *Machine) canLockBeUnknown() bool {
	for round := m.round - 1; round > m.validRound; round-- {
		if m.getRound(round).prevotes.quorum == nil {
			return true
		}
	}
	return false
}

// tryPrevote implements lines 22 to 33.
func (m *Machine) tryPrevote() {
	proposal := m.getRound(m.round).proposal
	if proposal == nil || !m.canSend(Prevote) {
		return
	}
	if proposal.ValidRound != NoRound && !m.getRound(proposal.ValidRound).prevotes.hasQuorumFor(proposal.Value) {
		return
	}
	isAllowedByLock := m.lockedRound <= proposal.ValidRound || m.lockedValue == proposal.Value
	switch state := m.validities[proposal.Value]; {
	case !isAllowedByLock || state == validityInvalid:
		m.send(Message{Step: Prevote}, nil)
	case state == validityValid:
		m.send(Message{Step: Prevote, Value: proposal.Value}, nil)
	}
}

// tryPrecommit implements lines 36 to 46. It needs neither the proposal nor an own prevote: the quorum
// identifies the value.
func (m *Machine) tryPrecommit() {
	quorum := m.getRound(m.round).prevotes.quorum
	if quorum == nil || !m.canSend(Precommit) {
		return
	}
	if value := quorum[0].Value; value == (Value{}) {
		m.send(Message{Step: Precommit}, nil)
	} else if m.validities[value] == validityValid {
		m.send(Message{Step: Precommit, Value: value}, quorum)
	}
}

// canSend reports whether a message of step in the current round would follow every own message.
// Own positions strictly increase, which rules out equivocation.
func (m *Machine) canSend(step Step) bool {
	return !m.config.Passive && m.commit == nil && m.sent.isBefore(position{m.round, step})
}

func (m *Machine) send(message Message, justification []Message) {
	message.Round, message.Signer = m.round, m.config.Self
	m.recordOwnMessage(message)
	m.actions = append(m.actions, Send{Message: message, Justification: justification})
}

func (m *Machine) startTimeout(kind TimeoutKind) {
	if !m.progress.isTimeoutStarted[kind] {
		m.progress.isTimeoutStarted[kind] = true
		m.actions = append(m.actions, StartTimeout{Kind: kind, Round: m.round})
	}
}
