package transport

import (
	"github.com/sitarapay/bucketchain/internal/p2p/fairqueue"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// Other nodes decide how many envelopes a node forwards. So on a congested link they wait in a fair queue, from which
// they can neither close the connection nor displace the envelopes of other origins.

// congestionSize is the size of a priority's frames from which its envelopes wait.
const congestionSize = 256 << 10

// maxEnvelopeSizes bounds the waiting envelopes of each priority.
var maxEnvelopeSizes = [priorityCount]int{wire.Urgent: maxQueueSize / 4, wire.Bulk: maxQueueSize}

// envelopeBacklog is the part of a sendQueue that holds waiting envelopes.
type envelopeBacklog struct {
	queues [priorityCount]fairqueue.Queue[[]byte]
	// bulkCredit is the count of bulk bytes that precede the next waiting urgent envelope.
	bulkCredit int
}

func (b *envelopeBacklog) isEmpty() bool {
	return b.queues[wire.Urgent].GetSize() == 0 && b.queues[wire.Bulk].GetSize() == 0
}

func (q *sendQueue) pushEnvelope(priority wire.Priority, origin wire.Peer, frame []byte) bool {
	waiting := &q.envelopes.queues[priority]
	if waiting.GetSize() == 0 && q.sizes[priority] < congestionSize {
		return q.pushFrame(priority, frame)
	}
	return waiting.AddValue(origin, 1, frame, len(frame)+queueEntrySize, maxEnvelopeSizes[priority])
}

// releaseEnvelopes fills the next batch with waiting envelopes. Urgent ones get half of the link if bulk frames wait too.
func (q *sendQueue) releaseEnvelopes() {
	q.releasePriority(wire.Bulk)
	if q.envelopes.bulkCredit <= 0 || q.sizes[wire.Bulk] == 0 {
		q.envelopes.bulkCredit = q.releasePriority(wire.Urgent)
	}
}

func (q *sendQueue) releasePriority(priority wire.Priority) (releasedSize int) {
	for waiting := &q.envelopes.queues[priority]; waiting.GetSize() > 0 && q.sizes[priority] < batchSize; {
		frame := waiting.TakeValue()
		q.pushFrame(priority, frame)
		releasedSize += len(frame)
	}
	return releasedSize
}
