// Package ordering decides one header hash per height with the algorithm of "The latest gossip on
// BFT consensus" (Buchman, Kwon and Milosevic, 2018).
//
// A Machine has no clock, I/O or cryptography: each event method returns the actions that the caller
// must perform, in order. The paper assumes reliable gossip and no restarts. This package assumes only
// that the caller persists each Send before it broadcasts it, and broadcasts Machine.GetResends
// periodically. journal/ordering.md lists the resulting differences from the paper.
package ordering

// Value is a header hash. The zero Value is the nil vote.
type Value = [32]byte

// NoRound is the ValidRound of a proposal whose value has no earlier prevote quorum.
const NoRound int32 = -1

// Step is a phase of a round, and the type of the message that ends that phase.
type Step uint8

// The steps of a round, in order.
const (
	Propose Step = iota + 1
	Prevote
	Precommit
)

// Message is a proposal or a vote. The caller checks its height and signature before Machine.Receive.
type Message struct {
	Step   Step
	Round  int32
	Signer int
	Value  Value
	// ValidRound is, in a proposal, the round of the prevote quorum for Value, or NoRound.
	// It is ignored in a vote.
	ValidRound int32
	// Signature is opaque. It is retained so that the message can be forwarded, and must not be modified.
	Signature []byte
}

// position orders the messages of one signer. The zero position precedes every message.
type position struct {
	round int32
	step  Step
}

func (p position) isBefore(other position) bool {
	return p.round < other.round || p.round == other.round && p.step < other.step
}
