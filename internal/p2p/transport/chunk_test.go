package transport

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestInterleavedFramesReassembleInOrderPerPriority(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue sendQueue
		var stream []byte
		var sent, received [priorityCount][][]byte
		for index := range rapid.IntRange(0, 20).Draw(t, "frameCount") {
			priority := wire.Priority(rapid.IntRange(0, 1).Draw(t, "priority"))
			frame := bytes.Repeat([]byte{byte(index)}, rapid.IntRange(0, 6).Draw(t, "chunks")*maxChunkSize+rapid.IntRange(0, 2).Draw(t, "rest"))
			queue.pushFrame(priority, frame)
			sent[priority] = append(sent[priority], frame)
			if rapid.Bool().Draw(t, "write") {
				stream = append(stream, queue.popBatch(nil)...)
			}
		}
		for queue.sizes != [priorityCount]int{} {
			stream = append(stream, queue.popBatch(nil)...)
		}
		reader := chunkReader{stream: bytes.NewReader(stream)}
		for kind, body, err := reader.readChunk(); err == nil; kind, body, err = reader.readChunk() {
			if kind <= chunkBulkEnd {
				received[kind] = append(received[kind], body)
			}
		}
		for priority := range priorityCount {
			if !slices.EqualFunc(sent[priority], received[priority], bytes.Equal) {
				t.Fatalf("the frames of priority %d differ", priority)
			}
		}
	})
}

func TestUrgentFrameOvertakesStartedBulkFrame(t *testing.T) {
	var queue sendQueue
	queue.pushFrame(wire.Bulk, make([]byte, 4<<20))
	queue.popBatch(nil)
	queue.pushFrame(wire.Urgent, []byte("vote"))
	if !bytes.HasPrefix(queue.popBatch(nil), appendChunk(nil, chunkUrgentEnd, []byte("vote"))) {
		t.Fatal("the next batch does not start with the urgent frame")
	}
}

func TestIncompleteFramesAreBounded(t *testing.T) {
	part := make([]byte, maxChunkSize)
	addUntilError := func(reader *chunkReader) (size int) {
		for size <= MaxFrameSize && reader.addPart(wire.Bulk, part) == nil {
			size += maxChunkSize
		}
		return size
	}
	if size := addUntilError(&chunkReader{}); size != MaxFrameSize-maxChunkSize {
		t.Fatalf("accepted %d bytes of one frame before its end chunk", size)
	}
	var sharedSize atomic.Int64
	sharedSize.Store(maxReassemblySize)
	reader := &chunkReader{sharedSize: &sharedSize}
	size := addUntilError(reader)
	reader.release()
	if size != reservedReassemblySize || sharedSize.Load() != maxReassemblySize {
		t.Fatalf("accepted %d bytes over the budget, and sharedSize is %d after release", size, sharedSize.Load())
	}
}

func FuzzReadChunk(f *testing.F) {
	f.Add(appendChunk(appendChunk(nil, chunkKeepalive, nil), chunkBulkEnd, []byte("frame")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader, total := chunkReader{stream: bytes.NewReader(stream)}, 0
		for _, body, err := reader.readChunk(); err == nil; _, body, err = reader.readChunk() {
			total += len(body)
		}
		if total > len(stream) {
			t.Fatalf("read %d bytes from a stream of %d", total, len(stream))
		}
	})
}
