package httpserver

import (
	"sync"

	"github.com/sitarapay/bucketchain/internal/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// mergedBatchSize is the transfer count up to which queued requests are merged. Batch verification gains little beyond it.
const mergedBatchSize = 256

type submission struct {
	transfers []protocol.Transfer
	// ids and errs are set before done is closed.
	ids  []protocol.Hash
	errs []error
	done chan struct{}
}

// submissionQueue passes transfers to the producer on a bounded count of goroutines. It adds no delay while a worker
// is free. Otherwise the next free worker merges the queued requests, so that their signatures are verified in one batch.
type submissionQueue struct {
	producer                         service.Producer
	maxWorkerCount, maxTransferCount int

	mutex                      sync.Mutex
	queue                      []*submission
	workerCount, transferCount int
}

// isFull lets a request be refused before its body is parsed.
func (q *submissionQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.transferCount >= q.maxTransferCount
}

// submit returns what service.Producer.SubmitTransfers returns, or errQueueFull.
func (q *submissionQueue) submit(transfers []protocol.Transfer) ([]protocol.Hash, []error, error) {
	if len(transfers) == 0 {
		return nil, nil, nil
	}
	entry := &submission{transfers: transfers, done: make(chan struct{})}
	q.mutex.Lock()
	if q.transferCount > 0 && q.transferCount+len(transfers) > q.maxTransferCount {
		q.mutex.Unlock()
		return nil, nil, errQueueFull
	}
	q.queue, q.transferCount = append(q.queue, entry), q.transferCount+len(transfers)
	if q.workerCount < q.maxWorkerCount {
		q.workerCount++
		go q.runWorker()
	}
	q.mutex.Unlock()
	<-entry.done
	return entry.ids, entry.errs, nil
}

func (q *submissionQueue) runWorker() {
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
		transfers := batch[0].transfers
		for _, entry := range batch[1:] {
			transfers = append(transfers, entry.transfers...)
		}
		ids, errs := q.producer.SubmitTransfers(transfers)
		for _, entry := range batch {
			count := len(entry.transfers)
			entry.ids, entry.errs, ids, errs = ids[:count], errs[:count], ids[count:], errs[count:]
			close(entry.done)
		}
	}
}

// takeBatch removes the oldest requests. An empty result ends the calling worker.
func (q *submissionQueue) takeBatch() (batch []*submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for count := 0; count < mergedBatchSize && len(q.queue) > 0; {
		entry := q.queue[0]
		q.queue[0], q.queue = nil, q.queue[1:]
		batch, count = append(batch, entry), count+len(entry.transfers)
		q.transferCount -= len(entry.transfers)
	}
	if len(batch) == 0 {
		q.workerCount--
	}
	return batch
}
