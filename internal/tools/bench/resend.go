package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	// resendQueueCount is the count of resends that can await their admission at once.
	resendQueueCount = 16
	// resendWindow is the pause after a resend that emptied its queue, in which the next one fills.
	resendWindow = 50 * time.Millisecond
	// maxQueuedCount bounds the transfers of one queue that are resent after their timeout.
	maxQueuedCount = 1 << 18
)

// resendQueue holds some senders' transfers that overload has refused, and resends them in nonce order. Independent
// retries would grow with the backlog, and most would arrive before their sender's earlier nonces (journal/overload.md).
//
// The sender with the oldest next transfer goes first, unless that is stale: under a lasting overload, stale transfers
// would take the whole capacity and be final only after their timeout. The queue is safe for concurrent use.
type resendQueue struct {
	mutex sync.Mutex
	// bySender orders each sender's transfers by sequence.
	bySender map[uint64]*minHeap[*queuedTransfer]
	// heads and staleHeads rank the first transfers of the senders, and deadlines orders the uncounted transfers. All
	// keep outdated items until they reach the top.
	heads, staleHeads, deadlines minHeap[*queuedTransfer]
	count                        int
	// isRunning is set while a goroutine runs resendQueued.
	isRunning bool
}

type queuedTransfer struct {
	openTransfer
	isTaken bool
}

func (q *resendQueue) pushHead(transfer *queuedTransfer) {
	if transfer.isBlocked {
		q.staleHeads.pushValue(math.MaxInt64, transfer)
	} else {
		q.heads.pushValue(int64(transfer.offset), transfer)
	}
}

// popHead returns the oldest head above staleOffset, or else the newest stale one, or nil.
func (q *resendQueue) popHead(staleOffset time.Duration) *queuedTransfer {
	for len(q.heads) > 0 {
		head := q.heads.popItem().value
		if head.offset > staleOffset {
			return head
		}
		q.staleHeads.pushValue(-int64(head.offset), head)
	}
	if len(q.staleHeads) == 0 {
		return nil
	}
	return q.staleHeads.popItem().value
}

// addTransfer reports whether the caller must start resendQueued.
func (q *resendQueue) addTransfer(transfer *queuedTransfer) (needsStart bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if transfer.isCounted && q.count >= maxQueuedCount {
		return false
	}
	if needsStart, q.isRunning = !q.isRunning, true; needsStart {
		q.bySender = map[uint64]*minHeap[*queuedTransfer]{}
	}
	transfers := q.bySender[transfer.sender]
	if transfers == nil {
		transfers = new(minHeap[*queuedTransfer])
		q.bySender[transfer.sender] = transfers
	}
	if transfers.pushValue(int64(transfer.sequence), transfer); (*transfers)[0].value == transfer {
		q.pushHead(transfer)
	}
	if q.count++; !transfer.isCounted {
		q.deadlines.pushValue(int64(transfer.offset), transfer)
	}
	return needsStart
}

// takeTransfers removes up to maxCount transfers. If it returns none, the queue has stopped running.
func (q *resendQueue) takeTransfers(maxCount int, staleOffset time.Duration) (taken []openTransfer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(taken) < maxCount {
		head := q.popHead(staleOffset)
		if head == nil {
			break
		}
		transfers := q.bySender[head.sender]
		if head.isTaken || (*transfers)[0].value != head {
			continue
		}
		for len(taken) < maxCount && len(*transfers) > 0 {
			transfer := transfers.popItem().value
			// After its timeout, a refused transfer matters only to its sender's later ones.
			if transfer.isTaken, q.count = true, q.count-1; !transfer.isCounted || transfer.hasSuccessor {
				taken = append(taken, transfer.openTransfer)
			}
		}
		if len(*transfers) > 0 {
			q.pushHead((*transfers)[0].value)
		} else {
			delete(q.bySender, head.sender)
		}
	}
	if q.isRunning = len(taken) > 0; !q.isRunning {
		q.deadlines = nil
	}
	return taken
}

// markExpired marks the uncounted transfers up to maxOffset as counted, and returns them.
func (q *resendQueue) markExpired(maxOffset time.Duration) (expired []openTransfer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.deadlines) > 0 && q.deadlines[0].value.offset <= maxOffset {
		if transfer := q.deadlines.popItem().value; !transfer.isTaken {
			transfer.isCounted, expired = true, append(expired, transfer.openTransfer)
		}
	}
	return expired
}

// queueResend takes over a refused transfer. The caller holds a count of background.
func (r *runner) queueResend(transfer openTransfer, retryDelay time.Duration) {
	queue := &r.resendQueues[transfer.sender/r.PartitionCount%resendQueueCount]
	if queue.addTransfer(&queuedTransfer{openTransfer: transfer}) {
		r.background.Go(func() { r.resendQueued(r.backgroundContext, queue, retryDelay) })
	}
}

// resendQueued returns once queue is empty. Each request follows the previous one's admission at the same producer, so
// that it cannot overtake earlier nonces. When most of one is refused, the next goes to another after the retry delay.
func (r *runner) resendQueued(ctx context.Context, queue *resendQueue, retryDelay time.Duration) {
	var producer *node
	for {
		if retryDelay > 0 {
			timing.Sleep(ctx, retryDelay+rand.N(retryDelay/2+1))
		}
		r.countFailures(queue.markExpired(r.getExpiredOffset(ctx)))
		if ctx.Err() != nil {
			// A batch may have added transfers meanwhile.
			transfers := queue.takeTransfers(math.MaxInt, 0)
			if len(transfers) == 0 {
				return
			}
			(&batch{runner: r, transfers: transfers}).countTimeouts(ctx)
			continue
		}
		transfers := queue.takeTransfers(r.BatchSize, r.getExpiredOffset(ctx)+r.Timeout/2)
		if len(transfers) == 0 {
			return
		}
		admitted := make(chan struct{})
		request := &batch{runner: r, transfers: transfers, producer: producer, isResend: true, keepsProducer: retryDelay == 0}
		request.onAdmission = func() {
			if producer, retryDelay = request.producer, 0; 2*len(request.transfers) < len(transfers) {
				retryDelay = max(request.retryDelay, time.Millisecond)
			}
			close(admitted)
		}
		r.background.Go(func() { request.resendUntilDone(ctx, nil) })
		if <-admitted; retryDelay == 0 && len(transfers) < r.BatchSize {
			timing.Sleep(ctx, resendWindow)
		}
	}
}
