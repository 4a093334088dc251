package transport

import (
	"container/list"
	"fmt"
	"slices"
	"sync"
)

// maxReassemblySize bounds the total size of the incomplete frames of all peers that are not producers.
const maxReassemblySize = 256 << 20

var errFrameEvicted = fmt.Errorf("incomplete frames exceed %d bytes, and this peer's is the oldest", maxReassemblySize)

// reassemblyBudget enforces maxReassemblySize by evicting the oldest incomplete frame. A frame is therefore evicted
// only if the whole budget arrives from other peers, and stays incomplete, during its own transmission.
type reassemblyBudget struct {
	mutex  sync.Mutex
	size   int
	frames list.List // Of *partialFrame, the oldest first.
}

// partialFrame holds the part chunks of the incomplete frame of one connection and priority.
type partialFrame struct {
	maxSize int
	// budget is nil for a producer. evict closes the connection, and is called on any goroutine.
	budget *reassemblyBudget
	evict  func(cause error)

	parts [][]byte
	// entry and chargedSize require budget.mutex.
	entry       *list.Element
	chargedSize int
}

// addPart takes ownership of part, which has maxChunkSize bytes.
func (f *partialFrame) addPart(part []byte) error {
	if f.parts = append(f.parts, part); len(f.parts)*maxChunkSize >= f.maxSize {
		return fmt.Errorf("%w: frame exceeds %d bytes", errMalformedChunk, f.maxSize)
	}
	if f.budget != nil {
		f.budget.chargePart(f)
	}
	return nil
}

// complete returns the frame whose last chunk is end, and resets f. It uses buffer if that is large enough.
func (f *partialFrame) complete(buffer, end []byte) []byte {
	defer f.discard()
	frame := slices.Grow(buffer[:0], len(f.parts)*maxChunkSize+len(end))
	for _, part := range f.parts {
		frame = append(frame, part...)
	}
	return append(frame, end...)
}

func (f *partialFrame) discard() {
	for _, part := range f.parts {
		chunkBuffers.Put((*[maxChunkSize]byte)(part))
	}
	if f.parts = nil; f.budget != nil {
		f.budget.mutex.Lock()
		defer f.budget.mutex.Unlock()
		f.budget.removeFrame(f)
	}
}

func (b *reassemblyBudget) chargePart(frame *partialFrame) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if frame.entry == nil {
		frame.entry = b.frames.PushBack(frame)
	}
	frame.chargedSize += maxChunkSize
	for b.size += maxChunkSize; b.size > maxReassemblySize; {
		oldest := b.frames.Front().Value.(*partialFrame)
		b.removeFrame(oldest)
		oldest.evict(errFrameEvicted)
	}
}

// removeFrame requires b.mutex.
func (b *reassemblyBudget) removeFrame(frame *partialFrame) {
	if frame.entry != nil {
		b.frames.Remove(frame.entry)
		b.size -= frame.chargedSize
		frame.entry, frame.chargedSize = nil, 0
	}
}
