package wire

import (
	"slices"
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
	if pages == nil || page >= len(*pages) || (*pages)[page] == nil {
		pages = t.addPage(page)
	}
	return &(*pages)[page][peer%peerPageSize]
}

// addPage allocates no other page, because a leaf uses few of a large pool's handles.
func (t *PeerTable[T]) addPage(page int) *[]*[peerPageSize]T {
	t.growthMutex.Lock()
	defer t.growthMutex.Unlock()
	var pages []*[peerPageSize]T
	if current := t.pages.Load(); current != nil {
		pages = slices.Clone(*current)
	}
	if pages = append(pages, make([]*[peerPageSize]T, max(page+1-len(pages), 0))...); pages[page] == nil {
		pages[page] = new([peerPageSize]T)
	}
	t.pages.Store(&pages)
	return &pages
}
