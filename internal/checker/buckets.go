package checker

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxBackupWorkerCount bounds the concurrent verifications of one block's buckets outside draw 0.
const maxBackupWorkerCount = 2

// bucketWork is the state of a block's buckets.
type bucketWork struct {
	// buckets is indexed by bucket. An element is nil unless the bucket was requested.
	buckets []*bucket
	// members holds, for each computed draw, this host's checkers by bucket.
	members map[uint32]map[uint32][]uint32
	// batcher holds the draw 0 buckets that await verification, and received the others.
	batcher  verification.Batcher[*bucket]
	received []*bucket
	// The counts of draw 0 buckets that are needed, received and valid.
	firstCount, firstReceivedCount, firstValidCount int
	// backupWorkerCount is the count of running verifications outside draw 0.
	backupWorkerCount int
	// roots holds the state root after each valid bucket.
	roots []protocol.Hash
}

type bucket struct {
	index uint32
	// isFirst marks a bucket of this host's draw 0 committees.
	isFirst bool
	// requesters has a bit for each producer that asked for a backup vote on the bucket.
	requesters uint64
	// data is set from the bucket's arrival to the start of its verification.
	data                *protocol.BucketData
	isReceived, isValid bool
}

// getMembers returns this host's checkers in each committee of draw, in ascending order.
func (h *Host) getMembers(block *block, draw uint32) map[uint32][]uint32 {
	if block.members[draw] == nil {
		members, assignment := map[uint32][]uint32{}, block.committees.Draw(draw)
		for _, checker := range h.signer.ListCheckers() {
			bucket, _ := assignment.Locate(checker)
			members[bucket] = append(members[bucket], checker)
		}
		block.members[draw] = members
	}
	return block.members[draw]
}

func (h *Host) fetchFirstBuckets(block *block) {
	block.buckets, block.roots = make([]*bucket, h.chain.BucketCount), make([]protocol.Hash, h.chain.BucketCount)
	block.members = map[uint32]map[uint32][]uint32{}
	members := h.getMembers(block, 0)
	block.firstCount = len(members)
	for index := range h.chain.BucketCount {
		if members[index] != nil {
			h.fetchBucket(block, wire.Committee{Bucket: index}).isFirst = true
		}
	}
}

// fetchBucket joins a committee in the relay. A bucket is verified once, however many committees need it.
func (h *Host) fetchBucket(block *block, committee wire.Committee) *bucket {
	if block.buckets[committee.Bucket] == nil {
		block.buckets[committee.Bucket] = &bucket{index: committee.Bucket}
	}
	fetched := block.buckets[committee.Bucket]
	h.relay.Fetch(&block.sealed.Header, block.committees, committee, func(data *protocol.BucketData) {
		if fetched.isReceived {
			return
		}
		fetched.data, fetched.isReceived = data, true
		if !fetched.isFirst {
			block.received = append(block.received, fetched)
		} else {
			block.batcher.Add(fetched, data.Current.Descriptor.TransactionCount)
			if block.firstReceivedCount++; block.firstReceivedCount == block.firstCount {
				h.recordStage(block, api.StageRelay)
			}
		}
		if !block.isClosed {
			h.verifyBuckets(block)
		}
	})
	return fetched
}

// verifyBuckets starts received draw 0 buckets in batches. Other buckets start only while none of those is being
// verified, and the ones that most producers asked for go first, so that a few producers cannot delay the rest.
func (h *Host) verifyBuckets(block *block) {
	if block.context == nil || block.proof != nil {
		return
	}
	for _, batch := range block.batcher.StartBatches(h.options.WorkerCount, block.firstReceivedCount == block.firstCount) {
		h.startVerification(block, batch...)
	}
	for len(block.received) > 0 && block.firstValidCount == block.firstReceivedCount && block.backupWorkerCount < maxBackupWorkerCount {
		next := slices.MaxFunc(block.received, func(a, b *bucket) int { return bits.OnesCount64(a.requesters) - bits.OnesCount64(b.requesters) })
		block.received = slices.DeleteFunc(block.received, func(received *bucket) bool { return received == next })
		block.backupWorkerCount++
		h.startVerification(block, next)
	}
}

// startVerification verifies a batch of draw 0 buckets, or one other bucket.
func (h *Host) startVerification(block *block, batch ...*bucket) {
	context, data := block.context, make([]*protocol.BucketData, len(batch))
	for index, bucket := range batch {
		data[index], bucket.data = bucket.data, nil
	}
	h.options.Loop.Go(func() func() {
		results := protocol.VerifyBuckets(context, data)
		for index, result := range results {
			if result.Err == nil {
				h.buckets.Add(context, data[index], result)
			}
		}
		return func() {
			if batch[0].isFirst {
				block.batcher.FinishBatch()
			}
			for index, bucket := range batch {
				h.finishVerification(block, bucket, data[index], results[index].Err)
			}
			h.advanceBlock(block)
		}
	})
}

func (h *Host) finishVerification(block *block, bucket *bucket, data *protocol.BucketData, err error) {
	var fraud *protocol.FraudError
	if errors.As(err, &fraud) {
		h.reportFraud(block, data, fraud)
		return
	} else if err != nil {
		panic(err) // The relay delivers only committed data.
	}
	h.metrics.verifiedBuckets.Inc()
	bucket.isValid, block.roots[bucket.index] = true, data.Current.Descriptor.StateRoot
	if !bucket.isFirst {
		block.backupWorkerCount--
	} else if block.firstValidCount++; block.firstValidCount == block.firstCount {
		h.recordStage(block, api.StageVerification)
		h.metrics.slowestBucket.Observe((block.stages[api.StageVerification] - block.stages[api.StageSeal]) / 1000)
	}
}

func (h *Host) flushBuckets() {
	if h.isFlushing || !h.buckets.HasUnwritten() {
		return
	}
	h.isFlushing = true
	h.options.Loop.Go(func() func() {
		err := h.buckets.Flush()
		return func() {
			h.isFlushing = false
			h.reportFatal(err)
		}
	})
}
