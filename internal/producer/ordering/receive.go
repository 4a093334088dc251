package ordering

import "slices"

// futureRoundWindow is the number of rounds after the current one whose messages are stored. Of a later
// message only the signer's position is kept; resends deliver it again once it is within the window.
// The current round advances only with correct producers, so faulty ones cannot inflate memory.
const futureRoundWindow = 4

// Receive processes authenticated messages of this height: from peers, forwarded, or this producer's
// own once they are durable. Malformed and duplicate messages are ignored.
func (m *Machine) Receive(messages ...Message) []Action {
	for _, message := range messages {
		if m.isWellFormed(message) {
			m.recordPosition(message)
		}
	}
	m.skipRounds()
	// The second pass stores conflicting votes whose value gained enough votes in the first.
	for range min(len(messages), 2) {
		for _, message := range messages {
			if m.isWellFormed(message) && m.canStore(message) {
				m.store(message)
			}
		}
	}
	return m.applyRules()
}

// IsUseful reports whether Receive would record anything from message. It lets the caller drop
// duplicates, and most spam, before it verifies the signature.
func (m *Machine) IsUseful(message Message) bool {
	if m.commit != nil || !m.isWellFormed(message) {
		return false
	}
	return m.positions[message.Signer].isBefore(position{message.Round, message.Step}) || m.canStore(message)
}

func (m *Machine) isWellFormed(message Message) bool {
	if message.Signer < 0 || message.Signer >= m.config.ProducerCount || message.Round < 0 {
		return false
	}
	if message.Step == Propose {
		return message.Signer == m.getLeader(message.Round) && message.Value != Value{} &&
			NoRound <= message.ValidRound && message.ValidRound < message.Round
	}
	return message.Step == Prevote || message.Step == Precommit
}

// recordPosition notes how far the signer has advanced. An own message that is ahead of this machine
// was signed before a restart, so it restores the round, the step and the lock.
func (m *Machine) recordPosition(message Message) {
	reached := position{message.Round, message.Step}
	if m.positions[message.Signer].isBefore(reached) {
		m.positions[message.Signer] = reached
	}
	if message.Signer == m.config.Self {
		m.recordOwnMessage(message)
	}
}

func (m *Machine) recordOwnMessage(message Message) {
	if message.Round > m.round {
		m.enterRound(message.Round)
	}
	if reached := (position{message.Round, message.Step}); m.sent.isBefore(reached) {
		m.sent = reached
	}
	if message.Step == Precommit && message.Value != (Value{}) && message.Round > m.lockedRound {
		m.lockedValue, m.lockedRound = message.Value, message.Round
	}
}

// skipRounds enters the highest round that at least one correct producer has reached (line 55 of the paper).
func (m *Machine) skipRounds() {
	if m.countSignersAt(position{m.round + 1, Propose}) <= m.faultLimit {
		return
	}
	rounds := make([]int32, len(m.positions))
	for signer, reached := range m.positions {
		rounds[signer] = reached.round
	}
	slices.Sort(rounds)
	m.enterRound(rounds[len(rounds)-1-m.faultLimit])
}

// countSignersAt returns the number of signers that have sent a message at or after target.
func (m *Machine) countSignersAt(target position) int {
	count := 0
	for _, reached := range m.positions {
		if !reached.isBefore(target) {
			count++
		}
	}
	return count
}

func (m *Machine) canStore(message Message) bool {
	if m.commit != nil || message.Round-m.round > futureRoundWindow {
		return false
	}
	round := m.getRound(message.Round)
	if message.Step == Propose {
		return round.proposal == nil
	}
	return round.getTally(message.Step).accepts(message, m.faultLimit)
}

func (m *Machine) store(message Message) {
	round := m.rounds[message.Round]
	if round == nil {
		round = &roundMessages{}
		m.rounds[message.Round] = round
	}
	if message.Step == Propose {
		proposal := message
		round.proposal = &proposal
		return
	}
	round.getTally(message.Step).add(message, m.quorumSize)
	if round.prevotes.hasNonNilQuorum() {
		m.validRound = max(m.validRound, message.Round)
	}
	if round.precommits.hasNonNilQuorum() {
		m.commit = round.precommits.quorum
	}
}

// emptyRound stands for every round without stored messages. It is never modified.
var emptyRound roundMessages

// getRound returns the messages of round, for reading only.
func (m *Machine) getRound(round int32) *roundMessages {
	if messages := m.rounds[round]; messages != nil {
		return messages
	}
	return &emptyRound
}
