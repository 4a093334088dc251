package instance

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// maxEarlyMessages is the count of one producer's buffered messages: those of several rounds.
const maxEarlyMessages = 32

// EarlyMessages buffers messages that arrived before their instance started, or before the seal that they refer to.
type EarlyMessages struct {
	node     *environment.Environment
	bySender map[wire.Peer][]earlyMessage
}

type earlyMessage struct {
	height  uint64
	message wire.Message
}

// NewEarlyMessages returns an empty buffer.
func NewEarlyMessages(node *environment.Environment) *EarlyMessages {
	return &EarlyMessages{node: node, bySender: map[wire.Peer][]earlyMessage{}}
}

// Add keeps the sender's latest messages, with at most one selection and one proposal body.
func (e *EarlyMessages) Add(sender wire.Peer, height uint64, message wire.Message) {
	buffered, limit := e.bySender[sender], maxEarlyMessages
	switch message.(type) {
	case *wire.ProposalSelection, *wire.ProposalBody:
		buffered = slices.DeleteFunc(buffered, func(old earlyMessage) bool { return reflect.TypeOf(old.message) == reflect.TypeOf(message) })
	}
	epoch := e.node.GetCurrentEpoch()
	limit += min(int(epoch.BucketCount), epoch.GetStake(sender))
	e.bySender[sender] = append(slices.Delete(buffered, 0, max(0, len(buffered)+1-limit)), earlyMessage{height, message})
}

// Has reports whether a message of sender at height is buffered.
func (e *EarlyMessages) Has(sender wire.Peer, height uint64) bool {
	return slices.ContainsFunc(e.bySender[sender], func(early earlyMessage) bool { return early.height == height })
}

// Replay empties the buffer into handle, which adds the messages that are still early again.
func (e *EarlyMessages) Replay(handle func(wire.Peer, wire.Message)) {
	buffered := e.bySender
	e.bySender = map[wire.Peer][]earlyMessage{}
	epoch := e.node.GetCurrentEpoch()
	compare := func(left, right wire.Peer) int {
		return cmp.Or(cmp.Compare(epoch.GetPosition(left), epoch.GetPosition(right)), cmp.Compare(left, right))
	}
	for _, sender := range slices.SortedFunc(maps.Keys(buffered), compare) {
		for _, early := range buffered[sender] {
			handle(sender, early.message)
		}
	}
}
