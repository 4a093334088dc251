package ordering

// Schedule assigns a leader to each round of one height. Both fields are producer indexes.
type Schedule struct {
	// FirstLeader leads round 0. Correct producers may disagree on it, which can cost that round and never affects safety.
	FirstLeader int
	// TermOwner is the origin of the rotation of all later rounds. Correct producers must agree on it for liveness.
	TermOwner int
}

// GetLeader returns the index of the producer that proposes in round, which must not be negative.
func (s Schedule) GetLeader(round int32, producerCount int) int {
	if round == 0 {
		return s.FirstLeader
	}
	return (s.TermOwner + int(round)%producerCount) % producerCount
}
