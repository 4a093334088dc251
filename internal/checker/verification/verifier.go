// Package verification fetches and re-executes the buckets of one block for which a host's checkers are sampled.
package verification

import (
	"errors"
	"math/bits"
	"runtime"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxBackupWorkerCount bounds the concurrent verifications of one block's buckets outside draw 0.
const maxBackupWorkerCount = 2

// Options are the dependencies that all of a host's Verifiers share.
type Options struct {
	Loop eventloop.Loop
	// ListCheckers returns the host's pool indexes in an epoch, in ascending order.
	ListCheckers func(*membership.Epoch) []uint32
	// WorkerCount bounds the concurrent verifications of one block's draw 0 buckets. 0 is the same as 1.
	WorkerCount int
	// Fetch is relay.Receiver.Fetch.
	Fetch func(header *protocol.Header, committees *protocol.Committees, bucket uint32, isSource func(producer wire.Peer) bool, callback func(*protocol.BucketData))
	// OnValid receives each valid bucket outside the loop.
	OnValid func(*protocol.BlockContext, *protocol.BucketData, protocol.BucketResult)
}

// Observer receives a Verifier's events on the loop.
type Observer interface {
	// HandleProgress runs after a bucket arrives and after a verification ends. Only Advance starts the next.
	HandleProgress()
	HandleFraud(*protocol.BucketData, *protocol.FraudError)
}

// Progress counts the buckets of a host's draw 0 committees.
type Progress struct{ NeededCount, ReceivedCount, ValidCount int }

// Verifier is the state of one block's buckets. Its methods run on the loop.
type Verifier struct {
	options    *Options
	epoch      *membership.Epoch
	header     *protocol.Header
	committees *protocol.Committees
	observer   Observer
	progress   Progress
	// buckets is indexed by bucket. An element is nil unless the bucket was requested.
	buckets []*bucket
	// members holds, for each computed draw, this host's checkers by bucket.
	members map[uint32]map[uint32][]uint32
	// batcher holds the draw 0 buckets that await verification, and backups the others.
	batcher           Batcher[*bucket]
	backups           []*bucket
	backupWorkerCount int
	// roots holds the state root after each valid bucket.
	roots []protocol.Hash
}

type bucket struct {
	// isFirst marks a bucket of this host's draw 0 committees.
	isFirst bool
	// requesters has the bit of each producer index that asked for a backup vote on the bucket.
	requesters uint64
	// data is set from the bucket's arrival to the start of its verification.
	data    *protocol.BucketData
	isValid bool
}

// NewVerifier starts to fetch the draw 0 buckets of header.
func NewVerifier(options *Options, epoch *membership.Epoch, header *protocol.Header, committees *protocol.Committees, observer Observer) *Verifier {
	v := &Verifier{
		options: options, epoch: epoch, header: header, committees: committees, observer: observer, members: map[uint32]map[uint32][]uint32{},
		buckets: make([]*bucket, epoch.BucketCount), roots: make([]protocol.Hash, epoch.BucketCount),
	}
	for index := range epoch.BucketCount {
		if committee := (wire.Committee{Bucket: index}); v.ListMembers(committee) != nil {
			v.progress.NeededCount++
			v.FetchBucket(committee)
		}
	}
	return v
}

// GetProgress returns the state of the draw 0 buckets.
func (v *Verifier) GetProgress() Progress { return v.progress }

// IsRunning reports whether a verification is in progress. HandleProgress follows its end.
func (v *Verifier) IsRunning() bool { return v.batcher.runningCount+v.backupWorkerCount > 0 }

// IsValid reports whether a fetched bucket has passed verification.
func (v *Verifier) IsValid(bucket uint32) bool { return v.buckets[bucket].isValid }

// CopyRoots returns the state root after each bucket, which is zero unless the bucket is valid.
func (v *Verifier) CopyRoots() []protocol.Hash { return slices.Clone(v.roots) }

// HasDraw reports whether ListMembers has computed draw, which costs a shuffle of the pool.
func (v *Verifier) HasDraw(draw uint32) bool { return v.members[draw] != nil }

// ListMembers returns this host's checkers in committee, in ascending order.
func (v *Verifier) ListMembers(committee wire.Committee) []uint32 {
	if !v.HasDraw(committee.Draw) {
		members, assignment := map[uint32][]uint32{}, v.committees.Draw(committee.Draw)
		for _, checker := range v.options.ListCheckers(v.epoch) {
			bucket, _ := assignment.Locate(checker)
			members[bucket] = append(members[bucket], checker)
		}
		v.members[committee.Draw] = members
	}
	return v.members[committee.Draw][committee.Bucket]
}

// FetchBucket obtains a committee's bucket. A bucket is verified once, however many committees need it.
func (v *Verifier) FetchBucket(committee wire.Committee) {
	if v.buckets[committee.Bucket] != nil {
		return
	}
	fetched := &bucket{isFirst: committee.Draw == 0}
	v.buckets[committee.Bucket] = fetched
	// A producer that requests backups and sends no data must not load the others with the pulls.
	isSource := func(producer wire.Peer) bool {
		return fetched.isFirst || fetched.requesters&v.getProducerBit(producer) != 0
	}
	v.options.Fetch(v.header, v.committees, committee.Bucket, isSource, func(data *protocol.BucketData) {
		fetched.data = data
		if fetched.isFirst {
			v.batcher.Add(fetched, data.Current.Descriptor.TransactionCount)
			v.progress.ReceivedCount++
		} else {
			v.backups = append(v.backups, fetched)
		}
		v.observer.HandleProgress()
	})
}

// AddRequester notes that producer asked for a backup vote on a fetched bucket.
func (v *Verifier) AddRequester(bucket uint32, producer wire.Peer) {
	v.buckets[bucket].requesters |= v.getProducerBit(producer)
}

// getProducerBit returns 0 for a peer that is no producer of the block's epoch.
func (v *Verifier) getProducerBit(peer wire.Peer) uint64 {
	if index := v.epoch.GetProducerIndex(peer); index >= 0 {
		return 1 << index
	}
	return 0
}

// Advance starts received draw 0 buckets in batches. Other buckets start only while none of those is being
// verified, and the ones that most producers asked for go first, so that a few producers cannot delay the rest.
func (v *Verifier) Advance(context *protocol.BlockContext) {
	for _, batch := range v.batcher.StartBatches(v.options.WorkerCount, v.progress.ReceivedCount == v.progress.NeededCount) {
		v.startVerification(context, batch...)
	}
	for len(v.backups) > 0 && v.progress.ValidCount == v.progress.ReceivedCount && v.backupWorkerCount < maxBackupWorkerCount {
		next := slices.MaxFunc(v.backups, func(a, b *bucket) int { return bits.OnesCount64(a.requesters) - bits.OnesCount64(b.requesters) })
		v.backups = slices.DeleteFunc(v.backups, func(received *bucket) bool { return received == next })
		v.backupWorkerCount++
		v.startVerification(context, next)
	}
}

// startVerification verifies a batch of draw 0 buckets, or one other bucket.
func (v *Verifier) startVerification(context *protocol.BlockContext, batch ...*bucket) {
	data := make([]*protocol.BucketData, len(batch))
	for index, bucket := range batch {
		data[index], bucket.data = bucket.data, nil
	}
	v.options.Loop.Go(func() func() {
		// The newest goroutine runs first. On one core, that would hold back the shards that this host has just forwarded.
		runtime.Gosched()
		results := protocol.VerifyBuckets(context, data)
		for index, result := range results {
			if result.Err == nil {
				v.options.OnValid(context, data[index], result)
			}
		}
		return func() {
			if batch[0].isFirst {
				v.batcher.FinishBatch()
			} else {
				v.backupWorkerCount--
			}
			for index, bucket := range batch {
				v.finishVerification(bucket, data[index], results[index].Err)
			}
			v.observer.HandleProgress()
		}
	})
}

func (v *Verifier) finishVerification(bucket *bucket, data *protocol.BucketData, err error) {
	if fraud, isFraud := errors.AsType[*protocol.FraudError](err); isFraud {
		v.observer.HandleFraud(data, fraud)
		return
	} else if err != nil {
		panic(err) // The relay delivers only committed data.
	}
	bucket.isValid, v.roots[data.Bucket] = true, data.Current.Descriptor.StateRoot
	if bucket.isFirst {
		v.progress.ValidCount++
	}
}
