package transport

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestAnswerIsDroppedOnlyWhileAnEarlierOneIsQueued(t *testing.T) {
	transfers, data := make([]protocol.Transfer, 2000), make([]byte, 4*batchSize)
	requestedBody := &wire.ProposalBody{Transfers: transfers}
	for name, test := range map[string]struct {
		first, second wire.Message
		isDropped     bool
	}{
		"body after body":              {requestedBody, requestedBody, true},
		"body after selection":         {&wire.ProposalSelection{ShortIDs: data}, requestedBody, true},
		"body after missing transfers": {&wire.MissingTransfers{Transfers: transfers}, requestedBody, true},
		"own body after body":          {requestedBody, &wire.ProposalBody{Transfers: transfers, BuildTimeUS: 1}, false},
		"selection after body":         {requestedBody, &wire.ProposalSelection{}, false},
		"body after chunk":             {&wire.SnapshotChunk{Chunk: data}, requestedBody, false},
		"blocks after blocks":          {&wire.Blocks{Blocks: make([]wire.FinalBlock, 2000)}, &wire.Blocks{FirstNumber: 2}, true},
		"equal chunk":                  {&wire.SnapshotChunk{Chunk: data}, &wire.SnapshotChunk{Chunk: data}, true},
		"other chunk":                  {&wire.SnapshotChunk{Chunk: data}, &wire.SnapshotChunk{Index: 1, Chunk: data}, false},
	} {
		var queue sendQueue
		pushMessage := func(message wire.Message) bool {
			repetition, frame := wire.GetRepetition(message), wire.Encode(message)
			return queue.pushAnswer(repetition, newAnswerKey(repetition, frame), frame)
		}
		queue.pushFrame(wire.Bulk, data)
		pushMessage(test.first)
		for range 5 {
			queue.popBatch(nil, wire.Bulk)
		}
		if isQueued := pushMessage(test.second); isQueued == test.isDropped {
			t.Errorf("%s: queued is %t while the first is partly written", name, isQueued)
		}
		for !queue.isEmpty() {
			queue.popBatch(nil, wire.Bulk)
		}
		if !pushMessage(test.second) {
			t.Errorf("%s: dropped from an empty queue", name)
		}
	}
}
