package recovery

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// answerEntry is an answer, without its certificates, with the stake of the hosts for which it counts.
type answerEntry struct {
	answer *wire.RecoveryAnswer
	stake  int
}

// answerTable holds at most one answer for each host. The hosts of a survey group share an entry, so a tally takes
// time in the count of groups and direct answers, not of hosts.
type answerTable struct {
	chain  *protocol.Chain
	byHost []*answerEntry
	// entries holds the distinct elements of byHost, except nil.
	entries []*answerEntry
}

func newAnswerTable(chain *protocol.Chain) *answerTable {
	return &answerTable{chain: chain, byHost: make([]*answerEntry, len(chain.Hosts))}
}

// getAnswer returns the answer of peer, or nil.
func (t *answerTable) getAnswer(peer wire.Peer) *wire.RecoveryAnswer {
	if entry := t.byHost[peer.HostIndex(t.chain)]; entry != nil {
		return entry.answer
	}
	return nil
}

// setAnswer replaces the answer of each of peers.
func (t *answerTable) setAnswer(answer *wire.RecoveryAnswer, peers ...wire.Peer) {
	entry := &answerEntry{answer: answer}
	for _, peer := range peers {
		host := peer.HostIndex(t.chain)
		stake := int(t.chain.Hosts[host].CheckerCount)
		if previous := t.byHost[host]; previous != nil {
			previous.stake -= stake
		}
		t.byHost[host] = entry
		entry.stake += stake
	}
	t.entries = slices.DeleteFunc(append(t.entries, entry), func(entry *answerEntry) bool { return entry.stake == 0 })
}
