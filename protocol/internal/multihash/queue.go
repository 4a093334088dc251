package multihash

import (
	"crypto/sha256"
	"sync"
)

const (
	// maxBlockCount fits the preimage of a transfer ID with the longest memo. A longer message is hashed alone.
	maxBlockCount = 7
	// minMessageLaneCount is the count of messages from which a partly filled vector is faster than crypto/sha256.
	minMessageLaneCount = 3
)

// Queue computes the SHA-256 digests of independent short messages. It is not safe for concurrent use.
type Queue struct {
	// groups[i] holds the messages of i + 1 blocks, since the lanes of a vector run in step.
	groups [maxBlockCount]laneGroup
}

type laneGroup struct {
	count   int
	digests [laneCount256]*[32]byte
	// sizes[i] is the message size for which lane i of messages is padded.
	sizes    [laneCount256]int
	messages []byte
}

var queuePool = sync.Pool{New: func() any { return &Queue{} }}

// NewQueue returns an empty queue. The caller must call Finish.
func NewQueue() *Queue { return queuePool.Get().(*Queue) }

// Add copies message, and sets digest to its hash at the latest in Finish.
func (q *Queue) Add(digest *[32]byte, message []byte) {
	blockCount := (len(message) + 9 + sha256.BlockSize - 1) / sha256.BlockSize
	if !HasVectorKernels || blockCount > maxBlockCount {
		*digest = sha256.Sum256(message)
		return
	}
	group, paddedSize := &q.groups[blockCount-1], blockCount*sha256.BlockSize
	if group.messages == nil {
		group.messages = make([]byte, laneCount256*paddedSize)
		for lane := range group.sizes {
			group.sizes[lane] = -1
		}
	}
	lane := group.count
	padded := group.messages[lane*paddedSize:][:paddedSize]
	copy(padded, message)
	if group.sizes[lane] != len(message) {
		Pad(padded, len(message))
		group.sizes[lane] = len(message)
	}
	group.digests[lane] = digest
	if group.count++; group.count == laneCount256 {
		group.flush()
	}
}

// Finish sets the remaining digests and releases the queue, which must not be used again.
func (q *Queue) Finish() {
	for index := range q.groups {
		if group := &q.groups[index]; group.messages != nil {
			group.flush()
			clear(group.digests[:])
		}
	}
	queuePool.Put(q)
}

func (g *laneGroup) flush() {
	paddedSize := len(g.messages) / laneCount256
	if g.count < minMessageLaneCount {
		for lane, digest := range g.digests[:g.count] {
			*digest = sha256.Sum256(g.messages[lane*paddedSize:][:g.sizes[lane]])
		}
	} else {
		var digests [laneCount256][32]byte
		sum256Lanes(&digests[0][0], &g.messages[0], paddedSize)
		for lane, digest := range g.digests[:g.count] {
			*digest = digests[lane]
		}
	}
	g.count = 0
}
