package recovery

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxSenderEntryCount bounds the entries from one sender, because a dishonest coordinator can make a group of each host.
const maxSenderEntryCount = 4 * wire.MaxSurveyGroupCount

// answerEntry is an answer, without its certificates, with the stake of the hosts for which it counts.
type answerEntry struct {
	answer *wire.RecoveryAnswer
	stake  int
	// sender is the answering host, or the coordinator of a group.
	sender wire.Peer
}

// answerTable holds at most one answer for each host. The hosts of a survey group share an entry, so a tally takes
// time in the count of groups and direct answers, not of hosts.
type answerTable struct {
	chain  *protocol.Chain
	byHost []*answerEntry
	// entries holds the distinct elements of byHost that have stake. Any other has been evicted.
	entries []*answerEntry
}

func newAnswerTable(chain *protocol.Chain) *answerTable {
	return &answerTable{chain: chain, byHost: make([]*answerEntry, len(chain.Hosts))}
}

// getAnswer returns the answer of peer, or nil.
func (t *answerTable) getAnswer(peer wire.Peer) *wire.RecoveryAnswer {
	if entry := t.byHost[peer.HostIndex(t.chain)]; entry != nil && entry.stake > 0 {
		return entry.answer
	}
	return nil
}

// setAnswer replaces the answer of each of peers. Above maxSenderEntryCount, it evicts the entry of sender with the least stake.
func (t *answerTable) setAnswer(sender wire.Peer, answer *wire.RecoveryAnswer, peers ...wire.Peer) {
	entry := &answerEntry{answer: answer, sender: sender}
	for _, peer := range peers {
		host := peer.HostIndex(t.chain)
		stake := int(t.chain.Hosts[host].CheckerCount)
		if previous := t.byHost[host]; previous != nil && previous.stake > 0 {
			previous.stake -= stake
		}
		t.byHost[host] = entry
		entry.stake += stake
	}
	t.entries = slices.DeleteFunc(append(t.entries, entry), func(entry *answerEntry) bool { return entry.stake == 0 })
	if sent := slices.DeleteFunc(slices.Clone(t.entries), func(entry *answerEntry) bool { return entry.sender != sender }); len(sent) > maxSenderEntryCount {
		evicted := slices.MinFunc(sent, func(left, right *answerEntry) int { return left.stake - right.stake })
		evicted.stake, t.entries = 0, slices.DeleteFunc(t.entries, func(entry *answerEntry) bool { return entry == evicted })
	}
}
