package ordering

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// Config identifies a machine.
type Config struct {
	Schedule      Schedule
	ProducerCount int
	// Self is the index of this producer.
	Self int
	// Passive makes the machine validate and decide, but send nothing until Activate. It is for a
	// producer that lost its write-ahead log and may already have voted at this height.
	Passive bool
}

type validity uint8

const (
	validityPending validity = iota + 1
	validityPendingWithQuorum
	validityInvalid
	validityValid
)

// Machine orders one height. It is not safe for concurrent use. Its methods never call back, so the
// caller may call them again while it performs the returned actions.
type Machine struct {
	config     Config
	quorumSize int
	faultLimit int

	round int32
	// sent is the position of the latest own message, including one that is not durable yet.
	sent        position
	lockedValue Value
	lockedRound int32
	progress    roundProgress

	rounds map[int32]*roundMessages
	// positions holds the position of each signer's latest received message.
	positions []position
	// validRound is the highest round with a non-nil prevote quorum, or NoRound.
	validRound int32
	validities map[Value]validity
	// commit is the precommit quorum that decided the height, or nil.
	commit     []Message
	hasDecided bool

	actions []Action
}

// roundProgress records the actions that happen at most once per round.
type roundProgress struct {
	isTimeoutStarted     [LockTimeout + 1]bool
	isLockTimeoutExpired bool
	isBuildRequested     bool
}

// Start returns a machine and its first actions. log holds every message that Send actions persisted
// at this height, justifications included; it is empty for a new height. The machine continues after
// its latest own message, with its lock. Start panics if config.Self is not a producer index.
func Start(config Config, log []Message) (*Machine, []Action) {
	if config.Self < 0 || config.Self >= config.ProducerCount {
		panic(fmt.Sprintf("ordering: Self %d is not an index of %d producers", config.Self, config.ProducerCount))
	}
	quorumSize := protocol.Quorum(config.ProducerCount)
	m := &Machine{
		config:      config,
		quorumSize:  quorumSize,
		faultLimit:  config.ProducerCount - quorumSize,
		lockedRound: NoRound,
		validRound:  NoRound,
		rounds:      map[int32]*roundMessages{},
		positions:   make([]position, config.ProducerCount),
		validities:  map[Value]validity{},
	}
	return m, m.Receive(log...)
}

// Round returns the current round.
func (m *Machine) Round() int32 { return m.round }

// Leader returns the index of the current round's leader.
func (m *Machine) Leader() int { return m.getLeader(m.round) }

// IsPassive reports whether the machine is waiting for Activate.
func (m *Machine) IsPassive() bool { return m.config.Passive }

// Activate ends passive mode. The machine respects the own messages that peers forwarded to it; for any
// other message that it signed and forgot, it counts as a faulty producer at this height.
func (m *Machine) Activate() []Action {
	m.config.Passive = false
	return m.applyRules()
}

// ProposeValue answers Build. It is ignored if the time to propose in round has passed.
func (m *Machine) ProposeValue(round int32, value Value) []Action {
	if round == m.round && m.progress.isBuildRequested && value != (Value{}) && m.canSend(Propose) {
		m.send(Message{Step: Propose, Value: value, ValidRound: NoRound}, nil)
	}
	return m.applyRules()
}

// SetValidity answers Validate. A valid value must be durable. A value stays valid for the whole
// height and invalid for the current round only, because a timestamp can become acceptable later.
// A value that could not be fetched is not invalid: the caller does not answer.
func (m *Machine) SetValidity(value Value, isValid bool) []Action {
	if isValid {
		m.validities[value] = validityValid
	} else if m.validities[value] != validityValid {
		m.validities[value] = validityInvalid
	}
	return m.applyRules()
}

// SuspectLeader prevotes nil without waiting for the ProposeTimeout of round, unless the leader's
// proposal has arrived. A wrong suspicion can cost a round but never affects safety.
func (m *Machine) SuspectLeader(round int32) []Action {
	if round != m.round || m.Leader() == m.config.Self || m.getRound(round).proposal != nil {
		return nil
	}
	return m.ExpireTimeout(StartTimeout{Kind: ProposeTimeout, Round: round})
}

// ExpireTimeout answers StartTimeout.
func (m *Machine) ExpireTimeout(timeout StartTimeout) []Action {
	if timeout.Round != m.round {
		return nil
	}
	switch {
	case timeout.Kind == ProposeTimeout && m.canSend(Prevote):
		m.send(Message{Step: Prevote}, nil)
	case timeout.Kind == PrevoteTimeout && m.canSend(Precommit):
		m.send(Message{Step: Precommit}, nil)
	case timeout.Kind == PrecommitTimeout:
		m.enterRound(m.round + 1)
	case timeout.Kind == LockTimeout:
		m.progress.isLockTimeoutExpired = true
	}
	return m.applyRules()
}

// GetResends returns the signed messages that the caller must broadcast periodically, and to a peer
// that reconnects: the commit once the height is decided, and before that the own messages of the last
// two rounds with the prevote quorums that justify the valid value and the own proposal.
// Messages are useful one by one; none depends on being delivered together with another.
func (m *Machine) GetResends() []Message {
	if m.commit != nil {
		return slices.Clone(m.commit)
	}
	self := m.config.Self
	messages := slices.Clone(m.getRound(m.validRound).prevotes.quorum)
	lastRound := m.positions[self].round
	if proposal := m.getRound(lastRound).proposal; proposal != nil && proposal.Signer == self {
		if proposal.ValidRound != m.validRound {
			messages = append(messages, m.getRound(proposal.ValidRound).prevotes.quorum...)
		}
		messages = append(messages, *proposal)
	}
	for _, round := range []*roundMessages{m.getRound(lastRound - 1), m.getRound(lastRound)} {
		for _, vote := range slices.Concat(round.prevotes.votes, round.precommits.votes) {
			if vote.Signer == self {
				messages = append(messages, vote)
			}
		}
	}
	return messages
}

func (m *Machine) getLeader(round int32) int {
	return m.config.Schedule.GetLeader(round, m.config.ProducerCount)
}
