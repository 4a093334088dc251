package transport

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// A connection carries chunks: kind (1 byte), body size (2 bytes, big-endian), body. A frame is any number of
// full-size part chunks and one end chunk. The chunks of the two priorities interleave.
type chunkKind uint8

const (
	chunkUrgentEnd chunkKind = iota
	chunkBulkEnd
	chunkUrgentPart
	chunkBulkPart
	chunkKeepalive
	chunkProbe      // The body is another instance's ID.
	chunkProbeReply // The body is the signature of an instanceProof.
	chunkClose      // The sender is shutting down, and the receiver closes the connection.
)

const (
	chunkHeaderSize = 3
	maxChunkSize    = 32 << 10
	maxControlSize  = 1 << 10
	// maxUnpooledSize keeps a burst of votes from taking one full-size buffer for each connection.
	maxUnpooledSize = 512
)

var errMalformedChunk = errors.New("malformed chunk")

func appendChunk(buffer []byte, kind chunkKind, body []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(buffer, byte(kind)), uint16(len(body))), body...)
}

// sendQueue holds a connection's unsent data. It references frames without copying them.
type sendQueue struct {
	control   []byte // Encoded chunks.
	frames    [priorityCount][][]byte
	sizes     [priorityCount]int
	envelopes envelopeBacklog
	// poppedBulkSize is the sum of the decreases of the bulk size. answerEnds holds the value that it has once an answer has left.
	poppedBulkSize uint64
	answerEnds     map[answerKey]uint64
}

func (q *sendQueue) pushControl(kind chunkKind, body []byte) {
	if len(q.control) < maxControlSize {
		q.control = appendChunk(q.control, kind, body)
	}
}

func (q *sendQueue) pushFrame(priority wire.Priority, frame []byte) bool {
	if q.sizes[priority] >= maxQueueSize {
		return false
	}
	q.frames[priority] = append(q.frames[priority], frame)
	q.sizes[priority] += len(frame) + queueEntrySize
	return true
}

func (q *sendQueue) isEmpty() bool {
	return len(q.control) == 0 && q.sizes == [priorityCount]int{} && q.envelopes.isEmpty()
}

// getPriority returns the priority of the next frame.
func (q *sendQueue) getPriority() wire.Priority {
	if q.sizes[wire.Urgent] > 0 {
		return wire.Urgent
	}
	return wire.Bulk
}

// popBatch appends chunks to batch, in priority order up to lastPriority, until it reaches batchSize or none is left.
func (q *sendQueue) popBatch(batch []byte, lastPriority wire.Priority) []byte {
	batch, q.control = append(batch, q.control...), q.control[:0]
	q.releaseEnvelopes()
	bulkSize := q.sizes[wire.Bulk]
	for priority, frames := range q.frames[:lastPriority+1] {
		for len(frames) > 0 && len(batch) < batchSize {
			if frame := frames[0]; len(frame) > maxChunkSize {
				batch = appendChunk(batch, chunkUrgentPart+chunkKind(priority), frame[:maxChunkSize])
				q.sizes[priority] -= maxChunkSize
				frames[0] = frame[maxChunkSize:]
			} else {
				batch = appendChunk(batch, chunkUrgentEnd+chunkKind(priority), frame)
				q.sizes[priority] -= len(frame) + queueEntrySize
				frames[0], frames = nil, frames[1:]
			}
		}
		q.frames[priority] = frames
	}
	q.envelopes.bulkCredit -= bulkSize - q.sizes[wire.Bulk]
	q.poppedBulkSize += uint64(bulkSize - q.sizes[wire.Bulk])
	return batch
}

// frameBuffer holds a message of shards, which is most of a host's traffic.
type frameBuffer [3 * maxChunkSize]byte

var (
	chunkBuffers = sync.Pool{New: func() any { return new([maxChunkSize]byte) }}
	frameBuffers = sync.Pool{New: func() any { return new(frameBuffer) }}
)

// chunkReader reassembles frames. It allocates at most one chunk ahead of the bytes received.
type chunkReader struct {
	stream io.Reader
	header [chunkHeaderSize]byte
	frames [priorityCount]partialFrame
	buffer *[maxChunkSize]byte // From chunkBuffers, or nil between chunks.
	frame  *frameBuffer        // From frameBuffers, or nil between chunks.
}

// readChunk reads one chunk. For an end chunk, body is the whole frame. body is valid until the next call.
func (r *chunkReader) readChunk() (kind chunkKind, body []byte, err error) {
	r.releaseBuffer()
	if _, err := io.ReadFull(r.stream, r.header[:]); err != nil {
		return 0, nil, err
	}
	kind, size := chunkKind(r.header[0]), int(binary.BigEndian.Uint16(r.header[1:]))
	if !isChunkSizeValid(kind, size) {
		return 0, nil, fmt.Errorf("%w: kind %d with size %d", errMalformedChunk, kind, size)
	}
	if size <= maxUnpooledSize {
		body = make([]byte, size)
	} else {
		r.buffer = chunkBuffers.Get().(*[maxChunkSize]byte)
		body = r.buffer[:size]
	}
	if _, err := io.ReadFull(r.stream, body); err != nil {
		return 0, nil, err
	}
	switch kind {
	case chunkUrgentPart, chunkBulkPart:
		r.buffer = nil // The frame owns it.
		return kind, nil, r.frames[kind-chunkUrgentPart].addPart(body)
	case chunkUrgentEnd, chunkBulkEnd:
		if r.frames[kind].parts != nil {
			r.frame = frameBuffers.Get().(*frameBuffer)
			body = r.frames[kind].complete(r.frame[:], body)
		}
	}
	return kind, body, nil
}

func isChunkSizeValid(kind chunkKind, size int) bool {
	switch kind {
	case chunkUrgentEnd, chunkBulkEnd:
		return size <= maxChunkSize
	case chunkUrgentPart, chunkBulkPart:
		return size == maxChunkSize
	case chunkKeepalive, chunkClose:
		return size == 0
	case chunkProbe:
		return size == len(instanceID{})
	case chunkProbeReply:
		return size == ed25519.SignatureSize
	}
	return false
}

func (r *chunkReader) releaseBuffer() {
	if r.buffer != nil {
		chunkBuffers.Put(r.buffer)
		r.buffer = nil
	}
	if r.frame != nil {
		frameBuffers.Put(r.frame)
		r.frame = nil
	}
}

// release returns the size of the incomplete frames to the shared budget.
func (r *chunkReader) release() {
	for priority := range r.frames {
		r.frames[priority].discard()
	}
}
