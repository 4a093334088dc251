package verification

import "slices"

// The cost of a signature falls by a third from 50 to minBatchTransfers per batch, and little beyond.
// See journal/signature-verification.md.
const (
	minBatchTransfers = 256
	maxBatchTransfers = 2048
)

// Batcher groups the buckets of one block for protocol.VerifyBuckets. It uses no timer: buckets accumulate only
// while a batch is running. The zero value is empty.
type Batcher[Bucket any] struct {
	waiting []Bucket
	// sizes is parallel to waiting, and waitingSize is its sum. A size is a count of transfers.
	sizes        []int
	waitingSize  int
	runningCount int
}

// Add queues a bucket. transferCount is unverified, and a wrong value changes only the grouping.
func (b *Batcher[Bucket]) Add(bucket Bucket, transferCount uint32) {
	size := int(min(transferCount, maxBatchTransfers))
	b.waiting, b.sizes, b.waitingSize = append(b.waiting, bucket), append(b.sizes, size), b.waitingSize+size
}

// StartBatches returns the batches to verify now, so that at most workerCount are running. A batch below
// minBatchTransfers starts only if no other is running. Once isComplete says that no bucket will be added, the idle
// workers share the rest in batches of any size.
func (b *Batcher[Bucket]) StartBatches(workerCount int, isComplete bool) (batches [][]Bucket) {
	minSize := minBatchTransfers
	if isComplete {
		minSize = 0
	}
	for len(b.waiting) > 0 && (b.runningCount == 0 || b.runningCount < workerCount && b.waitingSize >= minSize) {
		targetSize := min(max(b.waitingSize/max(workerCount-b.runningCount, 1), minSize, 1), maxBatchTransfers)
		count, size := 0, 0
		for ; count < len(b.waiting) && size < targetSize; count++ {
			size += b.sizes[count]
		}
		batches = append(batches, slices.Clip(b.waiting[:count]))
		b.waiting, b.sizes, b.waitingSize = b.waiting[count:], b.sizes[count:], b.waitingSize-size
		b.runningCount++
	}
	return batches
}

// FinishBatch records the end of one batch.
func (b *Batcher[Bucket]) FinishBatch() { b.runningCount-- }
