package byzantine

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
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
	register(DropShards, "", "acknowledges shards, but forwards none and answers no pull", newDropHooks(hasShards))
	register(CorruptShards, "", "flips a bit in every shard that it sends", func(b *instance) hooks { return newCorruptionHooks(b, hasShards, protocol.Signature{}) })
	register(WithholdData, api.RoleProducer, "sends no shard of the middle bucket of its first block until the duration has passed", newWithholdHooks)
}

// hasShards is false for an acknowledgement.
func hasShards(message wire.Message) bool {
	shards, ok := message.(*wire.Shards)
	return ok && len(shards.Shards) > 0
}

// GetTargetBucket returns the bucket that WithholdData withholds.
func GetTargetBucket(chain *protocol.Chain) uint32 { return chain.BucketCount / 2 }

func newWithholdHooks(b *instance) hooks {
	var releaseTime time.Time
	return hooks{send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
		switch original := message.(type) {
		case *wire.SealedBlock:
			if header := &original.Sealed.Header; releaseTime.IsZero() && b.Covers(header.Number) {
				releaseTime = b.Loop.Now().Add(b.Duration)
				b.recordEvent(header.Height, "")
			}
		case *wire.Shards:
			// A pull can be answered before this producer has the seal.
			if releaseTime.IsZero() || b.Loop.Now().Before(releaseTime) {
				isWithheld := func(shard wire.Shard) bool { return shard.Bucket == GetTargetBucket(b.Chain) }
				kept := slices.DeleteFunc(slices.Clone(original.Shards), isWithheld)
				if len(kept) == 0 {
					return
				}
				message = &wire.Shards{HeaderHash: original.HeaderHash, Shards: kept}
			}
		}
		send(message, peers...)
	}}
}
