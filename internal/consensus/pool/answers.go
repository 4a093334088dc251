package pool

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// maxSenderEntryCount bounds the entries from one sender, because a dishonest one can make a group of each host.
const maxSenderEntryCount = 4 * wire.MaxSurveyGroupCount

// entry is an answer with the stake of the hosts for which it counts.
type entry[Answer any] struct {
	answer *Answer
	stake  int
	// sender is the answering host, or the node that aggregated a group.
	sender wire.Peer
}

// Answers is the tally of authenticated answers, with at most one for each host. The hosts of a group share an entry,
// so a count takes time in the number of groups and direct answers, not of hosts.
type Answers[Answer any] struct {
	epoch *membership.Epoch
	// byHost is nil until the first answer.
	byHost []*entry[Answer]
	// entries holds the distinct elements of byHost that have stake, oldest first. Any other has been evicted.
	entries     []*entry[Answer]
	entryCounts map[wire.Peer]int
}

// NewAnswers returns an empty tally of the hosts of epoch.
func NewAnswers[Answer any](epoch *membership.Epoch) *Answers[Answer] {
	return &Answers[Answer]{epoch: epoch, entryCounts: map[wire.Peer]int{}}
}

// GetAnswer returns the answer of the host with the given index, or nil.
func (t *Answers[Answer]) GetAnswer(host int) *Answer {
	if t.byHost != nil && t.byHost[host] != nil && t.byHost[host].stake > 0 {
		return t.byHost[host].answer
	}
	return nil
}

// ListAnswers yields each direct answer and each group's answer once.
func (t *Answers[Answer]) ListAnswers(yield func(*Answer) bool) {
	for _, entry := range t.entries {
		if !yield(entry.answer) {
			return
		}
	}
}

// IsMissing implements Query.IsMissing.
func (t *Answers[Answer]) IsMissing(host int) bool { return t.GetAnswer(host) == nil }

// SetAnswer replaces the answer of sender. It ignores a sender that is not a host of the epoch.
func (t *Answers[Answer]) SetAnswer(sender wire.Peer, answer *Answer) {
	if host := t.epoch.GetHostIndex(sender); host >= 0 {
		t.SetGroupAnswer(sender, answer, host)
	}
}

// SetGroupAnswer replaces the answer of each of hosts, which are distinct and for which sender has proved it.
// Above maxSenderEntryCount, it evicts the entry of sender with the least stake.
func (t *Answers[Answer]) SetGroupAnswer(sender wire.Peer, answer *Answer, hosts ...int) {
	if t.byHost == nil {
		t.byHost = make([]*entry[Answer], len(t.epoch.Hosts))
	}
	added := &entry[Answer]{answer: answer, sender: sender}
	for _, host := range hosts {
		stake := int(t.epoch.Hosts[host].CheckerCount)
		if previous := t.byHost[host]; previous != nil && previous.stake > 0 {
			t.subtractStake(previous, stake)
		}
		t.byHost[host] = added
		added.stake += stake
	}
	if added.stake == 0 {
		return
	}
	t.entries = append(t.entries, added)
	if t.entryCounts[sender]++; t.entryCounts[sender] > maxSenderEntryCount {
		sent := slices.DeleteFunc(slices.Clone(t.entries), func(other *entry[Answer]) bool { return other.sender != sender })
		evicted := slices.MinFunc(sent, func(left, right *entry[Answer]) int { return left.stake - right.stake })
		t.subtractStake(evicted, evicted.stake)
	}
}

func (t *Answers[Answer]) subtractStake(target *entry[Answer], stake int) {
	if target.stake -= stake; target.stake == 0 {
		index := slices.Index(t.entries, target)
		t.entries = slices.Delete(t.entries, index, index+1)
		t.entryCounts[target.sender]--
	}
}

// CountStake returns the stake of the hosts whose answer matches. A nil isMatch matches every answer.
func (t *Answers[Answer]) CountStake(isMatch func(*Answer) bool) (stake int) {
	for _, entry := range t.entries {
		if isMatch == nil || isMatch(entry.answer) {
			stake += entry.stake
		}
	}
	return stake
}

// HasQuorum reports whether a pool quorum has answered.
func (t *Answers[Answer]) HasQuorum() bool { return t.CountStake(nil) >= t.epoch.PoolQuorum() }

// FindQuorumAnswer returns the answer that completes a pool quorum when the matching ones are taken in ascending
// order of compare, or nil if they have less stake.
func (t *Answers[Answer]) FindQuorumAnswer(isMatch func(*Answer) bool, compare func(left, right *Answer) int) *Answer {
	if t.CountStake(isMatch) < t.epoch.PoolQuorum() {
		return nil
	}
	entries := slices.DeleteFunc(slices.Clone(t.entries), func(other *entry[Answer]) bool { return !isMatch(other.answer) })
	slices.SortFunc(entries, func(left, right *entry[Answer]) int { return compare(left.answer, right.answer) })
	stake := 0
	for _, entry := range entries {
		if stake += entry.stake; stake >= t.epoch.PoolQuorum() {
			return entry.answer
		}
	}
	return nil
}
