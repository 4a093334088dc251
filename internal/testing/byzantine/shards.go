package byzantine

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// The behaviors of the relay.
const (
	DropShards    = "drop-shards"
	CorruptShards = "corrupt-shards"
	WithholdData  = "withhold-data"
)

func init() {
	register(DropShards, "", "sends and forwards no shard", newDropHooks(isShardsMessage))
	register(CorruptShards, "", "flips a bit in every shard that it sends", func(b *instance) hooks { return newCorruptionHooks(b, isShardsMessage, protocol.Signature{}) })
	register(WithholdData, api.RoleProducer, "sends no shard of the middle bucket of its first block until the duration has passed", newWithholdHooks)
}

func isShardsMessage(message wire.Message) bool {
	return hasType[*wire.Shards](message) || hasType[*wire.LeafBucket](message)
}

// GetTargetBucket returns the bucket that WithholdData withholds in epoch.
func GetTargetBucket(epoch *protocol.Epoch) uint32 { return epoch.BucketCount / 2 }

func newWithholdHooks(b *instance) hooks {
	var releaseTime time.Time
	// An empty bucket cannot be withheld, so the target gets at least one transfer.
	cutBuckets := func(transferCount, bucketCount int) []uint32 {
		reservedCount := min(transferCount, 1)
		endIndexes := state.CutBuckets(transferCount-reservedCount, bucketCount)
		for bucket := GetTargetBucket(b.getCurrentEpoch().Epoch); bucket < uint32(bucketCount); bucket++ {
			endIndexes[bucket] += uint32(reservedCount)
		}
		return endIndexes
	}
	return hooks{PolicyHooks: PolicyHooks{cutBuckets: cutBuckets}, send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
		switch original := message.(type) {
		case *wire.SealedBlock:
			if header := &original.Sealed.Header; releaseTime.IsZero() && b.Covers(header.Number) {
				releaseTime = b.Loop.Now().Add(b.Duration)
				b.recordEvent(header.Height, "")
			}
		case *wire.Shards:
			// A pull can be answered before this producer has the seal.
			if releaseTime.IsZero() || b.Loop.Now().Before(releaseTime) {
				isWithheld := func(shard wire.Shard) bool { return shard.Bucket == GetTargetBucket(b.getCurrentEpoch().Epoch) }
				kept := slices.DeleteFunc(slices.Clone(original.Shards), isWithheld)
				message = editCopy(original, func(edited *wire.Shards) { edited.Shards = kept })
			}
		}
		send(message, peers...)
	}}
}
