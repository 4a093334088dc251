package transport

import (
	"bytes"
	"slices"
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
				stream = append(stream, queue.popBatch(nil, wire.Bulk)...)
			}
		}
		for queue.sizes != [priorityCount]int{} {
			stream = append(stream, queue.popBatch(nil, wire.Bulk)...)
		}
		reader := createChunkReader(stream)
		for kind, body, err := reader.readChunk(); err == nil; kind, body, err = reader.readChunk() {
			if kind <= chunkBulkEnd {
				received[kind] = append(received[kind], slices.Clone(body))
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
	queue.popBatch(nil, wire.Bulk)
	queue.pushFrame(wire.Urgent, []byte("vote"))
	if !bytes.HasPrefix(queue.popBatch(nil, wire.Bulk), appendChunk(nil, chunkUrgentEnd, []byte("vote"))) {
		t.Fatal("the next batch does not start with the urgent frame")
	}
}

func TestFrameAboveTheSizeLimitIsRefusedBeforeItsEnd(t *testing.T) {
	frame, part, size := partialFrame{maxSize: MaxFrameSize}, make([]byte, maxChunkSize), 0
	for size <= MaxFrameSize && frame.addPart(part) == nil {
		size += maxChunkSize
	}
	if size != MaxFrameSize-maxChunkSize {
		t.Fatalf("accepted %d bytes of one frame before its end chunk", size)
	}
}

func TestUnfinishedFramesAreBoundedAndDoNotDisplaceLaterOnes(t *testing.T) {
	for _, unfinishedSize := range []int{1 << 20, wire.MaxHostMessageSize - maxChunkSize} {
		var budget reassemblyBudget
		part, heldSize := make([]byte, maxChunkSize), 0
		startFrame := func(size int, evict func(error)) *partialFrame {
			frame := &partialFrame{maxSize: wire.MaxHostMessageSize, budget: &budget, evict: evict}
			for range size / maxChunkSize {
				if err := frame.addPart(part); err != nil {
					t.Fatal(err)
				}
			}
			return frame
		}
		for range 600 {
			heldSize += unfinishedSize
			startFrame(unfinishedSize, func(error) { heldSize -= unfinishedSize })
			honest := startFrame(4<<20, func(error) { t.Fatal("the honest sender was disconnected") })
			honest.parts = nil // They alias one buffer, which must not enter chunkBuffers.
			honest.discard()
			if heldSize > maxReassemblySize || budget.size != heldSize {
				t.Fatalf("unfinished frames hold %d bytes, and budget.size is %d", heldSize, budget.size)
			}
		}
	}
}

func createChunkReader(stream []byte) *chunkReader {
	return &chunkReader{stream: bytes.NewReader(stream), frames: [priorityCount]partialFrame{{maxSize: MaxFrameSize}, {maxSize: MaxFrameSize}}}
}

func FuzzReadChunk(f *testing.F) {
	f.Add(appendChunk(appendChunk(nil, chunkKeepalive, nil), chunkBulkEnd, []byte("frame")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader, total := createChunkReader(stream), 0
		for _, body, err := reader.readChunk(); err == nil; _, body, err = reader.readChunk() {
			total += len(body)
		}
		if total > len(stream) {
			t.Fatalf("read %d bytes from a stream of %d", total, len(stream))
		}
	})
}
