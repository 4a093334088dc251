package bench

import (
	"cmp"
	"container/heap"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	// resendQueueCount is the count of concurrent requests with transfers that overload has refused.
	resendQueueCount = 16
	// resendWindow bounds the offsets of the resent transfers that wait for their receipts together, with one timeout.
	resendWindow = 100 * time.Millisecond
)

// transferHeap implements heap.Interface in the order of the plan.
type transferHeap []openTransfer

func (h *transferHeap) Len() int      { return len(*h) }
func (h *transferHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *transferHeap) Push(item any) { *h = append(*h, item.(openTransfer)) }

func (h *transferHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return cmp.Or(cmp.Compare(a.offset, b.offset), cmp.Compare(a.sequence, b.sequence)) < 0
}

func (h *transferHeap) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	(*h)[last], *h = openTransfer{}, (*h)[:last]
	return item
}

// popWhile removes the oldest transfers while isTaken holds, up to maxCount.
func (h *transferHeap) popWhile(maxCount int, isTaken func(*openTransfer) bool) (transfers []openTransfer) {
	for len(*h) > 0 && len(transfers) < maxCount && isTaken(&(*h)[0]) {
		transfers = append(transfers, heap.Pop(h).(openTransfer))
	}
	return transfers
}

// resendQueue holds some senders' transfers that overload has refused, and resends them oldest first in one request at
// a time. Independent retries would grow with the backlog, and most would arrive before their sender's earlier nonces
// (journal/overload.md). It is safe for concurrent use.
type resendQueue struct {
	mutex sync.Mutex
	// Each transfer in timely holds one count of runner.uncounted, and each in late one of runner.lateCount.
	timely, late transferHeap
	// isRunning is set while a goroutine runs resendQueued.
	isRunning bool
}

// queueResends takes over refused transfers. The caller holds a count of background, and of uncounted unless isLate.
func (r *runner) queueResends(transfers []openTransfer, isLate bool) {
	for _, transfer := range transfers {
		queue := &r.resendQueues[transfer.sender/r.PartitionCount%resendQueueCount]
		queue.mutex.Lock()
		if !isLate {
			r.uncounted.Add(1)
			heap.Push(&queue.timely, transfer)
		} else if r.lateCount.Add(1) <= maxLateCount {
			heap.Push(&queue.late, transfer)
		} else {
			r.lateCount.Add(-1)
		}
		if !queue.isRunning {
			queue.isRunning = true
			r.background.Go(func() { r.resendQueued(r.backgroundContext, queue) })
		}
		queue.mutex.Unlock()
	}
}

// resendQueued returns once queue is empty. When most of a request is refused, it pauses and turns to another producer.
func (r *runner) resendQueued(ctx context.Context, queue *resendQueue) {
	var producer *node
	for wasRefused := true; ; {
		if wasRefused {
			timing.Sleep(ctx, defaultRetryDelay+rand.N(defaultRetryDelay/2))
		}
		r.countTimeouts(ctx, queue)
		transfers, isLate := queue.takeOldest(r.BatchSize, ctx.Err() != nil)
		if len(transfers) == 0 {
			return
		}
		request := &batch{runner: r, transfers: transfers, isLate: isLate, isResend: true, producer: producer, keepsProducer: !wasRefused}
		request.sendRequest(ctx)
		producer, wasRefused = request.producer, 2*request.queuedCount > len(transfers)
		r.awaitReceipts(ctx, request)
		if isLate {
			r.lateCount.Add(-int64(len(transfers)))
		} else {
			r.uncounted.Add(-len(transfers))
		}
	}
}

// countTimeouts counts the transfers of queue whose timeout has passed, or all once ctx has ended, and makes them late.
func (r *runner) countTimeouts(ctx context.Context, queue *resendQueue) {
	elapsed := time.Since(r.recorder.startTime)
	queue.mutex.Lock()
	expired := queue.timely.popWhile(len(queue.timely), func(transfer *openTransfer) bool { return ctx.Err() != nil || transfer.offset+r.Timeout <= elapsed })
	queue.mutex.Unlock()
	if len(expired) == 0 {
		return // Even uncounted.Add(0) can panic if it is concurrent with the last Done.
	}
	r.recorder.recordFailures(expired)
	r.queueResends(expired, true)
	r.uncounted.Add(-len(expired))
}

// takeOldest removes up to maxCount transfers. If it returns none, the queue has stopped running.
func (q *resendQueue) takeOldest(maxCount int, dropsLate bool) (transfers []openTransfer, isLate bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if dropsLate {
		q.late = nil
	}
	source := &q.timely
	if isLate = len(q.late) > 0; isLate {
		source = &q.late
	}
	transfers = source.popWhile(maxCount, func(*openTransfer) bool { return true })
	q.isRunning = len(transfers) > 0
	return transfers, isLate
}

// awaitReceipts starts batches for the transfers that remain in request.
func (r *runner) awaitReceipts(ctx context.Context, request *batch) {
	for transfers := request.transfers; len(transfers) > 0; {
		count := 1
		for count < len(transfers) && (request.isLate || transfers[count].offset-transfers[0].offset <= resendWindow) {
			count++
		}
		next := &batch{runner: r, transfers: transfers[:count:count], isLate: request.isLate, wasQueued: true}
		if transfers = transfers[count:]; next.isLate {
			r.background.Go(func() { timing.Sleep(ctx, latePollInterval); next.resendLate(ctx) })
			continue
		}
		r.uncounted.Add(1)
		r.background.Go(func() {
			next.resendUntilTimeout(ctx)
			r.uncounted.Done()
			next.resendLate(ctx)
		})
	}
}
