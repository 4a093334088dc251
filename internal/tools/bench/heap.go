package bench

import "container/heap"

// minHeap is a priority queue whose zero value is empty.
type minHeap[T any] []heapItem[T]

type heapItem[T any] struct {
	key   int64
	value T
}

func (h *minHeap[T]) pushValue(key int64, value T) {
	*h = append(*h, heapItem[T]{key, value})
	heap.Fix(h, len(*h)-1)
}

// popItem removes the item with the lowest key, which is at index 0.
func (h *minHeap[T]) popItem() heapItem[T] {
	item := (*h)[0]
	heap.Pop(h)
	return item
}

// The methods of heap.Interface pass no item, which would cost an allocation.

func (h *minHeap[T]) Len() int           { return len(*h) }
func (h *minHeap[T]) Less(i, j int) bool { return (*h)[i].key < (*h)[j].key }
func (h *minHeap[T]) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *minHeap[T]) Push(any)           { panic("minHeap.Push is replaced by pushValue") }

func (h *minHeap[T]) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = heapItem[T]{}, (*h)[:last]
	return nil
}
