package transport

import (
	"hash/maphash"
	"maps"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

var answerSeed = maphash.MakeSeed()

// answerKey is equal for the frames of which a queue holds one. hash is set for wire.DroppedIfEqual.
type answerKey struct {
	repetition wire.Repetition
	hash       uint64
}

func newAnswerKey(repetition wire.Repetition, frame []byte) answerKey {
	switch repetition {
	case wire.DroppedIfEqual:
		return answerKey{repetition, maphash.Bytes(answerSeed, frame)}
	case wire.DroppedIfProposalQueued:
		return answerKey{repetition: wire.ProposalPart}
	default:
		return answerKey{repetition: repetition}
	}
}

// pushAnswer queues a bulk frame, unless the queue is full or repetition drops it.
func (q *sendQueue) pushAnswer(repetition wire.Repetition, key answerKey, frame []byte) bool {
	maps.DeleteFunc(q.answerEnds, func(_ answerKey, end uint64) bool { return end <= q.poppedBulkSize })
	if _, isQueued := q.answerEnds[key]; isQueued && repetition != wire.ProposalPart || !q.pushFrame(wire.Bulk, frame) {
		return false
	}
	if q.answerEnds == nil {
		q.answerEnds = map[answerKey]uint64{}
	}
	if len(q.answerEnds) < maxTrackedAnswerCount || repetition != wire.DroppedIfEqual {
		q.answerEnds[key] = q.poppedBulkSize + uint64(q.sizes[wire.Bulk])
	}
	return true
}

// maxTrackedAnswerCount bounds the time of one push. Further answers are queued without a record.
const maxTrackedAnswerCount = 256

func (c *connection) enqueueAnswer(repetition wire.Repetition, frame []byte) bool {
	key := newAnswerKey(repetition, frame)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isQueued := c.closeCause == nil && c.queue.pushAnswer(repetition, key, frame)
	if !isQueued && c.queue.sizes[wire.Bulk] >= maxQueueSize {
		c.mesh.droppedFrames.Add(1)
	}
	c.wakeWriter()
	return isQueued
}

// recordArrival publishes the type and size of the incomplete bulk frame, whose parts may be nil.
func (c *connection) recordArrival(parts [][]byte) {
	var arrival uint64
	if len(parts) > 0 {
		arrival = uint64(len(parts)*maxChunkSize)<<8 | uint64(parts[0][0])
	}
	c.arrival.Store(arrival)
}

// GetArrivedSize implements wire.ArrivalReporter, in steps of one chunk.
func (n *Network) GetArrivedSize(peer wire.Peer, message wire.Message) uint64 {
	if current := n.mesh.links.At(peer).current.Load(); current != nil {
		if arrival := current.arrival.Load(); byte(arrival) == wire.GetCode(message) {
			return arrival >> 8
		}
	}
	return 0
}
