package service

import (
	"cmp"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/protocol"
)

// Watch collects the results of some transfers. Its methods must be called from one goroutine.
type Watch interface {
	// Done returns a channel that is closed once every transfer has a result.
	Done() <-chan struct{}
	// SetResult supplies the result of the transfer at index, from a block that preceded the watch.
	SetResult(index int, transaction Transaction)
	// HasProgress reports whether any transfer has a result, or none lacks one.
	HasProgress() bool
	// Stop ends the watch and returns a result for each transfer. A missing result is the zero value.
	Stop() []Transaction
}

// Waiters holds watches by transfer ID, so that a watch costs nothing until one of its transfers is in a block.
// The zero value is ready, and safe for concurrent use.
type Waiters struct {
	// mutex also guards the watches. It is never held while a proof is built.
	mutex      sync.Mutex
	byID       map[protocol.Hash][]*waiter
	watchCount uint64
}

// waiter awaits one transfer of a watch.
type waiter struct {
	watch *watch
	id    protocol.Hash
	// prove(blockIndex) is the result. prove is nil while the waiter is in Waiters.byID.
	prove      func(index int) Transaction
	blockIndex int
}

type watch struct {
	registry *Waiters
	// sequence is the count of earlier watches.
	sequence       uint64
	waiters        []waiter
	acceptsSkipped bool
	pendingCount   int
	done           chan struct{}
}

// WatchTransactions implements Producer.
func (r *Waiters) WatchTransactions(ids []protocol.Hash, acceptsSkipped bool) Watch {
	w := &watch{registry: r, waiters: make([]waiter, len(ids)), acceptsSkipped: acceptsSkipped, pendingCount: len(ids), done: make(chan struct{})}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byID == nil {
		r.byID = map[protocol.Hash][]*waiter{}
	}
	w.sequence = r.watchCount
	r.watchCount++
	for index, id := range ids {
		w.waiters[index] = waiter{watch: w, id: id}
		r.byID[id] = append(r.byID[id], &w.waiters[index])
	}
	return w
}

// CompleteWatches delivers the results of a final block. The owner of a watch calls prove, with an index of ids.
// Answering thousands of requests takes long, so the oldest wake first (journal/receipt-waiters.md).
func (r *Waiters) CompleteWatches(ids []protocol.Hash, results []protocol.Result, prove func(index int) Transaction) {
	for _, w := range r.storeResults(ids, results, prove) {
		close(w.done)
	}
}

// storeResults returns the watches that it has completed, oldest first.
func (r *Waiters) storeResults(ids []protocol.Hash, results []protocol.Result, prove func(index int) Transaction) (completed []*watch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, id := range ids {
		r.removeWaiters(id, func(w *waiter) bool {
			isAnswered := results[index] != protocol.ResultSkipped || w.watch.acceptsSkipped
			if isAnswered && w.storeResult(prove, index) {
				completed = append(completed, w.watch)
			}
			return isAnswered
		})
	}
	slices.SortFunc(completed, func(a, b *watch) int { return cmp.Compare(a.sequence, b.sequence) })
	return completed
}

func (r *Waiters) removeWaiters(id protocol.Hash, matches func(*waiter) bool) {
	waiters, exists := r.byID[id]
	if waiters = slices.DeleteFunc(waiters, matches); len(waiters) > 0 {
		r.byID[id] = waiters
	} else if exists {
		delete(r.byID, id)
	}
}

// storeResult reports whether the watch is now complete.
func (w *waiter) storeResult(prove func(int) Transaction, blockIndex int) bool {
	w.prove, w.blockIndex = prove, blockIndex
	w.watch.pendingCount--
	return w.watch.pendingCount == 0
}

// unregister removes a waiter without a result, and reports whether w is one.
func (w *waiter) unregister() bool {
	if w.prove == nil {
		w.watch.registry.removeWaiters(w.id, func(other *waiter) bool { return other == w })
	}
	return w.prove == nil
}

func (w *watch) Done() <-chan struct{} { return w.done }

func (w *watch) SetResult(index int, transaction Transaction) {
	w.registry.mutex.Lock()
	defer w.registry.mutex.Unlock()
	if w.waiters[index].unregister() && w.waiters[index].storeResult(func(int) Transaction { return transaction }, 0) {
		close(w.done)
	}
}

func (w *watch) HasProgress() bool {
	w.registry.mutex.Lock()
	defer w.registry.mutex.Unlock()
	return w.pendingCount < max(len(w.waiters), 1)
}

func (w *watch) Stop() []Transaction {
	// A complete watch is no longer shared, so its answer does not wait for the rest of the block.
	select {
	case <-w.done:
	default:
		w.registry.mutex.Lock()
		for index := range w.waiters {
			w.waiters[index].unregister()
		}
		w.registry.mutex.Unlock()
	}
	transactions := make([]Transaction, len(w.waiters))
	for index, waiter := range w.waiters {
		if waiter.prove != nil {
			transactions[index] = waiter.prove(waiter.blockIndex)
		}
	}
	return transactions
}
