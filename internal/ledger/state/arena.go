package state

// A page of 2^19 branches or leaves is a multiple of the 2 MiB huge page size.
const (
	pageShift = 19
	pageSize  = 1 << pageShift
)

// arena is an append-only array of values without pointers. The first page grows on the Go heap, so a small state is
// cheap. The pages of a larger one come from allocatePage and stay valid only while the arena is reachable.
type arena[T any] struct {
	pages  [][]T
	length int
}

func (a *arena[T]) get(index uint32) *T {
	return &a.pages[index>>pageShift][index&(pageSize-1)]
}

// grow appends count zero values and returns the index of the first. It invalidates earlier results of get.
func (a *arena[T]) grow(count int) uint32 {
	start := a.length
	a.length += count
	if a.length >= int(leafFlag) {
		panic("state: arena exceeds 2^31 entries")
	}
	if a.pages == nil {
		a.pages = [][]T{nil}
	}
	if a.length <= pageSize {
		a.pages[0] = append(a.pages[0], make([]T, count)...)
	} else if start <= pageSize {
		page := allocatePage(a)
		copy(page, a.pages[0])
		a.pages[0] = page
	}
	for len(a.pages)*pageSize < a.length {
		a.pages = append(a.pages, allocatePage(a))
	}
	return uint32(start)
}

// release empties the arena, and frees its memory even if the arena stays reachable.
func (a *arena[T]) release() {
	if a.length > pageSize {
		for _, page := range a.pages {
			releasePage(page)
		}
	}
	*a = arena[T]{}
}
