package byzantine

import (
	"fmt"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
)

// The behaviors that make large, valid buckets. They only cut the block, so the load must supply the transfers:
// 1,500 to 2,000 per MB. With too few, the later buckets stay small. Each block's event has the sizes.
const (
	UnevenBuckets = "uneven-buckets"
	LargeBuckets  = "large-buckets"
)

const (
	// The sizes of large buckets leave room for an error of the estimate, within 2 MB and max_payload_size.
	minLargeSize = 2_100_000
	maxLargeSize = 3_900_000
	// initialTransferSize estimates the payload bytes per transfer until a block is executed.
	initialTransferSize = 1500
)

func init() {
	register(UnevenBuckets, api.RoleProducer, "fills one bucket in ten to between 2 and 4 MB", func(b *instance) hooks {
		return newCutHooks(b, func(bucket int) int {
			if bucket%10 != 0 {
				return 0
			}
			return minLargeSize + (maxLargeSize-minLargeSize)*((bucket/10+1)%3)/2
		})
	})
	register(LargeBuckets, api.RoleProducer, "fills every bucket to 2 MB", func(b *instance) hooks {
		return newCutHooks(b, func(int) int { return minLargeSize })
	})
}

// newCutHooks gives each bucket the payload size that getSize returns, then spreads the other transfers over
// the buckets for which that is 0, or over all if there is none.
func newCutHooks(b *instance, getSize func(bucket int) int) hooks {
	var transferSize atomic.Int64
	transferSize.Store(initialTransferSize)
	cutBuckets := func(transferCount, bucketCount int) []uint32 {
		counts, small := make([]int, bucketCount), []int{}
		for bucket := range counts {
			counts[bucket] = min(transferCount, min(getSize(bucket), int(b.getCurrentEpoch().MaxPayloadSize)*15/16)/int(transferSize.Load()))
			if transferCount -= counts[bucket]; getSize(bucket) == 0 {
				small = append(small, bucket)
			}
		}
		for index := range transferCount {
			if len(small) == 0 {
				counts[index%len(counts)]++
			} else {
				counts[small[index%len(small)]]++
			}
		}
		endIndexes, end := make([]uint32, len(counts)), 0
		for bucket, count := range counts {
			end += count
			endIndexes[bucket] = uint32(end)
		}
		return endIndexes
	}
	observeExecution := func(input proposal.BlockInput, execution *state.Execution) {
		var largeCount, largestSize, totalSize uint32
		for _, descriptor := range execution.Descriptors {
			if totalSize += descriptor.PayloadSize; descriptor.PayloadSize >= 2_000_000 {
				largeCount++
			}
			if descriptor.PayloadSize > largestSize && descriptor.TransactionCount > 0 {
				largestSize = descriptor.PayloadSize
				transferSize.Store(int64(largestSize / descriptor.TransactionCount))
			}
		}
		if input.IsOwn {
			b.recordEvent(input.Height, fmt.Sprintf("%d buckets of at least 2 MB, largest %d bytes, total %d bytes", largeCount, largestSize, totalSize))
		}
	}
	return hooks{PolicyHooks: PolicyHooks{cutBuckets: cutBuckets, observeExecution: observeExecution}}
}
