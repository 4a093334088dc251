package bucketstore

import "github.com/sitarapay/bucketchain/protocol"

const (
	// cacheOverhead approximates the memory of a cached bucket beyond its payload.
	cacheOverhead = 1024
	// unlistedShareDivisor reserves this fraction of the cache for buckets without a listed transfer.
	unlistedShareDivisor = 4
)

// bucketCache holds whole buckets within limit bytes. A listed transfer's bucket in its deadline block is its last
// source of an account proof, so other buckets do not evict those, however large the blocks are (journal/memory.md).
type bucketCache struct {
	limit            int
	buckets          map[Key]*protocol.BucketData
	listed, unlisted evictionQueue
}

// evictionQueue lists cached buckets, oldest first.
type evictionQueue struct {
	keys []Key
	size int
}

func getCachedSize(data *protocol.BucketData) int { return len(data.Payload) + cacheOverhead }

// add adds a bucket that is not in the cache.
func (c *bucketCache) add(key Key, data *protocol.BucketData, hasListedTransfer bool) {
	queue := &c.unlisted
	if hasListedTransfer {
		queue = &c.listed
	}
	c.buckets[key], queue.keys, queue.size = data, append(queue.keys, key), queue.size+getCachedSize(data)
	for c.listed.size+c.unlisted.size > c.limit {
		queue = &c.unlisted
		if c.listed.size > c.limit-c.limit/unlistedShareDivisor {
			queue = &c.listed
		}
		oldest := queue.keys[0]
		queue.keys, queue.size = queue.keys[1:], queue.size-getCachedSize(c.buckets[oldest])
		delete(c.buckets, oldest)
	}
}
