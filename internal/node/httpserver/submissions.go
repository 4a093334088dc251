package httpserver

import (
	"sync"

	"github.com/sitarapay/bucketchain/internal/node/service"
	"github.com/sitarapay/bucketchain/protocol"
)

type submission struct {
	transfers []protocol.Transfer
	// ids and errs are set before done is closed.
	ids  []protocol.Hash
	errs []error
	done chan struct{}
}

// submissionQueue passes transfers to the producer on a bounded count of goroutines. It adds no delay while a worker
// is free. Otherwise workers alternate between small and large requests, and merge small ones so that their signatures
// are verified in one batch. A merged batch stays within service.MaxPriorityBatchSize.
type submissionQueue struct {
	producer                         service.Producer
	maxWorkerCount, maxTransferCount int

	mutex                      sync.Mutex
	small, large               []*submission
	isLargeNext                bool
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
	if err := q.push(entry); err != nil {
		return nil, nil, err
	}
	<-entry.done
	return entry.ids, entry.errs, nil
}

func (q *submissionQueue) push(entry *submission) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	transfers := entry.transfers
	if q.transferCount > 0 && q.transferCount+len(transfers) > q.maxTransferCount {
		return errQueueFull
	}
	queue := &q.small
	if len(transfers) > service.MaxPriorityBatchSize {
		queue = &q.large
	}
	*queue, q.transferCount = append(*queue, entry), q.transferCount+len(transfers)
	if q.workerCount < q.maxWorkerCount {
		q.workerCount++
		go q.runWorker()
	}
	return nil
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

// takeBatch removes the oldest requests of one size class. An empty result ends the calling worker.
func (q *submissionQueue) takeBatch() (batch []*submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := &q.small
	if len(q.small) == 0 || q.isLargeNext && len(q.large) > 0 {
		queue = &q.large
	}
	q.isLargeNext = queue == &q.small
	for count := 0; len(*queue) > 0; {
		entry := (*queue)[0]
		if count += len(entry.transfers); count > service.MaxPriorityBatchSize && len(batch) > 0 {
			break
		}
		(*queue)[0], *queue = nil, (*queue)[1:]
		batch, q.transferCount = append(batch, entry), q.transferCount-len(entry.transfers)
	}
	if len(batch) == 0 {
		q.workerCount--
	}
	return batch
}
