package wire

import (
	"sync"
	"sync/atomic"
)

const peerPageSize = 64

// PeerTable holds a T for each handle, and grows as handles are added. Its zero value is empty.
// At is safe for concurrent use; the elements need their own synchronization.
type PeerTable[T any] struct {
	pages       atomic.Pointer[[]*[peerPageSize]T]
	growthMutex sync.Mutex
}

// At returns the element of peer, which starts as the zero value and never moves.
func (t *PeerTable[T]) At(peer Peer) *T {
	page := int(peer) / peerPageSize
	pages := t.pages.Load()
	if pages == nil || page >= len(*pages) {
		pages = t.growPages(page + 1)
	}
	return &(*pages)[page][peer%peerPageSize]
}

func (t *PeerTable[T]) growPages(pageCount int) *[]*[peerPageSize]T {
	t.growthMutex.Lock()
	defer t.growthMutex.Unlock()
	var pages []*[peerPageSize]T
	if current := t.pages.Load(); current != nil {
		pages = *current
	}
	for len(pages) < pageCount {
		pages = append(pages, new([peerPageSize]T))
	}
	t.pages.Store(&pages)
	return &pages
}
