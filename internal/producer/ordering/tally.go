package ordering

import "slices"

// tally holds the votes of one step of one round.
//
// A signer's first vote is always stored. A conflicting vote is stored only for a value that already
// has more votes than there can be faulty producers. Every quorum has that many correct members, so a
// quorum that contains an equivocator's other vote can be learned. At most three values reach that
// threshold, so a signer occupies at most four entries.
type tally struct {
	votes []Message
	// quorum is the first quorum of matching votes, or nil.
	quorum []Message
}

// accepts reports whether add would store vote.
func (t *tally) accepts(vote Message, faultLimit int) bool {
	matchCount, hasVoted := 0, false
	for i := range t.votes {
		stored := &t.votes[i]
		if stored.Value == vote.Value {
			if stored.Signer == vote.Signer {
				return false
			}
			matchCount++
		}
		hasVoted = hasVoted || stored.Signer == vote.Signer
	}
	return !hasVoted || matchCount > faultLimit
}

// add stores vote, which the tally must accept.
func (t *tally) add(vote Message, quorumSize int) {
	t.votes = append(t.votes, vote)
	if t.quorum != nil || len(t.votes) < quorumSize {
		return
	}
	matching := slices.DeleteFunc(slices.Clone(t.votes), func(stored Message) bool { return stored.Value != vote.Value })
	if len(matching) >= quorumSize {
		t.quorum = slices.Clip(matching)
	}
}

func (t *tally) hasQuorumFor(value Value) bool {
	return t.quorum != nil && t.quorum[0].Value == value
}

func (t *tally) hasNonNilQuorum() bool {
	return t.quorum != nil && t.quorum[0].Value != Value{}
}

// roundMessages holds the received messages of one round.
type roundMessages struct {
	// proposal is the leader's first proposal, or nil.
	proposal   *Message
	prevotes   tally
	precommits tally
}

func (r *roundMessages) getTally(step Step) *tally {
	if step == Prevote {
		return &r.prevotes
	}
	return &r.precommits
}
