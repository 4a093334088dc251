package ordering

// Action is a duty of the caller: Send, Build, Validate, StartTimeout or Decide.
type Action interface{ isAction() }

// Send asks the caller to do the following, in this order, and in the order of the Send actions:
//
//  1. Sign Message.
//  2. Append Justification and the signed Message to the write-ahead log as one record, and sync it.
//  3. Broadcast Justification and Message.
//  4. Pass the signed Message to Machine.Receive. It counts toward a quorum only from then on.
//
// For a Message without a Justification, it is enough that the log holds a later nil vote, which was not broadcast.
type Send struct {
	Message Message
	// Justification is the prevote quorum behind a non-nil precommit or a repeated proposal. It must be
	// persisted: after a restart, a faulty member of that quorum need not repeat its prevote, and a lock
	// that nobody can prove blocks the height forever.
	Justification []Message
}

// Build asks the leader for a new value. The caller answers with Machine.ProposeValue when the block
// is due. A Validate action for that value follows, as on every other producer.
type Build struct {
	Round int32
}

// Validate asks the caller to fetch, execute and durably store the block with hash Value, and then to
// call Machine.SetValidity. It is repeated in later rounds until the value is reported valid.
type Validate struct {
	Value Value
	// Holders are the producers that proposed or prevoted Value. It may include the caller.
	Holders []int
	// HasQuorum reports that a quorum prevoted Value. Producers may be locked on it, so the caller must
	// not reject it for its age.
	HasQuorum bool
}

// TimeoutKind identifies what a timeout waits for.
type TimeoutKind uint8

const (
	// ProposeTimeout waits for a valid proposal. It starts with every round of an active machine, so it is
	// also the point at which to call Machine.SuspectLeader. It must cover the time until the block is
	// due, a LockTimeout, and building, fetching and validating the block.
	ProposeTimeout TimeoutKind = iota + 1
	// PrevoteTimeout waits for matching prevotes after a quorum has prevoted.
	PrevoteTimeout
	// PrecommitTimeout waits for matching precommits after a quorum has precommitted.
	PrecommitTimeout
	// LockTimeout delays a leader's proposal, by about a round trip, when another producer may have locked
	// on a prevote quorum that the leader has not received yet.
	LockTimeout
)

// StartTimeout asks the caller to pass this action to Machine.ExpireTimeout after a duration of its
// choice, which must grow with Round. Obsolete timeouts are ignored, so none needs to be canceled.
type StartTimeout struct {
	Kind  TimeoutKind
	Round int32
}

// Decide reports the value of the height. It is the machine's last action. The caller may not hold
// the block yet; every correct signer in Commit does.
type Decide struct {
	Value Value
	Round int32
	// Commit is a quorum of precommits for Value in Round.
	Commit []Message
}

func (Send) isAction()         {}
func (Build) isAction()        {}
func (Validate) isAction()     {}
func (StartTimeout) isAction() {}
func (Decide) isAction()       {}
