package blockstore

import (
	"sync/atomic"

	"github.com/sitarapay/bucketchain/protocol"
)

// cachedBucketCount bounds the cache to a few times max_payload_size.
const cachedBucketCount = 8

// provableBucket is a stored bucket of a final block with its result tree. It is immutable.
type provableBucket struct {
	certificate *protocol.Certificate
	// start is the index of the bucket's first transaction in the block.
	index, start uint32
	descriptor   protocol.DescriptorProof
	transfers    []protocol.Transfer
	results      []protocol.Result
	tree         *protocol.MerkleTree
}

func (b *provableBucket) proveTransaction(position Position) *Transaction {
	index := int(position.Index - b.start)
	proof := protocol.NewTransactionProof(b.index, b.descriptor, b.tree, index, b.transfers[index], b.results[index])
	return &Transaction{Certificate: b.certificate, Proof: &proof, Position: position}
}

// bucketCache holds the buckets that were read last. A resubmitted batch has its transfers in few buckets, and would
// otherwise hash a whole bucket for each transfer (journal/crash-scenarios.md). It is safe for concurrent use.
type bucketCache struct {
	slots    [cachedBucketCount]atomic.Pointer[provableBucket]
	addCount atomic.Uint64
}

// find returns the bucket that holds position, or nil.
func (c *bucketCache) find(position Position) *provableBucket {
	for slot := range c.slots {
		bucket := c.slots[slot].Load()
		if bucket != nil && bucket.certificate.Header.Number == position.Number &&
			bucket.start <= position.Index && int(position.Index-bucket.start) < len(bucket.transfers) {
			return bucket
		}
	}
	return nil
}

// add replaces the oldest bucket.
func (c *bucketCache) add(bucket *provableBucket) {
	c.slots[c.addCount.Add(1)%cachedBucketCount].Store(bucket)
}
