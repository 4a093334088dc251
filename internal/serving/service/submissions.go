package service

import (
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// ErrQueueFull is the refusal of a SubmissionQueue.
var ErrQueueFull = api.NewError(api.CodeOverloaded, "max_queued_transfers is reached").WithCause(api.CauseQueue, 250*time.Millisecond)

type submission struct {
	transfers []protocol.Transfer
	// ids and errs are set before done is closed.
	ids  []protocol.Hash
	errs []error
	done chan struct{}
}

// SubmissionQueue passes transfers to SubmitBatch on a bounded count of goroutines. It adds no delay while a worker
// is free. Otherwise workers alternate between small and large requests, and merge those of one class, so that they
// share one signature batch and the waits for locks. A merged batch stays within MaxPriorityBatchSize or BulkSize.
type SubmissionQueue struct {
	// SubmitBatch has the contract of Producer.SubmitTransfers.
	SubmitBatch func([]protocol.Transfer) ([]protocol.Hash, []error)
	// Interval, if not 0, delays a batch that is not full until a multiple of it, so that requests merge while workers are free.
	Interval                         time.Duration
	MaxWorkerCount, MaxTransferCount int
	// BulkSize, if not 0, bounds a merged batch of large requests. It also applies to small requests while they have that
	// many transfers queued: those are a flood, which gets no priority.
	BulkSize int

	mutex                      sync.Mutex
	small, large               []*submission
	isLargeNext                bool
	workerCount, transferCount int
	// smallCount is the part of transferCount in small.
	smallCount int
}

// IsFull lets a request be refused before its body is parsed.
func (q *SubmissionQueue) IsFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.transferCount >= q.MaxTransferCount
}

// Submit returns what Producer.SubmitTransfers returns, or ErrQueueFull.
func (q *SubmissionQueue) Submit(transfers []protocol.Transfer) ([]protocol.Hash, []error, error) {
	if len(transfers) == 0 {
		return nil, nil, nil
	}
	entry := &submission{transfers: transfers, done: make(chan struct{})}
	if err := q.push(entry); err != nil {
		return nil, nil, err
	}
	<-entry.done
	return entry.ids, entry.errs, nil
}

func (q *SubmissionQueue) push(entry *submission) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	transfers := entry.transfers
	if q.transferCount > 0 && q.transferCount+len(transfers) > q.MaxTransferCount {
		return ErrQueueFull
	}
	queue := &q.small
	if len(transfers) > MaxPriorityBatchSize {
		queue = &q.large
	} else {
		q.smallCount += len(transfers)
	}
	*queue, q.transferCount = append(*queue, entry), q.transferCount+len(transfers)
	if q.workerCount < q.MaxWorkerCount {
		q.workerCount++
		go q.runWorker()
	}
	return nil
}

func (q *SubmissionQueue) runWorker() {
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
		transfers := batch[0].transfers
		for _, entry := range batch[1:] {
			transfers = append(transfers, entry.transfers...)
		}
		ids, errs := q.SubmitBatch(transfers)
		for _, entry := range batch {
			count := len(entry.transfers)
			entry.ids, entry.errs, ids, errs = ids[:count], errs[:count], ids[count:], errs[count:]
			close(entry.done)
		}
	}
}

// takeBatch removes the oldest requests of one size class. An empty result ends the calling worker.
func (q *SubmissionQueue) takeBatch() (batch []*submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.Interval > 0 && q.transferCount > 0 && q.transferCount < MaxPriorityBatchSize {
		q.mutex.Unlock()
		time.Sleep(time.Until(time.Now().Truncate(q.Interval).Add(q.Interval)))
		q.mutex.Lock()
	}
	queue := &q.small
	if len(q.small) == 0 || q.isLargeNext && len(q.large) > 0 {
		queue = &q.large
	}
	q.isLargeNext = queue == &q.small
	count, maxCount := 0, MaxPriorityBatchSize
	if queue == &q.large || q.smallCount >= q.BulkSize {
		maxCount = max(maxCount, q.BulkSize)
	}
	for len(*queue) > 0 && (count == 0 || count+len((*queue)[0].transfers) <= maxCount) {
		batch, count = append(batch, (*queue)[0]), count+len((*queue)[0].transfers)
		(*queue)[0], *queue = nil, (*queue)[1:]
	}
	if q.transferCount -= count; queue == &q.small {
		q.smallCount -= count
	}
	if len(batch) == 0 {
		q.workerCount--
	}
	return batch
}
